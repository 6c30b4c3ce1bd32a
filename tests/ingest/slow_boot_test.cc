// After a power cut, all clocks go on from where they stopped, or from earlier. Later they are put right.
#include "ingest/fed_towns.h"
#include "support/known_bug.h"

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
    step_forward(step);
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
  test::expect_known_bug("feeds-all-clocks-slow-at-boot-revive-jam",
                         !has_jam() || seal_.places().jam_age_ms() >= to_ms(4min));
}

TEST_F(SlowBoot, RevivesNoJamThoughKeptFixesFitTheSlowClocks) {
  restart();
  fleets_ = {{'D', {200}}};
  run_for(15s);
  fleets_.clear();
  run_for(10s);
  put_right(11min);
  test::expect_known_bug("vendor-kept-fixes-defeat-slow-boot-fix", !has_fresh_jam());
}

}  // namespace
}  // namespace kestrel::ingest
