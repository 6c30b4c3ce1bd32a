#pragma once

#include <functional>
#include <span>
#include <vector>

#include "cluster/control/owner_room.h"

namespace kestrel::cluster {

// Decides which node owns each region. It takes the verdicts on stalled owners from snapshot::Crews, and does no I/O.
//
// A slow node is not a dead one. While a region's owner gets on with it, the region moves only with its state, to a
// node that is punctual and is starting few others. See journal/slow-is-not-dead.md.
//
// A node gets no more regions than it has room for, but always one. Those that are left over go to ingest nodes that
// have room, or else take turns with the rest, since the store can drop no batch until every region has matched it.
class OwnerPlanner {
 public:
  struct Ownership {
    // Null while an ingest node stands in.
    const Member* traffic_node() const {
      return owner != nullptr && owner->node.role() == pb::TRAFFIC ? owner : nullptr;
    }

    MapKey map;
    RegionId region;
    double segments = 0;
    // Its part of the map's segments.
    double size = 0;
    // Smoothed over long enough that a burst of probes moves nothing.
    double load = 0;
    const Member* owner = nullptr;
    // Whether that is why it has no owner.
    bool lacks_room = false;
    // Whether its owner has the last one's state, as its follower, or can copy that.
    bool goes_on = false;
    // When it got its owner, or began to lack room.
    Instant since;
    // The greatest age that its owner has reported, fading as the load does.
    double lately_behind_s = 0;
    // If its owner has stopped before it could hand the region over, it may be back by then.
    Instant awaits_owner_until;
    // The fixes that waited when an owner last said so.
    double backlog = 0;
    // How many fixes its owner has read, and when that last changed.
    uint64_t fixes_read = 0;
    Instant last_read;
    // The node to which it is to move for the sake of balance, once that has a copy of its state.
    const Member* successor = nullptr;
  };

  // For each slow node's process, the instant until which it gets only regions that no other node can take.
  using Bench = std::map<uint64_t, Instant>;

  OwnerPlanner(MapKey map, std::span<const uint32_t> region_segments, Instant now);

  // One step. `nodes` are the live traffic nodes that have the map, or if there are none, the ingest nodes. Turns are
  // of no use to a map that is only wanted, whose first snapshot needs all regions at once. `reserves` stand in for
  // what `nodes` have no room for.
  void plan(Members nodes, Members reserves, const OwnerRoom& room, bool takes_turns, Instant now);

  // Call it first, with the followers of the last step. A region moves to its successor when that has caught up as its
  // follower, or at once if it cannot be the follower.
  void finish_move(const std::function<const Member*(RegionId)>& follower_of, Instant now);

  const IdVector<RegionId, Ownership>& regions() const { return regions_; }

 private:
  IdVector<RegionId, Ownership> regions_;
  Bench bench_;
  Instant last_planned_;
  Instant next_move_;
  // When a region last got a successor.
  Instant move_planned_;
  // From the last outage of the store.
  Instant recovered_at_;
};

}  // namespace kestrel::cluster
