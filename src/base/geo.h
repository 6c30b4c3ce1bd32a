// Places on the Earth, and metres between them.
#pragma once

#include <cmath>
#include <cstdint>
#include <numbers>
#include <string_view>

#include "base/error.h"

namespace kestrel {

constexpr double kEarthRadiusM = 6371008.8;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;
constexpr double kUnitsPerDegree = 1e7;
constexpr double kMetresPerUnit = kEarthRadiusM * kRadiansPerDegree / kUnitsPerDegree;

constexpr int64_t kHalfTurnUnits = 1'800'000'000;

// Brings a longitude, or a difference of two, within half a turn of zero.
constexpr int32_t wrap_x(int64_t x) {
  return static_cast<int32_t>(x > kHalfTurnUnits    ? x - 2 * kHalfTurnUnits
                              : x < -kHalfTurnUnits ? x + 2 * kHalfTurnUnits
                                                    : x);
}

// WGS 84 in units of 1e-7 degrees, as OpenStreetMap stores it.
struct Coordinate {
  // False for NaN too.
  static bool in_range(double lon, double lat) { return std::abs(lon) <= 180 && std::abs(lat) <= 90; }
  static Coordinate from_degrees(double lon, double lat) {
    const auto round = [](double units) { return static_cast<int32_t>(units + std::copysign(0.5, units)); };
    return {round(lon * kUnitsPerDegree), round(lat * kUnitsPerDegree)};
  }

  double lon() const { return x / kUnitsPerDegree; }
  double lat() const { return y / kUnitsPerDegree; }
  bool operator==(const Coordinate&) const = default;

  int32_t x = 0;
  int32_t y = 0;
};

// Reads "LON,LAT", in degrees.
Result<Coordinate> parse_place(std::string_view text);

// Along a great circle.
double distance_m(Coordinate a, Coordinate b);

// Degrees clockwise from north, in [0, 360), for places close to each other.
double heading_between(Coordinate from, Coordinate to);

// The angle between two headings, in [0, 180].
inline double heading_difference(double a, double b) { return std::abs(std::remainder(a - b, 360.0)); }

// Metres east and north of an origin.
struct Metres {
  double east = 0;
  double north = 0;
};

// A flat map around one place, good to 0.1% within about 5 km at middle latitudes. Works across the antimeridian.
class Plane {
 public:
  explicit Plane(Coordinate origin)
      : origin_(origin), metres_per_x_(kMetresPerUnit * std::cos(origin.lat() * kRadiansPerDegree)) {}

  Metres to_metres(Coordinate place) const {
    return {wrap_x(int64_t{place.x} - origin_.x) * metres_per_x_, (int64_t{place.y} - origin_.y) * kMetresPerUnit};
  }
  Coordinate to_coordinate(Metres place) const;

 private:
  Coordinate origin_;
  double metres_per_x_;
};

}  // namespace kestrel
