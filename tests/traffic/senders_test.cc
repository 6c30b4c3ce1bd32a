// What senders' names and fixes' numbers tell apart.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/shifted_seed.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

struct Told {
  bool name = false;
  bool numbers = false;
};

double second_of(const Fix& fix) { return static_cast<double>(fix.unix_ms - Scene::kStartUnixMs) / 1000; }

// Takes each car's fixes out of the street's uploads, as the sender would label them.
std::map<DriverHash, std::vector<Fix>> take_cars(Street& street, Told told) {
  std::map<DriverHash, std::vector<Fix>> cars;
  for (auto [at_s, fix] : std::exchange(street.uploads(), {})) {
    std::vector<Fix>& fixes = cars[fix.driver];
    fix.sender = told.name ? 1 : 0;
    // The count wraps round on the way.
    fix.sequence = told.numbers ? sequence_of(kSequences - 10 + fixes.size()) : 0;
    fixes.push_back(fix);
  }
  return cars;
}

// A gateway freezes at second 400, while another's cars go on driving up to the road's second junction.
double delay_from_frozen_gateway_s(Told told, uint64_t seed, bool changes_owner = false) {
  Random random{seed};
  Street street{kMain};
  const Car phone{.every_s = std::array{2.0, 4.0, 10.0}[random.below(3)], .has_sensors = random.below(2) == 0};
  street.drive_every(random.uniform(2, 5), street.free_flow(), 0, 400, phone);
  const auto cars = take_cars(street, told);
  for (int second = 0; second < 900; ++second) street.drive(street.free_flow(), second, {}, second + 24);
  for (auto [driver, fixes] : cars) {
    const bool freezes = std::erase_if(fixes, [](const Fix& fix) { return second_of(fix) > 400; }) != 0;
    while (freezes && !fixes.empty() && second_of(fixes.back()) < 900) {
      Fix& echo = fixes.emplace_back(Fix{fixes.back()});
      echo.unix_ms += std::llround(1000 * phone.every_s);
      echo.speed_m_s = std::min(echo.speed_m_s, 0.F);
    }
    for (const Fix& fix : fixes) street.upload(fix, second_of(fix));
  }
  street.run_until(450);
  !changes_owner ? street.take_over_exactly() : seed % 2 == 0 ? street.take_over() : street.switch_maps();
  return street.delays(455, 900).most_s;
}

TEST(Senders, ANameOrNumbersTellAFrozenGatewayFromStandingCarsThoughOthersMoveNearby) {
  int untold_jams = 0;
  for (uint64_t seed = 0; seed < 10; ++seed) {
    untold_jams += delay_from_frozen_gateway_s({}, seed) > 100;
    EXPECT_LT(delay_from_frozen_gateway_s({.name = true}, seed), 30) << "seed " << seed;
    EXPECT_LT(delay_from_frozen_gateway_s({.name = true}, seed, true), 30) << "seed " << seed;
    EXPECT_LT(delay_from_frozen_gateway_s({.numbers = true}, seed), 30) << "seed " << seed;
    EXPECT_LT(delay_from_frozen_gateway_s({.numbers = true}, seed, true), 30) << "seed " << seed;
  }
  EXPECT_GT(untold_jams, 5) << "the scenes should deceive an owner that is told nothing";
  test::expect_known_bug("unnamed-frozen-gateway-makes-jams", untold_jams == 0);
}

// The same gateway, but one of its last places may be a stray, it may upload seldom, and its counters may begin again.
double delay_from_untidy_gateway_s(Told told, uint64_t seed) {
  Random random{seed};
  Street street{kMain};
  street.drive_every(4, street.free_flow(), 0, 400, {.has_sensors = random.chance(0.5)});
  const auto cars = take_cars(street, told);
  for (int second = 0; second < 700; ++second) street.drive(street.free_flow(), second, {}, second + 24);
  const double batch_s = std::array{1, 60, 90}[seed % 3];
  const double phase_s = random.uniform(0, batch_s);
  for (auto [driver, fixes] : cars) {
    const bool freezes = std::erase_if(fixes, [](const Fix& fix) { return second_of(fix) > 400; }) != 0;
    if (fixes.size() > 4 && told.numbers) fixes[1].sequence = fixes[0].sequence;
    if (freezes && !fixes.empty() && random.chance(0.1)) fixes.back().place.y -= 18'000;
    while (freezes && !fixes.empty() && second_of(fixes.back()) < 700) {
      Fix& echo = fixes.emplace_back(Fix{fixes.back()});
      echo.unix_ms += 4000;
      echo.speed_m_s = Fix::kUnknown;
    }
    for (const Fix& fix : fixes)
      street.upload(fix, std::ceil((second_of(fix) - phase_s) / batch_s) * batch_s + phase_s);
  }
  return street.delays(400, 700).most_s;
}

