#pragma once

#include <vector>

#include "map/open_ground.h"

namespace kestrel::map {

// Those of a region's segments and entries that a plan has to look at, ascending: the ones that are barred, or have
// lost a way in or out, with their neighbours and copies. The work goes with their number, but for a pass over the
// marks.
std::vector<SegmentId> find_affected(OpenGround& ground, RegionId region);

}  // namespace kestrel::map
