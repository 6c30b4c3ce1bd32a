#include "web/mercator.h"

namespace kestrel::web {
namespace {

// Where the square world ends.
constexpr double kFarthestLatitude = 85.051128;

}  // namespace

TileId TileId::at(Coordinate place, int zoom) {
  const TilePoint point = TileId{zoom}.project(place);
  const auto whole = [zoom](double tiles) { return std::min(static_cast<uint32_t>(tiles), (1U << zoom) - 1); };
  return {zoom, whole(point.x), whole(point.y)};
}

TilePoint TileId::project(Coordinate place) const {
  const double tiles = 1U << zoom;
  const double sine = std::sin(std::clamp(place.lat(), -kFarthestLatitude, kFarthestLatitude) * kRadiansPerDegree);
  const double south = 0.5 - std::log((1 + sine) / (1 - sine)) / (4 * std::numbers::pi);
  return {(place.lon() / 360 + 0.5) * tiles - x, south * tiles - y};
}

Box TileId::box(double margin) const {
  const double tiles = 1U << zoom;
  const auto corner = [&](double east, double south) {
    const double lon = std::clamp(((x + east) / tiles - 0.5) * 360, -180.0, 180.0);
    const double lat = std::atan(std::sinh(std::numbers::pi * (1 - 2 * (y + south) / tiles))) / kRadiansPerDegree;
    return Coordinate::from_degrees(lon, lat);
  };
  return {corner(-margin, 1 + margin), corner(1 + margin, -margin)};
}

}  // namespace kestrel::web
