// The ages of places, as feeds fail and come back.
#include <gmock/gmock.h>

#include "base/random.h"
#include "ingest/fed_towns.h"
#include "ingest/loss_watch.h"
#include "simulation/world/world.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using testing::HasSubstr;
using PlacesTest = FedTowns;

TEST_F(PlacesTest, AQuietStreetInALiveTownIsFreshAndATownWithNoProbesIsNot) {
  run_for(12min);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_LT(age_s('B'), 2);
  EXPECT_EQ(age_s('C'), kUnknown);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, APlaceWithNoProbesIsNotFreshSixKilometresFromTheNearestCar) {
  run_for(12min);
  const auto age_east_s = [&](double metres) { return age_at_s(Plane{town_.place('A')}.to_coordinate({metres, 0})); };
  EXPECT_EQ(age_east_s(12'000), kUnknown);
  test::expect_known_bug("traffic-town-beside-live-one-is-fresh", std::min(age_east_s(6900), age_east_s(-6000)) > 600);
}

// The parameters are the seconds by which it is late, and those between its batches.
class LateSender : public FedTowns, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(LateSender, ThatJoinsALivingPlaceShowsInTenMinutes) {
  const auto [late_s, every_s] = GetParam();
  fleets_ = {{'D', {8}}};
  run_for(30min);
  fleets_['E'] = {.cars = 100, .late_s = late_s, .sends_every_s = every_s};
  for (int owner = 0; owner < 2; ++owner, take_over()) run_for(5min);
  EXPECT_GT(ages_during(2h, 'D').first, 600);
}

TEST_P(LateSender, ShowsAsSoonThoughAllNodesRestartMeanwhile) {
  const auto [late_s, every_s] = GetParam();
  fleets_ = {{'D', {8}}};
  run_for(30min);
  fleets_['E'] = {.cars = 100, .late_s = late_s, .sends_every_s = every_s};
  run_for(6min);
  take_over(true);
  run_for(5min);
  EXPECT_GT(ages_during(10min, 'D').first, 600);
}

INSTANTIATE_TEST_SUITE_P(, LateSender, testing::Combine(testing::Values(700, 1500), testing::Values(1, 60)));

// The parameters are how late a batch's newest fix is, and the time between two batches, in seconds.
class RareLateBatches : public FedTowns, public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(RareLateBatches, MarkALivingPlaceWithNoBreak) {
  const auto [late_s, every_s] = GetParam();
  fleets_ = {{'D', {8}}};
  run_for(30min);
  fleets_['E'] = {.cars = 100, .late_s = late_s, .sends_every_s = every_s};
  run_for(2s * every_s);
  for (int owner = 0; owner < 3; ++owner, take_over()) EXPECT_GT(ages_during(13min, 'D').first, 600) << owner;
  fleets_.erase('E');
  run_for(13min);
  EXPECT_LT(age_s('D'), 6);
}

INSTANTIATE_TEST_SUITE_P(, RareLateBatches, testing::Combine(testing::Values(1000, 1500), testing::Values(300, 600)));

TEST_F(PlacesTest, RareLateBatchesMarkAPlaceThoughIdsAreMuchShorter) {
  fleets_ = {{'D', {8}}};
  run_for(30min);
  fleets_['E'] = {.cars = 100, .late_s = 1500, .sends_every_s = 600, .trip_s = 120};
  run_for(20min);
  EXPECT_GT(ages_during(40min, 'D').first, 600);
}

// The parameters are the time between two batches, and the life of an id, in seconds.
class IdsOfFewBatches : public FedTowns, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(IdsOfFewBatches, HideNoLoss) {
  const auto [every_s, trip_s] = GetParam();
  fleets_ = {{'A', {.cars = 200, .sends_every_s = every_s, .trip_s = trip_s}}};
  run_for(40min);
  EXPECT_LT(age_s('A'), every_s + 10);
  fleets_['A'].cars = 40;
  run_for(11min);
  EXPECT_GT(ages_during(25min, 'A').first, 600);
}

INSTANTIATE_TEST_SUITE_P(, IdsOfFewBatches,
                         testing::Values(std::pair{120, 120}, std::pair{180, 300}, std::pair{300, 600},
                                         std::pair{300, 120}));

TEST_F(PlacesTest, TheRemainsOfAFeedCountOnceIfTheirFixesBeginToComeEarly) {
  fleets_ = {{'A', {.cars = 120, .trip_s = 120}}};
  run_for(5min);
  fleets_['A'].cars = 20;
  run_for(11min);
  fleets_['A'].late_s = -4;
  EXPECT_GT(ages_during(2min, 'A').first, 600);
}

// The parameter is by how many seconds.
class FastPhones : public FedTowns, public testing::WithParamInterface<int> {};

TEST_P(FastPhones, ThatUploadEachMinuteHideNoLoss) {
  fleets_['A'] = {.cars = 500, .late_s = -GetParam(), .sends_every_s = 60};
  run_for(2min);
  EXPECT_LT(ages_during(3min, 'A').second, 75);
  fleets_['A'].cars = 90;
  run_for(11min);
  EXPECT_GT(ages_during(10min, 'A').first, 600);
}

INSTANTIATE_TEST_SUITE_P(, FastPhones, testing::Values(10, 16, 20, 30, 45, 70, 200), testing::PrintToStringParamName());

TEST_F(PlacesTest, ParkedPhonesKeepNoPlaceFresh) {
  fleets_ = {{'A', {8}}, {'C', {.cars = 10, .is_parked = true}}};
  run_for(3min);
  fleets_.erase('A');
  fleets_['B'] = fleets_['C'];
  run_for(11min);
  for (const char mark : {'A', 'B'}) EXPECT_NEAR(age_s(mark), 660, 6) << mark;
  EXPECT_EQ(age_s('C'), kUnknown);
}

TEST_F(PlacesTest, CarsThatParkStopCountingWithinTwoMinutes) {
  fleets_ = {{'A', {.cars = 10, .queues_from = 0}}};
  run_for(70s + 20min);
  EXPECT_GT(age_s('A'), 18 * 60);
}

TEST_F(PlacesTest, ItTakesThreeDriversToDateAPlace) {
  fleets_ = {{'A', {3}}, {'C', {2}}};
  run_for(5min);
  EXPECT_LT(age_s('A'), 10);
  EXPECT_EQ(age_s('C'), kUnknown);
}

TEST_F(PlacesTest, AFewFixesJustAfterAFeedHasStoppedDoNotMakeItYounger) {
  run_for(10min + 1s);
  fleets_['A'] = {4};
  run_for(29s);
  EXPECT_GE(age_s('A'), 29);
  EXPECT_GE(age_s('B'), 29);
}

TEST_F(PlacesTest, AYoungFeedThatFallsToATwentiethIsOldUntilItIsBackWhoeverOwnsIt) {
  fleets_['C'] = {20};
  run_for(85s);
  fleets_['A'] = {20};
  run_for(85s);
  EXPECT_THAT(famine(), HasSubstr("stopped, collapsed or is late"));
  for (int owners = 0; owners < 6; ++owners, run_for(5min)) take_over();
  EXPECT_NEAR(age_s('A'), 85 + 1800, 6);
  EXPECT_NEAR(age_s('B'), 85 + 1800, 6);
  EXPECT_LT(age_s('C'), 2);
  fleets_['A'] = {400};
  run_for(10s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, ARouteIsAsOldAsATownThatItCrossesButNotAsAnEmptyRoad) {
  fleets_['C'] = {40};
  fleets_['D'] = {3};
  run_for(10min);
  fleets_.erase('C');
  fleets_.erase('D');
  run_for(11min);
  EXPECT_NEAR(age_by_way_of_s('A', town_.place('C')), 660, 6);
  EXPECT_LT(age_by_way_of_s('A', town_.place('D')), 6);
  EXPECT_LT(age_by_way_of_s('A', Coordinate::from_degrees(100, 10)), 6);
}

TEST_F(PlacesTest, ALossShowsAmongDriversWhoWaitBetweenRides) {
  fleets_['A'] = {.cars = 200, .waits_s = 360};
  run_for(1min);
  EXPECT_LT(ages_during(10min, 'A').second, 6);
  fleets_['A'].cars = 30;
  run_for(10min + 10s);
  EXPECT_GT(ages_during(30min, 'A').first, 600);
}

TEST_F(PlacesTest, ABriefPeakOfASmallFleetsRemainsDatesNothingButAsManySteadyCarsDo) {
  fleets_['A'] = {.cars = 60, .trip_s = 600, .waits_s = 360};
  usual_ = {{20}};
  take_over();
  run_for(5min);
  fleets_['A'].cars = 9;
  run_for(10min + 20s);
  EXPECT_GT(ages_during(1h, 'A').first, 600);
  fleets_['A'] = {9};
  run_for(2min);
  EXPECT_LT(ages_during(10min, 'A').second, 15);
}

TEST_F(PlacesTest, ALossShowsAmongIdsThatLastOneTrip) {
  fleets_ = {{'A', {.cars = 100, .trip_s = 600}}, {'C', {.cars = 100, .trip_s = 120}}};
  run_for(1min);
  for (const char mark : {'A', 'C'}) EXPECT_LT(ages_during(5min, mark).second, 6) << mark;
  for (auto& [mark, fleet] : fleets_) fleet.cars = 15;
  run_for(10min + 10s);
  for (const char mark : {'A', 'C'}) EXPECT_GT(ages_during(15min, mark).first, 600) << mark;
}

TEST_F(PlacesTest, TheErrorOfASampleHidesNoLossOfOverThreeQuarters) {
  // Each new set of ids is another sample.
  fleets_['A'] = {.cars = 500, .trip_s = 600};
  run_for(3min);
  fleets_['A'].cars = 110;
  run_for(10min + 10s);
  EXPECT_GT(ages_during(3h, 'A').first, 600);
}

TEST_F(PlacesTest, ADeadTownCountsForTheRoutesThatCrossItAfterRestartsAndSwitches) {
  fleets_['C'] = {40};
  run_for(10min);
  fleets_.erase('C');
  run_for(11min);
  take_over(true);
  run_for(30s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(age_by_way_of_s('A', town_.place('C')), kUnknown);
  EXPECT_LT(age_by_way_of_s('A', town_.place('D')), 2);
  // So a region starts whose times were not its own, or whose main source had none.
  seal_.clear_fixes_stamp_ms();
  switch_maps();
  run_for(30s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(age_by_way_of_s('A', town_.place('C')), kUnknown);
}

TEST_F(PlacesTest, ADeclaredTownCountsForTheRoutesThatCrossItBeforeItsFirstQuorum) {
  usual_ = {{40, town_.place('C'), 1000}};
  take_over();
  fleets_['C'] = {5};
  for (int owner = 0; owner < 2; ++owner, take_over()) {
    run_for(2min);
    EXPECT_EQ(age_by_way_of_s('A', town_.place('C')), kUnknown);
    EXPECT_EQ(famine(), "");
  }
  fleets_['C'] = {40};
  run_for(20s);
  EXPECT_LT(age_by_way_of_s('A', town_.place('C')), 6);
}

TEST_F(PlacesTest, AFallToAFifthIsStillOldHoursLater) {
  fleets_['A'] = {120};
  run_for(8min);
  fleets_['A'] = {24};
  run_for(5h);
  EXPECT_NEAR(age_s('A'), 5 * 3600, 6);
}

TEST_F(PlacesTest, OneBetterMinuteDoesNotMakeACollapseUsual) {
  run_for(10min);
  fleets_['A'] = {40};
  run_for(6min);
  fleets_['A'] = {130};
  run_for(90s);
  fleets_['A'] = {40};
  run_for(11min);
  EXPECT_GT(age_s('A'), 600);
}

TEST_F(PlacesTest, AFeedThatHasStoppedNeverBecomesUsual) {
  run_for(8min);
  fleets_['A'] = {.cars = 3, .is_parked = true};
  run_for(10h);
  EXPECT_NEAR(age_s('A'), 36'000, 6);
}

TEST_F(PlacesTest, AnOperatorsNumberAcceptsASmallerFleetWhichIsThenLearned) {
  fleets_ = {{'A', {100}}, {'C', {100}}};
  run_for(10min);
  fleets_ = {{'A', {10}}, {'C', {10}}};
  run_for(11min);
  usual_ = {{10, town_.place('A'), 10'000}, {100}};
  take_over();
  run_for(10s);
  EXPECT_LT(age_s('A'), 10);
  // A minute is learned for good once it is an hour old.
  run_for(100min);
  usual_.clear();
  take_over();
  run_for(10s);
  EXPECT_LT(age_s('A'), 10);
  EXPECT_GT(age_s('C'), 3600);
}

TEST_F(PlacesTest, AnOperatorsNumberShowsAFeedThatWasMostlyLostFromTheStart) {
  usual_ = {{400}};
  take_over();
  fleets_['C'] = {20};
  run_for(15min);
  EXPECT_LT(age_s('A'), 5);
  EXPECT_EQ(age_s('C'), kUnknown);
}

TEST_F(PlacesTest, AFewCarsThatLeaveAVillageRaiseNoAlarm) {
  fleets_['D'] = {3};
  run_for(10min);
  fleets_.erase('D');
  run_for(3min);
  EXPECT_NEAR(age_s('D'), 180, 12);
  EXPECT_EQ(famine(), "");
}

TEST_F(PlacesTest, ACalendarThatIsSetBackMakesNoPlaceYounger) {
  for (const int silent_s : {120, 660}) {
    fleets_['C'] = {20};
    run_for(2min);
    fleets_.erase('C');
    run_for(1s * silent_s);
    calendar_step_ms_ -= 60'000;
    run_for(90s);
    EXPECT_GE(age_s('C'), silent_s + 89);
    EXPECT_LT(age_s('A'), 2);
  }
}

TEST_F(PlacesTest, ACalendarThatIsSetBackByAnHourMakesNoPlaceYounger) {
  fleets_['C'] = {20};
  run_for(1min);
  fleets_.erase('C');
  run_for(11min);
  calendar_step_ms_ = -3'600'000;
  run_for(10s);
  EXPECT_GT(age_s('C'), 660);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(PlacesTest, AfterARestartOnlyThePlacesWithTheirUsualDriversAreDated) {
  fleets_['C'] = {100};
  run_for(2min);
  take_over(true);
  run_for(1s);
  fleets_['C'] = {5};
  run_for(9s);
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
  estimate_.places = {};
  EXPECT_EQ(age_s('A'), kUnknown);
  take_over();
  run_for(5s);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(PlacesTest, ASealThatCountedFixesIsOfUnknownAgeAndItsCollapseOutlastsTheUpgrade) {
  fleets_['C'] = {200};
  run_for(5min);
  fleets_['C'] = {10};
  run_for(1min);
  seal_.mutable_places()->clear_counts_drivers();
  // A fix every 4 s.
  for (uint32_t& usual : *seal_.mutable_places()->mutable_usual()) usual -= std::min(usual, 4U);
  estimate_.places = {};
  EXPECT_EQ(age_s('A'), kUnknown);
  take_over();
  run_for(5s);
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(ages_during(30min, 'C').first, kUnknown);
}

TEST_F(PlacesTest, WithoutNewsAcrossABorderTheRegionThatUsuallyHearsThePlaceDecides) {
  run_for(2min);
  const snapshot::pb::Seal busy = std::exchange(seal_, {});
  take_over();
  fleets_['A'] = {4};
  run_for(11min);
  EXPECT_LT(age_s('A'), 5);
  EXPECT_GT(age_s('A', {busy}), 650);
}

TEST_F(PlacesTest, ASwitchOfMapsKeepsAStarvedPlaceOld) {
  fleets_['C'] = {20};
  run_for(3min);
  fleets_['A'] = {20};
  run_for(2min);
  switch_maps();
  run_for(9min);
  EXPECT_NEAR(age_s('A'), 660, 6);
  EXPECT_LT(age_s('C'), 2);
}

TEST_F(PlacesTest, ACollapseJustAfterASwitchOfMapsShows) {
  run_for(3min);
  switch_maps();
  fleets_['A'] = {20};
  run_for(11min);
  EXPECT_NEAR(age_s('A'), 660, 6);
}

// The town at D has 200 cars, and ten more stand in a line east of E.
class OldJam : public FedTowns {
 protected:
  void SetUp() override {
    fleets_ = {{'A', {20}}, {'D', {200}}, {'E', {.cars = 10, .queues_from = 0}}};
    run_for(6min);
    ASSERT_TRUE(has_jam());
    fleets_.erase('E');
  }
};

// The parameter is the percentage of the town's cars that are still heard.
class OldJamInAThinFeed : public OldJam, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(, OldJamInAThinFeed, testing::Values(0, 3, 5, 15), testing::PrintToStringParamName());

TEST_P(OldJamInAThinFeed, StandsWhileItsPlaceIsDegradedAndGoesWhenThatIsFresh) {
  fleets_['D'] = {2 * GetParam()};
  for (int minute = 0; minute < 15; ++minute) {
    if (minute == 8) take_over();
    run_for(1min);
    ASSERT_TRUE(has_jam()) << minute;
  }
  fleets_['D'] = {200};
  for (int seal = 0; seal < 12; ++seal, run_for(5s)) EXPECT_EQ(has_jam(), age_s('E') > 600) << seal;
  EXPECT_LT(age_s('E'), 2);
}

TEST_F(OldJam, DatesItsPlaceIfItFellSilentBeforeTheFeedDid) {
  run_for(3min);
  fleets_.erase('D');
  run_for(7min + 10s);
  ASSERT_TRUE(has_jam());
  EXPECT_GT(age_s('E'), 600);
}

TEST_F(OldJam, DatesItsPlaceThoughANeighbourCallsThatFresh) {
  snapshot::pb::Seal neighbour = seal_;
  fleets_.erase('D');
  run_for(11min);
  neighbour.set_fixes_stamp_ms(seal_.made_unix_ms());
  EXPECT_GT(age_s('E', {neighbour}), 600);
}

TEST_F(OldJam, MarksARouteThatOnlyPassesItAfterARestart) {
  fleets_.erase('D');
  take_over(true);
  run_for(11min);
  ASSERT_TRUE(has_jam());
  EXPECT_LT(age_s('A'), 2);
  EXPECT_EQ(age_by_way_of_s('A', town_.place('E')), kUnknown);
}

class OldJamOnSeeds : public OldJam, public testing::WithParamInterface<uint64_t> {};

TEST_P(OldJamOnSeeds, IsInNoUnmarkedAnswerWhateverTheFeedDoes) {
  Random random{GetParam()};
  for (const int64_t heard = second_; second_ < heard + 1500;) {
    fleets_['D'] = {.cars = std::array{0, 0, 2, 10, 10, 60, 200}[random.below(7)],
                    .late_s = std::array{0, 0, 200, 480, 720}[random.below(5)]};
    if (random.below(3) == 0) random.below(3) == 0 ? switch_maps() : take_over(random.below(3) == 0);
    for (uint64_t seals = 1 + random.below(80); seals > 0; --seals) {
      run_for(5s);
      if (!has_jam()) continue;
      // What a query node would go by, however long it kept this seal.
      const double age_s = std::max(age_by_way_of_s('A', town_.place('E')), seal_.places().jam_age_ms() / 1e3);
      ASSERT_GE(age_s, std::min<int64_t>(second_ - heard, 601)) << second_;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, OldJamOnSeeds, testing::ValuesIn(simulation::seeds(20)), testing::PrintToStringParamName());

TEST(LossWatch, SpeaksWhileMostProbesAreLost) {
  LossWatch watch;
  EXPECT_EQ(watch.look(1000, 0, Instant{}), std::nullopt);
  EXPECT_EQ(watch.look(1010, 90, Instant{30s}), 90);
  EXPECT_EQ(watch.look(1500, 90, Instant{40s}), 90);
  EXPECT_EQ(watch.look(2000, 100, Instant{60s}), std::nullopt);
}

}  // namespace
}  // namespace kestrel::ingest
