// Web Mercator, and its tiles.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <limits>

#include "base/geo.h"

namespace kestrel::web {

struct Box {
  void add(Coordinate place) {
    south_west = {std::min(south_west.x, place.x), std::min(south_west.y, place.y)};
    north_east = {std::max(north_east.x, place.x), std::max(north_east.y, place.y)};
  }
  bool overlaps(const Box& other) const {
    return south_west.x <= other.north_east.x && other.south_west.x <= north_east.x &&
           south_west.y <= other.north_east.y && other.south_west.y <= north_east.y;
  }

  // A default-made box holds nothing.
  Coordinate south_west{std::numeric_limits<int32_t>::max(), std::numeric_limits<int32_t>::max()};
  Coordinate north_east{std::numeric_limits<int32_t>::min(), std::numeric_limits<int32_t>::min()};
};

// East and south of a tile's north-west corner, in widths of that tile.
struct TilePoint {
  double x = 0;
  double y = 0;
};

struct TileId {
  static constexpr int kMaxZoom = 15;

  static TileId at(Coordinate place, int zoom);

  bool exists() const { return zoom >= 0 && zoom <= kMaxZoom && std::max(x, y) < 1U << zoom; }
  TilePoint project(Coordinate place) const;
  // The tile with a margin round it, in widths of the tile.
  Box box(double margin) const;
  auto operator<=>(const TileId&) const = default;

  int zoom = 0;
  uint32_t x = 0;
  uint32_t y = 0;
};

}  // namespace kestrel::web
