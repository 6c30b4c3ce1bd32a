#pragma once

#include <vector>

#include "map/map.h"

namespace kestrel::map {

// The originals with Segment::kIsland from which turns lead to an original without it, ascending.
std::vector<SegmentId> inbound_segments(const Map& map);

}  // namespace kestrel::map
