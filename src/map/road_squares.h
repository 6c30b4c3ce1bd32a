#pragma once

#include <set>

#include "base/square.h"
#include "map/map.h"

namespace kestrel::map {

// Adds the squares that a segment runs through, also between two of its points.
void add_squares_of(const Map& map, SegmentId id, std::set<Square>& squares);

}  // namespace kestrel::map
