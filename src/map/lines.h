// Straight lines between coordinates, taken the short way round the Earth.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/geo.h"

namespace kestrel::map {

// Calls visit(west, east, shift) for the part of a span of longitudes on each side of the antimeridian. The part's
// longitudes are the span's plus `shift`.
template <typename Visit>
void for_each_side(int64_t west, int64_t east, Visit visit) {
  const auto visit_shifted = [&](int64_t shift) {
    visit(static_cast<int32_t>(std::max(west + shift, -kHalfTurnUnits)),
          static_cast<int32_t>(std::min(east + shift, kHalfTurnUnits)), shift);
  };
  visit_shifted(0);
  if (west <= -kHalfTurnUnits) visit_shifted(2 * kHalfTurnUnits);
  if (east >= kHalfTurnUnits) visit_shifted(-2 * kHalfTurnUnits);
}

// Within 3e-7, for angles up to 90 degrees. A polynomial is quicker than the library, and the same on every processor.
constexpr double cos_of_acute(double degrees) {
  const double square = degrees * degrees * (kRadiansPerDegree * kRadiansPerDegree);
  return 1 + square * (-0.5 +
                       square * (0.0416666418 + square * (-0.0013888397 + square * (2.47609e-5 - square * 2.605e-7))));
}

inline double within_turn(double degrees) { return std::abs(degrees) < 360 ? degrees : std::fmod(degrees, 360); }
inline double cos_within_turn(double degrees) {
  const double from_opposite = std::abs(std::abs(degrees) - 180);
  return std::copysign(cos_of_acute(std::min(from_opposite, 180 - from_opposite)), from_opposite - 90);
}
inline double cos_degrees(double degrees) { return cos_within_turn(within_turn(degrees)); }

// How much shorter a unit of longitude is than one of latitude.
constexpr double squeeze_at(int32_t y) { return cos_of_acute(y * (1 / kUnitsPerDegree)); }

// The place `share` of the way from one place to another.
inline Coordinate between(Coordinate from, Coordinate to, double share) {
  const auto part = [share](int32_t units) { return static_cast<int64_t>(units * share + std::copysign(0.5, units)); };
  return {wrap_x(from.x + part(wrap_x(int64_t{to.x} - from.x))), static_cast<int32_t>(from.y + part(to.y - from.y))};
}

// Measures the steps of one road, the same in both directions. Offsets are shares of lengths by this ruler.
class Ruler {
 public:
  Ruler(Coordinate one_end, Coordinate other_end) : squeeze_(squeeze_at((one_end.y + other_end.y) / 2)) {}

  double metres(Coordinate from, Coordinate to) const {
    const double east = wrap_x(int64_t{to.x} - from.x) * squeeze_;
    const double north = to.y - from.y;
    return std::sqrt(east * east + north * north) * kMetresPerUnit;
  }

 private:
  double squeeze_;
};

}  // namespace kestrel::map
