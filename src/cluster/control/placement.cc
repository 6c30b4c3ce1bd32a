#include "cluster/control/placement.h"

#include <algorithm>

namespace kestrel::cluster {
namespace {

// How long slow replicas may hold up a switch once every region has one.
constexpr Duration kReplicaPatience = 30s;

std::span<const uint32_t> sizes_in(const pb::MapShape& shape) {
  return {shape.region_segments().data(), static_cast<size_t>(shape.region_segments_size())};
}

}  // namespace

std::vector<const Member*> workers_among(Members living, pb::Role role, MapKey map) {
  std::vector<const Member*> workers;
  std::ranges::copy_if(living, std::back_inserter(workers),
                       [&](const Member* member) { return member->node.role() == role && member->has(map); });
  return workers;
}

Placement::Placement(const pb::MapShape& shape, Instant now)
    : map_(key_of_map(shape.map())), replicas_(map_, sizes_in(shape)), owners_(map_, sizes_in(shape), now) {}

Team Placement::observe(Members living, SnapshotId due, Instant now) {
  return replicas_.observe(workers_among(living, pb::QUERY, map_), due, now);
}

void Placement::plan(Members living, const Teams& teams, Instant now) {
  replicas_.plan(workers_among(living, pb::QUERY, map_), teams, now);
  judge_readiness(now);
}

void Placement::plan_owners(Members living, OwnerRoom& room, bool takes_turns, Instant now) {
  const std::vector<const Member*> traffic = workers_among(living, pb::TRAFFIC, map_);
  const std::vector<const Member*> ingest = workers_among(living, pb::INGEST, map_);
  // Part of a map that is only wanted is of no use, and would take the served map's cores and spare memory for good.
  const bool has_begun =
      takes_turns || traffic.empty() || std::ranges::any_of(owners(), &OwnerPlanner::Ownership::owner);
  std::vector<double> sizes;
  for (const OwnerPlanner::Ownership& one : owners()) sizes.push_back(one.segments);
  is_refused_ = !has_begun && room.share_that_fits(traffic, std::move(sizes)) < 1;
  if (is_refused_) return;
  owners_.finish_move([this](RegionId region) { return follower(region); }, now);
  const bool has_reserves = takes_turns && !traffic.empty();
  owners_.plan(traffic.empty() ? ingest : traffic, has_reserves ? ingest : Members{}, room, takes_turns, now);
  for (const OwnerPlanner::Ownership& one : owners()) {
    if (one.owner != nullptr) room.set_aside(*one.owner, one.segments);
  }
}

bool Placement::do_owners_lack_room() const {
  return is_refused_ || std::ranges::any_of(owners(), &OwnerPlanner::Ownership::lacks_room);
}

void Placement::plan_followers(Members living, OwnerRoom& room, bool are_wanted, Instant now) {
  followers_.plan(owners(), workers_among(are_wanted ? living : Members{}, pb::TRAFFIC, map_), room, now);
}

void Placement::judge_readiness(Instant now) {
  unsettled_ = std::ranges::count_if(
      replicas(), [](const ReplicaSet& set) { return !set.is_settled() || set.serving() < set.replicas_due; });
  if (std::ranges::any_of(replicas(), [](const ReplicaSet& set) { return set.serving() == 0; })) {
    answerable_since_.reset();
    ready_ = false;
    return;
  }
  answerable_since_ = answerable_since_.value_or(now);
  // Replicas go on moving for the sake of balance, which is no reason to wait again.
  ready_ = ready_ || unsettled_ == 0 || now - *answerable_since_ > kReplicaPatience;
}

void Placement::write(google::protobuf::RepeatedPtrField<pb::RegionPlacement>& regions) const {
  for (const ReplicaSet& set : replicas()) {
    pb::RegionPlacement& region = *regions.Add();
    for (const Holder& holder : set.holders) {
      region.add_holders(holder.member->index);
      if (holder.serving) region.add_replicas(holder.member->index);
    }
    const OwnerPlanner::Ownership& owned = owners()[set.region];
    if (owned.owner != nullptr)
      owned.traffic_node() != nullptr ? region.set_owner(owned.owner->index) : region.set_stand_in(owned.owner->index);
    if (const Member* member = follower(set.region)) region.set_follower(member->index);
    region.set_lacks_room(owned.lacks_room || is_refused_);
  }
}

}  // namespace kestrel::cluster
