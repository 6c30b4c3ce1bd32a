#pragma once

#include <string_view>
#include <vector>

#include "base/geo.h"
#include "base/text.h"

namespace kestrel::test {

// All the rings in a GeoJSON text.
class Polygons {
 public:
  explicit Polygons(std::string_view geojson) {
    for (const std::string_view item : split(geojson, '[')) {
      const Result<Coordinate> corner = parse_place(item.substr(0, item.find(']')));
      if (corner) rings_.back().push_back(*corner);
      if (item.find("]]") != std::string_view::npos) rings_.emplace_back();
    }
  }

  bool contain(Coordinate place) const {
    bool is_inside = false;
    for (const std::vector<Coordinate>& ring : rings_) {
      for (size_t at = 1; at < ring.size(); ++at) {
        const Coordinate from = ring[at - 1], to = ring[at];
        if ((from.y > place.y) != (to.y > place.y))
          is_inside ^=
              place.lon() < std::lerp(from.lon(), to.lon(), (place.lat() - from.lat()) / (to.lat() - from.lat()));
      }
    }
    return is_inside;
  }

 private:
  std::vector<std::vector<Coordinate>> rings_{{}};
};

}  // namespace kestrel::test
