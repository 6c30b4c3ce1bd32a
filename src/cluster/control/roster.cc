#include "cluster/control/roster.h"

#include <algorithm>
#include <cmath>

namespace kestrel::cluster {
namespace {

// How long a dead node stays in the status.
constexpr Duration kRemembered = 10min;

}  // namespace

const pb::RegionReport* Member::report_on(RegionId region) const {
  const auto& regions = report.regions();
  const auto found = std::partition_point(regions.begin(), regions.end(),
                                          [&](const auto& one) { return one.region() < region.value; });
  return found != regions.end() && found->region() == region.value ? &*found : nullptr;
}

SnapshotId Member::staged(RegionId region) const {
  const pb::RegionReport* own = report_on(region);
  return own != nullptr && own->snapshot() != 0 ? own->snapshot() : report.snapshot();
}

double Member::load() const {
  double busy = 0;
  for (const pb::RegionReport& region : report.regions()) busy += region.load();
  return busy / threads();
}

Result<> Roster::hear(const pb::HeartbeatRequest& heartbeat, Instant now) {
  const auto [place, is_new] = members_.try_emplace(heartbeat.node().name());
  Member& member = place->second;
  if (!is_new && member.node.url() != heartbeat.node().url() && now - member.heard < kDeadAfter) {
    return error(Code::kAlreadyExists, "the node at {} is also named {}; give each its own --name", member.node.url(),
                 place->first);
  }
  if (!is_new && heartbeat.start() == member.start && heartbeat.sequence() <= member.sequence) return {};

  const bool draining = member.node.draining();
  member.node = heartbeat.node();
  member.node.set_draining(draining);
  member.report = heartbeat.report();
  auto& regions = *member.report.mutable_regions();
  std::sort(regions.pointer_begin(), regions.pointer_end(),
            [](const auto* a, const auto* b) { return a->region() < b->region(); });
  for (pb::RegionReport& region : regions) {
    if (!std::isfinite(region.load()) || region.load() < 0) region.set_load(0);  // An average would never recover.
  }
  member.start = heartbeat.start();
  member.sequence = heartbeat.sequence();
  member.heard = now;
  member.orphaned = heartbeat.orphaned();
  member.has_our_map = heartbeat.map() == map_id_;
  return {};
}

std::vector<const Member*> Roster::call_roll(Instant now, const std::set<std::string>& drained) {
  std::erase_if(members_,
                [&](const auto& entry) { return !entry.second.alive && now - entry.second.heard > kRemembered; });
  std::vector<const Member*> living;
  for (auto& [name, member] : members_) {
    const bool was_alive = std::exchange(member.alive, now - member.heard < kDeadAfter);
    member.newcomer = member.alive && !was_alive;
    member.index = living.size();
    member.node.set_draining(drained.contains(name) || (member.alive && member.report.stopping()));
    if (member.alive) living.push_back(&member);
  }
  return living;
}

void Roster::forget_roll_calls() {
  for (auto& [name, member] : members_) member.alive = false;
}

}  // namespace kestrel::cluster
