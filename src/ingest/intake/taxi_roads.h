#pragma once

#include "map/map.h"

namespace kestrel::ingest {

// Whether a profile's nearest road is one that the cars lack, such as a busway for taxis. A fix there must not count
// for cars, as it would be matched to the street beside it.
bool is_off_cars_roads(const map::Map& map, Profile profile, Coordinate place);

}  // namespace kestrel::ingest
