// Moves snapped points that barriers have shut in or cut off. The result depends on the map and the barriers alone.
#pragma once

#include "map/barriers.h"
#include "map/placing/snap.h"

namespace kestrel::closures {

// So far into a closed street, a phone's error alone may have put a car.
constexpr uint32_t kMouthCm = 2500;

// Where a trip starts. It keeps only positions on open roads, unless its own road is closed. It then faces whichever
// way is nearer to an open road. One that is shut in turns round if that gets it out. Either starts at the junction
// behind if it has only just entered a one-way street.
// Returns whether the place has changed.
bool start_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap);

// Where a trip ends. It keeps only positions that are not cut off. With none it goes to the nearest place that a car
// can get to and stop at, up to Pin::kMaxRadiusM away, and else stays. It then keeps its own open positions
// too, for a car that is cut off with it. Returns whether the place has changed.
bool end_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap);

// Likewise for a trip that goes on, and so must keep out of a zone that it could leave only by a closed road.
bool waypoint_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap);

// For a waypoint that cars can get to but not leave for a main network, the positions that a pickup there has. A route
// keeps to them if it can go on from there, and else takes those of waypoint_clear_of.
std::optional<map::Snap> shut_in_waypoint(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin,
                                          map::Snap snap);

}  // namespace kestrel::closures
