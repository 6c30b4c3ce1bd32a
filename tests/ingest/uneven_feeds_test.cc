// The ages of places under bursts, late senders and uploads of history.
#include "base/random.h"
#include "ingest/fed_towns.h"
#include "simulation/world/world.h"

namespace kestrel::ingest {
namespace {

using Bursts = FedTowns;

TEST_F(Bursts, NeitherTheNightNorTheEndOfABurstIsACollapse) {
  run_for(5min);
  fleets_['A'] = {20'000};
  run_for(1min);
  for (int cars = 400; cars > 4; cars = cars * 3 / 4) {
    fleets_['A'] = {cars};
    run_for(10min);
    ASSERT_LT(age_s('A'), 15) << cars;
  }
}

TEST_F(Bursts, OneJustAfterASwitchOfMapsDoesNotBecomeUsual) {
  fleets_['A'] = {40};
  run_for(4min);
  switch_maps();
  fleets_['A'] = {8000};
  run_for(2min);
  fleets_['A'] = {40};
  EXPECT_LT(ages_during(3min, 'A').second, 6);
}

TEST_F(Bursts, OneInAFeedThatHasJustGrownDoesNotAgeIt) {
  fleets_['A'] = {20};
  run_for(65s);
  fleets_['A'] = {400};
  run_for(130s);
  fleets_['A'] = {400'000};
  run_for(10s);
  fleets_['A'] = {400};
  EXPECT_LT(ages_during(150s, 'A').second, 6);
}

TEST_F(Bursts, AShortOneInAFeedThatIsAlwaysLateDoesNotAgeIt) {
  fleets_['A'] = {.cars = 40, .late_s = 45};
  run_for(15min);
  fleets_['B'] = {.cars = 240, .late_s = 45};
  run_for(15s);
  fleets_.erase('B');
  EXPECT_LT(ages_during(25min, 'A').second, 55);
}

TEST_F(Bursts, ThatKeepComingNeverAgeAHealthyFeed) {
  fleets_['A'] = {40};
  run_for(10min);
  for (int burst = 0; burst < 4; ++burst) {
    fleets_['A'] = {2000};
    run_for(1min);
    fleets_['A'] = {40};
    EXPECT_LT(ages_during(1min, 'A').second, 6);
  }
}

TEST_F(Bursts, TwoCrowdsThatBackfillTheirLastMinuteAreNoSenderWhoeverOwnsThem) {
  fleets_ = {{'D', {20}}};
  for (const auto& [mark, wait] : {std::pair{'E', 23s}, {'F', 5s}}) {
    run_for(wait);
    upload(mark, {.cars = 4000, .is_backfill = true}, 60);
    run_for(21s);
    take_over();
    run_for(20s);
    EXPECT_LT(age_s('D'), 10) << mark;
  }
  run_for(3min);
  EXPECT_LT(age_s('D'), 10);
}

// The parameter is the second of a new cluster's feed at which something happens.
class FirstMinute : public FedTowns, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    fleets_ = {{'D', {12}}};
    run_for(1s * GetParam());
  }
};

// Up to second 10 a burst is a feed that falls, as some phones start later than others. FeedThatBeginsWithACrowd has
// those cases.
class BurstInFirstMinute : public FirstMinute {};

TEST_P(BurstInFirstMinute, ABurstOfAMinuteNeverAgesTheFeed) {
  fleets_['E'] = {20'000};
  run_for(1min);
  fleets_.erase('E');
  EXPECT_LT(ages_during(4min, 'D').second, 6);
}

TEST_P(BurstInFirstMinute, TwoShortBurstsNeverAgeTheFeedWhoeverOwnsIt) {
  for (int burst = 0; burst < 2; ++burst) {
    fleets_['E'] = {20'000};
    run_for(15s);
    fleets_.erase('E');
    EXPECT_LT(ages_during(30s, 'D').second, 6);
  }
  take_over();
  EXPECT_LT(ages_during(3min, 'D').second, 6);
}

INSTANTIATE_TEST_SUITE_P(, BurstInFirstMinute, testing::Values(20, 25, 40, 50), testing::PrintToStringParamName());

TEST_P(FirstMinute, ASenderThatJoinsAndFailsAfter90SecondsIsMissedWhoeverOwnsIt) {
  fleets_['E'] = {400};
  run_for(45s);
  take_over();
  run_for(45s);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_NEAR(age_s('D'), 660, 6);
}

TEST_P(FirstMinute, ASenderThatUploadsSeldomAndFailsIsMissed) {
  fleets_['E'] = {.cars = 400, .sends_every_s = 30};
  run_for(90s);
  fleets_.erase('E');
  run_for(11min);
  EXPECT_GT(age_s('D'), 655);
}

INSTANTIATE_TEST_SUITE_P(, FirstMinute, testing::Values(0, 10, 20, 25, 40, 50), testing::PrintToStringParamName());

class UpgradedFeed : public FedTowns {
 protected:
  // Its seals had a place's usual fixes a minute, and its checkpoints nothing on drivers.
  void take_over_from_0_8_0(int fixes_a_minute) {
    snapshot::pb::Places& places = *seal_.mutable_places();
    places.set_counts_drivers(false);
    for (uint32_t& usual : *places.mutable_usual()) {
      if (usual != 0) usual = std::lround(4 * std::log2(1 + fixes_a_minute));
    }
    estimate_.places = {};
    take_over();
  }
};

TEST_F(UpgradedFeed, IsOfUnknownAgeUntilItHasAQuorumOfTheDriversThatItsFixesSuggest) {
  run_for(5min);
  fleets_['A'] = {30};
  // As from 400 cars with a fix every 2 s.
  take_over_from_0_8_0(12'000);
  for (int owner = 0; owner < 3; ++owner, take_over()) EXPECT_EQ(ages_during(20min, 'A').first, kUnknown) << owner;
  fleets_['A'] = {160};
  run_for(90s);
  EXPECT_LT(ages_during(15min, 'A').second, 6);
}

TEST_F(UpgradedFeed, ThatWasMostlyLostBeforeStaysOldThoughItsPhonesSentSeldom) {
  fleets_['A'] = {600};
  run_for(5min);
  fleets_['A'] = {30};
  run_for(13min);
  ASSERT_GT(age_s('A'), 600);
  // As from 600 cars with a fix every 15 s.
  take_over_from_0_8_0(2400);
  run_for(2min);
  EXPECT_GT(ages_during(20min, 'A').first, 600);
  usual_ = {{.drivers = 600}};
  take_over();
  run_for(11min);
  EXPECT_GT(ages_during(20min, 'A').first, 600);
}

// The parameter is a seed.
class UpgradedLoss : public UpgradedFeed, public testing::WithParamInterface<uint64_t> {};

TEST_P(UpgradedLoss, StaysOldUntilTheFeedIsBackHoweverOftenPhonesSend) {
  Random random{GetParam()};
  Fleet whole{.cars = std::array{100, 300, 600}[random.below(3)],
              .fix_every_s = std::array{1, 2, 4, 15, 30}[random.below(5)]};
  // Their road is only 900 m long.
  whole.speed_m_s = std::clamp(60 / whole.fix_every_s, 4, 10);
  fleets_['A'] = whole;
  run_for(5min);
  fleets_['A'].cars = static_cast<int>(whole.cars * random.uniform(0.04, 0.18));
  run_for(1min * (2 + random.below(12)));
  take_over_from_0_8_0(whole.cars * 60 / whole.fix_every_s);
  for (int owner = 0; owner < 3; ++owner, take_over())
    EXPECT_GT(ages_during(5s * (1 + random.below(1 + 100 * owner)), 'A').first, 600) << owner;
  EXPECT_GT(ages_during(70min, 'A').first, 600);
  fleets_['A'] = whole;
  run_for(3min);
  EXPECT_LT(ages_during(5min, 'A').second, 15 + whole.fix_every_s)
      << snapshot::places_of(seal_).front().usual_drivers << " usual of " << whole.cars;
}

INSTANTIATE_TEST_SUITE_P(, UpgradedLoss, testing::ValuesIn(simulation::seeds(8)), testing::PrintToStringParamName());

TEST_F(UpgradedFeed, ThatIsMostlyLostMeanwhileGrowsOld) {
  run_for(5min);
  fleets_['A'] = {30};
  run_for(30s);
  take_over_from_0_8_0(12'000);
  run_for(9min + 30s);
  EXPECT_GT(ages_during(30min, 'A').first, 600);
  usual_ = {{.drivers = 30}};
  take_over();
  run_for(10s);
  EXPECT_LT(age_s('A'), 6);
}

TEST_F(UpgradedFeed, ThatIsBackForAMomentGrowsOldAgain) {
  run_for(5min);
  fleets_['A'] = {30};
  run_for(2min);
  take_over_from_0_8_0(12'000);
  run_for(2min);
  fleets_['A'] = {400};
  run_for(15s);
  fleets_['A'] = {30};
  take_over();
  run_for(12min);
  EXPECT_GT(ages_during(30min, 'A').first, 600);
}

TEST_F(UpgradedFeed, ThatIsWholeAndSomeMinutesLateKeepsItsAge) {
  fleets_['A'] = {.cars = 40, .late_s = 300};
  run_for(5min);
  take_over_from_0_8_0(600);
  run_for(1min);
  EXPECT_LT(ages_during(30min, 'A').second, 310);
}

TEST_F(UpgradedFeed, ThatWasWholeMayThinOutSlowlyWhoeverOwnsIt) {
  run_for(5min);
  take_over_from_0_8_0(6000);
  for (int cars = 400; cars > 40; cars = cars * 49 / 50, take_over()) {
    fleets_['A'] = {cars};
    ASSERT_LT(ages_during(1min, 'A').second, 15) << cars;
  }
}

TEST_F(UpgradedFeed, ThatIsWholeStaysFresh) {
  run_for(5min);
  take_over_from_0_8_0(6000);
  EXPECT_LT(ages_during(30min, 'A').second, 6);
}

TEST_F(UpgradedFeed, ThatWasLostIsNoYoungerThanWhatItUploads) {
  run_for(5min);
  fleets_['A'] = {30};
  run_for(9min);
  take_over_from_0_8_0(6000);
  run_for(1min);
  upload('B', {.cars = 400, .late_s = 300}, 280);
  run_for(80s);
  for (int since_s = 80; since_s < 1800; since_s += 20, run_for(20s)) ASSERT_GE(age_s('A'), 300 + since_s);
}

// The parameter is the seconds between two batches.
class UpgradedBatches : public UpgradedFeed, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    fleets_['A'] = {.cars = 100, .sends_every_s = GetParam()};
    run_for(2 * period());
    take_over_from_0_8_0(1500);
  }
  static Duration period() { return 1s * GetParam(); }

  void expect_loss_to_show_after(int batches) {
    run_for((batches - 1) * period() + 5s);
    fleets_['A'] = {15};
    run_for(10min);
    EXPECT_GT(ages_during(30min, 'A').first, 600);
  }
};

TEST_P(UpgradedBatches, ThatAreWholeStayFreshWhoeverOwnsThem) {
  for (int owner = 0; owner < 20; ++owner, take_over())
    ASSERT_LT(ages_during(100s, 'A').second, GetParam() + 80) << owner;
}

TEST_P(UpgradedBatches, MayThinOutSlowly) {
  for (int cars = 100; cars > 15; cars = cars * 9 / 10) {
    fleets_['A'].cars = cars;
    ASSERT_LT(ages_during(10min, 'A').second, GetParam() + 80) << cars;
  }
}

TEST_P(UpgradedBatches, ThatLackMostDriversGrowOld) {
  // As from its 100 cars with a fix every 2 s.
  take_over_from_0_8_0(3000);
  fleets_['A'].cars = 20;
  run_for(10min);
  EXPECT_GT(ages_during(30min, 'A').first, 600);
}

TEST_P(UpgradedBatches, ThatEndAfterOneGrowOld) {
  take_over_from_0_8_0(3000);
  expect_loss_to_show_after(1);
}
TEST_P(UpgradedBatches, ThatEndAfterTwoGrowOld) { expect_loss_to_show_after(2); }
TEST_P(UpgradedBatches, ThatEndAfterThreeGrowOld) { expect_loss_to_show_after(3); }

INSTANTIATE_TEST_SUITE_P(, UpgradedBatches, testing::Values(90, 150, 300, 480), testing::PrintToStringParamName());

TEST_F(UpgradedFeed, WhoseParkedPhonesHaveGoneStaysFresh) {
  run_for(5min);
  // Its 400 cars sent 6,000 of these, and parked phones the rest.
  take_over_from_0_8_0(36'000);
  EXPECT_LT(ages_during(20min, 'A').second, 600);
  usual_ = {{.drivers = 400}};
  take_over();
  run_for(10s);
  EXPECT_LT(age_s('A'), 6);
}

using YoungFeed = FedTowns;

TEST_F(YoungFeed, ThatFallsToAHundredthAfter75SecondsIsOld) {
  fleets_['C'] = {400};
  run_for(75s);
  fleets_['A'] = {4};
  run_for(10s);
  fleets_['C'] = {4};
  run_for(11min);
  EXPECT_GT(age_s('C'), 600);
  EXPECT_GT(age_s('A'), 600);
}

TEST_F(YoungFeed, ThatFallsWithinItsFirstMinuteIsOld) {
  fleets_['A'] = {200};
  run_for(55s);
  fleets_['A'] = {4};
  run_for(11min);
  EXPECT_NEAR(age_s('A'), 660, 6);
}

TEST_F(YoungFeed, ThatIsQuietDoesNotBeginAgainWithALaterCrowd) {
  fleets_ = {{'D', {.cars = 2, .trip_s = 120}}};
  run_for(10min);
  fleets_['E'] = {200};
  run_for(2min);
  fleets_.erase('E');
  EXPECT_LT(ages_during(10min, 'D').second, 130);
}

class FeedThatBeginsWithACrowd : public FedTowns {
 protected:
  void crowd_for(Duration time) {
    fleets_ = {{'D', {12}}, {'E', {20'000}}};
    run_for(time);
    fleets_.erase('E');
  }

  void expect_doubt_until_its_23rd_minute() {
    for (int minute = 1; minute <= 20; ++minute) {
      run_for(1min);
      EXPECT_NEAR(age_s('D'), 60 * minute, 6);
      minute % 2 == 0 ? switch_maps() : take_over();
    }
    run_for(2min);
    EXPECT_LT(ages_during(1h, 'D').second, 6);
  }
};

TEST_F(FeedThatBeginsWithACrowd, ThatStaysForAMinuteAgesForABoundedTime) {
  crowd_for(1min);
  expect_doubt_until_its_23rd_minute();
}

TEST_F(FeedThatBeginsWithACrowd, ThatIsHeardTwiceInAMinuteAgesForABoundedTime) {
  crowd_for(15s);
  EXPECT_LT(ages_during(30s, 'D').second, 6);
  crowd_for(15s);
  expect_doubt_until_its_23rd_minute();
}

TEST_F(FeedThatBeginsWithACrowd, ThatComesTenSecondsLateAgesForABoundedTime) {
  fleets_ = {{'D', {12}}};
  run_for(10s);
  crowd_for(1min);
  run_for(22min);
  EXPECT_LT(ages_during(1h, 'D').second, 6);
}

// The parameter is the second of a minute at which the feed begins.
class EarlyLoss : public FedTowns, public testing::WithParamInterface<int> {};

TEST_P(EarlyLoss, ShowsAfterAFeedOf40SecondsWhoeverOwnsIt) {
  second_ = GetParam();
  run_for(15s);
  take_over();
  run_for(25s);
  fleets_['A'] = {60};
  run_for(11min);
  EXPECT_NEAR(age_s('A'), 660, 11);
}

INSTANTIATE_TEST_SUITE_P(, EarlyLoss, testing::Range(0, 60, 7), testing::PrintToStringParamName());

TEST_F(YoungFeed, IsLearnedFromProbesThatWaitedOutRestartsOfAllIngestNodes) {
  for (int restart = 0; restart < 2; ++restart) {
    run_for(20s);
    second_ += 29;
    take_over(true);
    upload('A', {400}, 30);
  }
  run_for(10s);
  fleets_['A'] = {20};
  run_for(30min);
  EXPECT_NEAR(age_s('A'), 1800, 6);
}

TEST_F(YoungFeed, IsLearnedThoughOutagesLeaveItNoUnbrokenMinute) {
  for (int restart = 0; restart < 2; ++restart) {
    run_for(40s);
    second_ += 100;
    take_over(true);
  }
  run_for(40s);
  fleets_['A'] = {20};
  run_for(30min);
  EXPECT_NEAR(age_s('A'), 1800, 6);
}

// The parameter is the second of a minute at which it does.
class FeedThatBeginsWithHistory : public FedTowns, public testing::WithParamInterface<int> {};

TEST_P(FeedThatBeginsWithHistory, IsOldIfItFallsToATwentiethSecondsLater) {
  second_ = GetParam();
  upload('A', {400}, 90);
  run_for(5s);
  fleets_['A'] = {20};
  run_for(11min);
  EXPECT_NEAR(age_s('A'), 660, 6);
}

INSTANTIATE_TEST_SUITE_P(, FeedThatBeginsWithHistory, testing::Range(0, 60, 3), testing::PrintToStringParamName());

// A new owner takes a burst and the next 24 s in one round. The parameters say whether it starts from a switch of maps,
// and whether the feed collapsed after the burst.
class LongRound : public FedTowns, public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(LongRound, IsDatedByTheFeedThatFollowsItsBurst) {
  const auto [is_switch, collapses] = GetParam();
  run_for(3min);
  is_switch ? switch_maps() : take_over();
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

using LateFeed = FedTowns;

TEST_F(LateFeed, MakesItsTownThatOld) {
  fleets_['C'] = fleets_['B'] = {.cars = 20, .late_s = 700};
  run_for(1min);
  EXPECT_NEAR(age_s('C'), 700, 2);
  EXPECT_LT(age_s('A'), 2);
}

TEST_F(LateFeed, ShowsAtOnceBesideATwentiethThatStaysPrompt) {
  fleets_ = {{'D', {20}}, {'E', {400}}};
  run_for(3min);
  fleets_.erase('E');
  run_for(700s);
  EXPECT_NEAR(age_s('D'), 700, 6);
  fleets_['E'] = {.cars = 400, .late_s = 700};
  EXPECT_GE(ages_during(30min, 'D').first, 700);
}

// The parameter is by how many seconds.
class AlwaysLateFeed : public FedTowns, public testing::WithParamInterface<int> {};

TEST_P(AlwaysLateFeed, ShowsFromItsStartBesideATwentiethThatIsPrompt) {
  fleets_ = {{'D', {20}}, {'E', {.cars = 400, .late_s = GetParam()}}};
  run_for(15s);
  EXPECT_GT(ages_during(10min, 'D').first, 600);
  take_over();
  EXPECT_GT(ages_during(2h, 'D').first, 600);
}

INSTANTIATE_TEST_SUITE_P(, AlwaysLateFeed, testing::Values(700, 900, 1500, 3400), testing::PrintToStringParamName());

// A feed of 2,000 cars is late from its start. The parameter is by how many seconds.
class YoungLateFeed : public FedTowns, public testing::WithParamInterface<int> {
 protected:
  // The least age in that time, if eight more phones have clocks that are 80 s fast, and eight 100 s slow.
  double least_age_s_with_wrong_clocks(Duration duration) {
    const int late_s = GetParam();
    // The two groups take turns at one mark. The slow ones' trips outlast the test, and give them ids of their own.
    const Fleet fast{.cars = 8, .late_s = late_s - 80, .fix_every_s = 1};
    const Fleet slow{.cars = 8, .late_s = late_s + 100, .trip_s = 3600, .fix_every_s = 1};
    double least_s = kUnknown;
    for (; duration > 0s; duration -= 1s) {
      fleets_ = {{'D', second_ % 2 == 0 ? slow : fast}, {'E', {.cars = 2000, .late_s = late_s}}};
      run_for(1s);
      if (second_ % 5 == 0) least_s = std::min(least_s, age_s('E'));
    }
    return least_s;
  }
};

TEST_P(YoungLateFeed, IsThatOldIfAllClocksAreRight) {
  fleets_ = {{'E', {.cars = 2000, .late_s = GetParam()}}};
  EXPECT_NEAR(ages_during(5min, 'E').first, GetParam(), 1);
}

TEST_P(YoungLateFeed, IsNotHiddenByAFewWrongClocks) {
  // Every age beyond ten minutes is marked.
  const int right_s = std::min(GetParam(), 601);
  EXPECT_GE(least_age_s_with_wrong_clocks(8min), right_s);
}

TEST_P(YoungLateFeed, IsNotHiddenByThemIfItsUsualDriversAreSet) {
  usual_ = {{.drivers = 2000}};
  take_over();
  EXPECT_GE(least_age_s_with_wrong_clocks(5min), std::min(GetParam(), 601));
}

INSTANTIATE_TEST_SUITE_P(, YoungLateFeed, testing::Values(100, 640), testing::PrintToStringParamName());

TEST_F(LateFeed, IsNotHiddenByOnePromptPhoneWhoeverOwnsIt) {
  fleets_ = {{'D', {1}}, {'E', {.cars = 60, .late_s = 700, .sends_every_s = 10}}};
  for (int owner = 0; owner < 4; ++owner, take_over()) EXPECT_GT(ages_during(150s, 'D').first, 695);
}

TEST_F(LateFeed, IsFreshAsSoonAsItHasCaughtUp) {
  fleets_ = {{'A', {.cars = 60, .late_s = 700, .sends_every_s = 10}}};
  run_for(10min);
  fleets_['A'] = {60};
  run_for(20s);
  EXPECT_LT(age_s('A'), 6);
}

TEST_F(LateFeed, WhoseNewestChunksComeFirstIsNotHiddenByPromptCars) {
  fleets_ = {{'D', {8}}, {'E', {.cars = 60, .late_s = 200}}};
  run_for(3min);
  fleets_['E'] = {.cars = 60, .late_s = 200, .sends_every_s = 180, .chunks = 20, .newest_first = true};
  EXPECT_GT(age_s('D'), 195);
  EXPECT_GT(ages_during(30min, 'D').first, 195);
}

// An upload must be declared if it begins with the feed, or comes again and again. RecutFeed bounds its mark otherwise.
using Uploads = FedTowns;

TEST_F(Uploads, ASmallFeedThatBeganWithItsBacklogIsFresh) {
  fleets_ = {{'A', {3}}};
  upload('A', {3}, 1800);
  run_for(19s);
  EXPECT_LT(age_s('A'), 10);
}

TEST_F(Uploads, OneFromBeforeALivingFeedDoesNotAgeIt) {
  fleets_ = {{'D', {8}}};
  run_for(10s);
  upload('E', {.cars = 200, .late_s = 100, .is_backfill = true}, 1800);
  EXPECT_LT(ages_during(23min, 'D').second, 6);
  EXPECT_LT(ages_during(11min, 'D').second, 6);
  fleets_['D'] = {1};
  run_for(11min);
  EXPECT_GT(age_s('D'), 600);
}

TEST_F(Uploads, ABackfillAtAFeedsPaceAgesALivingFeedOnlyFromItsThirdMinuteUntilItEnds) {
  fleets_ = {{'D', {40}}};
  run_for(75s);
  ASSERT_LT(age_s('D'), 6);
  fleets_['E'] = {.cars = 320, .late_s = 900};
  for (int owner = 0; owner < 3; ++owner, take_over()) EXPECT_LT(ages_during(40s, 'D').second, 6) << owner;
  run_for(1min);
  for (int owner = 0; owner < 3; ++owner, take_over()) EXPECT_GT(ages_during(1min, 'D').first, 600) << owner;
  fleets_.erase('E');
  run_for(190s);
  EXPECT_LT(ages_during(30min, 'D').second, 6);
}

TEST_F(Uploads, ShortOnesThatComeNowAndThenAreNoLateFeed) {
  fleets_ = {{'D', {8}}};
  run_for(5min);
  for (int uploads = 0; uploads < 4; ++uploads) {
    upload('E', {.cars = 200, .late_s = 700, .is_backfill = true}, 60);
    EXPECT_LT(ages_during(10min, 'D').second, 15) << uploads;
  }
}

TEST_F(Uploads, TwoOfTheSameCarsDoNotAgeAWholeFeed) {
  fleets_ = {{'D', {12}}};
  run_for(110s);
  upload('E', {.cars = 80, .late_s = 2510}, 600);
  EXPECT_LT(ages_during(9min, 'D').second, 15);
  upload('E', {.cars = 80, .late_s = 2450}, 600);
  EXPECT_LT(ages_during(12min, 'D').second, 15);
  EXPECT_LT(ages_during(20min, 'D').second, 15);
}

TEST_F(Uploads, OneThatIsSmallerThanAYoungFeedDoesNotRaiseItsQuorum) {
  fleets_ = {{'A', {40}}, {'D', {40}}};
  run_for(5min);
  upload('E', {.cars = 36, .late_s = 10}, 890);
  run_for(30s);
  fleets_ = {{'A', {16}}, {'D', {16}}};
  run_for(1h);
  EXPECT_LT(age_s('A'), 15);
  EXPECT_LT(age_s('D'), 15);
}

TEST_F(Uploads, ABackfillFromBeforeALivingFeedDoesNotAgeItOnceItHasEnded) {
  fleets_ = {{'D', {8}}};
  run_for(10s);
  fleets_['E'] = {.cars = 2000, .late_s = 900, .sends_every_s = 10, .is_backfill = true};
  run_for(11min);
  fleets_.erase('E');
  run_for(10min);
  EXPECT_LT(ages_during(40min, 'D').second, 6);
  take_over();
  EXPECT_LT(ages_during(1min, 'D').second, 6);
  usual_ = {{.drivers = 8}};
  take_over();
  EXPECT_LT(ages_during(1min, 'D').second, 6);
}

TEST_F(Uploads, ABackfillThatReachesThePresentNeverAgesAFeedThatBeganBeforeIt) {
  fleets_ = {{'D', {8}}};
  run_for(21min);
  // An hour is pushed in three minutes.
  for (int late_s = 3420; late_s >= 0; late_s -= 95) {
    upload('E', {.cars = 200, .late_s = late_s}, 100);
    run_for(4s);
  }
  EXPECT_LT(ages_during(40min, 'D').second, 6);
}

TEST_F(Uploads, HistoryThatHasKeptComingForHoursIsAFeedWhoseLossShows) {
  fleets_ = {{'D', {8}}};
  run_for(30min);
  fleets_['E'] = {.cars = 100, .late_s = 700};
  for (int owner = 0; owner < 4; ++owner, take_over()) run_for(25min);
  EXPECT_GE(age_s('D'), 700);
  fleets_.erase('E');
  EXPECT_GE(ages_during(1h, 'D').first, 700);
}

TEST_F(Uploads, OneLargeUploadDoesNotAgeAFeedThatIsOlderThanIt) {
  fleets_ = {{'D', {5}}};
  run_for(20min);
  upload('E', {.cars = 100, .late_s = 200}, 500);
  take_over();
  EXPECT_LT(ages_during(25min, 'D').second, 15);
}

TEST_F(Uploads, OneThatCoversMostOfAYoungFeedsLifeDoesNotAgeIt) {
  fleets_ = {{'D', {5}}};
  run_for(12min);
  upload('E', {.cars = 100}, 500);
  EXPECT_LT(ages_during(25min, 'D').second, 15);
}

TEST_F(Uploads, OneLargeUploadDoesNotAgeAFeedThatHadRunForLongerBeforeIt) {
  fleets_ = {{'D', {5}}};
  run_for(25min);
  upload('E', {.cars = 100, .late_s = 200}, 500);
  take_over();
  EXPECT_LT(ages_during(25min, 'D').second, 15);
}

// A sender is 200 s late, and then sends batches.
struct Batches {
  std::string name;
  int every_s = 0;
  int chunks = 1;
  int chunks_apart_s = 1;
};

class LateBatches : public FedTowns, public testing::WithParamInterface<Batches> {};

TEST_P(LateBatches, AreNotHiddenByPromptCarsOrAStragglerWhoeverOwnsThem) {
  const auto& [name, every_s, chunks, chunks_apart_s] = GetParam();
  fleets_ = {{'E', {150, false, 200, every_s, chunks, chunks_apart_s}}, {'F', {.cars = 1, .late_s = 130}}};
  run_for(80s);
  fleets_['D'] = {8};
  for (int owner = 0; owner < 5; ++owner) {
    take_over();
    EXPECT_GT(ages_during(250s, 'D').first, 195) << owner;
  }
}

INSTANTIATE_TEST_SUITE_P(, LateBatches,
                         testing::Values(Batches{"TwoMinutesApart", 120}, Batches{"FiveMinutesApart", 330},
                                         Batches{"EightMinutesApart", 480}, Batches{"InAFewChunks", 60, 15},
                                         Batches{"InManyChunks", 300, 90}, Batches{"UploadedSlowly", 240, 100},
                                         Batches{"WithLongPauses", 240, 4, 20}),
                         [](const auto& test) { return test.param.name; });

// The parameters are the seconds between two batches, and the chunks of each.
class FirstLateBatch : public FedTowns, public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(FirstLateBatch, IsNotHiddenByPromptCarsThatStartJustAfterIt) {
  const auto [every_s, chunks] = GetParam();
  fleets_ = {{'E', {.cars = 60, .late_s = 200, .sends_every_s = every_s, .chunks = chunks}}};
  run_for(20s);
  fleets_['D'] = {3};
  EXPECT_GT(ages_during(20min, 'D').first, 195);
}

INSTANTIATE_TEST_SUITE_P(, FirstLateBatch,
                         testing::Values(std::pair{60, 15}, std::pair{120, 20}, std::pair{120, 40}, std::pair{180, 30},
                                         std::pair{300, 40}));

}  // namespace
}  // namespace kestrel::ingest
