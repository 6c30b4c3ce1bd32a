#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/geo.h"

namespace kestrel::generate {

using OsmId = int64_t;
using Tags = std::vector<std::pair<std::string_view, std::string>>;

// The OSM objects of one piece of a map, in any order. They may refer to other pieces' objects.
struct Sketch {
  struct Node {
    OsmId id;
    Coordinate place;
    bool signal = false;
  };
  struct Way {
    OsmId id;
    std::vector<OsmId> nodes;
    Tags tags;
  };
  struct Restriction {
    OsmId id;
    std::string_view kind;
    OsmId from;
    OsmId via;
    OsmId to;
    bool via_is_way = false;
  };

  std::vector<Node> nodes;
  std::vector<Way> ways;
  std::vector<Restriction> restrictions;
};

// Every map lies in the open Atlantic, where nobody can take it for a real place.
inline Coordinate on_earth(Metres place) {
  static const Plane kOcean{Coordinate::from_degrees(-42, 22)};
  return kOcean.to_coordinate(place);
}

}  // namespace kestrel::generate
