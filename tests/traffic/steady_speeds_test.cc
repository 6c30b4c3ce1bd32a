#include "traffic/steady_speeds.h"

#include <gtest/gtest.h>

#include "support/maps.h"

namespace kestrel::traffic {
namespace {

class SteadySpeedsTest : public testing::Test {
 protected:
  // A segment that the refresh does not reach in the first 20 s.
  static constexpr uint32_t kLate = 60'000;

  static const map::Map& large_map() {
    static const map::Map map = test::make_map(test::grid_network(130, 130), {.region_segments = 100'000});
    return map;
  }

  SteadySpeedsTest() {
    const size_t count = large_map().segments().size();
    now_.speeds.assign(count, map::Speed::from_kmh(30));
    now_.evidence.resize(count);
    now_.waits.resize(count);
    sealed_at(0);
  }

  Estimate sealed_at(int64_t unix_ms) {
    Estimate estimate = now_;
    steady_.apply(estimate, unix_ms);
    return estimate;
  }

  SteadySpeeds steady_{large_map(), RegionId{0}};
  Estimate now_;
};

TEST_F(SteadySpeedsTest, SmallChangesPassASixthAtATimeAndAllWithinTheRefresh) {
  int64_t unix_ms = 7000;
  sealed_at(unix_ms);
  now_.speeds.assign(now_.speeds.size(), map::Speed::from_kmh(25));
  now_.waits.assign(now_.waits.size(), map::Wait{3});
  for (int sixths = 1; sixths <= 6; ++sixths) {
    const Estimate sealed = sealed_at(unix_ms += SteadySpeeds::kRefreshMs / 6);
    const auto passed = std::ranges::count(sealed.speeds, now_.speeds[0]);
    EXPECT_NEAR(passed, static_cast<double>(now_.speeds.size()) * sixths / 6, sixths == 6 ? 0 : 1);
    EXPECT_EQ(std::ranges::count(sealed.waits, now_.waits[0]), passed);
  }
}

TEST_F(SteadySpeedsTest, ALongPauseRefreshesEverything) {
  now_.speeds.assign(now_.speeds.size(), map::Speed::from_kmh(25));
  EXPECT_TRUE(sealed_at(SteadySpeeds::kRefreshMs + 1).speeds == now_.speeds);
}

TEST_F(SteadySpeedsTest, ANewOwnerChangesLittleButLiftsJamsAndClosures) {
  Estimate stored = now_;
  stored.speeds[kLate] = map::Speed::closed();
  stored.evidence[kLate + 1] = kJamEvidence;
  steady_ = SteadySpeeds{large_map(), RegionId{0}};
  steady_.resume(stored.speeds, stored.waits, 0);
  steady_.note_jams(jammed_in(stored));
  now_.speeds.assign(now_.speeds.size(), map::Speed::from_kmh(25));
  const Estimate first = sealed_at(5000);
  EXPECT_EQ(std::ranges::count(first.speeds, now_.speeds[0]), now_.speeds.size() / 6 + 2);
  EXPECT_TRUE(first.speeds[kLate] == now_.speeds[0] && first.speeds[kLate + 1] == now_.speeds[0]);
  EXPECT_TRUE(sealed_at(30'000).speeds == now_.speeds);
}

TEST_F(SteadySpeedsTest, AfterAGapANewOwnerPassesNoMoreThanTheOldOneWouldHave) {
  SteadySpeeds successor{large_map(), RegionId{0}};
  successor.resume(now_.speeds, now_.waits, 0);
  now_.speeds.assign(now_.speeds.size(), map::Speed::from_kmh(25));
  Estimate first = now_;
  successor.apply(first, 20'000);
  EXPECT_EQ(std::ranges::count(first.speeds, now_.speeds[0]), now_.speeds.size() * 2 / 3);
  EXPECT_TRUE(first.speeds == sealed_at(20'000).speeds);
}

TEST_F(SteadySpeedsTest, LargeChangesPassAtOnce) {
  now_.speeds[kLate] = map::Speed::from_kmh(2);
  now_.waits[kLate + 6].seconds = 100;
  const Estimate sealed = sealed_at(5000);
  EXPECT_TRUE(sealed.speeds == now_.speeds && sealed.waits == now_.waits);
}

TEST_F(SteadySpeedsTest, TheStartAndTheEndOfTheMildestJamPassAtOnce) {
  now_.speeds[kLate] = map::Speed::from_kmh(29);
  now_.evidence[kLate] = kJamEvidence;
  EXPECT_EQ(sealed_at(5000).speeds[kLate].kmh(), 29);
  now_.speeds[kLate] = map::Speed::from_kmh(30);
  now_.evidence[kLate] = 0;
  EXPECT_EQ(sealed_at(10'000).speeds[kLate].kmh(), 30);
}

TEST_F(SteadySpeedsTest, AClockThatStepsBackHoldsNothingLonger) {
  sealed_at(3'600'000);
  now_.speeds[kLate] = map::Speed::from_kmh(29);
  EXPECT_EQ(sealed_at(60'000).speeds[kLate].kmh(), 29);
}

}  // namespace
}  // namespace kestrel::traffic
