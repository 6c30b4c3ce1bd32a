#pragma once

#include <vector>

#include "map/road_network.h"

namespace kestrel::prepare {

// Gives junctions the ids that `order` lists, sorts segments by their tail and roads by their first segment, and drops
// roads without one. Segments of one tail keep their order. Returns each junction's first segment, and one more.
std::vector<SegmentId> renumber(map::RoadNetwork& network, const IdVector<JunctionId, JunctionId>& order);

}  // namespace kestrel::prepare
