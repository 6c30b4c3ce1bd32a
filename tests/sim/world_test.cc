#include "tools/sim/world.h"

#include <gtest/gtest.h>

#include <cmath>

#include "sim/city.h"

namespace kestrel::sim {
namespace {

using test::city;
using test::kNoon;

TEST(World, SpeedsDependOnlyOnSeedSegmentAndMinute) {
  const World world{city(), 1};
  const World same{city(), 1};
  const World other{city(), 2};
  for (const SegmentId id : city().map().segments()) {
    const double speed = world.speed_mps(id, kNoon);
    ASSERT_EQ(speed, same.speed_mps(id, kNoon + 59'999));
    ASSERT_NE(speed, world.speed_mps(id, kNoon + 60'000));
    ASSERT_NE(speed, other.speed_mps(id, kNoon));
  }
}

TEST(World, SpeedsAreCloserInNearPlacesAndMinutesThanInFarOnes) {
  const World world{city(), 1};
  const auto mean_change = [&](uint32_t segments_on, int64_t minutes_on) {
    const IdRange<SegmentId> all = city().map().segments();
    double sum = 0;
    for (const SegmentId id : all) {
      const SegmentId other = all[(id.value + segments_on) % all.size()];
      sum += std::abs(std::log(world.speed_mps(id, kNoon) / world.speed_mps(other, kNoon + 60'000 * minutes_on)));
    }
    return sum / all.size();
  };
  EXPECT_LT(mean_change(0, 1), 0.6 * mean_change(0, 60));
  EXPECT_LT(mean_change(4, 0), mean_change(7000, 0));
}

TEST(World, AJamSlowsOneDirectionWhileItLasts) {
  World world{city(), 1};
  Random random{1};
  const Stretch stretch = main_road_near(city(), city().metros().front().centre, 500, random).value();
  EXPECT_GE(stretch.length_m, 500);
  world.add_jam({stretch, kNoon, kNoon + 1000, 0.2});
  for (const SegmentId id : city().map().segments()) {
    const double share = std::ranges::count(stretch.segments, id) > 0 ? 0.2 : 1;
    ASSERT_DOUBLE_EQ(world.speed_mps(id, kNoon), share * world.usual_speed_mps(id, kNoon));
    ASSERT_EQ(world.speed_mps(id, kNoon - 1), world.usual_speed_mps(id, kNoon - 1));
    ASSERT_EQ(world.speed_mps(id, kNoon + 1000), world.usual_speed_mps(id, kNoon + 1000));
  }
  world.end_jams(kNoon + 10);
  for (const SegmentId id : stretch.segments)
    EXPECT_EQ(world.speed_mps(id, kNoon + 10), world.usual_speed_mps(id, kNoon + 10));
}

TEST(World, AWeightHoldsTheMeanWaitAtTheLight) {
  const World world{city(), 1};
  const map::Map& map = city().map();
  SegmentId id{0};
  while (!map.segment(id).has(map::Segment::kSignal)) id = id.next();
  constexpr int kArrivals = 100'000;
  double waited_ms = 0;
  for (int i = 0; i < kArrivals; ++i) waited_ms += world.red_for_ms(id, kNoon + i * 997);
  const double rolling_ms = map.segment(id).length_cm * 10 / world.speed_mps(id, kNoon);
  EXPECT_GT(waited_ms / kArrivals, 2000);
  EXPECT_NEAR(world.weight(id, kNoon).ms(), rolling_ms + waited_ms / kArrivals, 100);
}

}  // namespace
}  // namespace kestrel::sim
