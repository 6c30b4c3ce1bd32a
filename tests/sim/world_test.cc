#include "tools/sim/world.h"

#include <gtest/gtest.h>

#include <cmath>

#include "map/geometry.h"
#include "sim/city.h"
#include "support/town.h"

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
  const size_t number = world.add_jam({stretch, kNoon, kNoon + 1000, 0.2});
  for (const SegmentId id : city().map().segments()) {
    const double share = std::ranges::count(stretch.segments, id) > 0 ? 0.2 : 1;
    ASSERT_NEAR(world.speed_mps(id, kNoon), share * world.usual_speed_mps(id, kNoon), 1e-9);
    ASSERT_EQ(world.speed_mps(id, kNoon - 1), world.usual_speed_mps(id, kNoon - 1));
    ASSERT_EQ(world.speed_mps(id, kNoon + 1000), world.usual_speed_mps(id, kNoon + 1000));
  }
  EXPECT_TRUE(world.running_jams(kNoon + 10).contains(number));
  world.end_jam(number, kNoon + 10);
  EXPECT_TRUE(world.running_jams(kNoon + 10).empty());
  for (const SegmentId id : stretch.segments)
    EXPECT_EQ(world.speed_mps(id, kNoon + 10), world.usual_speed_mps(id, kNoon + 10));
}

TEST(Jam, ByDefaultCarsStopAndGoAndKeepTheirShareInAll) {
  const Jam jam{{.length_m = 1000}, 0, 10'000'000};
  constexpr double kUsualMps = 8;
  int64_t ms = 0;
  int64_t stood_ms = 0;
  for (double to_head_m = 1000; to_head_m > 0; ms += 100) {
    const double share = jam.share_at(to_head_m, ms);
    to_head_m -= 0.1 * kUsualMps * share;
    stood_ms += share == 0 ? 100 : 0;
  }
  EXPECT_NEAR(1e6 / ms / kUsualMps, jam.speed_share, 0.01);
  EXPECT_GT(stood_ms, 0.7 * ms);
}

TEST(Jam, AQueueGrowsBackFromItsHead) {
  const Jam jam{.stretch{.length_m = 400}, .until_ms = 200'000, .speed_share = 0, .grows_for_ms = 100'000};
  EXPECT_EQ(jam.share_at(190, 0), 0);
  EXPECT_EQ(jam.share_at(290, 0), 1);
  EXPECT_EQ(jam.share_at(290, 50'000), 0);
  EXPECT_EQ(jam.share_at(290, 200'000), 1);
}

TEST(Stretch, LiesOnTheRoadAndDirectionThatArePointedAt) {
  const map::Map& map = city().map();
  Random random{1};
  for (int click = 0; click < 200; ++click) {
    const map::Position position{city().anywhere(random).segment, map::Position::kEnd / 2};
    const map::Pose pose = map::pose_at(map, position);
    const Stretch stretch = stretch_around(map, pose.place, pose.heading, 600).value();
    ASSERT_EQ(std::ranges::count(stretch.segments, position.segment), 1);
    EXPECT_GE(stretch.length_m, 300);
  }
  EXPECT_FALSE(stretch_around(map, Coordinate::from_degrees(100, -40), {}, 600));
}

TEST(Stretch, DoesNotRunThroughARoundaboutIntoAnotherStreet) {
  const auto make_round = [](std::string_view name, map::Segment& segment) {
    if (name == "BC") segment.flags |= map::Segment::kRoundabout;
  };
  const test::Town town{"A>1>B>C>>>D", {.edit = make_round}};
  EXPECT_EQ(stretch_around(town.map(), town.place('1'), 90, 600).value().segments, std::vector{town.segment("AB")});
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
  EXPECT_NEAR(world.weight(id, kNoon).driving_ms(), rolling_ms, 1);
  EXPECT_NEAR(world.weight(id, kNoon).wait_ms(), waited_ms / kArrivals, 600) << "waits are whole seconds";
}

}  // namespace
}  // namespace kestrel::sim
