// A crowd whose fixes come late is marked by default, and a false mark ends with its cause. The town at A is the twin
// of that at D, and hears no such crowd.
#include "base/random.h"
#include "ingest/fed_towns.h"
#include "simulation/world/world.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

class LateCrowds : public FedTowns, public testing::WithParamInterface<uint64_t> {
 protected:
  LateCrowds() {
    fleets_.clear();
    run_for(1s * random_.below(60));
  }

  int one_of(std::initializer_list<int> values) { return std::data(values)[random_.below(values.size())]; }

  // Runs until the next seal, after which the owner or the map may change.
  void play() {
    if (second_ % 5 == 0 && random_.below(100) == 0) random_.below(2) == 0 ? take_over() : switch_maps();
    run_for(1s * (5 - second_ % 5));
  }

  void begin_twins(int cars, Duration duration) {
    fleets_['A'] = fleets_['D'] = {.cars = cars, .sends_every_s = one_of({1, 1, 10})};
    run_for(duration);
  }

  void expect_both_fresh(Duration duration) {
    for (const int64_t end = second_ + to_ms(duration) / 1000; second_ < end && !HasFailure();) {
      play();
      EXPECT_LT(std::max(age_s('A'), age_s('D')), 30) << "at second " << second_;
    }
  }

  void expect_a_loss_to_show() {
    for (auto& [mark, fleet] : fleets_) fleet.cars /= 8;
    run_for(11min);
    for (const char mark : {'A', 'D'}) EXPECT_GT(age_s(mark), 600) << mark;
  }

  Random random_{GetParam()};
};

TEST_P(LateCrowds, ThatBeginAPlaceAreThatLateFromTheFirstSealWhateverAFewClocksSay) {
  const int late_s = one_of({100, 250, 400, 620, 640, 700, 1500});
  const Fleet feed{.cars = one_of({300, 600}), .late_s = late_s, .sends_every_s = one_of({1, 1, 20})};
  // The two groups take turns at one mark. The slow ones' trips outlast the test, and give them ids of their own.
  const Fleet fast{.cars = one_of({4, 12}), .late_s = std::max(late_s - one_of({80, 600, 3000}), 0), .fix_every_s = 1};
  const Fleet slow{
      .cars = one_of({0, 4, 12}), .late_s = late_s + one_of({100, 500, 1800}), .trip_s = 3600, .fix_every_s = 1};
  SCOPED_TRACE(fmt::format("{} s late, beside phones that are {} and {} s late", late_s, fast.late_s, slow.late_s));
  // No age can tell of a crowd before its first fixes have come.
  while (second_ % feed.sends_every_s != 0) run_for(1s);
  fleets_['E'] = feed;
  const int64_t began = second_;
  while (second_ < began + 25 * 60) {
    fleets_['D'] = second_ % 2 == 0 ? slow : fast;
    run_for(1s);
    if (second_ % 5 != 0) continue;
    ASSERT_GE(age_s('E'), std::min(late_s, 601)) << "at second " << second_;
    if (random_.below(100) == 0) random_.below(2) == 0 ? take_over() : switch_maps();
  }
}

TEST_P(LateCrowds, ThatAreOneUploadBesideAFeedNeverAgeIt) {
  begin_twins(one_of({8, 16, 40}), 1s * one_of({100, 300, 1200, 4000}));
  const int late_s = one_of({0, 0, 200, 700, 2400});
  const int history_s = std::min(one_of({420, 600, 1800, 3500}), 3400 - late_s);
  const int pieces = one_of({1, 1, 6});
  SCOPED_TRACE(fmt::format("{} s that end {} s before second {}, in {} pieces", history_s, late_s, second_, pieces));
  const int cars = one_of({60, 200});
  for (int piece = pieces - 1; piece >= 0; --piece)
    upload('E', {.cars = cars, .late_s = late_s + piece * history_s / pieces}, history_s / pieces);
  expect_both_fresh(80min);
  expect_a_loss_to_show();
}

