// Devices that misreport in ordinary ways, on a road of 2 km that takes 133 s in free flow.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// Changes one car's fixes, which are in order of time.
using Device = std::function<void(std::vector<Fix>&)>;

void send_through(const Device& device, Street& street) {
  std::map<DriverHash, std::vector<Fix>> cars;
  for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) cars[fix.driver].push_back(fix);
  for (auto& [driver, fixes] : cars) {
    device(fixes);
    for (const Fix& fix : fixes) street.upload(fix, static_cast<double>(fix.unix_ms - Scene::kStartUnixMs) / 1000);
  }
}

Device with_speeds_times(float factor) {
  return [factor](std::vector<Fix>& fixes) {
    for (Fix& fix : fixes) fix.speed_m_s *= factor;
  };
}

Device with_heading(float degrees) {
  return [degrees](std::vector<Fix>& fixes) {
    for (Fix& fix : fixes) fix.heading = degrees;
  };
}

Device sending_each_place(size_t times) {
  return [times](std::vector<Fix>& fixes) {
    for (size_t i = 0; i < fixes.size(); ++i)
      fixes[i] = {fixes[i].driver, fixes[i].unix_ms, fixes[i - i % times].place};
  };
}

void pinned_while_standing(std::vector<Fix>& fixes) {
  for (size_t i = 1; i < fixes.size(); ++i) {
    if (fixes[i - 1].speed_m_s == 0 && fixes[i].speed_m_s == 0) fixes[i].place = fixes[i - 1].place;
  }
  sending_each_place(1)(fixes);
}

Device every_metres(double metres) {
  return [metres](std::vector<Fix>& fixes) {
    Coordinate sent;
    std::erase_if(fixes, [&](const Fix& fix) {
      if (distance_m(sent, fix.place) < metres) return true;
      sent = fix.place;
      return false;
    });
  };
}

// A car halts every 15 s from second 100 on, each 24 m behind the last.
void form_standstill(Street& street, int cars = 20) {
  for (int car = 0; car < cars; ++car) street.halt(3 * car, 100 + 15 * car);
}

TEST(Devices, SlowTrafficTakesItsTimeWhateverSpeedIsReported) {
  for (const float factor : {0.F, 0.28F, 1.F, 1.94F, 2.24F, 3.6F}) {
    for (const double every_s : {1, 4, 15}) {
      Street street{kMain};
      street.drive_every(15, [](double, double) { return 7.5; }, 0, 500, {.every_s = every_s});
      send_through(with_speeds_times(factor), street);
      const Street::Range delays = street.delays(400, 500);
      EXPECT_NEAR(delays.least_s, 133, 35) << factor << " times, every " << every_s;
      EXPECT_NEAR(delays.most_s, 133, 35) << factor << " times, every " << every_s;
    }
  }
}

TEST(Devices, AndWhateverAccuracyIsReportedWithIt) {
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    Random random{seed};
    const float factor = std::array{1.F, 1.94F, 1.94F, 2.24F, 3.6F}[seed % 5];
    const float accuracy_m = std::array{Fix::kUnknown, Fix::kUnknown, 5.F, 10.F, 20.F}[random.below(5)];
    const double every_s = std::array{1, 3, 5, 10}[random.below(4)];
    const double m_s = random.uniform(5.3, 10);
    const Speeds speeds = [=](double, double) { return m_s; };
    const auto delays_s = [&](float times) {
      Street street{kMain};
      street.drive_every(10, speeds, 0, 500, {.every_s = every_s, .error_m = 2});
      for (auto& [at_s, fix] : street.uploads()) {
        fix.speed_m_s = times < 0 ? Fix::kUnknown : fix.speed_m_s * times;
        fix.accuracy_m = accuracy_m;
      }
      return street.delays(450, 500);
    };
    SCOPED_TRACE(testing::Message() << "seed " << seed << ": " << factor << " times " << m_s << " m/s, " << accuracy_m
                                    << " m, every " << every_s << " s");
    // Traffic at nearly a third of free flow is overstated under fixes that have no speed, too.
    const double true_s = 2000 / m_s - 2000 / kMain.m_s();
    const Street::Range delays = delays_s(factor);
    EXPECT_GT(delays.least_s, true_s - 0.15 * 2000 / m_s);
    EXPECT_LT(delays.most_s, std::max(true_s, delays_s(-1).most_s) + 0.2 * 2000 / m_s);
  }
}

