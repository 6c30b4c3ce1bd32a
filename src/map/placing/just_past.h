// A fix errs, so a driver who is at a stop often seems to be just past it. Such a driver must not be sent round the
// block. How far counts as just past is the pin's leeway. All of this holds from version 7 of placing on.
//
// Both functions read the roads only of a car and a place that are near each other, or that barriers touch.
#pragma once

#include <optional>

#include "map/barriers.h"
#include "map/placing/snap.h"

namespace kestrel::map {

// Whether a car at the one place may be just past the other, with any leeway. It reads no road.
bool may_be_just_past(Coordinate car, Coordinate place);

// Starts a car at its next stop, if it is just past that on the stop's own road, which may go straight on over one
// junction. It keeps the direction that it has, and each position that is not past the stop. Returns whether it did so.
bool start_at_stop(const Map& map, const MapBarriers& barriers, const Pin& car, const Snap& stop, Snap& start);

// Where a car that is known to stand has reached a trip's end, if it is just past that on one segment. A trip from
// there is no quicker to any place that the car is not just past.
std::optional<Position> end_just_behind(const Map& map, const MapBarriers& barriers, const Pin& car, const Snap& end,
                                        const Snap& start);

}  // namespace kestrel::map
