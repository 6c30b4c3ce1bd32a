// Copies of a tracker, under a fleet with every kind of device and a reader that cuts the logs at random.
#include <gtest/gtest.h>

#include "base/random.h"
#include "ingest/same_state.h"
#include "map/geometry.h"
#include "simulation/world/world.h"
#include "traffic/steady_speeds.h"

namespace kestrel::ingest {
namespace {

constexpr RegionId kOnlyRegion{0};
constexpr int kWriters = 3;
constexpr int kLastSecond = 420;
// A half hour ends on the way, so that there is a lesson.
constexpr int64_t kFirstUnixMs = 1'800'000'000'000 - 200'000;

const map::Map& grid() {
  static const map::Map map = test::make_map(test::grid_network(12, 12), {.region_segments = 100'000});
  return map;
}

// Cars go round in small groups. Some halt, fall silent, repeat themselves, send late or have their clocks put back.
class NoisyFleet {
 public:
  explicit NoisyFleet(Random& random) {
    for (traffic::DriverHash first = 1; first < 120; first += 4) {
      const map::Pose start = map::pose_at(grid(), {SegmentId(random.below(grid().segments().size())), 0});
      const double halts_s = random.chance(0.4) ? random.uniform(20, 200) : 1e9;
      const double stands_s = random.uniform(30, 300);
      const double m_s = random.uniform(3, 12);
      for (int car = 0; car < 4; ++car) {
        const int every_s = std::array{2, 4, 4, 15}[random.below(4)];
        const double silent_s = random.chance(0.3) ? random.uniform(30, 300) : 1e9;
        const double put_back_s = random.chance(0.1) ? random.uniform(30, 300) : 1e9;
        const int late_s = random.chance(0.2) ? static_cast<int>(random.below(40)) : 0;
        const bool has_sensors = random.chance(0.7);
        const double noise_m = random.uniform(1, 15);
        for (int second = 1 + car; second + late_s <= kLastSecond; second += every_s) {
          if (second > silent_s && second < silent_s + 100) continue;
          const double stood_s = std::clamp(second - halts_s, 0.0, stands_s);
          const double east_m = std::fmod(m_s * (second - stood_s), 700) - 8 * car;
          traffic::Fix fix{(first + car) * 0x9e3779b9, kFirstUnixMs + 1000 * (second - (second > put_back_s ? 90 : 0)),
                           Plane{start.place}.to_coordinate({east_m, random.uniform(-noise_m, noise_m)})};
          if (has_sensors) {
            fix.heading = 90;
            fix.speed_m_s = stood_s > 0 && stood_s < stands_s ? 0 : static_cast<float>(m_s);
          }
          for (int copies = random.chance(0.05) ? 2 : 1; copies > 0; --copies)
            traffic::pack_fix(fix, kFirstUnixMs + 1000 * (second + late_s),
                              batches_[second + late_s][random.below(kWriters)]);
        }
      }
    }
  }

  // Takes each log on from the cursor, to somewhere from `least` to `most` seconds.
  store::RegionRead read(store::Coverage& cursor, int least, int most, Random& random) const {
    store::RegionRead read;
    for (int log = 0; log < kWriters; ++log) {
      const store::MemberId writer(log);
      const uint64_t end = std::min<uint64_t>(least + random.below(most - least + 1), kLastSecond);
      for (uint64_t second = cursor.of(writer).index + 1; second <= end; ++second) {
        if (!batches_[second][log].empty()) read.items.push_back({{writer, {1, second}}, batches_[second][log]});
      }
      cursor.extend({writer, {1, end}});
    }
    read.coverage = cursor;
    return read;
  }

 private:
  std::vector<std::array<std::string, kWriters>> batches_{kLastSecond + 1};
};

class TrackerCopy : public testing::TestWithParam<uint64_t> {
 protected:
  using Step = std::function<std::optional<Draft>(Tracker&)>;

  // Calls `take` with each step of a random life.
  void live(const std::function<void(const Step&)>& take) {
    store::Coverage cursor;
    Timeline timeline;
    for (second_ = 2; second_ <= kLastSecond && !HasFailure(); second_ += 1 + static_cast<int>(random_.below(3))) {
      SCOPED_TRACE(second_);
      const Moment now{stamp_from_ms(kFirstUnixMs) + 1s * second_, kFirstUnixMs + 1000 * second_ + timeline.lead_ms};
      store::RegionRead read = fleet_.read(cursor, second_ - 2, second_, random_);
      read.more = second_ > 10 && random_.chance(0.2);
      take([&](Tracker& tracker) { return tracker.take({&read, 1}, now), std::nullopt; });
      if (random_.chance(0.01)) {
        timeline.note({now.stamp, now.unix_ms + 20'000}, now.stamp - 1s);
        take([&](Tracker& tracker) { return tracker.set_timeline(timeline), std::nullopt; });
      }
      if (random_.chance(0.02)) {
        const history::Going going{static_cast<float>(random_.uniform(1, 2))};
        const traffic::Expected expected{std::vector(grid().segments().size(), going), random_.chance(0.5)};
        take([&](Tracker& tracker) { return tracker.expect(expected), std::nullopt; });
      }
      const Keeping keeping{.may_put_off = true, .state_room = random_.chance(0.5) ? UINT32_MAX : 0};
      if (random_.chance(0.4)) take([&](Tracker& tracker) { return tracker.draft(now, {}, keeping); });
    }
  }

  Random random_{GetParam()};
  const NoisyFleet fleet_{random_};
  int second_ = 0;
};

// This fails if a class's `keep` leaves out a member that matters here.
TEST_P(TrackerCopy, AnOwnerThatIsReplacedAtEveryStepEstimatesAsOneThatStays) {
  Tracker steady{grid(), kOnlyRegion, 1, {}};
  auto latest = std::make_shared<Tracker>(grid(), kOnlyRegion, 1, snapshot::pb::Seal{});
  size_t most_jammed = 0;
  live([&](const Step& step) {
    const std::optional<Draft> wanted = step(steady);
    const std::optional<Draft> got = step(*latest);
    latest = copy_of(*latest, grid(), 1);
    if (!wanted) return;
    ASSERT_TRUE(got->estimate.speeds == wanted->estimate.speeds);
    ASSERT_TRUE(got->estimate.waits == wanted->estimate.waits);
    ASSERT_EQ(got->estimate.evidence, wanted->estimate.evidence);
    ASSERT_EQ(got->seal.SerializeAsString(), wanted->seal.SerializeAsString());
    most_jammed = std::max(most_jammed, traffic::jammed_in(wanted->estimate).size());
  });
  EXPECT_TRUE(have_same_state(steady, *latest));
  EXPECT_GT(most_jammed, 0);
}

TEST_P(TrackerCopy, AFollowerHasTheOwnersStateAfterEveryStep) {
  Tracker owner{grid(), kOnlyRegion, 1, {}};
  const auto joins_s = static_cast<int>(random_.below(200));
  std::optional<Tracker> follower;
  std::optional<Replay> replay;
  store::Coverage cursor;
  live([&](const Step& step) {
    step(owner);
    if (second_ < joins_s) return;
    if (!follower) {
      owner.record_copy();
      follower.emplace(grid(), kOnlyRegion, 3, snapshot::pb::Seal{});
      replay.emplace(cursor = owner.taken());
    }
    for (const auto& [recorded, parcel] : owner.take_recorded())
      replay->add(recorded, parcel ? encode_state(*parcel) : std::vector<std::string>{});
    while (replay->steps_left() > 0) {
      const std::optional<Replay::Turn> turn = replay->next();
      turn ? value_or_fail(follower->repeat(*turn))
           : replay->add(std::array{fleet_.read(cursor, second_ - 2, second_ + 9, random_)});
    }
    ASSERT_TRUE(have_same_state(owner, *follower));
  });
}

TEST_P(TrackerCopy, AFollowerTakesNoStepOnOtherBatchesThanTheOwners) {
  Tracker owner{grid(), kOnlyRegion, 1, {}};
  const std::shared_ptr<Tracker> follower = copy_of(owner, grid(), 1);
  const std::shared_ptr<Tracker> before = copy_of(owner, grid(), 1);
  owner.record_copy();
  store::Coverage cursor;
  const store::RegionRead read = fleet_.read(cursor, 20, 20, random_);
  owner.take({&read, 1}, kFirstUnixMs + 20'000);
  Replay::Turn turn{.step = owner.take_recorded().back().step, .items = items_by_receipt({&read, 1})};
  turn.items.erase(turn.items.begin() + static_cast<ptrdiff_t>(random_.below(turn.items.size())));
  EXPECT_EQ(follower->repeat(turn).error().code, Code::kAborted);
  EXPECT_TRUE(have_same_state(*follower, *before));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TrackerCopy, testing::ValuesIn(simulation::seeds(4)));

}  // namespace
}  // namespace kestrel::ingest
