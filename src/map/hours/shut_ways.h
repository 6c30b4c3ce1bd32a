// Where a route passes a shut gate or enters a road that is shut to through traffic. The graph lets it, so that trips
// can start and end behind those, and a caller may want to warn the driver.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// The minutes for which a region's timed rules were judged, as rules_in_force takes them.
struct RulesTime {
  int64_t unix_ms = 0;
  int minutes = 1;
};
using RulesClock = std::function<RulesTime(RegionId)>;

// The OSM ways that a path enters so, in driving order. Each is listed once for each time that the path gets onto it.
std::vector<int64_t> shut_ways_on(const Map& map, std::span<const SegmentId> path, const RulesClock& clock);

}  // namespace kestrel::map
