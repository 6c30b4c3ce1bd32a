// An isochrone is drawn on a grid around its point. See journal/isochrones.md.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/geo.h"

namespace kestrel::isochrone {

// A place belongs to the nearest road, if that is within about this.
constexpr int kBesideRoadM = 300;
// A place is met in a street rather than on the motorway beside it, or in the tunnel below. Those have a vote of 1.
constexpr int8_t kStreetVote = 10;

// In metres east and north of the point.
struct Box {
  bool empty() const { return west > east; }
  void add(Metres place) {
    *this = {std::min(west, place.east), std::min(south, place.north), std::max(east, place.east),
             std::max(north, place.north)};
  }
  Box widened(double by_m) const { return {west - by_m, south - by_m, east + by_m, north + by_m}; }
  bool has(Metres place) const {
    return place.east >= west && place.east <= east && place.north >= south && place.north <= north;
  }

  double west = HUGE_VAL;
  double south = HUGE_VAL;
  double east = -HUGE_VAL;
  double north = -HUGE_VAL;
};

// Squares of 2^level metres, one of which has its corner at the point. So those of any two rasters nest.
struct Raster {
  static constexpr int kMostSquares = 1 << 19;

  // The finest that is not too large, with so many spare squares all round.
  static Raster covering(const Box& box, int least_level, int spare);
  // With spare squares for fill_between_roads.
  static Raster sum_of(std::span<const Raster> parts);

  double square_m() const { return std::ldexp(1, level); }
  Box box() const {
    return {west * square_m(), south * square_m(), (west + width) * square_m(), (south + height) * square_m()};
  }
  void add(size_t square, int vote) {
    votes[square] = static_cast<int8_t>(std::clamp(votes[square] + vote, -127, 127));
  }
  // Gives each square that has no vote that of the nearest which has.
  void fill_between_roads();

  int level = 0;
  // In squares.
  int west = 0;
  int south = 0;
  int width = 0;
  int height = 0;
  // Row by row from the south. Positive where most of the roads are reached, and negative where most are not.
  std::vector<int8_t> votes;
};

}  // namespace kestrel::isochrone
