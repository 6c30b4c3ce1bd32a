// From closures and banned turns to Barriers: drivers leave by the nearest way, and nobody enters.
#pragma once

#include <span>

#include "map/barriers.h"

namespace kestrel::map {

// `closed` includes copies. Both lists ascend, and hold at least what lies in regions_near(region). The search follows
// them over the region's borders, so neighbours agree on a way out. It takes a few passes over the region's turns.
Barriers plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                       std::span<const TurnKey> ruled_out);

}  // namespace kestrel::map
