// Moves snapped points that barriers have shut in or cut off. The result depends on the map and the barriers alone.
#pragma once

#include "map/barriers.h"
#include "map/snap.h"

namespace kestrel::map {

// Where a trip starts. It keeps only positions that are not stuck, if it has any. A car that is stuck faces whichever
// way is nearer to an open road, and one that has only just entered a one-way street starts at the junction behind it.
// Returns whether the place has changed.
bool start_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap);

// Where a trip ends. It keeps only positions that are not cut off. With none it goes to the nearest place that a car
// can get to and stop at, up to Pin::kMaxRadiusM away, and else stays. Returns whether the place has changed.
bool end_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap);

// Likewise for a trip that goes on, and so must keep out of a zone that it could leave only by a closed road.
bool waypoint_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap);

}  // namespace kestrel::map
