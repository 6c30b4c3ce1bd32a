#pragma once

#include <map>

#include "isochrone/raster.h"
#include "overlay/search.h"

namespace kestrel::isochrone {

// The times of turning onto arrival copies at regions' borders. The overlay lacks those, so regions tell each other.
using Crossings = std::map<SegmentId, uint32_t>;

// Draws the roads of a held region that are reached, and those beside them that are not. `starts` are the point's own
// positions in the region.
Raster draw_roads(const overlay::Costs& costs, const overlay::Spread& spread, Coordinate point,
                  std::span<const map::Position> starts, const Crossings& known, Crossings& onward);

}  // namespace kestrel::isochrone
