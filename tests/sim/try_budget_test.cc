#include "tools/sim/try_budget.h"

#include <gtest/gtest.h>

namespace kestrel::sim {
namespace {

// Returns the tries for each of 5,000 calls a second, where short tries always time out or never do.
double tries_per_call(TryBudget& budget, Instant& now, Duration time, bool are_late) {
  double calls = 0, tries = 0;
  for (const Instant end = now + time; now < end; now += 200us, ++calls) {
    const bool is_short = budget.begin_call(now);
    for (int left = is_short && are_late ? 3 : 1; left > 0; --left, ++tries) budget.count_try(now);
    if (is_short) budget.end_short_call();
  }
  return tries / calls;
}

TEST(TryBudget, AnOverloadAddsAFifthToTheTriesAndShortOnesComeBackAfterIt) {
  TryBudget budget;
  Instant now = Instant{} + 1h;
  EXPECT_EQ(tries_per_call(budget, now, 20s, false), 1);
  EXPECT_EQ(tries_per_call(budget, now, 500ms, true), 3);
  EXPECT_NEAR(tries_per_call(budget, now, 60s, true), 1.22, 0.02);
  tries_per_call(budget, now, 20s, false);
  EXPECT_EQ(tries_per_call(budget, now, 500ms, true), 3);
}

TEST(TryBudget, AThousandCallsHaveShortTriesAtOnce) {
  TryBudget budget;
  const Instant now = Instant{} + 1h;
  for (int call = 0; call < 1000; ++call) ASSERT_TRUE(budget.begin_call(now));
  EXPECT_FALSE(budget.begin_call(now));
  budget.end_short_call();
  EXPECT_TRUE(budget.begin_call(now));
}

TEST(RetryThrottle, StopsAfterAHundredRefusalsUntilAnswersHaveMadeUpForThem) {
  RetryThrottle throttle;
  int retries = 0;
  for (int call = 0; call < 150; ++call) retries += throttle.may_retry();
  EXPECT_EQ(retries, 99);
  for (int call = 0; call < 520; ++call) throttle.note_answer();
  EXPECT_TRUE(throttle.may_retry());
  EXPECT_FALSE(throttle.may_retry());
}

}  // namespace
}  // namespace kestrel::sim
