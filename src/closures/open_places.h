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

// Where a trip ends. It keeps all its own positions, for the cars that can get to them. If all are cut off, it also
// gets the nearest place that a car can get to and stop at, up to Pin::kMaxRadiusM away, or else the junction behind at
// which a trip from it would start. With no heading, it always has a position of that trip's start. Returns whether the
// place has changed.
bool end_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap);

// Whether end_clear_of has work to do even with no barriers, and so reads the roads there. A car at such a junction may
// have turns only onto copies, and then starts at none of the end's positions. This reads no road.
bool is_beside_copies(const map::Map& map, const map::Pin& pin, const map::Snap& end);
// Whether end_clear_of would leave an end as it is, given where a car at its pin is snapped. This reads no road either.
bool is_clear_with_start(const map::Map& map, const map::MapBarriers& barriers, const map::Snap& end,
                         const map::Snap& car);

// Where a trip from a main network can stop and go on. It keeps only the positions that allow both, and with none it is
// moved as an end is.
bool waypoint_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap);

// A waypoint's own positions, if waypoint_clear_of would drop any. A route keeps to them if it can get there and go on,
// and else takes those of waypoint_clear_of.
std::optional<map::Snap> shut_in_waypoint(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin,
                                          map::Snap snap);

// Starts a car at its next waypoint if it is just past that, be it where it was snapped or where it is moved to. See
// map/placing/just_past.h. The start must be clear of the barriers. Returns whether it did so.
bool start_at_waypoint(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& car, const map::Pin& pin,
                       const map::Snap& snapped, map::Snap& start);

}  // namespace kestrel::closures
