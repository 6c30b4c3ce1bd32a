// The scorer must give an oracle full marks, and see through answers that are blind or fooled.
#include <gtest/gtest.h>

#include "sim/city.h"
#include "tools/check/score/controls.h"
#include "tools/check/score/jams.h"
#include "tools/check/score/local_engine.h"
#include "tools/check/score/matching.h"
#include "tools/check/score/travel_times.h"
#include "tools/sim/demand.h"

namespace kestrel::check {
namespace {

using test::city;
using test::kNoon;

// The weights that an engine answers by at a given time.
using Belief = std::function<Weights(int64_t unix_ms)>;

class ScoreTest : public testing::Test {
 protected:
  void reply(std::span<Inquiry> inquiries, int64_t unix_ms, const Belief& belief) {
    for (Inquiry& inquiry : inquiries)
      inquiry.replies.push_back({unix_ms, solver_.snapped(inquiry.question, belief(unix_ms))});
  }

  void run_jams(const Belief& belief) {
    JamScore jams{world_, kNoon + 10'000, {}};
    sim::Fleet fleet{world_, {.drivers = 6000}, kNoon};
    for (int64_t ms = kNoon; ms <= kNoon + 10'000 + JamScore::kWholeTrialMs; ms += 1000) {
      std::vector<sim::Upload> uploads;
      if (ms < kNoon + 60'000) fleet.advance(ms, uploads);
      jams.observe(uploads, ms);
      reply(jams.inquiries(), ms, belief);
    }
    jams.add_to(score_, solver_);
  }

  void run_matching(const std::function<std::optional<map::Position>(map::Position)>& match) {
    MatchingScore matching{map_};
    sim::Fleet fleet{world_, {.drivers = 1000, .keep_trails = true}, kNoon};
    for (int64_t ms = kNoon; ms < kNoon + 40'000; ms += 500) {
      std::vector<sim::Upload> uploads;
      fleet.advance(ms, uploads);
      matching.expect(fleet, uploads, ms);
      for (const sim::Upload& upload : uploads) {
        const std::optional<traffic::Fix> fix = stored_fix(upload, ms);
        const map::Position truth = upload.truth.position;
        if (fix) matching.on_match(map_.region_of(truth.segment), {fix->driver, fix->unix_ms, match(truth)});
      }
    }
    matching.add_to(score_);
  }

  double value(std::string_view name) const {
    const auto is_named = [&](const pb::Measure& measure) { return measure.name().find(name) != std::string::npos; };
    const pb::Measure& measure = *std::ranges::find_if(score_.measures(), is_named);
    EXPECT_GT(measure.samples(), 0) << name;
    return measure.value();
  }

  Belief lagging(int64_t by_ms) const {
    return [this, by_ms](int64_t unix_ms) { return true_weights(world_, unix_ms - by_ms); };
  }

  const map::Map& map_ = city().map();
  sim::World world_{city(), 1};
  Solver solver_{map_};
  pb::Score score_;
};

TEST_F(ScoreTest, AnOracleShowsJamsAtOnce) {
  run_jams(lagging(0));
  EXPECT_EQ(value("within 15 s"), 100);
  EXPECT_EQ(value("gone within 120 s"), 100);
}

TEST_F(ScoreTest, AnEngineThatLagsShowsJamsLate) {
  run_jams(lagging(80'000));
  EXPECT_EQ(value("within 30 s"), 0);
  EXPECT_EQ(value("shown within 120 s"), 100);
}

TEST_F(ScoreTest, AnEngineThatNeverForgetsDoesNotRecover) {
  run_jams([&](int64_t unix_ms) { return true_weights(world_, std::min(unix_ms, kNoon + 100'000)); });
  EXPECT_EQ(value("gone within 120 s"), 0);
}

TEST_F(ScoreTest, ABlindEngineShowsNoJams) {
  run_jams([&](int64_t /*unix_ms*/) { return free_flow_weights(map_); });
  EXPECT_EQ(value("shown within 120 s"), 0);
}

TEST_F(ScoreTest, BelievingAQueueIsAFalseJam) {
  const std::vector<sim::Stretch> queues = sim::queue_sites(world_, 30'000);
  ControlScore controls{world_, {}, queues};
  sim::World believed{city(), 1};
  for (const sim::Stretch& queue : queues) believed.add_jam({queue, kNoon + 1, kNoon + 2, 0.05});
  for (const int64_t ms : {kNoon, kNoon + 1}) {
    reply(controls.inquiries(), ms, [&](int64_t unix_ms) { return true_weights(believed, unix_ms); });
  }
  controls.add_to(score_, solver_);
  EXPECT_EQ(value("by queues"), 50);
  EXPECT_LT(value("at red lights"), 5);
}

TEST_F(ScoreTest, AnOracleHasNoErrorWhereFreeFlowHasMuch) {
  const sim::Demand demand{city()};
  Random random{1};
  std::vector<Inquiry> calls(20);
  for (Inquiry& call : calls)
    call.question = {Question::Kind::kMatching, demand.candidates(demand.origin(random), random)};
  reply(calls, kNoon, lagging(0));
  score_travel_times(world_, solver_, calls, score_);
  EXPECT_LT(value("times to a pickup"), 0.1);
  EXPECT_GT(score_.measures(1).without_live_traffic(), 10);
  EXPECT_EQ(value("First-ranked"), 100);
  EXPECT_FALSE(score_.measures(0).met()) << "no trips were asked";
}

TEST_F(ScoreTest, TruePositionsAreRight) {
  run_matching([](map::Position truth) { return truth; });
  EXPECT_EQ(value("at 4 m"), 100);
  EXPECT_EQ(value("at 35 m"), 100);
}

TEST_F(ScoreTest, TheOtherDirectionIsWrong) {
  run_matching([&](map::Position truth) { return map::Position{map::opposite_of(map_, truth.segment), truth.offset}; });
  EXPECT_LT(value("at 4 m"), 2);
  EXPECT_LT(value("at 35 m"), 2);
}

TEST_F(ScoreTest, NoMatchIsWrong) {
  run_matching([](map::Position /*truth*/) { return std::nullopt; });
  EXPECT_EQ(value("at 4 m"), 0);
}

}  // namespace
}  // namespace kestrel::check
