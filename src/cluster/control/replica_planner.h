#pragma once

#include <span>
#include <vector>

#include "cluster/control/replica_set.h"

namespace kestrel::cluster {

constexpr size_t kLeastReplicas = 3;

// Decides which query nodes hold each region: a member of every team, further members where one is too busy, and at
// least three nodes in all. A copy stays until its room is needed. It does no I/O, and needs no memory of an earlier
// controller: what a newcomer reports holding, it keeps.
class ReplicaPlanner {
 public:
  ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments);

  // One step. `nodes` are the live query nodes that have the map.
  void plan(Members nodes, const Teams& teams, SnapshotId due, Instant now);

  const IdVector<RegionId, ReplicaSet>& regions() const { return regions_; }

 private:
  void adopt_holdings(const Member& newcomer, Instant now);

  IdVector<RegionId, ReplicaSet> regions_;
  bool has_planned_ = false;
  std::map<TeamId, Instant> uneven_since_;
};

}  // namespace kestrel::cluster
