#pragma once

#include <span>
#include <vector>

#include "map/map.h"
#include "prepare/partition.h"
#include "prepare/pieces.h"

namespace kestrel::prepare {

struct BuiltRegions {
  IdVector<RegionId, map::Region> regions;
  std::vector<SegmentId> borders;
};

// Finds each region's segments, entries and exits in a renumbered network.
BuiltRegions build_regions(const map::RoadNetwork& network, std::span<const SegmentId> first_out,
                           const Partition& partition);

map::RegionGrid build_region_grid(const RoadPieces& roads, std::span<const map::Region> regions);

}  // namespace kestrel::prepare
