// From fixes, through a region's seals, to the age of a point.
#include <gmock/gmock.h>

#include "ingest/loss_watch.h"
#include "ingest/owner/tracker.h"
#include "support/known_bug.h"
#include "support/town.h"

namespace kestrel::ingest {
namespace {

using testing::HasSubstr;

constexpr int64_t kStartMs = 1'800'000'000'000;
constexpr double kUnknown = 1e9;

// One region. A column is 1 km: the city is at A, its quiet street at B, and other towns at C and D.
class PlacesTest : public testing::Test {
 protected:
  struct Fleet {
    int cars = 0;
    bool is_parked = false;
    int late_s = 0;
    int sends_every_s = 1;
    int chunks = 1;
    int chunks_apart_s = 1;
    bool newest_first = false;
  };

  // Every car sends a fix each fourth second, and a seal is made each fifth.
  void run_for(Duration duration) {
    for (const int64_t end = second_ + to_ms(duration) / 1000; second_ < end;) {
      ++second_;
      std::string part;
      for (const auto& [mark, fleet] : fleets_) {
        const auto chunk = static_cast<int>((second_ - 1) % fleet.sends_every_s);
        for (int step = 0; step < fleet.sends_every_s; ++step) {
          const int from_oldest = step * fleet.chunks / fleet.sends_every_s;
          if ((fleet.newest_first ? fleet.chunks - 1 - from_oldest : from_oldest) * fleet.chunks_apart_s == chunk)
            pack(mark, fleet, chunk + fleet.sends_every_s - 1 - step, part);
        }
      }
      take(part);
      if (second_ % round_s_ == 0 && !is_behind_) seal_ = tracker_->draft(now_ms()).seal;
    }
  }

