#pragma once

#include <vector>

#include "map/map.h"

namespace kestrel::experiments::cch {

// The segments in the order of their contraction, by nested dissection along the map's cells. A leaf's inner segments
// go by least fill. A cell's cut follows both its children: first one direction and then the other.
std::vector<SegmentId> dissection_order(const map::Map& map);

}  // namespace kestrel::experiments::cch
