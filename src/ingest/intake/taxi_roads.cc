#include "ingest/intake/taxi_roads.h"

#include "map/placing/snap.h"

namespace kestrel::ingest {

bool is_off_cars_roads(const map::Map& map, Profile profile, Coordinate place) {
  constexpr float kFurthestFromRoadM = 50;
  // The profiles' roads are cut at other junctions, and so rounded otherwise.
  constexpr float kSameRoadM = 1;
  if (!map.has(profile)) return false;
  std::array<map::NearRoad, 1> nearest;
  return !map::roads_near(map.of(profile), place, kFurthestFromRoadM, nearest).empty() &&
         map::roads_near(map.of(Profile::kCar), place, nearest[0].distance_m + kSameRoadM, nearest).empty();
}

}  // namespace kestrel::ingest
