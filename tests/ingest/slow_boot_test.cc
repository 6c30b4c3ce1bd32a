// After a power cut, all clocks go on from where they stopped, or from earlier. Later they are put right.
#include "ingest/fed_towns.h"

namespace kestrel::ingest {
namespace {

class SlowBoot : public FedTowns {
 protected:
  SlowBoot() {
    fleets_ = {{'D', {200}}, {'E', {.cars = 10, .queues_from = 0}}};
    run_for(6min);
    fleets_.clear();
  }

  void restart(Duration set_back = 0s) {
    calendar_step_ms_ -= to_ms(set_back);
    take_over(true);
    run_for(10s);
    ASSERT_TRUE(has_jam());
  }

  void put_right(Duration step) {
    step_calendar(step);
    fleets_ = {{'D', {200}}};
    run_for(15s);
  }

  bool has_fresh_jam() const { return has_jam() && age_s('E') < 600; }
};

TEST_F(SlowBoot, RevivesNoJam) {
  restart();
  put_right(11min);
  EXPECT_FALSE(has_fresh_jam());
}

TEST_F(SlowBoot, RevivesNoJamUnderASecondOwner) {
  restart(1h);
  take_over();
  run_for(10s);
  put_right(1h + 11min);
  EXPECT_FALSE(has_fresh_jam());
}

TEST_F(SlowBoot, ErasesNoJamIfThePowerCutWasShort) {
  restart(1h);
  put_right(1h + 5s);
  EXPECT_TRUE(has_fresh_jam());
}

TEST_F(SlowBoot, AgesAJamThoughTheClocksWereNearEnoughToTakeProbes) {
  fleets_ = {{'D', {200}}};
  restart();
  put_right(4min);
  EXPECT_TRUE(!has_jam() || seal_.places().jam_age_ms() >= to_ms(4min));
}

TEST_F(SlowBoot, RevivesNoJamThoughKeptFixesFitTheSlowClocks) {
  restart();
  fleets_ = {{'D', {200}}};
  run_for(15s);
  fleets_.clear();
  run_for(10s);
  put_right(11min);
  for (int round = 0; round < 70; ++round, run_for(5s)) {
    ASSERT_FALSE(has_fresh_jam()) << round;
    if (round == 3) take_over();
    if (round == 6) switch_maps();
  }
  EXPECT_LT(age_s('E'), 10);
}

TEST_F(SlowBoot, NorIfTheyArePutRightInSeveralSteps) {
  fleets_ = {{'D', {200}}};
  restart();
  for (int step = 0; step < 3; ++step) put_right(220s);
  EXPECT_FALSE(has_fresh_jam());
}

TEST_F(SlowBoot, NorBesideAVendor) {
  fleets_ = {{'D', {200}}};
  vendors_ = {{"EF", 30}};
  restart();
  put_right(11min);
  EXPECT_FALSE(has_fresh_jam());
}

// Its fixes were kept during the power cut, or are new and from a sender that shared the error.
TEST_F(SlowBoot, MarksAJamThatWasHeardBeforeTheCorrectionUntilItIsHeardAgain) {
  const Fleet queue{.cars = 10, .queues_from = 0};
  fleets_ = {{'D', {200}}, {'E', queue}};
  restart();
  run_for(20s);
  put_right(11min);
  EXPECT_TRUE(has_jam());
  EXPECT_GT(age_s('E'), 660);
  fleets_['E'] = queue;
  run_for(30s);
  EXPECT_TRUE(has_fresh_jam());
}

TEST_F(SlowBoot, EndsThatMarkOnceTheFeedHasGoneOnWithoutTheJamsCars) {
  fleets_ = {{'D', {200}}};
  restart();
  put_right(11min);
  run_for(25s);
  EXPECT_FALSE(has_jam());
  EXPECT_LT(ages_during(10min, 'E').second, 6);
}

TEST_F(SlowBoot, AgesATownThatSentOnlyKeptFixes) {
  fleets_ = {{'A', {200}}};
  run_for(2min);
  restart();
  run_for(20s);
  put_right(11min);
  EXPECT_GT(age_s('A'), 660);
}

// The senders' clocks are right, and the cluster's are never corrected.
TEST_F(SlowBoot, AgesAJamByAsMuchAsTheSendersClocksAreAhead) {
  restart();
  fleets_ = {{'D', {.cars = 200, .late_s = -240}}};
  run_for(20s);
  for (int round = 0; round < 4; ++round, run_for(5s)) {
    ASSERT_TRUE(has_jam());
    EXPECT_GE(seal_.places().jam_age_ms(), to_ms(4min + 30s)) << round;
    fleets_.clear();
    round % 2 == 0 ? take_over() : switch_maps();
  }
}

}  // namespace
}  // namespace kestrel::ingest
