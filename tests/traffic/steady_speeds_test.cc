#include "traffic/steady_speeds.h"

#include <gtest/gtest.h>

#include "support/maps.h"

namespace kestrel::traffic {
namespace {

class SteadySpeedsTest : public testing::Test {
 protected:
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

TEST_F(SteadySpeedsTest, SmallChangesWaitForTheRefreshAndNoLonger) {
  const Estimate before = now_;
  now_.speeds.assign(now_.speeds.size(), map::Speed::from_kmh(25));
  now_.waits[7].seconds = 3;
  const Estimate held = sealed_at(5000);
  EXPECT_TRUE(held.speeds == before.speeds && held.waits == before.waits);
  const Estimate refreshed = sealed_at(SteadySpeeds::kRefreshMs);
  EXPECT_TRUE(refreshed.speeds == now_.speeds && refreshed.waits == now_.waits);
}

TEST_F(SteadySpeedsTest, LargeChangesPassAtOnce) {
  now_.speeds[3] = map::Speed::from_kmh(2);
  now_.waits[9].seconds = 100;
  const Estimate sealed = sealed_at(5000);
  EXPECT_TRUE(sealed.speeds == now_.speeds && sealed.waits == now_.waits);
}

TEST_F(SteadySpeedsTest, TheStartAndTheEndOfTheMildestJamPassAtOnce) {
  now_.speeds[3] = map::Speed::from_kmh(29);
  now_.evidence[3] = kJamEvidence;
  EXPECT_EQ(sealed_at(5000).speeds[3].kmh(), 29);
  now_.speeds[3] = map::Speed::from_kmh(30);
  now_.evidence[3] = 0;
  EXPECT_EQ(sealed_at(10'000).speeds[3].kmh(), 30);
}

TEST_F(SteadySpeedsTest, AClockThatStepsBackHoldsNothingLonger) {
  sealed_at(3'600'000);
  now_.speeds[3] = map::Speed::from_kmh(29);
  EXPECT_EQ(sealed_at(60'000).speeds[3].kmh(), 29);
}

}  // namespace
}  // namespace kestrel::traffic
