// Puts a tour's answer together from the routes of its legs.
#pragma once

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "map/map.h"

namespace kestrel::query {

// Appends a route of two points, whose `arrival_ms` and `metric` have been set. Both have their positions. The whole's
// `snapshot`, `polyline` and `progress` stay as they are.
void append_leg(v1::RouteResponse leg, v1::RouteResponse& whole);

// The line through several, each of which starts where the last has ended.
std::string joined_polyline(std::span<const std::string> polylines);

// Makes the `progress`, which is the first leg's, one of all legs.
void extend_progress(const map::Map& map, const v1::RouteRequest& request, v1::RouteResponse& whole);

// Every leg is found with its positions, as the next starts at its end. This drops what the caller has not asked for.
void drop_unasked(const v1::RouteRequest& request, v1::RouteResponse& whole);

// Has the error of a later leg name the tour's points, and not its own two.
Error as_error_of_tour(Error failure, int leg);

}  // namespace kestrel::query
