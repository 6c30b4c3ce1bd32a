#include "query/regions/roads_needed.h"

#include <gtest/gtest.h>

#include "client/fixes.h"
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

TEST(RoadsNeeded, AreAllThatATrailWithWildFixesReads) {
  const map::Map whole = test::make_map(test::grid_network(30, 500, 200), {.region_segments = 16'000});
  const map::Map map = test::in_parts(whole);
  const auto [south, north] = std::ranges::minmax(whole.arrays().points, {}, &Coordinate::y);
  map.pager()->load(map, map.region_grid().at(south));
  const uint64_t faults = map.pager()->file().status().faults;
  // The map's two ends share pages.
  const Coordinate far{south.x, north.y - (north.y - south.y) / 3};
  constexpr int kFixes = 5;
  for (int wild = 0; wild < 1 << kFixes; ++wild) {
    const auto put = [&](auto& message, int fix) {
      const Coordinate place = (wild >> fix & 1) != 0 ? far : south;
      message.set_lon(place.lon());
      message.set_lat(place.lat() + fix * 0.001);
      message.set_unix_ms(1'700'000'000'000 + int64_t{15'000} * fix);
    };
    v1::Point driver;
    for (int fix = 0; fix < kFixes; ++fix) put(*driver.add_trail(), fix);
    put(driver, kFixes);
    const bool is_placed = !match::follow_trail(map, client::fixes_of(driver)).empty();
    EXPECT_TRUE(is_placed || wild != 0);
    ASSERT_EQ(map.pager()->file().status().faults, faults) << wild;
  }
  EXPECT_TRUE(map::snap(map, {.place = far}).placed());
  EXPECT_GT(map.pager()->file().status().faults, faults);
}

}  // namespace
}  // namespace kestrel::query
