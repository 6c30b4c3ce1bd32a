// The cluster's calendar or the phones' clocks step, while the cluster's time goes on.
#include <gtest/gtest.h>

#include "base/random.h"
#include "support/shifted_seed.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Cars halt from second 160 to 214. The owner learns of the step back 10 s late.
Street::Range delays_after_blip(int from_s, int lasts_s, int step_s) {
  Street street{kMain};
  for (int second = 80; second < 160; second += 6) street.pass_at(second);
  for (int place = 0; place < 10; ++place) street.halt(place, 160 + 6 * place);
  street.run_until(from_s);
  street.set_calendar(step_s, step_s);
  street.run_until(from_s + lasts_s);
  street.set_calendar(0, step_s);
  street.run_until(from_s + lasts_s + 10);
  street.set_calendar(0, 0);
  return street.delays(420, 500);
}

TEST(Calendar, AStepAheadAndBackAddsNothingToAStandstill) {
  const Street::Range right = delays_after_blip(0, 0, 0);
  for (const int step_s : {120, 400, 700, 3600}) {
    for (const int from_s : {130, 150, 170, 200, 260}) {
      for (const int lasts_s : {30, 100}) {
        SCOPED_TRACE(testing::Message() << step_s << " s ahead from " << from_s << " for " << lasts_s);
        const Street::Range delays = delays_after_blip(from_s, lasts_s, step_s);
        EXPECT_LT(delays.most_s, 1.3 * right.most_s);
        EXPECT_GT(delays.least_s, 0.7 * right.least_s);
      }
    }
  }
}

// No car of these scenes brakes for longer.
constexpr int kBrakingS = 20;

int longest_wait_s(const Street& street) {
  int longest_s = 0;
  for (const Spell& spell : street.estimate().spells) longest_s = std::max(longest_s, spell.heard - spell.since);
  return longest_s;
}

// Ten cars halt for good, so the truth is the time since the first did. An estimate adds a forecast to that, which the
// same street with right clocks shows.
TEST(Calendar, NoWaitIsTooLongWhateverItDoesAndWhoeverOwnsTheRegion) {
  const Street::Range right = delays_after_blip(0, 0, 0);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    Random random{test::shifted_seed(seed)};
    Street street{kMain};
    for (int second = 80; second < 160; second += 6) street.pass_at(second);
    for (int place = 0; place < 10; ++place) street.halt(place, 160 + 6 * place);
    for (int second = 120; (second += 5 + 5 * static_cast<int>(random.below(12))) < 380;) {
      street.run_until(second);
      const int ahead_s = std::array{0, 0, -200, 40, 120, 400, 700, 3600}[random.below(8)];
      street.set_calendar(ahead_s, ahead_s);
      if (random.below(3) == 0) street.take_over();
      if (random.below(6) == 0) street.switch_maps();
    }
    street.run_until(380);
    street.set_calendar(0, 0);
    EXPECT_LT(street.delays(380, 500).most_s, 1.3 * right.most_s) << "seed " << seed;
    EXPECT_LE(longest_wait_s(street), 500 - 160 + kBrakingS) << "seed " << seed;
  }
}

// Each car has long been parked well off the road, so the times after the step are ones that its phone has sent.
Street::Range delays_after_phones_step(const Car& phone, int64_t ahead_ms, double step_s, int64_t step_ms,
                                       int changes_owner_s = 0) {
  Street street{kMain};
  for (int place = 0; place < 10; ++place) street.halt(place, 560 + 6 * place, phone);
  std::map<DriverHash, std::pair<double, Fix>> first;
  for (const auto& [at_s, fix] : street.uploads()) first.try_emplace(fix.driver, at_s, fix);
  for (auto [driver, upload] : first) {
    upload.second.place = Plane{upload.second.place}.to_coordinate({-600, 0});
    for (auto& [at_s, fix] = upload; (at_s -= phone.every_s) > 0;) {
      fix.unix_ms -= std::llround(1000 * phone.every_s);
      street.upload(fix, at_s);
    }
  }
  for (auto& [at_s, fix] : street.uploads()) fix.unix_ms += ahead_ms - (at_s < step_s ? 0 : step_ms);
  for (int second = 480; second < 560; second += 6) street.pass_at(second);
  if (changes_owner_s != 0) {
    street.run_until(changes_owner_s);
    street.take_over();
  }
  const Street::Range delays = street.delays(820, 900);
  EXPECT_LE(longest_wait_s(street), 900 - 560 + kBrakingS);
  return delays;
}

TEST(PhonesClocks, ThatArePutBackNeitherHideAStandstillNorAddToItsWaits) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random{test::shifted_seed(seed)};
    const int64_t ahead_ms = std::array{0, 0, 120'000, 280'000}[random.below(4)];
    const auto step_ms =
        static_cast<int64_t>(1000 * (5 + random.below(400)) + 100 * random.below(2) * random.below(10));
    const auto step_s = static_cast<double>(500 + random.below(55));
    const Car phone{.every_s = std::array{1.0, 4.0, 10.0}[random.below(3)], .has_sensors = random.below(2) == 0};
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << ahead_ms << " ms ahead, less " << step_ms << " from "
                                    << step_s << " s, every " << phone.every_s << " s, sensors " << phone.has_sensors);
    const Street::Range right = delays_after_phones_step(phone, 0, 0, 0);
    const Street::Range delays = delays_after_phones_step(phone, ahead_ms, step_s, step_ms);
    ASSERT_GT(right.least_s, 200);
    EXPECT_GT(delays.least_s, 0.5 * right.least_s);
  }
}

// A summary has times and no places, so the step must not be a whole number of the phone's intervals.
TEST(PhonesClocks, NorJustBeforeOrAfterATakeoverWithOnlyASummary) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random{test::shifted_seed(seed)};
    const auto step_ms = static_cast<int64_t>(1000 * (5 + random.below(400)) + 100 * (2 + random.below(7)));
    const int changes_owner_s = 490 + 5 * static_cast<int>(random.below(10));
    const double step_s = changes_owner_s + random.uniform(-10, 15);
    const Car phone{.every_s = std::array{1.0, 4.0, 10.0}[random.below(3)], .has_sensors = random.below(2) == 0};
    EXPECT_GT(delays_after_phones_step(phone, 0, step_s, step_ms, changes_owner_s).least_s,
              0.5 * delays_after_phones_step(phone, 0, 0, 0).least_s)
        << "seed " << seed << ": " << step_ms << " ms back at " << step_s << " s, every " << phone.every_s << " s";
  }
}

}  // namespace
}  // namespace kestrel::traffic
