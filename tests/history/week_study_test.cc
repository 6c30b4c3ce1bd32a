// A large region adds to its week beside its seals.
#include <gmock/gmock.h>

#include <random>

#include "history/weeks.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "traffic/lesson_book.h"

namespace kestrel::history {
namespace {

namespace pb = snapshot::pb;

constexpr RegionId kRegion{0};
constexpr Slot kMonday = 1'799'020'800'000 / kSlotMs;

class WeekStudy : public testing::TestWithParam<int> {
 protected:
  pb::Week seal(ingest::WeekKeeper& keeper, const pb::Week& week, const std::vector<Lesson>& lessons,
                const Files* files = nullptr) {
    pb::SealRequest request;
    request.set_level(3);
    *request.mutable_previous()->mutable_week() = week;
    if (files != nullptr) *request.add_offered_weeks() = files->offer(store_, week);
    return seal_week(keeper, request, lessons, 0, store_).week;
  }

  Lesson lesson(Source source) {
    const auto road = static_cast<uint32_t>(random_() % map_.segments().size());
    return {std::move(source), {{road, {1 + static_cast<float>(random_() % 30) / 10}, 2}}};
  }

  void run_jobs() {
    for (const std::function<void()>& job : std::exchange(jobs_, {})) job();
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  map::Map map_ = test::make_map(test::grid_network(3, 3));
  snapshot::Blobs store_;
  std::vector<std::function<void()>> jobs_;
  ingest::WeekKeeper at_once_{map_, kRegion};
  ingest::WeekKeeper beside_{
      map_, kRegion, {}, nullptr, [this](std::function<void()> job) { jobs_.push_back(std::move(job)); }};
};
INSTANTIATE_TEST_SUITE_P(, WeekStudy, testing::Range(0, 5));

TEST_P(WeekStudy, NoSealWaitsForALessonAndTheWeekIsThatOfAKeeperThatWaits) {
  pb::Week expected;
  pb::Week week;
  for (Slot slot = kMonday; slot < kMonday + 60; ++slot) {
    const Lesson heard = lesson({slot});
    ASSERT_EQ(seal(beside_, week, {heard}).SerializeAsString(), week.SerializeAsString());
    while (random_() % 2 == 0) ASSERT_EQ(seal(beside_, week, {}).SerializeAsString(), week.SerializeAsString());
    ASSERT_EQ(jobs_.size(), 1);
    if (random_() % 4 == 0) {
      // An import overtakes the study, whose result must then not replace it.
      Files files;
      files.learn(map_, kRegion, lesson({slot - 1000, {1}}));
      expected = seal(at_once_, expected, {heard}, &files);
      week = seal(beside_, week, {}, &files);
      run_jobs();
      week = seal(beside_, week, {lesson({slot})});
    } else {
      expected = seal(at_once_, expected, {heard});
      run_jobs();
      // These seals are not committed.
      while (random_() % 2 == 0) seal(beside_, week, {});
      week = seal(beside_, week, {});
    }
    ASSERT_EQ(week.SerializeAsString(), expected.SerializeAsString());
    for (const store::BlobHash hash : snapshot::blobs_of(week)) ASSERT_TRUE(beside_.blobs().contains(hash));
    ASSERT_THAT(jobs_, testing::IsEmpty());
  }
}

// What the keeper has noticed of a road's change is in no week, so the study must hand it back.
TEST_P(WeekStudy, RoadWorksThatOnlyLoneCarsShowAreNoticedAsByAKeeperThatWaits) {
  pb::Week expected;
  pb::Week week;
  const Slot works_from = kMonday + 20 + static_cast<Slot>(random_() % 10);
  for (Slot slot = kMonday; slot < works_from + 20; ++slot) {
    const Lesson heard{{slot}, {{0, {slot < works_from ? 1.F : 4.F}, 1, 1}, {1, {1}, 1, 1}}};
    expected = seal(at_once_, expected, {heard});
    seal(beside_, week, {heard});
    run_jobs();
    week = seal(beside_, week, {});
    ASSERT_EQ(week.SerializeAsString(), expected.SerializeAsString()) << slot - works_from;
  }
}

TEST(EndedLesson, ItStaysInCheckpointsForSomeMinutesAndUntilTheOwnerHasReadIt) {
  const map::Map map = test::make_map(test::grid_network(3, 3));
  constexpr int64_t kEndMs = (kMonday + 1) * kSlotMs;
  const auto round = [](traffic::LessonBook& book, int64_t unix_ms) {
    const size_t read = book.ended().size();
    book.pass_time(unix_ms);
    book.end_round(unix_ms);
    return read;
  };
  traffic::LessonBook book{map, kRegion};
  traffic::LessonBook held_up{map, kRegion};
  for (traffic::LessonBook* one : {&book, &held_up})
    one->restore(std::vector<Lesson>{{{kMonday}, {{0, {2}, 2}}}}, kEndMs - 1000);
  EXPECT_EQ(round(book, kEndMs), 0);
  EXPECT_EQ(round(book, kEndMs + 170'000), 1);

  traffic::LessonBook next{map, kRegion};
  next.restore(book.memory(), kEndMs + 171'000);
  EXPECT_EQ(next.ended().size(), 1);

  round(book, kEndMs + 181'000);
  EXPECT_EQ(book.memory().size(), 0);

  EXPECT_EQ(round(held_up, kEndMs + 600'000), 0);
  EXPECT_EQ(round(held_up, kEndMs + 601'000), 1);
  EXPECT_EQ(round(held_up, kEndMs + 602'000), 0);
}

}  // namespace
}  // namespace kestrel::history
