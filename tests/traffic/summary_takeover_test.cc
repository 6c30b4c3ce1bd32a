// What a new owner makes of each driver, when it has only a summary.
#include <gtest/gtest.h>

#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr Road kLivingStreet{map::RoadClass::kLivingStreet, 10};

// The three cars stand too far apart for the estimator to be sure of them, so this is the floor's to show. The owner
// may change at any time, also while they slow down, and then again.
TEST(SummaryTakeover, ThreeCarsThatHaveStoodForNinetySecondsMakeSixtyOfDelay) {
  for (uint64_t seed = 0; seed < seed_count(200); ++seed) {
    Random random{seed};
    const Road road = std::array{kMain, kSideStreet, kRoads.back(), kLivingStreet}[random.below(4)];
    Street street{road};
    constexpr int kHaltS = 450;
    const double apart_m = random.uniform(50, 85);
    for (int car = 0; car < 3; ++car) {
      const double at_m = 1100 - apart_m * car;
      // At a walking pace, places alone do not show any owner that a car has driven up.
      const Car phone{.every_s = random.uniform(1, 15), .has_sensors = random.chance(0.7) || road.kmh <= 10};
      street.drive(street.queue(at_m, 50, 0.0), kHaltS + car - at_m / road.m_s(), phone);
    }
    int changes_s = kHaltS - 30 + 5 * static_cast<int>(random.below(12));
    for (int second = 5; second <= kHaltS + 400; second += 5) {
      street.run_until(second);
      if (second >= kHaltS + 130 && street.delay_s() < 60) {
        ADD_FAILURE() << "seed " << seed << " has " << street.delay_s() << " s in second " << second << " " << road;
        break;
      }
      if (second != changes_s) continue;
      random.chance(0.5) ? street.take_over() : street.switch_maps();
      changes_s += 5 + 5 * static_cast<int>(random.below(30));
    }
  }
}

TEST(SummaryTakeover, ADeviceIsBelievedNoMoreThanTheLastOwnerBelievedIt) {
  const auto device_after = [](bool changes_owner) {
    Street street{kMain};
    street.drive(street.free_flow(), 0, {.every_s = 2, .error_m = 15});
    // It gives its speed in km/h, and claims a third of its error.
    for (auto& [sent_s, fix] : street.uploads()) {
      fix.speed_m_s *= 3.6F;
      fix.accuracy_m = 6;
    }
    street.run_until(100);
    if (changes_owner) street.take_over();
    street.run_until(105);
    return street.estimate().drivers.at(0).track.device;
  };
  const DeviceSummary steady = device_after(false);
  ASSERT_GT(steady.speed_doubt, 160);
  ASSERT_GT(steady.error_eighths, 12);
  EXPECT_GT(device_after(true).speed_doubt, 160);
  EXPECT_GT(device_after(true).error_eighths, 0.8 * steady.error_eighths);
}

TEST(SummaryTakeover, ACreepingCarsSpellGoesOnAsIfNothingHadHappened) {
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    const auto spell_after = [seed](bool changes_owner) {
      Random random{seed};
      Street street{kMain};
      street.drive(street.queue(900, 300, random.uniform(0.9, 2)), 0, {.every_s = random.uniform(1, 8)});
      const int changes_s = 100 + 5 * static_cast<int>(random.below(15));
      street.run_until(changes_s);
      if (changes_owner) street.take_over();
      street.run_until(changes_s + 10);
      return street.estimate().spells.at(0);
    };
    const auto [steady, heir] = std::pair{spell_after(false), spell_after(true)};
    EXPECT_NEAR(heir.heard, steady.heard, 3) << "seed " << seed;
    EXPECT_NEAR(heir.creeping, steady.creeping, 0.1) << "seed " << seed;
    EXPECT_NEAR(heir.spent_s, steady.spent_s, 3) << "seed " << seed;
  }
}

// The owner changes as the passer comes onto the held car's segment, while it is on it, or as it leaves. GPS error
// makes even a steady owner miss one passer in 200.
TEST(SummaryTakeover, ACarThatIsPassingAnotherStillOvertakesIt) {
  uint64_t missed = 0;
  for (uint64_t seed = 0; seed < seed_count(100); ++seed) {
    Random random{seed};
    const Road road = random.chance(0.5) ? kMain : kSideStreet;
    Street street{road};
    street.halt(0, 200);
    constexpr int kChangesS = 300;
    const Car phone{.every_s = random.uniform(1, 6), .has_sensors = random.chance(0.7)};
    street.drive(street.free_flow(), kChangesS - random.uniform(950, 1250) / road.m_s(), phone);
    street.run_until(kChangesS);
    random.chance(0.5) ? street.take_over() : street.switch_maps();
    street.run_until(kChangesS + 60);
    missed += street.estimate().spells.at(0).overtakers == 1 ? 0 : 1;
  }
  EXPECT_LE(missed, seed_count(100) / 20);
}

// The other car joins from a side street, just ahead of the one that stands.
TEST(SummaryTakeover, ACarThatIsFirstHeardBeyondAStandstillHasNotPassedIt) {
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    Random random{seed};
    Scene scene{
        "A---B---C---D\n"
        "        |\n"
        "        E",
        main_roads()};
    scene.add({.route = "ABCD", .phases = {{15, 46}, {0, 300}}});
    constexpr int kChangesS = 200;
    scene.add({.route = "ECD", .start_s = kChangesS - random.uniform(8, 18), .every_s = random.uniform(1, 8)});
    scene.run_until(kChangesS);
    scene.take_over();
    scene.run_until(kChangesS + 30);
    EXPECT_EQ(scene.estimate().spells.at(0).overtakers, 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kestrel::traffic