TEST_P(LateCrowds, ThatJoinAFeedAndKeepComingAreMarkedFromTheirThirdMinuteUntilTheyEnd) {
  begin_twins(one_of({8, 16}), 1s * one_of({100, 300, 1200, 4000}));
  const Fleet crowd{.cars = 120, .late_s = one_of({640, 700, 900, 2400}), .sends_every_s = one_of({1, 20, 120})};
  SCOPED_TRACE(fmt::format("{} s late, every {} s, from second {}", crowd.late_s, crowd.sends_every_s, second_));
  fleets_['E'] = crowd;
  expect_both_fresh(2min);
  run_for(70s + 2s * (crowd.sends_every_s - 1));
  for (const int64_t end = second_ + 60 * one_of({1, crowd.late_s > 660 ? 10 : 1, crowd.late_s > 660 ? 30 : 2});
       second_ < end;) {
    play();
    ASSERT_GT(age_s('D'), 600) << "at second " << second_;
  }
  fleets_.erase('E');
  run_for(3min + 1s * crowd.sends_every_s);
  expect_both_fresh(75min);
  expect_a_loss_to_show();
}

TEST_P(LateCrowds, ThatStandInAQueueShowItOrMarkItsPlace) {
  const int late_s = 480 + static_cast<int>(random_.below(115));
  SCOPED_TRACE(fmt::format("{} s late", late_s));
  begin_twins(200, 2min);
  fleets_['E'] = {.cars = 10, .late_s = late_s, .queues_from = second_ - late_s};
  run_for(4min);
  for (int seal = 0; seal < 36; ++seal) {
    run_for(5s);
    ASSERT_TRUE(has_jam() || age_s('E') > 600) << "at second " << second_;
    ASSERT_GE(std::max(age_s('E'), seal_.places().jam_age_ms() / 1e3), late_s - 2) << "at second " << second_;
  }
  fleets_.erase('E');
  run_for(1min);
  expect_both_fresh(3min);
}

TEST_P(LateCrowds, ThatGrowFromAFewAreMarkedOnceThePromptPhonesAreUnderAQuarter) {
  fleets_['D'] = {.cars = one_of({8, 20})};
  fleets_['E'] = {.cars = one_of({1, 2, 6}), .late_s = one_of({640, 700})};
  run_for(1s * one_of({120, 300, 1200}));
  fleets_['E'].cars = one_of({150, 300});
  run_for(2min);
  EXPECT_GT(ages_during(12min, 'E').first, 600);
}

TEST_P(LateCrowds, ThatUploadInPartsAgeNoTown) {
  begin_twins(20, 1s * one_of({100, 300}));
  const int parts = one_of({2, 4, 8});
  const int apart_s = std::min(one_of({20, 45, 90, 300}), 500 / (parts - 1));
  const int history_s = one_of({480, 1200});
  // The prompt ends of parts that follow each other closely would be a burst of drivers.
  const int late_s = apart_s < 60 ? 35 : 0;
  const bool end_together = random_.chance(0.5);
  SCOPED_TRACE(
      fmt::format("{} parts of {} s, {} s apart, ending together: {}", parts, history_s, apart_s, end_together));
  for (int part = 0; part < parts; ++part) {
    // Each part has other cars.
    upload('E', {.cars = 400 / parts, .late_s = late_s + (end_together ? part * apart_s : 0), .first_car = 400 * part},
           history_s);
    expect_both_fresh(1s * apart_s);
  }
  expect_both_fresh(70min);
  expect_a_loss_to_show();
}

// The second upload adds only the 90 s since the first. A sender of batches that is then lost sends the same.
TEST_P(LateCrowds, ThatUploadTheSameCarsAgainAgeNoYoungTown) {
  begin_twins(20, 100s);
  for (int part = 0; part < 2; ++part, run_for(90s)) upload('E', {200}, 480);
  run_for(1min);
  EXPECT_LT(age_s('A'), 30);
  test::expect_known_bug("upload-in-parts-ages-healthy-town", age_s('D') < 30);
}

TEST_P(LateCrowds, ThatReportAQueueInBatchesShowItOrMarkItsPlace) {
  const int every_s = one_of({30, 60, 120, 240});
  const int late_s = 590 - every_s - one_of({0, 0, 30, 200});
  SCOPED_TRACE(fmt::format("{} s late, every {} s", late_s, every_s));
  begin_twins(200, 2min);
  fleets_['E'] = {.cars = 10, .late_s = late_s, .sends_every_s = every_s, .queues_from = second_ - late_s};
  run_for(4min + 2s * every_s);
  for (int seal = 0; seal < 60; ++seal) {
    play();
    ASSERT_TRUE(has_jam() || age_s('E') > 600) << "at second " << second_;
  }
  fleets_.erase('E');
  run_for(std::max(1min + 1s * every_s, 310s - 1s * late_s));
  expect_both_fresh(3min);
}

INSTANTIATE_TEST_SUITE_P(, LateCrowds, testing::ValuesIn(simulation::seeds(12)), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
