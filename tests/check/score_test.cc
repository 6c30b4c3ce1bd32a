// The scorer must give an oracle full marks, and see through answers that are blind or fooled.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "sim/city.h"
#include "support/town.h"
#include "tools/check/score/local_engine.h"
#include "tools/check/score/matching.h"
#include "tools/check/score/planted_sites.h"
#include "tools/check/score/score.h"
#include "tools/check/score/site_score.h"
#include "tools/check/score/travel_times.h"
#include "tools/sim/demand.h"
#include "tools/sim/recording.h"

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
    const std::vector<sim::Stretch> ranks = sim::queue_sites(world_, 6000);
    SiteScore sites{map_, plant_sites(world_, kNoon + 10'000, ranks, {}), kNoon};
    sim::Fleet fleet{world_, {.drivers = 6000}, kNoon};
    for (int64_t ms = kNoon; ms <= kNoon + 10'000 + kJamTrialMs; ms += 5000) {
      std::vector<sim::Upload> uploads;
      fleet.advance(ms, uploads);
      sites.observe(uploads);
      std::vector<int64_t> times;
      for (const sim::Stretch& stretch : sites.stretches()) times.push_back(time_along(map_, belief(ms), stretch));
      sites.reply(times, ms);
    }
    sites.add_to(score_, true_traffic(world_));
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

TEST_F(ScoreTest, AnOracleMeetsTheJamTargets) {
  run_jams(lagging(0));
  EXPECT_EQ(value("within 30 s"), 100);
  EXPECT_EQ(value("shown within 120 s"), 100);
  EXPECT_EQ(value("with half of its delay"), 100);
  EXPECT_EQ(value("flickered"), 0);
  EXPECT_EQ(value("gone within 60 s"), 100);
  EXPECT_EQ(value("False jams where"), 0);
  EXPECT_EQ(value("False jams on other"), 0);
}

TEST_F(ScoreTest, AnEngineThatLagsShowsJamsLate) {
  run_jams(lagging(100'000));
  EXPECT_LT(value("within 30 s"), 30);
  EXPECT_GT(value("shown within 120 s"), 80);
}

TEST_F(ScoreTest, AnEngineThatNeverForgetsDoesNotRecover) {
  run_jams([&](int64_t unix_ms) { return true_weights(world_, std::min(unix_ms, kNoon + 300'000)); });
  EXPECT_EQ(value("gone within 60 s"), 0);
}

TEST_F(ScoreTest, AnEngineThatDropsJamsForAWhileFlickers) {
  run_jams([&](int64_t unix_ms) { return true_weights(world_, unix_ms / 10'000 % 3 == 0 ? kNoon : unix_ms); });
  EXPECT_GT(value("flickered"), 80);
  EXPECT_NEAR(value("with half of its delay"), 67, 10);
}

TEST_F(ScoreTest, ABlindEngineShowsNoJams) {
  run_jams([&](int64_t /*unix_ms*/) { return free_flow_weights(map_); });
  EXPECT_EQ(value("shown within 120 s"), 0);
}

TEST_F(ScoreTest, BelievingARankIsAFalseJam) {
  sim::World believed{city(), 1};
  for (const sim::Stretch& rank : sim::queue_sites(world_, 6000)) believed.add_jam({rank, 0, 2 * kNoon, 0.05});
  run_jams([&](int64_t unix_ms) { return true_weights(believed, unix_ms); });
  EXPECT_EQ(value("at ranks"), 100);
  EXPECT_EQ(value("at lights"), 0);
}

class RecordingTest : public ScoreTest {
 protected:
  ~RecordingTest() override { std::filesystem::remove(options_.recording); }

  // For ten minutes a car enters the stretch every 10 s, and drives it at `speed_mps`.
  void record(const sim::Stretch& stretch, double speed_mps) {
    std::ofstream file{options_.recording, std::ios::binary};
    file << "kestrel drives 1";
    for (uint16_t car = 0; car < 60; ++car) {
      for (uint16_t second = 10 * car; second <= 600; second += 2) {
        double left_cm = 100 * speed_mps * (second - 10 * car);
        auto id = stretch.segments.begin();
        while (id != stretch.segments.end() && left_cm >= map_.segment(*id).length_cm)
          left_cm -= map_.segment(*id++).length_cm;
        if (id == stretch.segments.end()) break;
        const auto offset = static_cast<uint16_t>(left_cm / map_.segment(*id).length_cm * map::Position::kEnd);
        const map::Pose pose = map::pose_at(map_, {*id, offset});
        const sim::Recording::Row row{
            0, pose.place, car, second, static_cast<uint16_t>(pose.heading), static_cast<uint16_t>(100 * speed_mps)};
        file.write(reinterpret_cast<const char*>(&row), sizeof row);
      }
    }
  }

  Random random_{1};
  sim::Stretch road_ = sim::main_road_near(city(), city().metros().front().centre, 300, random_).value();
  ScoreOptions options_{.recording = fmt::format("{}drives-{}", testing::TempDir(), getpid()), .probe_share = 0.5};
};

TEST_F(RecordingTest, FindsTheJamThatCarsCrawlThrough) {
  record(road_, 1.5);
  score_ = score(map_, options_);
  EXPECT_EQ(value("shown within 120 s"), 100);
  EXPECT_EQ(value("off the map"), 0);
}

TEST_F(RecordingTest, FindsNoJamWhereCarsDriveOn) {
  record(road_, 8);
  score_ = score(map_, options_);
  EXPECT_THAT(score_.cases(), testing::IsEmpty());
}

TEST_F(RecordingTest, RefusesOtherFiles) {
  EXPECT_THROW(score(map_, options_), Failure);
  std::ofstream{options_.recording} << "kestrel drives 1 and a bit";
  EXPECT_THROW(score(map_, options_), Failure);
  std::ofstream{options_.recording} << "kestrel drives 1";
  EXPECT_THROW(score(map_, options_), Failure);
}

TEST(TrueDrive, AStandstillAtTheVeryStartOfAStretchIsAJam) {
  const test::Town town{"A-B", {.column_m = 333}};
  const TrueTraffic traffic{[](SegmentId, double, int64_t unix_ms) { return unix_ms < 300'000 ? 0 : 14.0; },
                            [](SegmentId, const map::Turn&) { return 0.0; }};
  const sim::Stretch stretch{{town.segment("AB")}, 666};
  EXPECT_TRUE(true_drive(town.map(), traffic, stretch, 0).jammed);
  EXPECT_FALSE(true_drive(town.map(), traffic, stretch, 300'000).jammed);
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
