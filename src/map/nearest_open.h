#pragma once

#include "map/open_turns.h"

namespace kestrel::map {

// The nearest position within Pin::kMaxRadiusM that a car can get to and stop at, and else one that is not valid. Of
// equally near ones the lowest segment wins. Each thread remembers where there are none until the barriers change, so
// it passes over a closed district's roads only once.
Position nearest_open(const Map& map, const MapBarriers& barriers, Coordinate place, Visit visit);

}  // namespace kestrel::map
