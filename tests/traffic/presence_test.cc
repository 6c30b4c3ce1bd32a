#include "traffic/match/presence.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr int64_t kEndMs = kStartMs + 600'000;
constexpr int64_t kTickMs = SquareCensus::kTickS * 1000;

// The matcher follows only the fixes that none has overtaken.
std::multiset<int64_t> ticks_of(const std::vector<int64_t>& times_ms, int64_t seen_ms = 0) {
  Presence presence{seen_ms};
  std::multiset<int64_t> ticks;
  for (const int64_t unix_ms : times_ms) {
    const bool is_followed = unix_ms > seen_ms && unix_ms <= seen_ms + 75'000;
    const UnderWay added = presence.add(unix_ms, kEndMs, is_followed ? unix_ms - seen_ms : 0, unix_ms < seen_ms);
    for (int64_t ago_ms = 0; ago_ms < added.lasted_ms; ago_ms += kTickMs)
      ticks.insert((unix_ms + added.ended_after_fix_ms - ago_ms) / kTickMs);
    seen_ms = std::max(seen_ms, unix_ms);
  }
  return ticks;
}

// Two drives of three minutes, four minutes apart.
std::vector<int64_t> fixes_every(int64_t step_ms) {
  std::vector<int64_t> times_ms;
  for (const int64_t start_ms : {kStartMs, kEndMs - 180'000}) {
    for (int64_t unix_ms = start_ms; unix_ms <= start_ms + 180'000; unix_ms += step_ms) times_ms.push_back(unix_ms);
  }
  return times_ms;
}

TEST(Presence, CountsEachTickOfADriveOnceInAnyOrderAndWithRepeats) {
  Random random{1};
  for (const int64_t step_ms : {1000, 4000, 15'000, 60'000}) {
    const std::vector<int64_t> in_order = fixes_every(step_ms);
    const std::multiset<int64_t> ticks = ticks_of(in_order);
    ASSERT_EQ(ticks.size(), 360'000 / kTickMs);
    EXPECT_EQ(ticks_of({in_order.rbegin(), in_order.rend()}), ticks);
    for (int round = 0; round < 100; ++round) {
      std::vector<int64_t> shuffled;
      for (size_t i = 0; i < 2 * in_order.size(); ++i) {
        shuffled.push_back(in_order[i / 2]);
        std::swap(shuffled.back(), shuffled[random.below(shuffled.size())]);
      }
      ASSERT_EQ(ticks_of(shuffled), ticks) << step_ms;
    }
  }
}

TEST(Presence, CountsNoTickTwiceForFixesThatAreFarBehindTheNewest) {
  std::vector<int64_t> times_ms{kEndMs};
  for (int64_t unix_ms = kEndMs - 1'800'000; unix_ms < kEndMs; unix_ms += 4000) times_ms.push_back(unix_ms);
  const std::multiset<int64_t> ticks = ticks_of(times_ms);
  EXPECT_GT(ticks.size(), 100);
  for (const int64_t tick : ticks) ASSERT_EQ(ticks.count(tick), 1) << tick;
}

TEST(Presence, CountsNothingAgainThatAnEarlierOwnerHad) { EXPECT_TRUE(ticks_of(fixes_every(4000), kEndMs).empty()); }

}  // namespace
}  // namespace kestrel::traffic
