// Finds the legs of a route with stops in the one list of its segments.
#pragma once

#include "map/barriers.h"
#include "map/path.h"
#include "map/placing/snap.h"

namespace kestrel::query {

// The places on originals where a route may arrive at a stop, or leave it.
std::vector<map::Position> places_of_stop(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& stop);

// A leg to each stop and one on to the route's end, or none if the route does not make those stops in that order. The
// first leg has all the segments before, which may not join up. `starts_at_stop` says that the driver is at the first
// stop, on the first segment.
std::vector<map::Path> split_at_stops(const map::Map& map, const map::MapBarriers& barriers,
                                      std::span<const map::Pin> stops, map::Path route, bool starts_at_stop = false);

// Whether one leg may end on a segment and the next start on another.
bool may_halt_between(const map::Map& map, SegmentId arrival, SegmentId departure);

}  // namespace kestrel::query
