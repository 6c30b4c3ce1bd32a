#pragma once

#include <span>
#include <vector>

#include "cluster/control/known_nodes.h"

namespace kestrel::cluster {

// Decides which traffic node owns each region. It takes the verdicts on stalled owners from snapshot::Crews, and
// does no I/O.
class OwnerPlanner {
 public:
  struct Ownership {
    MapKey map;
    RegionId region;
    // Its part of the map's segments.
    double size = 0;
    // Smoothed over long enough that a burst of probes moves nothing.
    double load = 0;
    const Member* owner = nullptr;
    Instant since;
  };

  // For each slow node's process, the instant until which it gets only regions that no other node can take.
  using Bench = std::map<uint64_t, Instant>;

  OwnerPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now);

  // One step. `nodes` are the live traffic nodes that have the map.
  void plan(Members nodes, Instant now);

  const IdVector<RegionId, Ownership>& regions() const { return regions_; }

 private:
  IdVector<RegionId, Ownership> regions_;
  Bench bench_;
  Instant last_planned_;
  Instant next_move_;
  // From the last outage of the store.
  Instant recovered_at_;
};

}  // namespace kestrel::cluster
