#pragma once

#include <span>

#include "map/map.h"
#include "prepare/pieces.h"

namespace kestrel::prepare {

// Lists for each square the regions with a road in or near it, the one with the most road first.
map::RegionGrid build_region_grid(const RoadPieces& roads, std::span<const map::Region> regions);

}  // namespace kestrel::prepare
