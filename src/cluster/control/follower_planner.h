#pragma once

#include "cluster/control/owner_planner.h"

namespace kestrel::cluster {

// Decides which traffic node follows each region's owner, and so takes over from it with the same state. Followers get
// only the memory that the owners of all maps leave. It does no I/O.
class FollowerPlanner {
 public:
  using Owners = IdVector<RegionId, OwnerPlanner::Ownership>;

  // One step. `nodes` are the live traffic nodes that may follow, and `room` is what the owners leave of theirs.
  void plan(const Owners& owners, Members nodes, OwnerRoom& room, Instant now);

  // Null if the region has none.
  const Member* of(RegionId region) const { return followers_.ids().contains(region) ? followers_[region] : nullptr; }

 private:
  IdVector<RegionId, const Member*> followers_;
  Instant next_move_;
};

}  // namespace kestrel::cluster
