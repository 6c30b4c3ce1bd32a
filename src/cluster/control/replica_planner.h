#pragma once

#include <span>
#include <vector>

#include "cluster/control/replica_set.h"

namespace kestrel::cluster {

constexpr size_t kLeastReplicas = 3;

// Decides which query nodes hold each region. It does no I/O, and needs no memory of an earlier controller: what a
// newcomer reports holding, it keeps.
class ReplicaPlanner {
 public:
  ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now);

  // One step. `nodes` are the live query nodes that have the map. `coming_loads` is empty, or has for each region
  // the load that it will get once its map is served.
  void plan(Members nodes, SnapshotId due, std::span<const double> coming_loads, Instant now);

  const IdVector<RegionId, ReplicaSet>& regions() const { return regions_; }

 private:
  void adopt_holdings(const Member& newcomer, Instant now);

  IdVector<RegionId, ReplicaSet> regions_;
  bool has_planned_ = false;
  Instant last_planned_;
  Instant next_tidy_;
};

}  // namespace kestrel::cluster
