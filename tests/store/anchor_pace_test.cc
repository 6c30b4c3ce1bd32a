#include "store/replica/anchor_pace.h"

#include <gtest/gtest.h>

namespace kestrel::store {
namespace {

// Of the second ten minutes, if so many bytes are written before every `gap`th look.
int syncs_with(uint64_t bytes, int gap) {
  constexpr int kLooks = 3000;
  AnchorPace pace;
  uint64_t written = 0;
  int syncs = 0;
  for (int look = 0; look < 2 * kLooks; ++look) {
    if (look % gap == 0) written += bytes;
    const bool takes_turn = pace.take_turn(written, Instant{1h} + look * AnchorPace::kLookEvery);
    if (takes_turn && look >= kLooks) ++syncs;
  }
  return syncs;
}

TEST(AnchorPace, IsNeverForNothing) { EXPECT_EQ(syncs_with(0, 1), 0); }
TEST(AnchorPace, IsEveryFiveSecondsUnderATrickle) { EXPECT_EQ(syncs_with(300, 1), 120); }
TEST(AnchorPace, IsAtEveryLookUnderALargeFeed) { EXPECT_EQ(syncs_with(100'000, 1), 3000); }

TEST(AnchorPace, IsPromptForAFewWritesAfterAQuietMinute) {
  AnchorPace pace;
  uint64_t written = 0;
  Instant now{1h};
  while (pace.take_turn(++written, now)) now += AnchorPace::kLookEvery;
  now += 1min;
  for (int write = 0; write < 10; ++write) EXPECT_TRUE(pace.take_turn(++written, now += AnchorPace::kLookEvery));
}

}  // namespace
}  // namespace kestrel::store
