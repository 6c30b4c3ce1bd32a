#include "query/roads_needed.h"

#include <gtest/gtest.h>

#include "support/map_in_parts.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

TEST(RoadsNeeded, AreNotThoseAtAWildFixOfATrail) {
  const map::Map whole = test::make_map(test::grid_network(30, 500, 200), {.region_segments = 16'000});
  const map::Map map = test::in_parts(whole);
  const auto [south, north] = std::ranges::minmax(whole.arrays().points, {}, &Coordinate::y);
  map.pager()->load(map, map.region_grid().at(south));
  const auto put = [](auto& message, Coordinate place) {
    message.set_lon(place.lon());
    message.set_lat(place.lat());
  };
  v1::Point driver;
  put(driver, north);
  ASSERT_FALSE(RoadsNeeded::are_there(map, driver));
  put(driver, south);
  put(*driver.add_trail(), north);
  EXPECT_TRUE(RoadsNeeded::are_there(map, driver));
}

}  // namespace
}  // namespace kestrel::query
