#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "map/map.h"
#include "prepare/partition.h"

namespace kestrel::prepare {

struct BuiltRegions {
  IdVector<RegionId, map::Region> regions;
  std::vector<SegmentId> borders;
};

// Finds each region's segments, entries and exits in a renumbered network.
BuiltRegions build_regions(const map::RoadNetwork& network, std::span<const SegmentId> first_out,
                           const Partition& partition);

// `range` is Region::junctions or Region::segments.
template <typename I>
RegionId region_holding(std::span<const map::Region> regions, IdRange<I> map::Region::* range, I id) {
  const auto ends_before = [&](const map::Region& region) { return (region.*range).last <= id; };
  return RegionId(std::ranges::partition_point(regions, ends_before) - regions.begin());
}

}  // namespace kestrel::prepare
