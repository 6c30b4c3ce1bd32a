#include "cluster/control/replica_planner.h"

#include "cluster/control/copies/coverage.h"
#include "cluster/control/copies/sizes.h"

namespace kestrel::cluster {

ReplicaPlanner::ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments) {
  for (const uint32_t segments : region_segments) {
    regions_.add({.map = map, .region = RegionId{regions_.size()}, .segments = static_cast<double>(segments)});
  }
}

void ReplicaPlanner::plan(Members nodes, const Teams& teams, SnapshotId due, Instant now) {
  for (const Member* member : nodes) {
    if (member->newcomer || !has_planned_) adopt_holdings(*member, now);
  }
  has_planned_ = true;
  std::map<const Member*, double> given;
  for (const ReplicaSet& set : regions_) {
    for (const Holder& holder : set.holders) given[holder.member] += set.segments;
  }
  for (ReplicaSet& set : regions_) set.observe(due, given, now);

  Ledger ledger{regions_, nodes, now};
  if (!repacking_.step(ledger)) place(ledger, teams);
  for (ReplicaSet& set : regions_) {
    set.replicas_due = replicas_due(ledger, set);
    set.retire_outgoing(teams, now);
  }
}

void ReplicaPlanner::place(Ledger& ledger, const Teams& teams) {
  std::erase_if(further_, [&](const auto& entry) { return !teams.all().contains(entry.first); });
  for (const auto& [id, members] : teams.all()) {
    ledger.turn_to(members);
    const bool is_dealt = deal_runs(ledger);
    cover(ledger);
    if (is_dealt || ledger.team().size() < 2) continue;
    cancel_needless_loads(ledger);
    even_out_sizes(ledger);
    further_[id].step(ledger);
  }
  if (!teams.is_cut_off()) add_spare_copies(ledger);
}

void ReplicaPlanner::adopt_holdings(const Member& newcomer, Instant now) {
  for (const pb::RegionReport& report : newcomer.report.regions()) {
    const RegionId region{report.region()};
    if (!regions_.ids().contains(region) || regions_[region].map.value != report.map()) continue;
    regions_[region].holders.push_back({.member = &newcomer, .last_served = now});
  }
}

}  // namespace kestrel::cluster
