#include "cluster/control/replica_planner.h"

#include "cluster/control/copies/coverage.h"
#include "cluster/control/copies/sizes.h"
#include "cluster/share.h"

namespace kestrel::cluster {

ReplicaPlanner::ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments) : map_(map) {
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map, .region = RegionId{regions_.size()}, .segments = static_cast<double>(segments)});
  }
}

Team ReplicaPlanner::observe(Members nodes, SnapshotId due, Instant now) {
  const std::map<const Member*, uint64_t> before = std::exchange(starts_, {});
  for (const Member* member : nodes) {
    starts_[member] = member->start;
    if (!before.contains(member) || before.at(member) != member->start) welcome(*member, now);
  }
  std::map<const Member*, double> given;
  for (const ReplicaSet& set : regions_) {
    for (const Holder& holder : set.holders) given[holder.member] += set.segments;
  }
  for (ReplicaSet& set : regions_) set.observe(due, given, now);
  return awaited(nodes, now);
}

Team ReplicaPlanner::awaited(Members nodes, Instant now) {
  std::map<const Member*, std::vector<const ReplicaSet*>> missed_by;
  for (const ReplicaSet& set : regions_) {
    for (const auto& [name, absence] : set.absences) {
      if (now < absence.awaited_until) missed_by[absence.member].push_back(&set);
    }
  }
  Team all;
  if (missed_by.empty()) return all;
  const Ledger ledger{regions_, nodes, now};
  for (const auto& [member, sets] : missed_by) {
    // One that is back, but still lacks this map, is no longer absent.
    if (member->alive && !member->report.stopping()) continue;
    if (std::ranges::all_of(sets, [&](auto* set) { return ledger.awaits_holder(*set); })) all.push_back(member);
  }
  return all;
}

void ReplicaPlanner::plan(Members nodes, const Teams& teams, Instant now) {
  Ledger ledger{regions_, nodes, now};
  if (!repacking_.step(ledger)) place(ledger, teams);
  for (ReplicaSet& set : regions_) {
    set.replicas_due = replicas_due(ledger, set);
    set.retire_outgoing(teams, ledger.awaits_holder(set) ? kLeastWhileAwaiting : set.replicas_due, now);
  }
}

void ReplicaPlanner::place(Ledger& ledger, const Teams& teams) {
  std::erase_if(further_, [&](const auto& entry) { return !teams.all().contains(entry.first); });
  for (const auto& [id, members] : teams.all()) {
    ledger.turn_to(members);
    const bool is_dealt = deal_runs(ledger);
    cover(ledger);
    if (is_dealt || ledger.team().size() < 2) continue;
    dismiss_stand_ins(ledger);
    even_out_sizes(ledger);
    further_[id].step(ledger);
  }
  if (!teams.is_cut_off()) add_spare_copies(ledger);
}

void ReplicaPlanner::welcome(const Member& newcomer, Instant now) {
  bool holds_any = false;
  for (ReplicaSet& set : regions_) {
    set.see_off(newcomer, now);
    if (set.report_by(newcomer) == nullptr) continue;
    set.welcome(newcomer, now);
    holds_any = true;
  }
  if (!holds_any && !newcomer.node.draining()) {
    for (double room = most_segments(newcomer); const RegionId region : former_regions(newcomer)) {
      if (regions_[region].segments > room) continue;
      room -= regions_[region].segments;
      regions_[region].welcome(newcomer, now).given_at = now;
    }
  }
  for (ReplicaSet& set : regions_) set.absences.erase(newcomer.node.name());
}

// This leader's own record comes first, as the node's has only what it served when it last wrote that.
std::vector<RegionId> ReplicaPlanner::former_regions(const Member& newcomer) const {
  std::vector<RegionId> former;
  for (const ReplicaSet& set : regions_) {
    if (set.absences.contains(newcomer.node.name())) former.push_back(set.region);
  }
  if (!former.empty()) return former;
  const pb::Share& share = newcomer.report.last_share();
  return key_of_map(share.map()) == map_ ? regions_in(share, regions_.size()) : former;
}

}  // namespace kestrel::cluster
