#include "base/geo.h"

#include <algorithm>

#include "base/text.h"

namespace kestrel {

Result<Coordinate> parse_place(std::string_view text) {
  const std::vector<double> degrees = parse_numbers<double>(text);
  if (degrees.size() != 2 || !Coordinate::in_range(degrees[0], degrees[1])) {
    return error(Code::kInvalidArgument, "'{}' is not a place; write LON,LAT in degrees", text);
  }
  return Coordinate::from_degrees(degrees[0], degrees[1]);
}

double distance_m(Coordinate a, Coordinate b) {
  const double north = std::sin((b.lat() - a.lat()) * kRadiansPerDegree / 2);
  const double east = std::sin((b.lon() - a.lon()) * kRadiansPerDegree / 2);
  const double squeeze = std::cos(a.lat() * kRadiansPerDegree) * std::cos(b.lat() * kRadiansPerDegree);
  return 2 * kEarthRadiusM * std::asin(std::min(1.0, std::sqrt(north * north + squeeze * east * east)));
}

double heading_between(Coordinate from, Coordinate to) {
  const Metres step = Plane{from}.to_metres(to);
  return std::fmod(std::atan2(step.east, step.north) / kRadiansPerDegree + 360, 360);
}

Coordinate Plane::to_coordinate(Metres place) const {
  constexpr double kPole = 90 * kUnitsPerDegree;
  const double east = std::clamp(place.east / metres_per_x_, -2 * kPole, 2 * kPole);
  const double y = std::clamp(origin_.y + place.north / kMetresPerUnit, -kPole, kPole);
  return {wrap_x(origin_.x + std::llround(east)), static_cast<int32_t>(std::llround(y))};
}

}  // namespace kestrel
