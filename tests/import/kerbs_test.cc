// Where `curb` puts a point on imported roads, which bicycles can also be walked on.
#include <gtest/gtest.h>

#include "import/drawn_osm.h"
#include "map/placing/snap.h"
#include "support/maps.h"

namespace kestrel::import {
namespace {

TEST(Kerbs, AStreetIsOneWayThoughABicycleCanBeWalkedBack) {
  const auto ways = [](std::string_view tags, double share, bool curb, const map::SnapRule& rule = map::kSnapRule) {
    const map::Map map = test::make_map(DrawnOsm{{"A B"}}.way("AB", tags).import({}, {Profile::kBicycle}).network);
    const Coordinate a = map.junction(JunctionId{0});
    const Coordinate b = map.junction(JunctionId{1});
    const Coordinate door = Coordinate::from_degrees(std::lerp(a.lon(), b.lon(), share), a.lat() + 0.00004);
    return map::snap(map.of(Profile::kBicycle), {.place = door, .curb = curb, .rule = &rule}).count;
  };
  for (const double share : {0.5, 0.02}) {
    EXPECT_EQ(ways("oneway=yes", share, false), 2);
    EXPECT_EQ(ways("oneway=yes", share, true), 2);
    EXPECT_EQ(ways("oneway=yes", share, true, map::snap_rule_of(4)), 1);
    EXPECT_EQ(ways("oneway:conditional=yes @ (07:00-19:00)", share, true), 2);
    EXPECT_EQ(ways("highway=pedestrian", share, true), 2);
    EXPECT_EQ(ways("", share, true), 1);
  }
}

}  // namespace
}  // namespace kestrel::import
