// A Navigate call does not name the stops that the driver has made, though its route may still lead through them.
#pragma once

#include "map/barriers.h"
#include "query/navigate/driver_fit.h"
#include "query/points.h"

namespace kestrel::query {

struct AfterStops {
  // The index of the first segment that may lie beyond them all.
  size_t first = 0;
  // Whether the driver set off there. If not, the last stop is somewhere further on.
  bool is_start = true;
};

// A leg shows a stop by doing what no fastest route does.
AfterStops first_after_stops(const map::Map& map, const map::MapBarriers& barriers, const Placer& placer,
                             const v1::Point& driver, const map::Path& leg, bool may_end_either_way);

// If a route turns round just before a segment, and goes back to where it could have turned off or ended at once: the
// index of the last segment before that needless spur.
std::optional<size_t> foot_of_spur(const map::Map& map, const map::MapBarriers& barriers,
                                   std::span<const SegmentId> route, size_t at, bool may_end_either_way);

}  // namespace kestrel::query
