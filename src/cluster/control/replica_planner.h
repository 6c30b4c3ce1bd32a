#pragma once

#include <span>
#include <vector>

#include "cluster/control/copies/further_copies.h"
#include "cluster/control/copies/repacking.h"

namespace kestrel::cluster {

// Decides which query nodes hold each region. A region goes to one member of every team, to further members where its
// calls repay that, and to at least three nodes in all. The planner does no I/O. It needs no state from an earlier
// leader, because a node that it sees for the first time keeps the regions that it reports, or that it had before a
// restart. The rules are in copies/.
class ReplicaPlanner {
 public:
  ReplicaPlanner(MapKey map, std::span<const uint32_t> region_segments);

  // The first half of a step, which takes in the reports. `nodes` are the live query nodes that have the map. Returns
  // the nodes that have stopped, and whose regions can all wait for them.
  Team observe(Members nodes, SnapshotId due, Instant now);
  // The second half, once the teams are planned.
  void plan(Members nodes, const Teams& teams, Instant now);

  const IdVector<RegionId, ReplicaSet>& regions() const { return regions_; }

 private:
  Team awaited(Members nodes, Instant now);
  void place(Ledger& ledger, const Teams& teams);
  void welcome(const Member& newcomer, Instant now);
  std::vector<RegionId> former_regions(const Member& newcomer) const;

  MapKey map_;
  IdVector<RegionId, ReplicaSet> regions_;
  // Of the nodes in the last step.
  std::map<const Member*, uint64_t> starts_;
  std::map<TeamId, FurtherCopies> further_;
  Repacking repacking_;
};

}  // namespace kestrel::cluster
