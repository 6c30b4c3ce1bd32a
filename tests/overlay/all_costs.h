#pragma once

#include "overlay/costs.h"
#include "overlay/dijkstra.h"

namespace kestrel::test {

// A snapshot with every region held. The borders go through their bytes, as they do in a cluster.
inline overlay::Costs all_costs(const map::Map& map, const Weights& weights,
                                uint32_t leaf_segments = overlay::RegionLayout::kLeafSegments,
                                const map::MapBarriers& barriers = {}) {
  overlay::Costs costs{.barriers = barriers};
  overlay::Borders borders;
  for (const RegionId region : map.regions()) {
    const auto layout = std::make_shared<const overlay::RegionLayout>(map, region, barriers.of(region), leaf_segments);
    const std::span own{weights.data() + layout->segments().first.value, layout->segments().size()};
    const std::string bytes = border_costs(*costs.regions.emplace_back(customize(layout, own))).to_bytes();
    borders.add(
        std::make_shared<overlay::BorderCosts>(value_or_fail(overlay::BorderCosts::from_bytes(map, region, bytes))));
  }
  costs.top = customize(std::make_shared<const overlay::TopLayout>(map), std::move(borders));
  return costs;
}

inline Weights free_flow_weights(const map::Map& map) {
  Weights weights;
  for (const SegmentId id : map.segments()) weights.add(map.weight(id, map.segment(id).free_flow));
  return weights;
}

}  // namespace kestrel::test
