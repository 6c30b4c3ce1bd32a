// No old queue is in an estimate: a street that once had one ends up like a twin that never heard its cars.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr int kLastS = 600;

enum class Then : uint8_t { kFeedGoesOn, kSilence, kGapInFeed, kOutage };

struct Story {
  explicit Story(uint64_t seed) : then(static_cast<Then>(seed % 4)) {
    Random random{seed};
    road = kRoads[random.below(4)];
    pace = random.uniform(3.5, 8);
    length_m = random.uniform(300, 900);
    gap_s = random.uniform(2, 20);
    cars = 3 + static_cast<int>(random.below(60));
    stop_s = kLastS + 5 * static_cast<int>(random.below(40));
    back_s = kLastS + 600 + (then == Then::kOutage ? 5 * static_cast<int>(random.below(5000)) : 0);
    changes_owner_s = random.chance(0.5) ? kLastS + 5 * static_cast<int>(random.below(110)) : 0;
  }

  Then then;
  Road road;
  double pace = 0;
  double length_m = 0;
  double gap_s = 0;
  int cars = 0;
  // The other cars' feed is away between these two times, unless it goes on.
  int stop_s = 0;
  int back_s = 0;
  int changes_owner_s = 0;
};

// Returns the time that both directions of the road lose, at its greatest in the minute after the queue has grown old.
// A place that is marked for a jam that it still has counts as having none.
double late_delay_s(const Story& story, bool has_queue) {
  Street street{story.road};
  const Speeds speeds = street.queue(700, story.length_m, story.road.m_s() / story.pace);
  const double first_s = kLastS - 60 - 700 / story.road.m_s() - story.cars * story.gap_s;
  for (int car = 0; has_queue && car < story.cars; ++car)
    street.drive(speeds, std::max(first_s, 0.0) + car * story.gap_s, {}, kLastS);
  const auto others = [&](int from_s, int until_s) {
    street.add_stream({"LBA", static_cast<double>(from_s), {{story.road.m_s()}}}, (until_s - from_s) / 3, 3);
  };
  if (story.then != Then::kSilence) others(0, story.then == Then::kFeedGoesOn ? story.back_s : story.stop_s);
  if (story.then != Then::kSilence) others(story.back_s - 10, story.back_s + 60);
  const int down_s = story.then == Then::kOutage ? story.stop_s : story.back_s;
  if (story.changes_owner_s != 0) {
    street.run_until(std::min(story.changes_owner_s, down_s));
    street.take_over();
  }
  street.run_until(down_s - 5);
  street.stall_until(story.back_s - 1);
  double most_s = 0;
  for (int second = story.back_s; second <= story.back_s + 60; second += 5) {
    double delay_s = street.delays(second, second).most_s;
    for (const std::string_view back : {"HG", "GF", "FE", "ED"})
      delay_s += 720 / street.kmh(back) - 720 / story.road.kmh;
    if (std::ranges::none_of(street.traffic().places().times().entries, &SquareFeed::has_old_jam))
      most_s = std::max(most_s, delay_s);
  }
  return most_s;
}

// Cars that brake for a queue are ordinary traffic, whose average over half an hour may keep a few percent.
TEST(OldQueues, AreGoneAfterTenMinutesWhateverBecameOfTheFeed) {
  for (uint64_t seed = 0; seed < seed_count(60); ++seed) {
    const Story story{seed};
    EXPECT_LT(late_delay_s(story, true) - late_delay_s(story, false), 0.1 * 2800 / story.road.m_s())
        << "seed " << seed << ", " << story.road << ", pace " << story.pace << ", cars " << story.cars;
  }
}

TEST(OldQueues, OneCrawlingPhoneAddsLittleToAQuietStreet) {
  Street street{kSideStreet};
  street.drive(street.queue(700, 600, 1), 0);
  const double most_s = street.delays(5, 1500).most_s;
  EXPECT_LT(most_s, 70);
  test::expect_known_bug("one-crawling-phone-slows-quiet-street", most_s < 5);
}

TEST(OldQueues, AWaitAtLightsFadesByAllOfAnOutage) {
  Street street{kMain, {.has_lights = true}};
  street.drive_past_signal(60, 40, 8, 900);
  ASSERT_GT(street.delays(900, 900).most_s, 15);
  constexpr int kBackS = 8 * 3600;
  street.add_stream({"LBA", kBackS - 30, {{15}}}, 60, 1);
  street.stall_until(kBackS - 1);
  EXPECT_LT(street.delays(kBackS, kBackS + 30).most_s, 3);
}

}  // namespace
}  // namespace kestrel::traffic
