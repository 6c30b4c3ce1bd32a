// What every kind of cut shares: the directions to look along, and what makes one cut better than another.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <span>
#include <vector>

#include "map/lines.h"

namespace kestrel::prepare {

// Eight, evenly spaced; so are the first four.
constexpr std::array<Metres, 8> kDirections{{{1, 0}, {0, 1}, {1, 1}, {1, -1}, {12, 5}, {5, 12}, {12, -5}, {5, -12}}};

// How far along a direction a place lies, above its index, so that no two are equal.
using Rank = int64_t;
constexpr uint32_t index_of(Rank rank) { return static_cast<uint32_t>(rank); }

// Borrows the places.
class Ranker {
 public:
  Ranker(std::span<const Coordinate> places, Metres direction) : places_(places) {
    const double scale = 1 / (std::abs(direction.east) + std::abs(direction.north));
    per_x_ = direction.east * map::squeeze_at(places.front().y) * scale;
    per_y_ = direction.north * scale;
  }

  Rank operator()(uint32_t index) const {
    const Coordinate origin = places_.front();
    const Coordinate place = places_[index];
    const double along = wrap_x(int64_t{place.x} - origin.x) * per_x_ + (place.y - origin.y) * per_y_;
    return static_cast<Rank>(along) * (Rank{1} << 32) + index;
  }

 private:
  std::span<const Coordinate> places_;
  double per_x_;
  double per_y_;
};

inline std::vector<Rank> ranks_along(std::span<const Coordinate> places, Metres direction) {
  const Ranker rank_of{places, direction};
  std::vector<Rank> ranks(places.size());
  for (uint32_t index = 0; index < places.size(); ++index) ranks[index] = rank_of(index);
  return ranks;
}

// Lower is better: few segments cut, and sides of similar size.
inline double cut_cost(int64_t segments, double one_side, double both_sides) {
  // What one more level of cells costs a search, in segments of cut.
  constexpr double kLevelCost = 4;
  const double evenness = one_side * (both_sides - one_side);
  return (static_cast<double>(segments) + kLevelCost) / (evenness * evenness);
}

}  // namespace kestrel::prepare