TEST(Devices, AQueueShowsWhateverSpeedOrHeadingIsReported) {
  const std::map<std::string, Device> devices{{"speed 0", with_speeds_times(0)},
                                              {"km/h", with_speeds_times(3.6F)},
                                              {"heading 0", with_heading(0)},
                                              {"radians", with_heading(3)},
                                              {"backwards", with_heading(270)}};
  for (const auto& [name, device] : devices) {
    Street street{kMain};
    const Speeds speeds = street.queue(900, 250, 1.2);
    street.drive_every(15, speeds, 0, 500);
    send_through(device, street);
    EXPECT_GT(street.delays(260, 400).least_s, street.true_delay_s(speeds, 0) / 2) << name;
    street.take_over();
    EXPECT_GT(street.delays(405, 500).least_s, street.true_delay_s(speeds, 0) / 2) << name;
    EXPECT_GT(std::min(street.lowest_kmh("GF"), street.lowest_kmh("FE")), 25) << name;
  }
}

TEST(Devices, AnOldPlaceThatIsSentAgainMakesNoJam) {
  for (const Road& road : {kMain, kMotorway}) {
    for (const size_t times : {2, 4, 8, 15}) {
      Street street{road};
      street.drive_every(7, street.free_flow(), 0, 400);
      send_through(sending_each_place(times), street);
      EXPECT_LT(street.delays(5, 300).most_s, 30) << road << ", " << times << " times";
      street.take_over();
      EXPECT_LT(street.delays(305, 400).most_s, 30) << road << ", " << times << " times";
    }
  }
}

// Such a car may be taken to face either way.
TEST(Devices, NorDoesItMakeOneInTheOtherDirection) {
  Street street{kMotorway};
  street.drive_every(7, street.free_flow(), 0, 400);
  send_through(sending_each_place(15), street);
  for (int second = 5; second <= 300; second += 5) {
    ASSERT_LT(street.delays(second, second).most_s, 30) << second;
    ASSERT_GT(street.lowest_kmh("BA"), 50) << second;
  }
}

TEST(Devices, AStandstillShowsThoughEachCarRepeatsItsPlace) {
  Street street{kMain};
  form_standstill(street);
  send_through(pinned_while_standing, street);
  EXPECT_GT(street.delays(250, 400).least_s, 100);
}

TEST(Devices, AndAlsoWhereNobodyElseMovesIfTheySayThatTheyStand) {
  Street street{kMain};
  for (int car = 0; car < 30; ++car) street.halt(car, 200 + car / 3.0);
  const auto pinned = [](std::vector<Fix>& fixes) {
    for (size_t i = 1; i < fixes.size(); ++i) {
      if (fixes[i - 1].speed_m_s == 0) fixes[i].place = fixes[i - 1].place;
    }
  };
  street.drive_every(5, street.free_flow(), 0, 70);
  send_through(pinned, street);
  EXPECT_GT(street.delays(330, 600).least_s, 100);
}

TEST(Devices, AStandstillShowsThoughItsCarsAreSilent) {
  for (const Road& road : {kMain, kMotorway, kSideStreet}) {
    Street street{road};
    form_standstill(street, 40);
    send_through(every_metres(10), street);
    EXPECT_GT(street.delays(260, 700).least_s, 100) << road;
  }
}

