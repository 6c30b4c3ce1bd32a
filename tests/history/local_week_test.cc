#include <gtest/gtest.h>

#include "history/fit.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::history {
namespace {

// 2027-01-04.
constexpr int32_t kMonday = 20'822;
constexpr int32_t kHoliday = kMonday + 9;
constexpr int32_t kFirstDayOfSummerTime = kMonday + 13;

map::Map street_with_calendar() {
  test::NetworkBuilder roads;
  const JunctionId west = roads.add_junction(Coordinate::from_degrees(10, 45));
  roads.add_road(west, roads.add_junction(Coordinate::from_degrees(10.05, 45)));
  map::RoadNetwork network = std::move(roads).finish();
  network.clock_changes.push_back({.unix_s = int64_t{kFirstDayOfSummerTime} * 86'400, .offset_s = 3600});
  network.holidays = {{kHoliday}};
  network.locales[map::LocaleId{0}].holiday_count = 1;
  return test::make_map(std::move(network));
}

TEST(LocalWeek, ARushHourKeepsItsTimeOnTheClockAndIsGoneOnAHoliday) {
  const map::Map map = street_with_calendar();
  Table table;
  for (int slot = 0; slot < 7 * kSlotsInDay; ++slot) {
    const int hour = slot % kSlotsInDay / 2;
    const Going going{slot < 5 * kSlotsInDay && hour >= 7 && hour < 10 ? 3.F : 1.F};
    table.add(Table::of(map, RegionId{0}, {{kMonday * kSlotsInDay + slot}, {{0, going, 5}, {1, going, 5}}}));
  }
  const UsualWeek usual = fit_week(map, RegionId{0}, table, 1);
  const UsualRoads means = usual.means(map, RegionId{0});
  const auto slow_hours_of_utc = [&](int32_t day) {
    std::vector<int> hours;
    for (int hour = 0; hour < 24; ++hour) {
      if (means.at(map, RegionId{0}, usual.beats(map, day * kSlotsInDay + 2 * hour))[0].pace > 2) hours.push_back(hour);
    }
    return hours;
  };
  EXPECT_EQ(slow_hours_of_utc(kHoliday - 1), (std::vector{7, 8, 9}));
  EXPECT_EQ(slow_hours_of_utc(kHoliday), std::vector<int>{});
  EXPECT_EQ(slow_hours_of_utc(kHoliday + 7), (std::vector{6, 7, 8}));
}

}  // namespace
}  // namespace kestrel::history
