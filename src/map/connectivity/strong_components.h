#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "map/road_network.h"

namespace kestrel::map {

// Groups of segments within which a car can get from any one to any other. Turns between groups lead to lower indexes.
struct StrongComponents {
  static constexpr uint32_t kNone = SegmentId::kNone;

  // An index of `sizes`, or kNone for a segment that was left out.
  IdVector<SegmentId, uint32_t> of;
  std::vector<uint32_t> sizes;
};

// Reads only the network's turns.
// Over the turns between the segments that `included` accepts, and of those only the ones that `open` does.
using TurnFilter = std::function<bool(SegmentId from, SegmentId to)>;
StrongComponents strong_components(const RoadNetwork& network, const std::function<bool(SegmentId)>& included,
                                   const TurnFilter& open = {});

}  // namespace kestrel::map
