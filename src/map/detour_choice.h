// Opens detours wherever that is of no use to a trip between ordinary streets.
#pragma once

#include <span>
#include <vector>

#include "map/detours.h"
#include "map/lazy_times.h"

namespace kestrel::map {

// As many of `detours` as leave every passage slower than the way by open roads, under these weights. They keep their
// order. `barriers` are the region's with no detour open.
std::vector<Detour> choose_detours(const Map& map, RegionId region, const Barriers& barriers,
                                   std::span<const Detour> detours, const WeightOf& weight_of);

}  // namespace kestrel::map
