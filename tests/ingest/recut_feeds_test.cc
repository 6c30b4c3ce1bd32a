// One fleet's drives are cut into ids and batches at random, and come late. The oracle knows only the senders' plans.
#include "base/random.h"
#include "ingest/fed_towns.h"
#include "simulation/world/world.h"

namespace kestrel::ingest {
namespace {

// All ages beyond the limit mean the same.
constexpr int64_t kMarkedS = 601;
// Fixes are 4 s apart, and drivers are counted every 10 s.
constexpr int64_t kSlackS = 15;

class RecutFeed : public FedTowns, public testing::WithParamInterface<uint64_t> {
 protected:
  int one_of(std::initializer_list<int> values) { return std::data(values)[random_.below(values.size())]; }

  Fleet random_sender(int cars) {
    Fleet fleet{.cars = cars,
                .late_s = one_of({0, 0, 0, 30, 200, 500, 700, 1500, 2400}),
                .sends_every_s = one_of({1, 1, 20, 120, 300, 600, 1000}),
                .trip_s = one_of({0, 120, 300, 600})};
    if (fleet.sends_every_s >= 120 && random_.below(3) == 0) {
      fleet.chunks = 4;
      fleet.newest_first = random_.below(2) == 0;
    }
    return fleet;
  }

  // Runs for 5 s, and notes for each second of the drives how many cars have begun to report it.
  void play() {
    for (int64_t second = second_ + 1; second <= second_ + 5; ++second) {
      for (const auto& [mark, fleet] : fleets_) {
        if ((second - 1) % fleet.sends_every_s != 0) continue;
        for (int ago_s = 0; ago_s < fleet.sends_every_s; ++ago_s)
          reported_[second - fleet.late_s - ago_s] += fleet.cars;
      }
    }
    run_for(5s);
    if (random_.below(200) == 0) random_.below(2) == 0 ? take_over() : switch_maps();
  }

  // How far back one must go to find so many cars.
  int64_t true_age_s(double cars) const {
    for (auto one = reported_.rbegin(); one != reported_.rend() && second_ - one->first < kMarkedS; ++one) {
      if (one->second >= cars) return second_ - one->first;
    }
    return kMarkedS;
  }

  std::string plans() const {
    std::string text;
    for (const auto& [mark, fleet] : fleets_) {
      text += fmt::format("{} cars, {} s late, every {} s in {} chunks, ids of {} s. ", fleet.cars, fleet.late_s,
                          fleet.sends_every_s, fleet.chunks, fleet.trip_s);
    }
    return text;
  }

  uint32_t usual_drivers() const {
    const std::vector<SquareFeed> places = snapshot::places_of(seal_);
    return std::ranges::find(places, Square::at(town_.place('E')), &SquareFeed::square)->usual_drivers;
  }

  Random random_{GetParam()};
  std::map<int64_t, int> reported_;
};

TEST_P(RecutFeed, HasTheSameUsualDriversAndNoAgeThatIsTooLowAndItsLossIsMarked) {
  constexpr int kCars = 200;
  const int first = one_of({10, 40, 70, 160});
  fleets_ = {{'D', random_sender(first)}, {'E', random_sender(kCars - first)}};
  SCOPED_TRACE(plans());
  int64_t whole_after_s = 0;
  for (const auto& [mark, fleet] : fleets_)
    whole_after_s = std::max<int64_t>(whole_after_s, fleet.late_s + fleet.sends_every_s);
  // Until an overdue sender has outlasted any backfill, and then half of the hour's minutes, it is missed for an hour
  // only.
  const int64_t loss_s = (whole_after_s > 660 ? 100 : 40) * 60;

  while (second_ < loss_s) {
    play();
    // Before that, most of the minutes that have been heard of lack one of the senders.
    if (second_ < 3 * whole_after_s + 120) continue;
    ASSERT_GE(age_s('E'), true_age_s(0.22 * kCars) - kSlackS) << "at second " << second_;
    // These cars jump back after each 900 m, which costs a tenth of their time. A seal rounds by as much again.
    ASSERT_NEAR(usual_drivers(), kCars, 0.2 * kCars) << "at second " << second_;
    // A jam that is nearly too old dates its place too.
    if (const int64_t most_s = true_age_s(0.4 * kCars) + 75; most_s < 600 && seal_.places().with_old_jam().empty())
      ASSERT_LE(age_s('E'), most_s) << "at second " << second_;
  }

  // A fifth of the cars are left, and as many as can be are those of one sender.
  std::map<char, int> left;
  for (uint64_t turn = random_.below(2), end = turn + 2, rest = kCars / 5; turn < end; ++turn) {
    const auto mark = static_cast<char>('D' + turn % 2);
    rest -= left[mark] = std::min<int>(fleets_[mark].cars, static_cast<int>(rest));
  }
  while (second_ < loss_s + 100 * 60) {
    // All are lost at once, by their own times.
    for (auto& [mark, fleet] : fleets_) fleet.cars = second_ - fleet.late_s >= loss_s ? left[mark] : fleet.cars;
    play();
    ASSERT_GE(age_s('E'), true_age_s(0.22 * kCars) - kSlackS) << "at second " << second_;
  }
  EXPECT_GT(age_s('E'), 600);
}

// The other cars' old trips come in one upload, or else at a feed's pace and overdue.
TEST_P(RecutFeed, IsNeverMarkedForADeclaredBackfillAndAtMostForAnHourForAnother) {
  const int cars = one_of({8, 20, 40});
  fleets_ = {{'A', {cars}}, {'D', {cars}}};
  run_for(1s * one_of({10, 75, 300, 1200, 4000}));
  Fleet other = random_sender(one_of({30, 120, 300}));
  Fleet declared = other;
  if (random_.below(2) == 0) {
    const int history_s = std::min(one_of({60, 300, 600, 1800, 3500}), 3590 - other.late_s);
    declared.is_backfill = true;
    upload('B', declared, history_s);
    upload('E', other, history_s);
  } else {
    declared.late_s = other.late_s = std::max(other.late_s, 700);
    declared.is_backfill = true;
    fleets_.insert({{'B', declared}, {'E', other}});
    EXPECT_LT(ages_during(1min * one_of({3, 15, 40}), 'A').second, 15);
    fleets_.erase('B');
    fleets_.erase('E');
  }
  EXPECT_LT(ages_during(65min - 1s * other.late_s, 'A').second, 15);
  // What is usual is then as if there had been no backfill.
  for (auto& [mark, fleet] : fleets_) fleet.cars = cars / 2;
  EXPECT_LT(ages_during(5min, 'D').second, 15);
  EXPECT_LT(ages_during(5min, 'A').second, 15);
  for (auto& [mark, fleet] : fleets_) fleet.cars = cars / 8;
  run_for(11min);
  for (const char mark : {'A', 'D'}) EXPECT_GT(age_s(mark), 600) << mark;
}

INSTANTIATE_TEST_SUITE_P(, RecutFeed, testing::ValuesIn(simulation::seeds(12)), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
