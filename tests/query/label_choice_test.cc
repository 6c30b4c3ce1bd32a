#include "query/staging/label_choice.h"

#include <gmock/gmock.h>

#include "base/clock.h"
#include "base/random.h"
#include "support/shifted_seed.h"

namespace kestrel::query {
namespace {

// Each part takes 1 ms and 100 bytes.
LabelOffer offer(uint32_t region, Duration by_labels, Duration by_lengths) {
  return {RegionId{region}, {by_labels, 1ms, 100}, {by_lengths, 1ms, 100}};
}

// Lists the regions in their order, with a plus for lengths.
std::string picks(const std::vector<LabelOffer>& offers, uint64_t bytes, Duration subsidy = 0s) {
  std::string text;
  for (const auto [region, has_lengths] : choose_labels(offers, bytes, subsidy).picks)
    text += fmt::format("{}{}{}", text.empty() ? "" : " ", region.value, has_lengths ? "+" : "");
  return text;
}

TEST(LabelChoice, MemoryGoesToWhatSavesTheMostForEachByte) {
  const std::vector offers{offer(1, 5ms, 4ms), offer(2, 10ms, 20ms), offer(3, 8ms, 2ms)};
  EXPECT_EQ(picks(offers, 110), "2");
  EXPECT_EQ(picks(offers, 220), "2+");
  EXPECT_EQ(picks(offers, 330), "2+ 3");
  EXPECT_EQ(picks(offers, 440), "2+ 3 1");
  EXPECT_EQ(picks(offers, 550), "2+ 3 1+");
  EXPECT_EQ(choose_labels(offers, 550, 0s).without_room, 1);
  EXPECT_EQ(choose_labels(offers, 660, 0s).without_room, 0);
}

TEST(LabelChoice, ASmallerRegionTakesWhatABusierOneCannotUse) {
  std::vector offers{offer(1, 100ms, 0s), offer(2, 2ms, 0s)};
  offers[0].labels.bytes = 500;
  EXPECT_EQ(picks(offers, 400), "2");
}

TEST(LabelChoice, LengthsPayForLabelsThatWouldNotPayAlone) {
  EXPECT_EQ(picks({offer(1, 1ms, 0s)}, 1000), "");
  EXPECT_EQ(picks({offer(1, 1ms, 3ms)}, 1000), "1+");
  EXPECT_EQ(picks({offer(1, 1ms, 3ms)}, 150), "");
}

TEST(LabelChoice, OnlySoMuchWorkIsSubsidizedAndAStillRegionNeedsNone) {
  std::vector offers{offer(1, 600us, 0s), offer(2, 700us, 0s), offer(3, 300us, 0s)};
  EXPECT_EQ(picks(offers, 1000, 1ms), "2");
  EXPECT_EQ(picks(offers, 1000, 1s), "2 1");
  offers[0].is_still = true;
  EXPECT_EQ(picks(offers, 1000), "1");
}

TEST(LabelChoice, WhatIsHeldGivesWayOnlyToAFarBusierRegion) {
  std::vector offers{offer(1, 10ms, 0s), offer(2, 19ms, 0s)};
  offers[0].labels.is_held = true;
  EXPECT_EQ(picks(offers, 150), "1");
  offers[1].labels.saved = 21ms;
  EXPECT_EQ(picks(offers, 150), "2");
}

TEST(LabelChoice, AlwaysFitsAndComesToRestUnderSteadyCalls) {
  size_t picked = 0;
  for (uint64_t seed = test::shifted_seed(1); seed < test::shifted_seed(2001); ++seed) {
    Random random{seed};
    const auto part = [&] {
      return LabelOffer::Part{1ms * random.below(1 << random.below(8)), 1ms * random.below(10), random.below(300)};
    };
    std::vector<LabelOffer> offers;
    for (uint32_t region = 0, count = random.below(12); region < count; ++region)
      offers.push_back({RegionId{region}, part(), part(), random.chance(0.1)});
    const uint64_t bytes = random.below(3000);
    const Duration subsidy = 1ms * random.below(10);
    bool has_changed = true;
    for (int snapshot = 0; snapshot < 8 && has_changed; ++snapshot) {
      const LabelChoice choice = choose_labels(offers, bytes, subsidy);
      uint64_t taken = 0;
      has_changed = false;
      for (LabelOffer& one : offers) {
        ASSERT_LE(std::ranges::count(choice.picks, one.region, &LabelChoice::Pick::region), 1) << "seed " << seed;
        const auto pick = std::ranges::find(choice.picks, one.region, &LabelChoice::Pick::region);
        const bool labels = pick != choice.picks.end(), lengths = labels && pick->has_lengths;
        taken += (labels ? one.labels.bytes : 0) + (lengths ? one.lengths.bytes : 0);
        has_changed |= std::exchange(one.labels.is_held, labels) != labels;
        has_changed |= std::exchange(one.lengths.is_held, lengths) != lengths;
      }
      ASSERT_LE(taken, bytes) << "seed " << seed;
      picked += choice.picks.size();
    }
    ASSERT_FALSE(has_changed) << "seed " << seed;
  }
  EXPECT_GT(picked, 5000);
}

}  // namespace
}  // namespace kestrel::query
