// How long a checkpoint may tell where a driver was. Owners know more, but only in memory. See docs/security.md.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/stamp.h"

namespace kestrel::traffic {

// A checkpoint stays in the store for 45 s, as probes do. It has the way by which a car came only for this long,
constexpr int32_t kWayKeptS = 15;
// and its last fix for this long.
constexpr int32_t kLastFixKeptS = 8 * 60;

constexpr bool is_within(int64_t seconds, Stamp then, Stamp now) {
  return std::chrono::abs(now - then) <= std::chrono::seconds{seconds};
}

// Stands for a driver's tag on a road that it has left.
constexpr uint16_t kNameless = UINT16_MAX;
// The segments that cars are on now, each with its driver's tag.
using Whereabouts = std::vector<std::pair<SegmentId, uint16_t>>;

}  // namespace kestrel::traffic
