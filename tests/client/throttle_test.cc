#include "client/throttle.h"

#include <gtest/gtest.h>

namespace kestrel::client {
namespace {

using Outcome = Throttle::Outcome;

class Throttling : public testing::Test {
 protected:
  int admitted_of(int calls) {
    int admitted = 0;
    while (calls-- > 0) admitted += static_cast<int>(throttle.admit(now));
    return admitted;
  }
  // Ends calls that were made just now, after `wait`.
  void end(int calls, Outcome outcome, Duration wait) {
    const Instant made = std::exchange(now, now + wait);
    while (calls-- > 0) throttle.end(outcome, made, now);
    now += 1ms;
  }

  Throttle throttle;
  Instant now = Instant{} + 1h;
};

TEST_F(Throttling, TakesARunOfBadNewsForOne) {
  ASSERT_EQ(admitted_of(1000), 1000);
  end(1000, Outcome::kRefused, 20ms);
  EXPECT_NEAR(admitted_of(1000), 700, 20);
}

TEST_F(Throttling, IgnoresAFewRefusals) {
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_EQ(admitted_of(100), 100);
    end(90, Outcome::kInTime, 5ms);
    end(10, Outcome::kRefused, 0ms);
  }
}

TEST_F(Throttling, CostsNoCallAfterASingleStall) {
  ASSERT_EQ(admitted_of(1000), 1000);
  end(1000, Outcome::kLate, 200ms);
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_EQ(admitted_of(50), 50);
    end(50, Outcome::kInTime, 20ms);
  }
}

TEST_F(Throttling, OpensWithinAFewRoundTripsOnceAnswersArePrompt) {
  for (int turn = 0; turn < 20; ++turn) end(admitted_of(500), Outcome::kLate, 100ms);
  int in_flight = admitted_of(500);
  ASSERT_EQ(in_flight, 32);
  for (int answers = 0; answers < 2'000; ++answers) {
    end(1, Outcome::kPrompt, 0ms);
    in_flight += admitted_of(500) - 1;
  }
  EXPECT_GE(in_flight, 500);
}

TEST_F(Throttling, LimitsAsSoonAsMostAnswersAreLate) {
  end(admitted_of(300), Outcome::kLate, 100ms);
  EXPECT_LT(admitted_of(300), 300);
}

TEST_F(Throttling, CostsAModestClientNoCallHoweverLateItsAnswersAre) {
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_EQ(admitted_of(30), 30);
    end(30, Outcome::kLate, 200ms);
  }
}

TEST_F(Throttling, SettlesNearWhatTheNodesTakeHoweverSlowTheNewsIs) {
  constexpr int kTaken = 100;
  for (int turn = 0; turn < 200; ++turn) {
    const int admitted = admitted_of(1000);
    if (turn > 10) {
      ASSERT_NEAR(admitted, 0.85 * kTaken, 0.2 * kTaken);
    }
    end(std::min(admitted, kTaken), Outcome::kInTime, 0ms);
    end(admitted - kTaken, Outcome::kRefused, 300ms);
  }
  now += Throttle::kCalmAfter;
  EXPECT_EQ(admitted_of(1000), 1000);
}

TEST_F(Throttling, LetsBurstsThroughAgainSoonAfterAnOverload) {
  for (int turn = 0; turn < 20; ++turn) end(admitted_of(500), Outcome::kRefused, 200ms);
  ASSERT_EQ(admitted_of(500), 2);
  end(2, Outcome::kInTime, 0ms);
  for (const Instant promised = now + 20s; now < promised;) end(admitted_of(500), Outcome::kInTime, 200ms);
  EXPECT_EQ(admitted_of(500), 500);
}

}  // namespace
}  // namespace kestrel::client
