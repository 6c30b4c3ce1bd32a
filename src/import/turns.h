#pragma once

#include <span>

#include "import/restrictions.h"
#include "map/road_network.h"

namespace kestrel::import {

// Whether cars may use the segment only to start or to end a trip.
inline bool is_local(const map::Segment& segment) {
  return segment.has(map::Segment::kDestinationOnly) || segment.road_class == map::RoadClass::kService;
}

// Gives every segment its turns and their costs, obeying barriers (ascending) and restrictions via a node.
void add_turns(map::RoadNetwork& network, std::span<const JunctionId> barriers, const Restrictions& restrictions);

}  // namespace kestrel::import
