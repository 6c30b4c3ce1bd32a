#pragma once

#include <string>

#include "isochrone/raster.h"

namespace kestrel::isochrone {

// Appends the squares with a positive vote, none of which may be at the raster's edge, as a GeoJSON MultiPolygon. No
// rings touch. Across the antimeridian, longitudes go on beyond ±180.
void append_outline(const Raster& raster, Coordinate point, std::string& json);

}  // namespace kestrel::isochrone
