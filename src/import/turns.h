#pragma once

#include "import/angles.h"
#include "import/restrictions.h"
#include "map/road_network.h"

namespace kestrel::import {

// Whether cars may use the segment only to start or to end a trip.
inline bool is_local(const map::Segment& segment) {
  return segment.has(map::Segment::kDestinationOnly) || segment.road_class == map::RoadClass::kService;
}

// Whether the turn is onto or off a private road, or through a gate.
inline bool is_private_turn(const map::Segment& from, const map::Segment& to) {
  return from.has(map::Segment::kPrivate) || to.has(map::Segment::kPrivate) ||
         (from.has(map::Segment::kGateAhead) && !turns_back(from, to));
}

// Whether no tag keeps through traffic from the turn at all times.
inline bool is_public_turn(const map::Segment& from, const map::Segment& to) {
  return !from.has(map::Segment::kDestinationOnly) && !to.has(map::Segment::kDestinationOnly) &&
         !is_private_turn(from, to);
}

using JunctionKinds = IdVector<JunctionId, NodeRules::Kind>;

// Gives every segment its turns and their costs, obeying barriers and the restrictions via a node that always hold.
void add_turns(map::RoadNetwork& network, const JunctionKinds& kinds, const Restrictions& restrictions,
               const Vehicle::TurnCosts& costs);

}  // namespace kestrel::import
