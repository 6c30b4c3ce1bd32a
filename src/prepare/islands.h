#pragma once

#include "map/road_network.h"

namespace kestrel::prepare {

// Sets Segment::kIsland on every segment that a car cannot both reach from a large strongly connected piece of the
// network and leave for one, turns obeyed. A piece is large if it has 1,000 segments, or half as many as the largest.
void mark_islands(map::RoadNetwork& network);

}  // namespace kestrel::prepare
