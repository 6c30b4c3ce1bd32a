#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "map/map.h"
#include "prepare/build_map.h"

namespace kestrel::test {

struct TownOptions {
  // Where the drawing's first column and first row meet.
  Coordinate origin = Coordinate::from_degrees(10, 45);
  double column_m = 50;
  double row_m = 50;
  double kmh = 36;
  // Other turns are free.
  uint32_t u_turn_ms = 20'000;
  // "ABC" bans the turn from AB onto BC.
  std::vector<std::string> banned;
  bool drives_on_left = false;
  // Changes a segment, given its name such as "AB", before the map is built.
  std::function<void(std::string_view name, map::Segment&)> edit;
  prepare::BuildOptions build;
};

// A map drawn in text. With the default options, "A-B" is 100 m long and takes 10 s.
//
//   Town town{R"(
//     A-B->-C
//     | | 1 v
//     D-E---F)"};
//
// Capital letters are junctions, and their character codes are their OSM nodes. Straight lines of - | / \ between
// them are roads, one-way if they hold one of > < ^ v. Roads cross without meeting at +. Digits mark places.
class Town {
 public:
  explicit Town(std::string_view drawing, const TownOptions& options = {});

  const map::Map& map() const { return map_; }
  // Where a letter or a digit is.
  Coordinate place(char mark) const { return places_.at(mark); }
  // "AB" is the segment from A to B, which must exist.
  SegmentId segment(std::string_view name) const;
  std::string name(SegmentId id) const;
  // `share` of the way along a segment, from 0 to 1.
  map::Position position(std::string_view name, double share) const;

 private:
  std::map<char, Coordinate> places_;
  map::Map map_;
};

}  // namespace kestrel::test