  void pack(char mark, const Fleet& fleet, int ago_s, std::string& part) const {
    const int64_t second = second_ - ago_s + 3600;
    for (int64_t car = second % 4; car < fleet.cars; car += 4) {
      const double east_m = fleet.is_parked ? 0 : static_cast<double>((second * 10 + car * 37) % 900);
      const traffic::Fix fix{static_cast<uint64_t>(mark * 100'000 + car), now_ms() - (fleet.late_s + ago_s) * 1000,
                             Plane{town_.place(mark)}.to_coordinate({east_m, 0})};
      traffic::pack_fix(fix, now_ms(), part);
    }
  }

  void take(const std::string& part) {
    const store::Receipt receipt{store::MemberId{1}, {1, static_cast<uint64_t>(second_)}};
    store::RegionRead read;
    if (!part.empty()) read.items = {{receipt, part}};
    read.coverage.extend(receipt);
    read.horizon = {read.coverage, Instant{}};
    tracker_->take({&read, 1}, now_ms());
  }

  void take_over(bool undated = false) { tracker_.emplace(town_.map(), RegionId{0}, 1, seal_, undated); }
  void switch_maps(bool inside_region) {
    const snapshot::pb::Seal old = seal_;
    seal_.clear_places();
    snapshot::inherit_places(std::array{&old}, [&](Square) { return inside_region; }, seal_);
    take_over();
  }
  int64_t now_ms() const { return kStartMs + second_ * 1000 + calendar_step_ms_; }

  snapshot::PlaceIndex index(const std::vector<snapshot::pb::Seal>& seals) const {
    snapshot::pb::Manifest manifest;
    std::vector<std::optional<Instant>> fixes_as_of;
    for (const snapshot::pb::Seal& seal : seals) {
      *manifest.add_seals() = seal;
      fixes_as_of.emplace_back(Instant{} - 1ms * (now_ms() - seal.fixes_unix_ms()));
    }
    return {manifest, fixes_as_of};
  }
  double age_s(char mark, std::vector<snapshot::pb::Seal> others = {}) const {
    others.push_back(seal_);
    const auto oldest = index(others).oldest_of(std::array{town_.place(mark)});
    return oldest.unknown ? kUnknown : to_seconds(Instant{} - oldest.as_of);
  }
  std::string famine() const { return index({seal_}).famine().describe(); }

  const test::Town town_{"A----B---------------------C---------------------D-E-F", {.column_m = 1000}};
  std::optional<Tracker> tracker_{std::in_place, town_.map(), RegionId{0}, 1, snapshot::pb::Seal{}};
  std::map<char, Fleet> fleets_{{'A', {400}}};
  snapshot::pb::Seal seal_;
  // The owner then makes no seals.
  bool is_behind_ = false;
  int round_s_ = 5;
  int64_t second_ = 0;
  int64_t calendar_step_ms_ = 0;
};

TEST_F(PlacesTest, AQuietStreetInALiveTownIsFreshAndATownWithNoProbesIsNot) {
  run_for(12min);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_LT(age_s('B'), 2);
  EXPECT_EQ(age_s('C'), kUnknown);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, OneParkedPhoneKeepsNoPlaceFresh) {
  fleets_['C'] = {.cars = 1, .is_parked = true};
  run_for(3min);
  fleets_['A'] = {.cars = 1, .is_parked = true};
  run_for(11min);
  for (const char mark : {'A', 'B'}) EXPECT_NEAR(age_s(mark), 660, 6) << mark;
  EXPECT_GT(age_s('C'), 800);
}

TEST_F(PlacesTest, AFewFixesJustAfterAFeedHasStoppedDoNotMakeItYounger) {
  run_for(10min + 1s);
  fleets_['A'] = {4};
  run_for(29s);
  EXPECT_GE(age_s('A'), 29);
  EXPECT_GE(age_s('B'), 29);
}

TEST_F(PlacesTest, AFeedThatFallsToAHundredthIsOldUntilItIsBackWhoeverOwnsIt) {
  fleets_['C'] = {20};
  run_for(75s);
  fleets_['A'] = {4};
  run_for(85s);
  EXPECT_THAT(famine(), HasSubstr("stopped, collapsed or is late"));
  for (int owners = 0; owners < 6; ++owners, run_for(5min)) take_over();
  EXPECT_NEAR(age_s('A'), 85 + 1800, 6);
  EXPECT_NEAR(age_s('B'), 85 + 1800, 6);
  EXPECT_LT(age_s('C'), 2);
  fleets_['A'] = {400};
  run_for(5s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, NeitherTheNightNorTheEndOfABurstIsACollapse) {
  run_for(5min);
  fleets_['A'] = {20'000};
  run_for(1min);
  for (int cars = 400; cars > 4; cars = cars * 3 / 4) {
    fleets_['A'] = {cars};
    run_for(10min);
    ASSERT_LT(age_s('A'), 15) << cars;
  }
}

TEST_F(PlacesTest, ARouteIsAsOldAsATownThatItCrossesButNotAsAnEmptyRoad) {
  fleets_['C'] = {40};
  fleets_['D'] = {1};
  run_for(10min);
  fleets_.erase('C');
  fleets_.erase('D');
  run_for(11min);
  const auto age_by = [&](Coordinate passed) {
    const auto oldest = index({seal_}).oldest_of(std::array{town_.place('A')}, std::array{passed});
    return oldest.unknown ? kUnknown : to_seconds(Instant{} - oldest.as_of);
  };
  EXPECT_NEAR(age_by(town_.place('C')), 660, 6);
  EXPECT_LT(age_by(town_.place('D')), 6);
  EXPECT_LT(age_by(Coordinate::from_degrees(100, 10)), 6);
}

TEST_F(PlacesTest, TheEndOfAShiftIsUsualBeforeAnswersAreDegraded) {
  run_for(30min);
  fleets_['A'].cars /= 20;
  run_for(4min);
  EXPECT_GT(age_s('A'), 200) << "it may yet be a collapse";
  run_for(3min);
  EXPECT_LT(age_s('A'), 15);
}

TEST_F(PlacesTest, EvenIfABacklogCameJustBefore) {
  fleets_ = {{'D', {200}}};
  run_for(10min);
  std::string part;
  for (int ago_s = 399; ago_s >= 0; --ago_s) pack('E', {200}, ago_s, part);
  ++second_;
  take(part);
  fleets_['D'].cars /= 20;
  run_for(9min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') < 15);
}

TEST_F(PlacesTest, ButOneBetterMinuteDoesNotMakeACollapseUsual) {
  fleets_ = {{'D', {200}}};
  run_for(10min);
  std::string part;
  for (int ago_s = 370; ago_s >= 0; --ago_s) pack('E', {200}, ago_s, part);
  ++second_;
  take(part);
  fleets_['D'] = {2};
  run_for(6min);
  EXPECT_GT(age_s('D'), 300);
  fleets_['D'] = {10};
  run_for(1min);
  fleets_['D'] = {2};
  run_for(5min);
  EXPECT_GT(age_s('D'), 240);
}

TEST_F(PlacesTest, ALastingFallBecomesUsualOnlyAfterHours) {
  run_for(8min);
  fleets_['A'] = {4};
  run_for(3h);
  EXPECT_GT(age_s('A'), 10'000);
  run_for(63min);
  EXPECT_LT(age_s('A'), 15);
}

TEST_F(PlacesTest, AFeedThatHasStoppedNeverBecomesUsual) {
  run_for(8min);
  fleets_['A'] = {.cars = 1, .is_parked = true};
  run_for(10h);
  EXPECT_NEAR(age_s('A'), 36'000, 6);
}

TEST_F(PlacesTest, ATownWhoseFeedIsLateIsThatOld) {
  fleets_['C'] = {.cars = 20, .late_s = 700};
  fleets_['B'] = {.cars = 20, .late_s = 700};
  run_for(1min);
  EXPECT_NEAR(age_s('C'), 700, 2);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(PlacesTest, ACarThatLeavesAVillageRaisesNoAlarm) {
  fleets_['D'] = {1};
  run_for(10min);
  fleets_.erase('D');
  run_for(3min);
  EXPECT_GT(age_s('D'), 170);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, ACalendarThatIsSetBackMakesNoPlaceYounger) {
  fleets_['C'] = {20};
  run_for(1min);
  fleets_.erase('C');
  run_for(11min);
  calendar_step_ms_ = -3'600'000;
  run_for(10s);
  EXPECT_GT(age_s('C'), 660);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(PlacesTest, AfterARestartOnlyThePlacesWithNewProbesAreDated) {
  fleets_['C'] = {20};
  run_for(1min);
  take_over(true);
  run_for(1s);
  fleets_.erase('C');
  run_for(4s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(age_s('C'), kUnknown);
  take_over();
  run_for(90s);
  EXPECT_EQ(age_s('C'), kUnknown);
  EXPECT_NE(famine(), "");
}

TEST_F(PlacesTest, ASealWithoutPlacesOpensAndIsDatedByNewProbes) {
  run_for(1min);
  seal_.clear_places();
  EXPECT_EQ(age_s('A'), kUnknown);
  take_over();
  run_for(5s);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(PlacesTest, OnABorderTheRegionThatUsuallyHearsThePlaceDecides) {
  run_for(1min);
  const snapshot::pb::Seal busy = seal_;
  seal_ = {};
  take_over();
  fleets_['A'] = {4};
  run_for(11min);
  EXPECT_LT(age_s('A'), 5);
  EXPECT_GT(age_s('A', {busy}), 650);
}

TEST_F(PlacesTest, ButNotOneThatHasOnlyInheritedItsVolume) {
  run_for(2min);
  switch_maps(/*inside_region=*/false);
  const snapshot::pb::Seal heir = seal_;
  seal_ = {};
  take_over();
  fleets_['A'] = {40};
  run_for(45s);
  EXPECT_LT(age_s('A', {heir}), 5);
}

TEST_F(PlacesTest, ASwitchOfMapsKeepsAStarvedPlaceOld) {
  fleets_['C'] = {20};
  run_for(3min);
  fleets_['A'] = {4};
  run_for(2min);
  switch_maps(/*inside_region=*/false);
  run_for(9min);
  EXPECT_NEAR(age_s('A'), 660, 6);
  EXPECT_LT(age_s('C'), 2);
}

TEST_F(PlacesTest, ABurstJustAfterASwitchOfMapsDoesNotBecomeUsual) {
  for (const bool inside_region : {false, true}) {
    fleets_['A'] = {40};
    run_for(3min);
    switch_maps(inside_region);
    fleets_['A'] = {4000};
    run_for(30s);
    fleets_['A'] = {40};
    run_for(3min);
    EXPECT_LT(age_s('A'), 6) << inside_region;
  }
}

// The parameter is the second at which something happens.
class FirstMinute : public PlacesTest, public testing::WithParamInterface<int> {
 protected:
  void burst_for(Duration duration) {
    fleets_['A'] = {40};
    run_for(std::chrono::seconds{GetParam()});
    fleets_['A'] = {20'000};
    run_for(duration);
    fleets_['A'] = {40};
  }
};

TEST_P(FirstMinute, AShortBurstDoesNotBecomeUsual) {
  burst_for(10s);
  run_for(std::chrono::seconds{180 - GetParam()});
  EXPECT_LT(age_s('A'), 6);
}

TEST_P(FirstMinute, NorDoesALongOne) {
  burst_for(1min);
  run_for(4min);
  test::expect_known_bug("traffic-first-minute-burst-becomes-usual", age_s('A') < 6);
}

TEST_P(FirstMinute, ButASenderThatUploadsSeldomIsMissed) {
  fleets_ = {{'D', {4}}, {'E', {.cars = 400, .sends_every_s = 10 + GetParam()}}};
  run_for(75s);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_GT(age_s('D'), 600);
}

INSTANTIATE_TEST_SUITE_P(, FirstMinute, testing::Values(0, 10, 20, 25, 40, 50), testing::PrintToStringParamName());

TEST_F(PlacesTest, NorDoesOneInTheNextMinutesOfAFeedOrAMap) {
  for (const bool is_after_switch : {false, true}) {
    if (is_after_switch) switch_maps(/*inside_region=*/false);
    fleets_['A'] = {40};
    run_for(75s);
    fleets_['A'] = {8000};
    run_for(2min);
    fleets_['A'] = {40};
    run_for(3min);
    EXPECT_LT(age_s('A'), 6) << is_after_switch;
  }
}

TEST_F(PlacesTest, ASenderThatOutlastsABurstAndFailsIsMissedForFiveMinutesWhoeverOwnsIt) {
  for (const Duration before : {Duration{65s}, Duration{40min}}) {
    fleets_['A'] = {20};
    run_for(before);
    fleets_['A'] = {2000};
    run_for(90s);
    take_over();
    run_for(90s);
    fleets_['A'] = {20};
    run_for(2min);
    take_over();
    run_for(2min);
    EXPECT_NEAR(age_s('A'), 240, 6);
    run_for(75s);
    EXPECT_LT(age_s('A'), 6) << "it may have been a crowd";
  }
}

TEST_F(PlacesTest, NorDoesABurstAgeOneThatHasJustGrown) {
  fleets_['A'] = {20};
  run_for(65s);
  fleets_['A'] = {400};
  run_for(130s);
  EXPECT_LT(age_s('A'), 6);
  fleets_['A'] = {400'000};
  run_for(10s);
  fleets_['A'] = {400};
  run_for(150s);
  test::expect_known_bug("traffic-burst-in-rise-ages-feed", age_s('A') < 20);
}

TEST_F(PlacesTest, BurstsThatKeepComingNeverAgeAHealthyFeed) {
  fleets_['A'] = {40};
  run_for(10min);
  for (int burst = 0; burst < 4; ++burst) {
    fleets_['A'] = {2000};
    run_for(1min);
    fleets_['A'] = {40};
    run_for(1min);
    EXPECT_LT(age_s('A'), 6);
  }
}

// A new owner takes a burst and the next 24 s in one round. The parameters say whether it starts from a switch of maps,
// and whether the feed collapsed after the burst.
class LongRound : public PlacesTest, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(LongRound, IsDatedByTheFeedThatFollowsItsBurst) {
  const auto [is_switch, collapses] = GetParam();
  run_for(3min);
  is_switch ? switch_maps(/*inside_region=*/false) : take_over();
  is_behind_ = true;
  fleets_['B'] = {.cars = 10'000, .sends_every_s = 60};
  run_for(1s);
  fleets_ = {{'A', {collapses ? 4 : 400}}};
  run_for(23s);
  is_behind_ = false;
  run_for(1s);
  EXPECT_TRUE(collapses ? age_s('A') >= 24 : age_s('A') < 6) << age_s('A');
}

INSTANTIATE_TEST_SUITE_P(, LongRound, testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(PlacesTest, ACollapseJustAfterASwitchOfMapsShows) {
  run_for(3min);
  switch_maps(/*inside_region=*/true);
  fleets_['A'] = {4};
  run_for(11min);
  EXPECT_NEAR(age_s('A'), 660, 6);
}

TEST_F(PlacesTest, AndAtARegionsEdge) {
  run_for(3min);
  switch_maps(/*inside_region=*/false);
  fleets_['A'] = {4};
  run_for(11min);
  test::expect_known_bug("traffic-switch-hides-collapse-at-edge", age_s('A') > 600);
}

TEST_F(PlacesTest, OldFixesBesideALivingFeedDoNotAgeIt) {
  fleets_ = {{'A', {40}}};
  run_for(2min);
  fleets_['B'] = {.cars = 2000, .late_s = 900};
  run_for(11min);
  EXPECT_LT(age_s('A'), 6);
  fleets_['A'] = {1};
  run_for(11min);
  EXPECT_GT(age_s('A'), 600);
}

TEST_F(PlacesTest, AFewPromptPhonesMakeNoLateFeedFresh) {
  fleets_ = {{'D', {20}}, {'E', {.cars = 400, .late_s = 700}}};
  run_for(11min);
  EXPECT_NEAR(age_s('D'), 700, 6);
}

TEST_F(PlacesTest, TwoShortBurstsInTheFirstMinutesOfASmallFeedDoNotBecomeUsual) {
  fleets_ = {{'D', {100}}};
  run_for(25s);
  ASSERT_LT(age_s('D'), 6);
  for (int burst = 0; burst < 2; ++burst) {
    fleets_['E'] = {90'000};
    run_for(14s);
    fleets_.erase('E');
    run_for(32s);
  }
  run_for(3min);
  EXPECT_LT(age_s('D'), 6);
}

TEST_F(PlacesTest, AFeedThatStopsAfterHalfAMinuteIsNoBurst) {
  fleets_ = {{'D', {2}}, {'E', {60}}};
  run_for(30s);
  ASSERT_LT(age_s('D'), 6);
  fleets_.erase('E');
  run_for(2min);
  EXPECT_GT(age_s('D'), 100);
}

TEST_F(PlacesTest, NorDoesTheMinuteInWhichAYoungFeedStopsMakeItsCollapseUsual) {
  fleets_ = {{'D', {3}}, {'E', {70}}};
  run_for(70s);
  fleets_.erase('E');
  run_for(4min);
  EXPECT_GT(age_s('D'), 220);
}

TEST_F(PlacesTest, ANewOwnerCarriesOnWithAFirstMinute) {
  fleets_ = {{'D', {2}}};
  run_for(15s);
  take_over();
  fleets_['E'] = {200};
  run_for(1min);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_GT(age_s('D'), 650);
}

TEST_F(PlacesTest, AndForgetsItsBurst) {
  fleets_ = {{'D', {4}}, {'E', {2000}}};
  run_for(10s);
  fleets_.erase('E');
  run_for(70s);
  take_over();
  run_for(90s);
  EXPECT_LT(age_s('D'), 6);
}

TEST_F(PlacesTest, TwoCrowdsThatUploadTheirLastMinuteAreNoSenderWhoeverOwnsThem) {
  fleets_ = {{'D', {20}}};
  for (const auto& [mark, wait] : {std::pair{'E', 23s}, {'F', 5s}}) {
    run_for(wait);
    std::string part;
    for (int ago_s = 59; ago_s >= 0; --ago_s) pack(mark, {4000}, ago_s, part);
    ++second_;
    take(part);
    run_for(21s);
    take_over();
    run_for(20s);
    EXPECT_LT(age_s('D'), 10) << mark;
  }
  run_for(3min);
  EXPECT_LT(age_s('D'), 10);
}

// The parameter is the second at which the fixes of a busy town rise steeply.
class BusyFirstMinute : public PlacesTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    fleets_ = {{'D', {500}}};
    run_for(std::chrono::seconds{GetParam()});
  }
};

TEST_P(BusyFirstMinute, BurstsNeverAgeTheFeedWhoeverOwnsIt) {
  for (int burst = 0; burst < 2; ++burst) {
    fleets_['E'] = {90'000};
    run_for(8s);
    fleets_.erase('E');
    for (int look = 0; look < 8; ++look) {
      run_for(5s);
      ASSERT_LT(age_s('D'), 6) << "after burst " << burst << ", look " << look;
    }
  }
  take_over();
  run_for(2min);
  EXPECT_LT(age_s('D'), 6);
}

TEST_P(BusyFirstMinute, ButASenderThatJoinsAndFailsIsMissed) {
  fleets_['E'] = {90'000};
  run_for(1min);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_NEAR(age_s('D'), 660, 6);
}

TEST_P(BusyFirstMinute, AndSoIsOneThatUploadsSeldom) {
  fleets_['E'] = {.cars = 90'000, .sends_every_s = 20};
  run_for(80s);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_GT(age_s('D'), 655);
}

INSTANTIATE_TEST_SUITE_P(, BusyFirstMinute, testing::Values(18, 23, 35), testing::PrintToStringParamName());

TEST_F(PlacesTest, NorDoesOneBetweenTheBatchesOfAFeedThatWasAlwaysLateWhoeverOwnsIt) {
  fleets_ = {{'D', {1}}, {'E', {.cars = 60, .late_s = 700, .sends_every_s = 10}}};
  run_for(10s);
  for (int look = 1; look < 120; ++look) {
    run_for(5s);
    ASSERT_GT(age_s('D'), 695) << look;
    if (look % 30 == 0) take_over();
  }
}

TEST_F(PlacesTest, NorDoTwoIfItsBatchesAreMinutesApart) {
  fleets_ = {{'E', {.cars = 100, .late_s = 200, .sends_every_s = 120}}};
  run_for(130s);
  ASSERT_GT(age_s('D'), 195);
  fleets_['D'] = {2};
  double least_s = INFINITY;
  for (int look = 0; look < 120; ++look) {
    run_for(5s);
    least_s = std::min(least_s, age_s('D'));
  }
  EXPECT_GT(least_s, 195);
}

TEST_F(PlacesTest, NorDoSixWhoeverOwnsIt) {
  fleets_ = {{'E', {.cars = 100, .late_s = 200, .sends_every_s = 180}}};
  run_for(20s);
  fleets_['D'] = {6};
  for (int look = 1; look < 240; ++look) {
    run_for(5s);
    ASSERT_GT(age_s('D'), 195) << look;
    if (look % 50 == 0) take_over();
  }
}

TEST_F(PlacesTest, ButThatFeedIsFreshAsSoonAsItHasCaughtUp) {
  fleets_ = {{'A', {.cars = 60, .late_s = 700, .sends_every_s = 10}}};
  run_for(10min);
  fleets_['A'] = {60};
  run_for(20s);
  EXPECT_LT(age_s('A'), 6);
}

TEST_F(PlacesTest, AndSoIsASmallOneThatBeganWithItsBacklog) {
  fleets_.clear();
  for (int ago_s = 1800; ago_s > 0; run_for(1s)) {
    std::string part;
    for (int step = 0; step < 15; ++step) pack('A', {3}, --ago_s, part);
    take(part);
  }
  fleets_['A'] = {3};
  run_for(20s);
  EXPECT_LT(age_s('A'), 10);
}

TEST_F(PlacesTest, LateExtrasInAFeedsFirstMinuteDoNotAgeIt) {
  fleets_ = {{'D', {8}}};
  run_for(10s);
  fleets_['E'] = {.cars = 2000, .late_s = 900, .sends_every_s = 10};
  for (int look = 0; look < 60; ++look) {
    run_for(5s);
    ASSERT_LT(age_s('D'), 20) << look;
  }
}

TEST_F(PlacesTest, NorDoesALoneCarWaitLongAfterThem) {
  fleets_ = {{'D', {1}}, {'E', {.cars = 2000, .late_s = 900}}};
  run_for(50s);
  fleets_.erase('E');
  run_for(90s);
  EXPECT_LT(age_s('D'), 20);
}

// The parameters are the seconds between two batches, and the chunks of each.
class ChunkedBatches : public PlacesTest, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(ChunkedBatches, AreNotHiddenByPromptPhones) {
  const auto [every_s, chunks] = GetParam();
  round_s_ = 2;
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = every_s, .chunks = chunks}}};
  run_for(20s);
  fleets_['D'] = {3};
  for (int look = 0; look < 240; ++look) {
    run_for(5s);
    ASSERT_GT(age_s('D'), 195) << look;
  }
}

INSTANTIATE_TEST_SUITE_P(Places, ChunkedBatches,
                         testing::Values(std::pair{60, 15}, std::pair{120, 20}, std::pair{120, 40}, std::pair{180, 30},
                                         std::pair{300, 40}));

TEST_F(PlacesTest, NorAreTheyIfTheOwnerChangesInTheMiddleOfOne) {
  fleets_ = {{'E', {.cars = 150, .late_s = 200, .sends_every_s = 300, .chunks = 60}}};
  run_for(30s);
  take_over();
  fleets_['D'] = {3};
  run_for(265s);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 195);
}

TEST_F(PlacesTest, NorIfTheirNewestChunkComesFirst) {
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = 180, .chunks = 20, .newest_first = true}}};
  run_for(20s);
  fleets_['D'] = {3};
  EXPECT_GT(age_s('D'), 195);
  run_for(5min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 195);
}

TEST_F(PlacesTest, NorIfEachTakesLongToUpload) {
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = 240, .chunks = 100}}};
  run_for(20s);
  fleets_['D'] = {3};
  run_for(2min);
  EXPECT_GT(age_s('D'), 195);
  run_for(5min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 195);
}

TEST_F(PlacesTest, NorIfLongPausesPartTheirChunks) {
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = 240, .chunks = 4, .chunks_apart_s = 20}}};
  run_for(20s);
  fleets_['D'] = {3};
  run_for(1min);
  EXPECT_GT(age_s('D'), 195);
  run_for(6min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 195);
}

TEST_F(PlacesTest, NorIfOneStragglerSendsBetweenThem) {
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = 330}}, {'F', {.cars = 1, .late_s = 130}}};
  run_for(20s);
  fleets_['D'] = {3};
  run_for(30s);
  EXPECT_GT(age_s('D'), 120);
  run_for(9min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 120);
}

// The parameter is the number of prompt cars.
class OneUpload : public PlacesTest, public testing::WithParamInterface<int> {
 protected:
  void upload(int history_s, int late_s) {
    std::string part;
    for (int ago_s = history_s - 1; ago_s >= 0; --ago_s) pack('E', {.cars = 100, .late_s = late_s}, ago_s, part);
    ++second_;
    take(part);
  }
};

TEST_P(OneUpload, OfLongHistoryBeforeASmallFeedIsSoonForgotten) {
  fleets_ = {{'D', {GetParam()}}};
  upload(500, 200);
  run_for(135s);
  EXPECT_LT(age_s('D'), 10);
}

TEST_P(OneUpload, AndSoIsOneInItsFirstMinuteWhoeverOwnsIt) {
  fleets_ = {{'D', {GetParam()}}};
  run_for(5s);
  upload(480, 0);
  run_for(40s);
  take_over();
  run_for(100s);
  EXPECT_LT(age_s('D'), 10);
}

TEST_P(OneUpload, AShorterOneIsForgottenOnceNoSecondHasCome) {
  fleets_ = {{'D', {GetParam()}}};
  upload(240, 200);
  run_for(135s);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') < 10);
  run_for(3min);
  EXPECT_LT(age_s('D'), 10);
}

INSTANTIATE_TEST_SUITE_P(Places, OneUpload, testing::Values(3, 5, 7), testing::PrintToStringParamName());

TEST_F(PlacesTest, TwoPhonesHideNoLateFeedWhoseBatchesAreAsLongAsABacklog) {
  fleets_ = {{'D', {2}}, {'E', {.cars = 100, .late_s = 200, .sends_every_s = 480}}};
  run_for(15min);
  EXPECT_GT(age_s('D'), 195);
}

TEST_F(PlacesTest, NorDoFive) {
  fleets_ = {{'D', {5}}, {'E', {.cars = 100, .late_s = 200, .sends_every_s = 480}}};
  run_for(15min);
  test::expect_known_bug("traffic-one-phone-hides-late-feed", age_s('D') > 195);
}

TEST(LossWatch, SpeaksWhileMostProbesAreLost) {
  LossWatch watch;
  EXPECT_EQ(watch.look(1000, 0, Instant{}), std::nullopt);
  EXPECT_EQ(watch.look(1010, 90, Instant{30s}), 90);
  EXPECT_EQ(watch.look(1500, 90, Instant{40s}), 90);
  EXPECT_EQ(watch.look(2000, 100, Instant{60s}), std::nullopt);
}

}  // namespace
}  // namespace kestrel::ingest
