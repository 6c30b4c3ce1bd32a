#pragma once

#include "isochrone/raster.h"
#include "overlay/search.h"

namespace kestrel::isochrone {

// Draws the roads of a held region that are reached, and those beside them that are not. `starts` are the point's own
// positions in the region.
Raster draw_roads(const overlay::Costs& costs, const overlay::Spread& spread, Coordinate point,
                  std::span<const map::Position> starts);

}  // namespace kestrel::isochrone
