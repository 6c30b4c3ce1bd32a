// Programs that were written for 0.10.0 declare no backfill. Their uploads mark a healthy place only if they begin with
// its feed, or come again and again, and then only until their newest fix is 65 minutes old.
#include "base/random.h"
#include "ingest/fed_towns.h"
#include "simulation/world/world.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

// The parameter is for how many seconds the healthy feed has run.
class UndeclaredUploads : public FedTowns, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    fleets_ = {{'D', {12}}};
    run_for(1s * GetParam());
  }

  // Once the mark has ended, it stays away, and a real loss shows.
  void expect_no_trace(Duration newest_fixs_age) {
    take_over();
    run_for(65min - newest_fixs_age);
    EXPECT_LT(ages_during(70min, 'D').second, 15);
    fleets_['D'] = {2};
    run_for(11min);
    EXPECT_GT(age_s('D'), 600);
  }
};

TEST_P(UndeclaredUploads, TwoCrowdsThatUploadTheirLastMinute) {
  upload('E', {4000}, 60);
  run_for(46s);
  upload('F', {4000}, 60);
  expect_no_trace(0s);
}

TEST_P(UndeclaredUploads, ShortOnesThatComeNowAndThen) {
  for (int uploads = 0; uploads < 4; ++uploads) {
    run_for(10min);
    upload('E', {.cars = 200, .late_s = 700}, 60);
  }
  expect_no_trace(700s);
}

TEST_P(UndeclaredUploads, TwoOfTheSameCars) {
  upload('E', {.cars = 80, .late_s = 2510}, 600);
  run_for(9min);
  upload('E', {.cars = 80, .late_s = 2450}, 600);
  expect_no_trace(2450s);
}

TEST_P(UndeclaredUploads, OneThatIsSentAgain) {
  upload('E', {100}, 1200);
  run_for(90s);
  upload('E', {.cars = 100, .late_s = 91}, 1200);
  expect_no_trace(91s);
}

TEST_P(UndeclaredUploads, AnHourThatIsPushedInThreeMinutesAndReachesThePresent) {
  for (int late_s = 3420; late_s >= 0; late_s -= 95) {
    run_for(4s);
    upload('E', {.cars = 200, .late_s = late_s}, 100);
  }
  expect_no_trace(0s);
}

// This is what `probes push` makes of it.
TEST_P(UndeclaredUploads, TheLastTenMinutesOfSuchAnHour) {
  for (int late_s = 3420; late_s >= 0; late_s -= 95) {
    run_for(4s);
    upload('E', {.cars = 200, .late_s = late_s, .is_backfill = late_s > 500}, 100);
  }
  expect_no_trace(0s);
}

INSTANTIATE_TEST_SUITE_P(, UndeclaredUploads, testing::Values(23, 720), testing::PrintToStringParamName());

// The parameter is a seed.
class SmallUploadInAYoungPlace : public FedTowns, public testing::WithParamInterface<uint64_t> {};

// Its minutes from before the feed began could outvote the feed's own.
TEST_P(SmallUploadInAYoungPlace, HidesNoLoss) {
  Random random{GetParam()};
  const auto one_of = [&](std::initializer_list<int> values) { return std::data(values)[random.below(values.size())]; };
  const Fleet feed{.cars = 100, .late_s = one_of({0, 0, 45}), .sends_every_s = one_of({1, 20})};
  const Fleet other{.cars = one_of({1, 5, 30}), .late_s = one_of({0, 0, 100, 700})};
  const int history_s = one_of({360, 600, 2800});
  const int whole_s = one_of({150, 300, 1200});
  const int upload_at_s = one_of({-200, -20, 0, 30, whole_s});
  SCOPED_TRACE(fmt::format("{} s of {} cars, {} s late, at second {} of {}, in a feed that is {} s late", history_s,
                           other.cars, other.late_s, upload_at_s, whole_s, feed.late_s));
  fleets_.clear();
  run_for(1s * random.below(60));
  if (upload_at_s > 0) fleets_['D'] = feed;
  run_for(1s * std::max(upload_at_s, 0));
  upload('E', other, history_s);
  run_for(1s * std::max(-upload_at_s, 0));
  fleets_['D'] = feed;
  run_for(1s * (whole_s - std::max(upload_at_s, 0)));
  fleets_['D'].cars = 12;
  run_for(11min);
  // A late feed that was this brief could itself have been an upload, so it is missed for only an hour.
  const int owners = feed.late_s > 30 && whole_s < 900 ? 2 : 5;
  for (int owner = 0; owner < owners; ++owner, take_over()) EXPECT_GT(ages_during(18min, 'D').first, 600) << owner;
}

INSTANTIATE_TEST_SUITE_P(, SmallUploadInAYoungPlace, testing::ValuesIn(simulation::seeds(16)),
                         testing::PrintToStringParamName());
// In these, the feed is late too, and brings more in each batch than the upload does.
INSTANTIATE_TEST_SUITE_P(BesideALateFeed, SmallUploadInAYoungPlace, testing::Values(22, 34, 43, 65, 69),
                         testing::PrintToStringParamName());

// The parameter is a seed.
class UploadBesideAFirstBatch : public FedTowns, public testing::WithParamInterface<uint64_t> {};

// The town at A is a twin that hears no upload.
TEST_P(UploadBesideAFirstBatch, HidesNoLossOfThatBatchsSender) {
  Random random{GetParam()};
  const auto one_of = [&](std::initializer_list<int> values) { return std::data(values)[random.below(values.size())]; };
  const int batch_s = one_of({120, 180, 240});
  // Its trips give it other ids than the batch's cars have.
  const Fleet other{.cars = one_of({40, 120}), .late_s = one_of({0, 0, 500}), .trip_s = 1500};
  SCOPED_TRACE(fmt::format("a batch of {} s, and {} cars that are {} s late", batch_s, other.cars, other.late_s));
  fleets_ = {{'A', {8}}, {'D', {8}}};
  run_for(120s + 1s * random.below(30));
  ASSERT_LT(age_s('D'), 15);
  upload('B', {72}, batch_s);
  upload('E', {72}, batch_s);
  run_for(1s * random.below(10));
  upload('E', other, 1200);
  for (int minute = 1; minute <= 11; ++minute) {
    run_for(1min);
    ASSERT_GE(age_s('A'), std::min(60 * minute - 15, 601)) << "in minute " << minute;
    ASSERT_GE(age_s('D'), std::min(60 * minute - 15, 601)) << "in minute " << minute;
    if (random.below(4) == 0) take_over();
  }
}

INSTANTIATE_TEST_SUITE_P(, UploadBesideAFirstBatch, testing::ValuesIn(simulation::seeds(16)),
                         testing::PrintToStringParamName());

using ShortUpload = FedTowns;

TEST_F(ShortUpload, HidesNoLossOfAFeedThatIsYoungerThanItIsLong) {
  fleets_ = {{'D', {100}}};
  upload('E', {5}, 280);
  run_for(150s);
  fleets_['D'].cars = 12;
  run_for(11min);
  test::expect_known_bug("short-upload-hides-young-loss", age_s('D') > 600);
}

}  // namespace
}  // namespace kestrel::ingest
