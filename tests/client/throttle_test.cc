#include "client/throttle.h"

#include <gtest/gtest.h>

namespace kestrel::client {
namespace {

constexpr Instant kStart = Instant{} + 1h;

TEST(Throttle, TakesARunOfRefusalsForOne) {
  Throttle one;
  Throttle many;
  one.note_refusal(kStart, kStart + 20ms);
  for (int i = 0; i < 500; ++i) many.note_refusal(kStart, kStart + 20ms);
  EXPECT_LT(one.share(kStart + 20ms), 1);
  EXPECT_EQ(many.share(kStart + 20ms), one.share(kStart + 20ms));
}

TEST(Throttle, SettlesNearWhatTheNodesTakeAndOpensOnceTheyTakeAll) {
  constexpr double kTaken = 0.5;
  Throttle throttle;
  Instant now = kStart;
  EXPECT_EQ(throttle.share(now), 1);
  for (; now < kStart + 5s; now += 20ms) {
    if (throttle.share(now) > kTaken) throttle.note_refusal(now - 10ms, now);
    if (now < kStart + 1s) continue;
    ASSERT_NEAR(throttle.share(now), kTaken, 0.1);
  }
  EXPECT_EQ(throttle.share(now + 1s), 1);
}

}  // namespace
}  // namespace kestrel::client