TEST(Devices, AStandstillOfFiveSilentCarsShows) {
  const auto delay_s = [](bool are_silent) {
    Street street{kMain};
    form_standstill(street, 5);
    if (are_silent) send_through(every_metres(10), street);
    return street.delays(280, 600).most_s;
  };
  EXPECT_GT(delay_s(false), 100);
  test::expect_known_bug("traffic-silent-standstill-unseen", delay_s(true) > 100);
}

TEST(Devices, AStandstillShowsThoughItsCarsReportOnlyEveryHundredMetres) {
  Street street{kMain};
  form_standstill(street, 40);
  send_through(every_metres(100), street);
  test::expect_known_bug("traffic-silent-standstill-unseen", street.delays(260, 700).least_s > 100);
}

TEST(Devices, AStandstillOfSilentCarsEndsWhenTheyDriveOn) {
  Street street{kMain};
  for (int car = 0; car < 25; ++car) street.drive(street.queue(1100 - 24 * car, 99, 0.0, 0, 320), 15 * car);
  send_through(every_metres(10), street);
  EXPECT_GT(street.delays(260, 320).least_s, 100);
  EXPECT_LT(street.delays(410, 500).most_s, 45);
}

TEST(Devices, CarsThatParkInSilenceWhileOthersPassAreNoJam) {
  for (const double passer_every_s : {10, 20, 30, 45}) {
    Street street{kMain};
    form_standstill(street);
    street.drive_every(passer_every_s, street.free_flow(), 0, 500);
    send_through(every_metres(10), street);
    EXPECT_LT(street.delays(5, 500).most_s, 45) << passer_every_s;
  }
}

TEST(Devices, CarsThatAreSilentAtARedLightAreNoJam) {
  Street street{kMain, {.has_lights = true}};
  street.drive_past_signal(90, 60, 12, 600);
  send_through(every_metres(10), street);
  EXPECT_LT(street.delays(5, 600).most_s, 90);
}

TEST(Devices, DriversWhoStopInLineAndThenSwitchOffAreNoJam) {
  Street street{kMain};
  for (int car = 0; car < 20; ++car)
    street.drive(street.queue(1100 - 24 * car, 99, 0.0), 15 * car, {}, 90 + 13.4 * car);
  EXPECT_LT(street.delays(5, 500).most_s, 45);
}

TEST(Devices, CarsThatFallSilentHereAndThereAtADropOffAreNoJam) {
  const auto until_it_stands = [](std::vector<Fix>& fixes) {
    fixes.erase(std::ranges::find_if(fixes, [](const Fix& fix) { return fix.speed_m_s < 1; }), fixes.end());
  };
  for (const int gap_s : {5, 12, 30, 60}) {
    for (uint64_t seed = 1; seed <= 50; ++seed) {
      Street street{kMain};
      Random random{seed};
      for (int car = 0; car < 35; ++car)
        street.drive(street.queue(random.uniform(800, 1100), 99, 0.0), gap_s * car, {}, gap_s * car + 100);
      send_through(until_it_stands, street);
      EXPECT_LT(street.delays(5, 35 * gap_s + 100).most_s, 45) << "every " << gap_s << " s, seed " << seed;
    }
  }
}

