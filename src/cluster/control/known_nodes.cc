#include "cluster/control/known_nodes.h"

#include <algorithm>
#include <cmath>

namespace kestrel::cluster {
namespace {

// How long a dead node stays in the status.
constexpr Duration kRemembered = 10min;

std::pair<uint32_t, uint32_t> key_of(const pb::RegionReport& report) { return {report.map(), report.region()}; }

// Makes the regions' reports fit to be searched and averaged.
void tidy_regions(pb::Report& report, MapKey usual_map) {
  if (!std::isfinite(report.hops_per_second()) || report.hops_per_second() < 0) report.clear_hops_per_second();
  auto& regions = *report.mutable_regions();
  for (pb::RegionReport& region : regions) {
    if (region.map() == 0) region.set_map(usual_map.value);
    if (!std::isfinite(region.load()) || region.load() < 0) region.set_load(0);  // An average would never recover.
  }
  std::sort(regions.pointer_begin(), regions.pointer_end(),
            [](const auto* a, const auto* b) { return key_of(*a) < key_of(*b); });
}

}  // namespace

const pb::RegionReport* Member::report_on(MapKey map, RegionId region) const {
  const std::pair key{map.value, region.value};
  const auto& regions = report.regions();
  const auto found =
      std::partition_point(regions.begin(), regions.end(), [&](const auto& one) { return key_of(one) < key; });
  return found != regions.end() && key_of(*found) == key ? &*found : nullptr;
}

const pb::FollowerReport* Member::following(MapKey map, RegionId region) const {
  const auto found = std::ranges::find_if(
      report.followed(), [&](const auto& one) { return one.map() == map.value && one.region() == region.value; });
  return found == report.followed().end() ? nullptr : &*found;
}

SnapshotId Member::staged(MapKey map, RegionId region) const {
  const pb::RegionReport* own = report_on(map, region);
  return own != nullptr && own->snapshot() != 0 ? own->snapshot() : report.snapshot();
}

double Member::load() const {
  double busy = 0;
  for (const pb::RegionReport& region : report.regions()) busy += region.load();
  return busy / threads();
}

KnownNodes::KnownNodes(const std::string& map_id, std::span<const uint32_t> region_segments) {
  maps_.set_committed(map_id);
  shapes_[map_id].set_map(map_id);
  shapes_[map_id].mutable_region_segments()->Add(region_segments.begin(), region_segments.end());
}

Result<> KnownNodes::hear(const pb::HeartbeatRequest& heartbeat, Instant now) {
  level_ = std::max(level_, heartbeat.report().cluster_level());
  if (heartbeat.node().level() < level_) {
    std::erase_if(too_old_, [&](const auto& entry) { return now - entry.second > kRemembered; });
    too_old_[heartbeat.node().name()] = now;
    return error(Code::kFailedPrecondition, "the cluster uses feature level {}, and this node has {}; upgrade it",
                 level_, heartbeat.node().level());
  }
  const auto [place, is_new] = members_.try_emplace(heartbeat.node().name());
  Member& member = place->second;
  if (!is_new && member.node.url() != heartbeat.node().url() && now - member.heard < timers::kDeadAfter) {
    return error(Code::kAlreadyExists, "the node at {} is also named {}; give each its own --name", member.node.url(),
                 place->first);
  }
  if (!is_new && heartbeat.start() == member.start && heartbeat.sequence() <= member.sequence) return {};

  member.changed_role |= !is_new && member.node.role() != heartbeat.node().role();
  const bool draining = member.node.draining();
  member.node = heartbeat.node();
  member.node.set_draining(draining);
  member.report = heartbeat.report();
  if (member.report.maps_held().empty()) member.report.add_maps_held(heartbeat.map());
  for (const std::string& id : member.report.maps_held()) member.node.add_maps(key_of_map(id).value);
  member.node.set_room_wanted(member.report.room_wanted());
  tidy_regions(member.report, key_of_map(heartbeat.map()));
  note_maps(member.report);
  member.start = heartbeat.start();
  member.sequence = heartbeat.sequence();
  member.heard = now;
  member.orphaned = heartbeat.orphaned();
  member.fit = heartbeat.fit();
  member.says_drained = heartbeat.drained();
  if (is_new) member.came_empty = member.report.regions().empty();
  if (member.node.role() == pb::INGEST && member.report.snapshot() > drained_as_of_) {
    drained_as_of_ = member.report.snapshot();
    last_commit_ = now;
    saved_drained_.emplace(member.report.drained().begin(), member.report.drained().end());
  }
  return {};
}

bool KnownNodes::has_heard_lately(const std::string& name, Instant now) const {
  const auto found = members_.find(name);
  return found != members_.end() && now - found->second.heard < timers::kDeadAfter;
}

void KnownNodes::note_maps(pb::Report& report) {
  if (report.maps().as_of() > maps_.as_of()) {
    maps_ = report.maps();
    std::erase_if(shapes_, [this](const auto& entry) {
      return entry.first != maps_.committed() && entry.first != maps_.wanted() && entry.first != maps_.previous();
    });
  }
  for (pb::MapShape& shape : *report.mutable_shapes()) shapes_[shape.map()].Swap(&shape);
  report.clear_shapes();
}

const pb::MapShape* KnownNodes::shape_of(const std::string& map_id) const {
  const auto found = shapes_.find(map_id);
  return found == shapes_.end() ? nullptr : &found->second;
}

std::vector<const Member*> KnownNodes::call_roll(Instant now, const std::set<std::string>& drained) {
  std::erase_if(members_,
                [&](const auto& entry) { return !entry.second.alive && now - entry.second.heard > kRemembered; });
  std::vector<const Member*> living;
  for (auto& [name, member] : members_) {
    const bool is_alive = !std::exchange(member.changed_role, false) && now - member.heard < timers::kDeadAfter;
    const bool was_alive = std::exchange(member.alive, is_alive);
    member.newcomer = member.alive && !was_alive;
    member.index = living.size();
    member.called_start = member.start;
    member.node.set_draining(drained.contains(name) || (member.alive && member.report.stopping()));
    if (member.alive) living.push_back(&member);
  }
  return living;
}

void KnownNodes::take_verdicts_of(const std::string& leader) {
  const auto judge = members_.find(leader);
  for (auto& [name, member] : members_) {
    member.slow_on.clear();
    if (judge == members_.end() || member.node.role() != pb::TRAFFIC) continue;
    for (const pb::SlowOwner& verdict : judge->second.report.slow_owners()) {
      if (verdict.url() != member.node.url()) continue;
      member.slow_on[{MapKey{verdict.map()}, RegionId{verdict.region()}}] = verdict.stalled();
    }
  }
}

void KnownNodes::forget_roll_calls() {
  for (auto& [name, member] : members_) member.alive = false;
}

}  // namespace kestrel::cluster
