#pragma once

#include <optional>

#include "cluster/control/follower_planner.h"
#include "cluster/control/replica_planner.h"

namespace kestrel::cluster {

// The live nodes of one role that have a map.
std::vector<const Member*> workers_among(Members living, pb::Role role, MapKey map);

// Who holds and who owns the regions of one map. It does no I/O.
class Placement {
 public:
  Placement(const pb::MapShape& shape, Instant now);

  // The two halves of a step. See ReplicaPlanner.
  Team observe(Members living, SnapshotId due, Instant now);
  void plan(Members living, const Teams& teams, Instant now);
  // Likewise OwnerPlanner::plan. It leaves the room that another map may have.
  void plan_owners(Members living, OwnerRoom& room, bool takes_turns, Instant now);
  // Call it once every map's owners are planned. Unless they are wanted, it has none.
  void plan_followers(Members living, OwnerRoom& room, bool are_wanted, Instant now);
  const Member* follower(RegionId region) const { return followers_.of(region); }

  const IdVector<RegionId, ReplicaSet>& replicas() const { return replicas_.regions(); }
  const IdVector<RegionId, OwnerPlanner::Ownership>& owners() const { return owners_.regions(); }
  bool do_owners_lack_room() const;
  // How many regions still lack a replica that they are meant to have.
  size_t unsettled() const { return unsettled_; }
  // Whether calls could move to this map: every region has all its replicas, or has had one for a good while.
  bool is_ready() const { return ready_; }

  void write(google::protobuf::RepeatedPtrField<pb::RegionPlacement>& regions) const;

 private:
  void judge_readiness(Instant now);

  MapKey map_;
  ReplicaPlanner replicas_;
  OwnerPlanner owners_;
  FollowerPlanner followers_;
  size_t unsettled_ = 0;
  std::optional<Instant> answerable_since_;
  bool ready_ = false;
  // No region is given an owner, as not all would find one.
  bool is_refused_ = false;
};

}  // namespace kestrel::cluster
