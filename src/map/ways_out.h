// The nearest way from each stuck segment to open ground.
#pragma once

#include <vector>

#include "map/open_ground.h"

namespace kestrel::map {

// What a turn against a timed rule adds to a way out, so that it is the last resort.
constexpr uint64_t kUnlawfulCm = 100'000;

struct WayOut {
  // From the stuck segment's head.
  uint64_t length_cm = UINT64_MAX;
  // The turn to take. Of ways that are equally long, the one with the cheaper turn wins, and then the lower segment.
  uint32_t turn_ms = 0;
  SegmentId next;
};

// Those of the stuck ones among a region's `affected` segments. A segment with no way out has no `next`. The search
// follows closures over the region's borders, so all regions agree on a way.
SegmentTable<WayOut> find_ways_out(OpenGround& ground, std::span<const SegmentId> affected);

// The length of a stuck segment as a part of a way out. It is never 0, so no way goes round in a circle.
inline uint64_t length_on_way_out(const Map& map, SegmentId id) { return std::max(map.segment(id).length_cm, 1U); }

}  // namespace kestrel::map
