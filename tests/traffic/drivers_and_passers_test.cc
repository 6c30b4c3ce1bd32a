// Who counts as held up in a jam, and who has got through it.
#include <gtest/gtest.h>

#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Taxis wait in line in traffic of that speed. With none, this gives the delay of the traffic alone.
double most_delay_beside_rank_s(int taxis, double m_s) {
  Street street{kMain};
  const Speeds traffic = [=](double, double) { return m_s; };
  street.drive_every(10, traffic, 0, 800);
  for (int taxi = 0; taxi < taxis; ++taxi) {
    street.add({.route = "EFG", .start_s = 400.0 + 5 * taxi, .phases = {{m_s, (320 - 8 * taxi) / m_s}, {0, 500}}});
  }
  return street.delays(500, 800).most_s;
}

TEST(Passers, InSlowTrafficStillShowThatARankIsNoJam) {
  for (const double m_s : {5.5, 6.0, 7.0, 9.0})
    EXPECT_LT(most_delay_beside_rank_s(3, m_s), most_delay_beside_rank_s(0, m_s) + 20) << m_s << " m/s";
}

// Six cars stand at 2,100 m, in the middle of a segment of 800 m, and fall silent. Then others drive between two
// places.
double delay_after_passers_s(int passers, double from_m, double to_m) {
  Street street{kMain, {.block_m = 800}};
  for (int car = 0; car < 6; ++car) street.drive(street.queue(2100 - 8 * car, 20, 0.0), 4 * car, {}, 350);
  for (int car = 0; car < passers; ++car) {
    const double start_s = 360 + 6 * car - 2060 / kMain.m_s();
    const auto sent = [=](double second) {
      const double at_m = (second - start_s) * kMain.m_s();
      return at_m >= from_m && at_m <= to_m ? std::optional{second} : std::nullopt;
    };
    street.drive(street.free_flow(), start_s, {.sent = sent});
  }
  EXPECT_GT(street.delays(340, 350).least_s, 100);
  return street.delays(520, 540).most_s;
}

TEST(Passers, TwoWhoDriveThroughASilentJamEndItWhereverTheirTripsBeginAndEnd) {
  for (const double from_m : {1400, 1700, 1900}) {
    for (const double to_m : {2350, 2700}) {
      EXPECT_LT(delay_after_passers_s(2, from_m, to_m), 30) << from_m << " to " << to_m;
      EXPECT_GT(delay_after_passers_s(1, from_m, to_m), 100) << from_m << " to " << to_m;
    }
  }
}

TEST(Passers, WhoStopShortOfASilentJamDoNotEndIt) { EXPECT_GT(delay_after_passers_s(8, 1400, 2000), 100); }

// Eight cars creep for 40 s and fall silent, and 132 s later eight more do so on the next 400 m.
double silent_jam_s(uint64_t seed, bool has_jam_ahead) {
  Random random{seed};
  Street street{kSideStreet, {.block_m = 400}};
  const auto add_jam = [&](const std::string& route, double until_s) {
    for (int car = 0; car < 8; ++car) {
      const double drives_s = (220 - 8 * car + random.uniform(0, 4)) / kSideStreet.m_s();
      street.add({route, until_s - 40 - drives_s, {{kSideStreet.m_s(), drives_s}, {0.6, 42}}, 4, 1.5});
    }
  };
  street.add_stream({"ABC", 0, {{kSideStreet.m_s(), 100}}}, 40, 10);
  add_jam("EF", 200);
  if (has_jam_ahead) add_jam("FG", 332);
  street.run_until(370);
  return 400 * 3.6 / street.kmh("EF");
}

TEST(SilentJam, IsNoLighterForAnotherFurtherAlong) {
  for (uint64_t seed = 0; seed < 10; ++seed)
    EXPECT_GE(silent_jam_s(seed, true), silent_jam_s(seed, false) - 1) << "seed " << seed;
}

TEST(SecondPhone, ThatLiesAtHomeHidesNoJam) {
  for (uint64_t seed = 0; seed < seed_count(60); ++seed) {
    Random random{seed};
    Street street{kMain, {.block_m = 400}};
    const DriverHash shared = 1 + random.below(3);
    for (DriverHash driver = 1; driver <= 3; ++driver) {
      street.drive(street.queue(3500 - 40.0 * static_cast<double>(driver), 20, 0.0), 3.0 * static_cast<double>(driver),
                   {.every_s = random.uniform(1, 15), .has_sensors = random.chance(0.7), .driver = driver}, 700);
    }
    const Plane home{Plane{street.town().place('A')}.to_coordinate({random.uniform(0, 1500), random.uniform(0, 300)})};
    const double every_s = random.uniform(1, 15);
    const double since_s = random.uniform(0, 400);
    for (double second = since_s; second < 700; second += every_s) {
      const Coordinate place = home.to_coordinate({4 * random.normal(), 4 * random.normal()});
      street.upload({shared, Scene::kStartUnixMs + std::llround(1000 * second), place}, second);
    }
    EXPECT_GE(street.delays(450, 690).least_s, 60) << "seed " << seed << ", every " << every_s << " s from " << since_s;
  }
}

}  // namespace
}  // namespace kestrel::traffic
