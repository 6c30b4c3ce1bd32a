#include "map/placing/waypoints.h"

#include <gtest/gtest.h>

#include "import/drawn_osm.h"
#include "support/maps.h"

namespace kestrel::import {
namespace {

// Whether a car can drive through these junctions, with a stop on every segment but the last.
bool allows_with_stops(const map::Map& map, const Streets& streets, std::string_view junctions) {
  const auto runs = [&](SegmentId id, size_t from) {
    const map::Segment& drawn = streets.segment(junctions.substr(from, 2));
    return map.junction(map.segment(id).tail) == streets.network.junctions[drawn.tail] &&
           map.junction(map.segment(id).head) == streets.network.junctions[drawn.head];
  };
  SegmentId on{0};
  while (!runs(on, 0)) on = on.next();
  for (size_t from = 1; from + 1 < junctions.size(); ++from) {
    const std::span<const map::Turn> turns = map.turns(map::segment_after_stop(map, on));
    const auto turn = std::ranges::find_if(turns, [&](const map::Turn& one) { return runs(one.to, from); });
    if (turn == turns.end()) return false;
    on = turn->to;
  }
  return true;
}

// A ring of streets, and FG, with BF, CG, FJ and GK, of the given kind.
DrawnOsm ring_around(std::string_view inner_tags) {
  DrawnOsm osm{{"A B C D", "  F G  ", "I J K L"}};
  for (const char* street : {"AB", "BC", "CD", "DL", "KL", "JK", "IJ", "AI"}) osm.way(street);
  for (const char* inner : {"BF", "FG", "CG", "FJ", "GK"}) osm.way(inner, inner_tags);
  return osm;
}

TEST(AStop, LiftsNoRestrictionViaSeveralWays) {
  const Streets streets = ring_around("")
                              .restriction("restriction=no_left_turn", {"BC", "BF", "FG", "CG"})
                              .restriction("restriction=only_right_turn", {"FJ", "FG", "GK"})
                              .import();
  const map::Map map = test::make_map(streets.network);
  for (const char* banned : {"CBFGC", "JFGC"}) EXPECT_FALSE(allows_with_stops(map, streets, banned)) << banned;
  for (const char* free : {"CBFGK", "JFGK", "BFGC"}) EXPECT_TRUE(allows_with_stops(map, streets, free)) << free;
}

TEST(AStop, LiftsNoRestrictionThatLeavesNoWayOn) {
  DrawnOsm osm{{"A B C D"}};
  osm.way("AB", "oneway=yes").way("BC", "oneway=yes").way("CD", "oneway=yes");
  const Streets streets = osm.restriction("restriction=no_straight_on", {"AB", "BC", "CD"}).import();
  const map::Map map = test::make_map(streets.network);
  EXPECT_FALSE(allows_with_stops(map, streets, "ABCD"));
  EXPECT_TRUE(allows_with_stops(map, streets, "BCD"));
}

TEST(AStop, LetsACarOutOfAZoneButLiftsNoRestrictionThere) {
  const Streets streets = ring_around("highway=service,service=parking_aisle")
                              .restriction("restriction=no_left_turn", {"BF", "FG", "CG"})
                              .import();
  const map::Map map = test::make_map(streets.network);
  ASSERT_FALSE(streets.allow("CBFGKJ"));
  for (const char* free : {"CBFGKJ", "KJFGCB"}) EXPECT_TRUE(allows_with_stops(map, streets, free)) << free;
  EXPECT_FALSE(allows_with_stops(map, streets, "CBFGC"));
}

}  // namespace
}  // namespace kestrel::import
