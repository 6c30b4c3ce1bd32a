#pragma once

#include "map/map.h"

namespace kestrel::ingest {

// Whether the taxis' nearest road is one that the cars lack. A taxi's fix there must not count for cars, as it would be
// matched to the street beside it.
bool is_on_road_for_taxis_only(const map::Map& map, Coordinate place);

}  // namespace kestrel::ingest
