// Roads that run the same way so close together that one fix cannot tell on which a car is.
#pragma once

#include <boost/container/static_vector.hpp>

#include "map/map.h"
#include "traffic/arithmetic.h"

namespace kestrel::traffic {

struct RoadBeside {
  map::Position position;
  // How far to the left it lies, or to the right if negative.
  float left_m = 0;
};

using RoadsBeside = boost::container::static_vector<RoadBeside, 8>;

// Returns the roads within 30 m of a place, with the nearest first.
RoadsBeside roads_beside(const map::Map& map, map::Position from);

// The log of the odds that a fix was taken on the line from which both distances count, and not on the one beside it.
inline float odds_against_beside(float beside_left_m, float left_m, float error_m) {
  return beside_left_m * (beside_left_m / 2 - left_m) / square(error_m);
}

// The log of the odds that a road has a share of the cars and not none, given one car's of being on it.
float odds_of_share(float odds, float share);

}  // namespace kestrel::traffic
