#pragma once

#include <functional>
#include <map>

#include "isochrone/raster.h"
#include "map/placing/snap.h"
#include "overlay/search.h"

namespace kestrel::isochrone {

// The times of turning onto arrival copies at regions' borders. The overlay lacks those, so regions tell each other.
using Crossings = std::map<SegmentId, uint32_t>;

// Takes the positions of a place on a road, and moves them as barriers move a trip's other end: its start if the area
// is inbound, and else its pickup.
using ClearBarriers = std::function<void(map::Snap&)>;

// Draws the roads of a held region that are reached, and those beside them that are not. `starts` are the point's own
// positions in the region. Without `clear`, a closed road is left by either end, and a cut-off one is not drawn.
Raster draw_roads(const overlay::Costs& costs, const overlay::Spread& spread, Coordinate point,
                  std::span<const map::Position> starts, const ClearBarriers& clear, const Crossings& known,
                  Crossings& onward);

}  // namespace kestrel::isochrone
