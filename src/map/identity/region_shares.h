#pragma once

#include <map>

#include "map/map.h"

namespace kestrel::map {

// Where one region's roads lie on another map: the part of them in each of its regions. The parts add up to less than
// 1 if some lie off that map.
using RegionShares = std::map<RegionId, double>;

// Estimated from a few hundred of the region's junctions.
RegionShares shares_of(const Map& map, RegionId region, const Map& other);

}  // namespace kestrel::map