void frozen_from_400(std::vector<Fix>& fixes) {
  if (std::erase_if(fixes, [](const Fix& fix) { return fix.unix_ms > Scene::kStartUnixMs + 400'000; }) == 0) return;
  for (int repeat = 0; repeat < 150 && !fixes.empty(); ++repeat) fixes.emplace_back(Fix{fixes.back()}).unix_ms += 4000;
}

void expect_no_jam_through(const Device& gateway) {
  for (const Road& road : {kMotorway, kMain, kSideStreet}) {
    for (const bool has_sensors : {false, true}) {
      for (const int red_s : {0, 50}) {
        if (red_s != 0 && road.road_class == map::RoadClass::kMotorway) continue;
        Street street{road, {.has_lights = red_s != 0}};
        street.drive_past_signal(red_s, 40, 3, 400, {.has_sensors = has_sensors});
        send_through(gateway, street);
        const double before_s = street.delays(300, 400).most_s;
        EXPECT_LT(street.delays(405, 1000).most_s, before_s + 30) << road << ", " << has_sensors << ", " << red_s;
      }
    }
  }
}

TEST(Devices, AGatewayThatFreezesAndRepeatsTheLastPlacesMakesNoJam) { expect_no_jam_through(frozen_from_400); }

void frozen_with_speeds_of_zero(std::vector<Fix>& fixes) {
  frozen_from_400(fixes);
  for (Fix& fix : fixes) fix.speed_m_s = fix.unix_ms > Scene::kStartUnixMs + 400'000 ? 0 : fix.speed_m_s;
}

TEST(Devices, AFrozenGatewayThatGivesItsRepeatsASpeedOfZeroMakesNoJam) {
  expect_no_jam_through(frozen_with_speeds_of_zero);
}

TEST(Devices, NorDoesItMakeOneForANewOwnerThatHasOnlyASummary) {
  const auto delay_s = [](uint64_t seed, bool changes_owner) {
    Random random{seed};
    Street street{kRoads[random.below(4)]};
    street.drive_every(random.uniform(1.5, 4), street.free_flow(), 0, 400, {.has_sensors = random.chance(0.8)});
    send_through(frozen_with_speeds_of_zero, street);
    // The owner changes before the gateway freezes, just as it does, or later.
    const int changes_s = std::array{395, 400, 405, 450, 600}[seed % 5];
    street.run_until(changes_s);
    if (changes_owner) seed % 2 == 0 ? street.take_over() : street.switch_maps();
    return street.delays(changes_s + 5, 900).most_s;
  };
  uint64_t judged = 0;
  for (uint64_t seed = 0; seed < seed_count(20); ++seed) {
    // With few drivers, any owner takes the repeats for a jam.
    if (delay_s(seed, false) >= 30) continue;
    ++judged;
    EXPECT_LT(delay_s(seed, true), 30) << "seed " << seed;
  }
  EXPECT_GT(judged, seed_count(20) / 2);
}

TEST(Devices, SlowTrafficTakesItsTimeThoughPlacesAreRoundedOrVague) {
  const Device four_decimals = [](std::vector<Fix>& fixes) {
    const auto rounded = [](double degrees) { return std::round(degrees * 1e4) / 1e4; };
    for (Fix& fix : fixes)
      fix = {fix.driver, fix.unix_ms, Coordinate::from_degrees(rounded(fix.place.lon()), rounded(fix.place.lat()))};
  };
  const Device vague = [](std::vector<Fix>& fixes) {
    for (Fix& fix : fixes) fix = {fix.driver, fix.unix_ms, fix.place, fix.heading, 0, 30};
  };
  for (const auto& [every_s, device] : {std::pair{1.0, four_decimals}, {4.0, vague}}) {
    for (const double m_s : {5.2, 6.3, 7.5, 10.0}) {
      Street street{kMain};
      const Speeds speeds = [m_s](double, double) { return m_s; };
      street.drive_every(12, speeds, 0, 500, {.every_s = every_s});
      send_through(device, street);
      const Street::Range delays = street.delays(400, 500);
      const double true_s = street.true_delay_s(speeds, 0);
      EXPECT_GT(delays.least_s, true_s - 30) << m_s << " m/s, every " << every_s;
      EXPECT_LT(delays.most_s, true_s + 75) << m_s << " m/s, every " << every_s;
    }
  }
}

TEST(Devices, TrafficAt18KmhTakesItsTimeThoughPlacesAreVague) {
  Street street{kMain};
  street.drive_every(12, [](double, double) { return 5.0; }, 0, 700);
  for (auto& [at_s, fix] : street.uploads()) fix = {fix.driver, fix.unix_ms, fix.place, fix.heading, 0, 50};
  const double seconds = 2000 / kMain.m_s() + street.delays(600, 700).least_s;
  EXPECT_GT(seconds, 250);
  test::expect_known_bug("traffic-vague-places-shorten-slow-traffic", seconds > 360);
}

TEST(Devices, AFirstPlaceThatWasAlreadyOldMakesNoRoadFaster) {
  for (const size_t times : {5, 8, 15}) {
    Street street{kMain};
    street.drive_every(7, street.free_flow(), -200, 300);
    send_through(sending_each_place(times), street);
    street.uploads().erase(street.uploads().begin(), street.uploads().lower_bound(0));
    EXPECT_GT(street.delays(5, 300).least_s, -12) << times << " times";
  }
}

TEST(Devices, OldFixesUnderAFastClockMakeNoPlaceFreshWhoeverOwnsIt) {
  for (const bool is_repeat : {false, true}) {
    for (const int late_s : {200, 500, 660, 730, 850}) {
      Street street{kMain};
      street.drive_every(6, street.queue(0, 2000, 7), 0, 190, {.clock_ahead_s = 280});
      for (const auto& [at_s, fix] : std::exchange(street.uploads(), {})) {
        if (at_s < 200) street.upload(fix, at_s);
        if (is_repeat == (at_s < 200)) street.upload(fix, late_s + std::max(at_s, 200.0));
      }
      const auto time_ms = [&] { return to_ms(street.traffic().places().times().newest) - Scene::kStartUnixMs; };
      street.run_until(300);
      EXPECT_GT(time_ms(), 190'000);
      street.take_over();
      // One phone keeps the region's feed alive.
      street.drive(street.queue(100, 99, 0.0), 300);
      street.run_until(200 + late_s + 20);
      EXPECT_LT(time_ms(), 225'000) << late_s << " s late, " << is_repeat;
    }
  }
}

TEST(Devices, FixesThatAreSentAgainUnderAFastClockChangeNothing) {
  Street once{kMain};
  Street twice{kMain};
  for (Street* street : {&once, &twice})
    street->drive_every(12, street->queue(500, 400, 1.2, 0, 300), 0, 240, {.clock_ahead_s = 120});
  for (const auto& [at_s, fix] : std::multimap{twice.uploads()}) {
    if (at_s > 255 && at_s < 295) twice.upload(fix, 405);
  }
  for (int second = 405; second <= 480; second += 5) {
    once.run_until(second);
    twice.run_until(second);
    ASSERT_EQ(once.estimate().speeds, twice.estimate().speeds) << second;
  }
}

TEST(Devices, AFastClockMakesNoFeedYoungerThatIsLateFromItsStart) {
  const auto age_s = [](double clock_ahead_s) {
    Street street{kMain};
    street.drive_every(6, street.queue(0, 2000, 7), 0, 400, {.upload_delay_s = 700, .clock_ahead_s = clock_ahead_s});
    street.run_until(1000);
    return 1000 - (to_ms(street.traffic().places().times().newest) - Scene::kStartUnixMs) / 1000;
  };
  EXPECT_GE(age_s(0), 700);
  test::expect_known_bug("traffic-fast-clock-hides-late-feed", age_s(280) > 600);
}

// The cars creep along until second 320, and their clocks are put right at 300.
TEST(Devices, AStandstillShowsJustAfterItsCarsClocksWerePutBack) {
  const auto added_delay_s = [](int64_t ahead_ms, int64_t then_ahead_ms = 0) {
    Street street{kMain};
    street.drive_every(4, [](double, double second) { return second < 320 ? 4.0 : 0.0; }, 0, 80);
    for (auto& [at_s, fix] : street.uploads()) fix.unix_ms += at_s < 300 ? ahead_ms : then_ahead_ms;
    const double before_s = street.delays(300, 300).most_s;
    return street.delays(440, 540).most_s - before_s;
  };
  EXPECT_GT(added_delay_s(0), 200);
  for (const int ahead_s : {30, 100, 200, 280})
    EXPECT_NEAR(added_delay_s(ahead_s * int64_t{1000}), added_delay_s(0), 100) << ahead_s;
  EXPECT_GT(added_delay_s(0, -280'000), 200);
}

// Eight cars halt after 1,800 m, on their route's last road. Each one's clock is put right after 45 s.
double kmh_where_cars_halt(Car car, int64_t ahead_ms, double gap_s = 0) {
  Scene scene{"A---------------B-----C---------------D", main_roads()};
  for (int place = 0; place < 8; ++place) {
    car.start_s = 100 + 6 * place;
    car.driver = 1 + place;
    car.phases = {{12, 150 - place * 8.0 / 12}, {0, 300}};
    const double right_s = car.start_s + 45;
    car.sent = [=](double at_s) {
      return at_s > right_s && at_s < right_s + gap_s ? std::nullopt : std::optional{at_s};
    };
    scene.add({.route = car.route,
               .start_s = -200,
               .phases = {{0, 200 + car.start_s}},
               .upload_delay_s = car.upload_delay_s,
               .driver = car.driver});
    scene.add(car);
    for (auto& [at_s, fix] : scene.uploads())
      fix.unix_ms += fix.driver == car.driver && at_s - car.upload_delay_s <= right_s ? ahead_ms : 0;
  }
  scene.run_until(380 + static_cast<int>(car.upload_delay_s));
  return scene.kmh(car.route.substr(car.route.size() - 2));
}

TEST(Devices, AStandstillShowsAfterFastClocksWerePutRightInALateFeed) {
  for (const double late_s : {0, 20, 60})
    EXPECT_LT(kmh_where_cars_halt({.route = "BCD", .upload_delay_s = late_s}, 280'000), 30) << late_s;
}

TEST(Devices, AStandstillShowsAfterFastClocksWerePutRightWhileTheCarsTurnedRound) {
  EXPECT_LT(kmh_where_cars_halt({.route = "BCBA"}, 0, 25), 30);
  EXPECT_LT(kmh_where_cars_halt({.route = "BCBA"}, 280'000, 25), 30);
}

// The cars stand from second 40 to 160, and then turn round and come back past that place.
TEST(Devices, LateRepeatsUnderAFastClockAreNoNewsThoughTheirCarsDriveBackToThem) {
  for (const bool has_sensors : {true, false}) {
    for (int again_s = 300; again_s <= 360; again_s += 10) {
      Scene scene{"A------------B", main_roads()};
      scene.add_stream(
          {.route = "ABA", .phases = {{12, 40}, {0, 120}, {10}}, .has_sensors = has_sensors, .clock_ahead_s = 120}, 8,
          1);
      const std::multimap repeats(scene.uploads().begin(), scene.uploads().lower_bound(160));
      for (const auto& [at_s, fix] : repeats) scene.upload(fix, again_s);
      scene.run_until(again_s + 20);
      EXPECT_EQ(scene.traffic().counts().stale, repeats.size()) << has_sensors << ", " << again_s;
    }
  }
}

TEST(Devices, FixesThatAreSentAgainUnderAFastClockReviveNoJamWhetherOrNotItIsPutRight) {
  for (const int right_s : {300, 1000}) {
    for (int again_s = 240; again_s <= 400; again_s += 20) {
      const auto delay_s = [=](bool repeats) {
        Street street{kMain, {.block_m = 600}};
        street.drive_every(6, street.queue(1100, 99, 0.0, 0, 220), 0, 60);
        for (auto& [at_s, fix] : street.uploads()) fix.unix_ms += at_s < right_s ? 120'000 : 0;
        for (const auto& [at_s, fix] : std::multimap{street.uploads()}) {
          if (repeats && at_s > 130 && at_s < 215) street.upload(fix, again_s + at_s - 130);
          if (repeats && at_s > 130 && at_s < 215) street.upload(fix, again_s);
        }
        return street.delays(again_s + 40, 500).most_s;
      };
      EXPECT_NEAR(delay_s(true), delay_s(false), 20) << right_s << ", " << again_s;
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