TEST(Senders, SoTheyDoWhateverItsLastPlacesItsBatchesAndItsCountersPast) {
  for (uint64_t seed = 0; seed < seed_count(12); ++seed) {
    EXPECT_LT(delay_from_untidy_gateway_s({.name = true}, seed), 30) << "seed " << seed;
    EXPECT_LT(delay_from_untidy_gateway_s({.numbers = true}, seed), 30) << "seed " << seed;
  }
}

// They are all of their sender's cars, and their phones repeat one place while they stand.
double delay_of_standstill_s(Told told, double every_s, bool has_one_number = false) {
  Street street{kMain};
  for (int place = 0; place < 12; ++place) street.halt(place, 200 + 3 * place, {.every_s = every_s});
  for (auto [driver, fixes] : take_cars(street, told)) {
    for (size_t at = 0; at < fixes.size(); ++at) {
      if (at > 0 && fixes[at].speed_m_s == 0 && fixes[at - 1].speed_m_s == 0) fixes[at].place = fixes[at - 1].place;
      if (has_one_number) fixes[at].sequence = 3;
      street.upload(fixes[at], second_of(fixes[at]));
    }
  }
  return street.delays(450, 600).least_s;
}

TEST(Senders, NeitherHidesARealStandstillEvenIfTheNumberMeansSomethingElse) {
  for (const double every_s : {1, 4, 15, 30}) {
    const double untold_s = delay_of_standstill_s({}, every_s);
    ASSERT_GT(untold_s, 100) << every_s;
    EXPECT_EQ(delay_of_standstill_s({true, true}, every_s), untold_s) << every_s;
    EXPECT_EQ(delay_of_standstill_s({true, true}, every_s, true), untold_s) << every_s;
  }
}

// One car's fixes from second 60 on have times that are 40 s earlier, or else its first 60 s are sent again then.
uint64_t stale_fixes(Told told, bool is_resend) {
  Street street{kMain};
  street.drive(street.free_flow(), 0, {.every_s = 2});
  for (const auto& [driver, fixes] : take_cars(street, told)) {
    for (Fix fix : fixes) {
      const double at_s = second_of(fix);
      if (is_resend && at_s < 60) street.upload(fix, at_s + 60);
      if (!is_resend && at_s >= 60) fix.unix_ms -= 40'000;
      street.upload(fix, at_s);
    }
  }
  street.run_until(140);
  return street.traffic().counts().stale;
}

TEST(Senders, NumbersTellAClockThatIsPutBackFromAResendAtOnce) {
  EXPECT_GT(stale_fixes({}, false), 5);
  EXPECT_EQ(stale_fixes({.numbers = true}, false), 0);
  EXPECT_EQ(stale_fixes({.numbers = true}, true), 30);
}

// Gives the number of a phone's fix from how many it has taken before. No fix is stamped anew, and no clock is put
// back.
std::function<uint64_t(uint64_t)> odd_numbering(uint64_t kind, Random& random) {
  const uint64_t period = std::array{8, 16, 50, 100}[random.below(4)];
  const uint64_t stride = std::array{100, 5461, 13'108}[random.below(3)];
  const std::array<std::function<uint64_t(uint64_t)>, 5> kinds{
      [=](uint64_t taken) { return taken % period; },
      [=](uint64_t taken) { return 1000 - taken; },
      [=](uint64_t taken) { return taken / (20 * period); },
      [=](uint64_t taken) { return taken * stride; },
      [=](uint64_t taken) { return mix64(taken + period) % 1000; },
  };
  return kinds[kind % kinds.size()];
}

Coordinate off_road(Coordinate place) { return Coordinate::from_degrees(place.lon() - 0.002, place.lat() - 0.001); }

// Cars meet a queue. Some phones begin with a fix that fits no road, and at second 300 two minutes are sent again.
std::tuple<uint64_t, uint64_t, double> matched_stale_and_delay_s(uint64_t seed, bool is_numbered) {
  Random random{seed};
  const auto number_of = odd_numbering(seed, random);
  Street street{kMain};
  const Car phone{.every_s = std::array{1.0, 2.0, 4.0}[random.below(3)]};
  street.drive_every(10, street.queue(800, 300, 1.5), 0, 400, phone);
  for (auto [driver, fixes] : take_cars(street, {})) {
    if (random.below(2) == 0) fixes.front().place = off_road(fixes.front().place);
    for (uint64_t taken = 0; Fix fix : fixes) {
      if (is_numbered) fix.sequence = sequence_of(number_of(taken++));
      street.upload(fix, second_of(fix));
      if (second_of(fix) > 170 && second_of(fix) < 290) street.upload(fix, 300);
    }
  }
  street.run_until(400);
  return {street.traffic().counts().matched, street.traffic().counts().stale, street.delay_s()};
}

TEST(Senders, NumbersThatWrapFallLeapOrStayLoseNoFixAndReviveNoResend) {
  for (uint64_t seed = test::shifted_seed(0); seed < test::shifted_seed(20); ++seed)
    EXPECT_EQ(matched_stale_and_delay_s(seed, true), matched_stale_and_delay_s(seed, false)) << "seed " << seed;
}

}  // namespace
}  // namespace kestrel::traffic
