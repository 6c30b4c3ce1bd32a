// Jams and free roads whose true delay is beyond doubt, over several roads, lengths, speeds and gaps between cars.
#include <gtest/gtest.h>

#include <cmath>

#include "support/known_bug.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr Road kTrunk{map::RoadClass::kTrunk, 70};
constexpr std::array kThreeRoads{kMotorway, kMain, kSideStreet};

struct Creep {
  friend std::ostream& operator<<(std::ostream& out, const Creep& creep) {
    return out << creep.length_m << " m at " << creep.m_s << " m/s";
  }

  double length_m = 0;
  double m_s = 0;
};

void expect_about(const Street::Range& delays, double true_s, double factor) {
  EXPECT_GT(delays.least_s, true_s / factor) << "of " << true_s;
  EXPECT_LT(delays.most_s, true_s * factor) << "of " << true_s;
}

TEST(PlainJams, ALastingQueueCostsWhatItsCarsLose) {
  for (const Road& road : kThreeRoads) {
    for (const Creep creep : {Creep{50, 0.3}, {80, 0.5}, {100, 1}, {200, 0.5}, {200, 1.5}, {500, 1}}) {
      for (const double gap_s : {6, 15, 40}) {
        SCOPED_TRACE(testing::Message() << road << ", " << creep << ", a car every " << gap_s << " s");
        Street street{road};
        const Speeds speeds = street.queue(730 + 3 * gap_s, creep.length_m, creep.m_s);
        street.drive_every(gap_s, speeds, 0, 1300, {.has_sensors = gap_s != 6 || creep.m_s < 1});
        const double true_s = street.true_delay_s(speeds, 0);
        expect_about(street.delays(static_cast<int>(true_s) / 5 * 5 + 220, 1300), true_s, 1.6);
      }
    }
  }
}

TEST(PlainJams, SoDoesOneThatIsTooSlowForASpeedometer) {
  for (const double m_s : {0.15, 0.2, 0.24}) {
    for (const double slot_m : {8, 20}) {
      SCOPED_TRACE(testing::Message() << m_s << " m/s, a car every " << slot_m << " m");
      Street street{kMain};
      const Speeds speeds = street.queue(900, 150, m_s);
      street.drive_every(slot_m / m_s, speeds, 0, 2500);
      for (auto& [second, fix] : street.uploads()) fix.speed_m_s = std::round(2 * fix.speed_m_s) / 2;
      const double true_s = street.true_delay_s(speeds, 0);
      expect_about(street.delays(static_cast<int>(true_s) / 5 * 5 + 400, 2500), true_s, 2);
    }
  }
}

// As at a checkpoint, where each car is let through after 15 s.
TEST(PlainJams, AQueueThatMovesUpCarByCarCostsWhatItsCarsLose) {
  for (const Road& road : kThreeRoads) {
    for (const double length_m : {70, 150}) {
      SCOPED_TRACE(testing::Message() << road << ", " << length_m << " m");
      Street street{road};
      const auto moves_up = [](double, double second) { return std::fmod(second, 15) < 11 ? 0 : 1.8; };
      const Speeds speeds = street.queue(930, length_m, moves_up);
      street.drive_every(30, speeds, 0, 1300);
      expect_about(street.delays(600, 1300), street.true_delay_s(speeds, 0), 1.6);
    }
  }
}

TEST(PlainJams, AQueueInsideALongSegmentLasts) {
  for (const Road& road : {kMotorway, kMain}) {
    for (const double block_m : {1000, 2600, 5600}) {
      SCOPED_TRACE(testing::Message() << road << ", segments of " << block_m << " m");
      Street street{road, {block_m}};
      const Speeds speeds = street.queue(1.3 * block_m, 200, 1);
      for (int start_s = 0; start_s < 1500; start_s += 15) street.drive(speeds, start_s, {}, 1500);
      expect_about(street.delays(850, 1500), 200 - 200 / road.m_s(), 1.6);
    }
  }
}

TEST(PlainJams, ANewShortQueueIsNotFarOverstated) {
  for (const Road& road : kThreeRoads) {
    for (const Creep creep : {Creep{60, 0.5}, {100, 0.5}, {100, 1}, {150, 1.5}}) {
      for (const double gap_s : {6, 15, 30}) {
        SCOPED_TRACE(testing::Message() << road << ", " << creep << ", a car every " << gap_s << " s");
        Street street{road};
        const Speeds speeds = street.queue(1050, creep.length_m, creep.m_s, 300);
        street.drive_every(gap_s, speeds, 0, 600);
        EXPECT_LT(street.delays(300, 600).most_s, 3.5 * street.true_delay_s(speeds, 300));
      }
    }
  }
}

TEST(PlainJams, ANewLongQueueShowsInTwoMinutesAndHasHalfOfItsDelayInFive) {
  for (const Road& road : {kMain, kSideStreet}) {
    for (const Creep creep : {Creep{300, 0.5}, {600, 1}, {600, 2}}) {
      SCOPED_TRACE(testing::Message() << road << ", " << creep);
      Street street{road};
      const Speeds speeds = street.queue(650, creep.length_m, creep.m_s, 300);
      street.drive_every(15, speeds, 0, 900);
      EXPECT_GT(street.delays(420, 595).least_s, 200);
      EXPECT_GT(street.delays(600, 900).least_s, street.true_delay_s(speeds, 300) / 2);
    }
  }
}

// The waves run backwards at 5 m/s.
TEST(PlainJams, StopAndGoHasASteadyDelay) {
  struct Waves {
    Road road;
    double stands_s = 0;
    double rolls_s = 0;
    double m_s = 0;
  };
  for (const Waves waves : {Waves{kMain, 30, 30, 11},
                            {kMain, 20, 20, 11},
                            {kMain, 45, 45, 11},
                            {kMain, 60, 45, 11},
                            {kMain, 30, 20, 7},
                            {kSideStreet, 45, 30, 6},
                            {kMotorway, 30, 30, 15}}) {
    for (const double gap_s : {8, 15, 25}) {
      SCOPED_TRACE(testing::Message() << waves.road << ", stands " << waves.stands_s << " s, rolls " << waves.rolls_s
                                      << " s, a car every " << gap_s << " s");
      Street street{waves.road};
      const Speeds speeds = street.queue(
          500, 800,
          [waves](double at_m, double second) {
            return std::fmod(second + at_m / 5, waves.stands_s + waves.rolls_s) < waves.stands_s ? 0 : waves.m_s;
          },
          200);
      street.drive_every(gap_s, speeds, 0, 1000);
      expect_about(street.delays(410, 1000), street.true_delay_s(speeds, 400), 2.2);
    }
  }
}

// Cars stand and roll for that long in turn, which costs each over 150 s.
Street::Range delays_in_long_waves(double phase_s) {
  Street street{kMain};
  const auto waves = [phase_s](double at_m, double second) {
    return std::fmod(second + at_m / 5, 2 * phase_s) < phase_s ? 0 : kMain.m_s();
  };
  const Speeds speeds = street.queue(500, 800, waves, 200);
  street.drive_every(8, speeds, 0, 1000);
  for (int start_s = 500; start_s < 1000; start_s += 5) EXPECT_GT(street.true_delay_s(speeds, start_s), 150);
  return street.delays(500, 1000);
}

TEST(PlainJams, StopAndGoWithLongRollsHasASteadyDelayToo) {
  const Street::Range delays = delays_in_long_waves(60);
  EXPECT_GT(delays.most_s, 150);
  test::expect_known_bug("traffic-stop-and-go-flickers", delays.most_s < 5 * delays.least_s);
}

TEST(PlainJams, StopAndGoWithLongerRollsStillShows) { EXPECT_GT(delays_in_long_waves(90).most_s, 75); }

TEST(PlainJams, ARedLightNeverCostsMoreThanItsRed) {
  for (const Road& road : {kMain, kRoads[2]}) {
    for (const auto& [red_s, green_s] : {std::pair{45, 45}, {75, 45}, {90, 30}}) {
      for (const int gap_s : {4, 8, 20}) {
        SCOPED_TRACE(testing::Message() << road << ", red for " << red_s << " s, a car every " << gap_s << " s");
        Street street{road, {.has_lights = true}};
        street.drive_past_signal(red_s, green_s, gap_s, 900);
        EXPECT_LT(street.delays(5, 900).most_s, red_s);
      }
    }
  }
}

TEST(PlainJams, NorDoesItUnderFixesThatHaveNoSpeed) {
  for (const int red_s : {45, 75, 90}) {
    for (const double every_s : {10, 15, 30}) {
      Street street{kMain, {.has_lights = true}};
      street.drive_past_signal(red_s, 35, 5, 900, {.every_s = every_s, .has_sensors = false});
      EXPECT_LT(street.delays(5, 900).most_s, red_s) << "red for " << red_s << " s, a fix every " << every_s << " s";
    }
  }
}

TEST(PlainJams, NorDoesItUnderPoorOnesThatAreFarApart) {
  Street street{kMain, {.has_lights = true}};
  street.drive_past_signal(90, 35, 5, 1500, {.every_s = 15, .error_m = 25, .has_sensors = false});
  const double most_s = street.delays(5, 1500).most_s;
  EXPECT_LT(most_s, 120);
  test::expect_known_bug("traffic-red-light-under-poor-fixes", most_s < 90);
}

TEST(PlainJams, NorIfTheyPutItsFirstCarPastTheLight) {
  for (const double every_s : {10, 15}) {
    for (const int gap_s : {4, 5, 6}) {
      Street street{kMain, {.has_lights = true}};
      street.drive_past_signal(90, 35, gap_s, 1200, {.every_s = every_s, .error_m = 35, .has_sensors = false});
      EXPECT_LT(street.delays(5, 1200).most_s, 120) << "a fix every " << every_s << " s, gaps of " << gap_s << " s";
    }
  }
}

// As at a level crossing.
TEST(PlainJams, NorDoesOneThatTheMapLacks) {
  for (const Road& road : {kTrunk, kMain}) {
    for (const auto& [red_s, gap_s] : {std::pair{45, 5}, {90, 5}, {90, 20}}) {
      Street street{road};
      street.drive_past_signal(red_s, 35, gap_s, 900);
      EXPECT_LT(street.delays(5, 900).most_s, red_s)
          << road << ", red for " << red_s << " s, gaps of " << gap_s << " s";
    }
  }
}

TEST(PlainJams, AStandstillOnATrunkRoadShowsInTwoMinutes) {
  Street street{kTrunk};
  for (int second = 100; second < 195; second += 10) street.pass_at(second);
  for (int place = 0; place < 4; ++place) street.halt(place, 200 + 2 * place);
  EXPECT_GT(street.delays(315, 900).least_s, 200);
}

// The margins are wide, as speeds come in steps of 0.5 km/h.
TEST(PlainJams, AStandstillCostsACrawlAndAsLongAsItHasLasted) {
  for (const Road& road : kThreeRoads) {
    for (const int cars : {20, 60}) {
      Street street{road};
      for (int place = 0; place < cars; ++place) street.halt(place, 200 + place);
      for (const int lasted_s : {150, 400, 1200}) {
        SCOPED_TRACE(testing::Message() << road << ", " << cars << " cars, " << lasted_s << " s");
        expect_about(street.delays(200 + lasted_s, 200 + lasted_s), std::max(lasted_s, 200) + 0.35 * 8 * cars, 1.5);
      }
    }
  }
}

TEST(PlainJams, AStandstillLastsUnderPoorFixesThatHaveNoSpeed) {
  for (const double error_m : {12, 15}) {
    Street street{kMain};
    for (int place = 0; place < 10; ++place)
      street.halt(place, 200 + 4 * place, {.error_m = error_m, .has_sensors = false});
    EXPECT_GT(street.delays(330, 2500).least_s, 250) << error_m;
  }
}

TEST(PlainJams, AStandstillShowsUnderEvenPoorerOnes) {
  for (const double error_m : {18, 25, 35}) {
    const Car phone{.error_m = error_m, .has_sensors = false};
    Street blocked{kMain};
    Street kerb{kMain};
    for (Street* street : {&blocked, &kerb}) {
      for (int place = 0; place < 10; ++place) street->halt(place, 200 + 4 * place, phone);
    }
    kerb.drive_every(30, kerb.free_flow(), 0, 900, phone);
    EXPECT_LT(kerb.delays(200, 900).most_s, 30) << error_m;
    EXPECT_GT(blocked.delays(error_m < 30 ? 330 : 360, 900).least_s, 150) << error_m;
  }
}

// As a taxi does in a bus lane.
TEST(PlainJams, AQueueLastsThoughOneCarGetsByNowAndThen) {
  for (const int passer_gap_s : {90, 200, 250}) {
    Street street{kMain};
    const Speeds speeds = street.queue(900, 200, 0.7);
    street.drive_every(15, speeds, 0, 1200);
    street.drive_every(passer_gap_s, street.free_flow(), 0, 1200);
    SCOPED_TRACE(passer_gap_s);
    expect_about(street.delays(420, 1200), street.true_delay_s(speeds, 0), 1.6);
  }
}

double most_delay_beside_kerb_lane_s(double length_m, int passer_gap_s) {
  Street street{kMain};
  street.drive_every(15, street.queue(1050, length_m, 0.6), 0, 1200);
  street.drive_every(passer_gap_s, street.free_flow(), 0, 1200);
  return street.delays(420, 1200).most_s;
}

TEST(PlainJams, AShortKerbLaneThatCreepsLeavesItsRoadFree) { EXPECT_LT(most_delay_beside_kerb_lane_s(60, 60), 40); }

// Each car is passed once at most, and is gone before the next passer comes.
TEST(PlainJams, AKerbLaneWhoseCarsSoonLeaveLeavesItsRoadFree) {
  double most_s = 0;
  for (const Creep creep : {Creep{30, 0.6}, {60, 1}}) {
    for (const int passer_gap_s : {30, 40, 60}) {
      Street street{kMain};
      street.drive_every(25, street.queue(1050, creep.length_m, creep.m_s), 0, 1200);
      street.drive_every(passer_gap_s, street.free_flow(), 0, 1200);
      most_s = std::max(most_s, street.delays(420, 1200).most_s);
    }
  }
  EXPECT_LT(most_s, 40);
}

TEST(PlainJams, AQueueInALongSideLaneLeavesItsRoadFree) {
  const auto most_delay_s = [](int passer_gap_s) {
    Street street{kMain};
    const Car taxi{.north_m = [](double at_m) { return -std::clamp(std::min(at_m - 770, 1260 - at_m), 0.0, 30.0); }};
    street.drive_every(20, street.queue(1100, 100, 0.5), 0, 1200, taxi);
    street.drive_every(passer_gap_s, street.free_flow(), 0, 1200);
    return street.delays(420, 1200).most_s;
  };
  for (const int passer_gap_s : {20, 120, 250}) EXPECT_LT(most_delay_s(passer_gap_s), 30) << passer_gap_s;
}

TEST(PlainJams, AQueueShowsOnceItsFreeLaneHasClosed) {
  Street street{kMain};
  const Speeds speeds = street.queue(1050, 120, 0.8);
  street.drive_every(15, speeds, 0, 1200);
  for (int second = 100; second <= 600; second += 25) street.pass_at(second);
  EXPECT_GT(street.delays(720, 1200).least_s, street.true_delay_s(speeds, 0) / 2);
}

TEST(PlainJams, AQueueOnADiversionBesideItsRoadShows) {
  const auto least_delay_s = [](bool was_line_driven) {
    Street street{kMain};
    if (was_line_driven) street.drive(street.free_flow(), 0);
    street.drive_every(12, street.queue(900, 200, 0.7, 240), 30, 900, {.north_m = [](double) { return -32.0; }});
    return street.delays(660, 900).least_s;
  };
  EXPECT_GT(least_delay_s(false), 150);
  EXPECT_GT(least_delay_s(true), 150);
}

TEST(PlainJams, AndAlsoIfTheCarOnTheLineIsHeardLate) {
  Street street{kMain};
  street.drive(street.free_flow(), 0, {.upload_delay_s = 500});
  street.drive_every(12, street.queue(900, 200, 0.7, 240), 30, 900, {.north_m = [](double) { return -32.0; }});
  EXPECT_GT(street.delays(500, 900).least_s, 150);
}

TEST(PlainJams, AndSoonIfTheLineWasBusyUntilThen) {
  Street street{kMain};
  street.drive_every(15, street.free_flow(), 0, 300);
  street.drive_every(15, street.queue(900, 200, 0.7), 300, 900, {.north_m = [](double) { return -32.0; }});
  EXPECT_GT(street.delays(500, 900).least_s, 130);
}

TEST(PlainJams, ASlowQueueInWhichEveryCarIsAProbeLasts) {
  for (const Road& road : {kMotorway, kTrunk, kMain}) {
    Street street{road};
    const Speeds speeds = street.queue(900, 150, 0.3);
    street.drive_every(8 / 0.3, speeds, 0, 2000);
    EXPECT_GT(street.delays(700, 2000).least_s, street.true_delay_s(speeds, 0) / 1.6) << road;
  }
}

TEST(PlainJams, AQueueShowsOnARoadThatLiesBesideItsMappedLine) {
  for (const double off_m : {28, 32}) {
    Street street{kMotorway};
    const Speeds speeds = street.queue(900, 300, 1);
    street.drive_every(15, speeds, 0, 900, {.north_m = [off_m](double) { return off_m; }});
    SCOPED_TRACE(off_m);
    expect_about(street.delays(450, 900), street.true_delay_s(speeds, 0), 1.6);
  }
}

TEST(PlainJams, AQueueThatStopsDeadIsAStandstill) {
  for (const Road& road : kThreeRoads) {
    Street street{road};
    const Speeds speeds = street.queue(900, 200, [](double, double second) { return second < 700 ? 1 : 0; });
    street.drive_every(15, speeds, 0, 700);
    EXPECT_GT(street.delays(820, 2000).least_s, 300) << road;
  }
}

TEST(PlainJams, CarsThatCrawledToTheirSpacesAreParkedUnderAnyGps) {
  for (const Car& phone : {Car{.error_m = 10}, Car{.error_m = 5, .has_sensors = false}}) {
    Street street{kSideStreet};
    for (int place = 0; place < 5; ++place) {
      const auto crawls = [place](double at_m, double) { return at_m < 1100 - 8 * place ? 1.5 : 0; };
      street.drive(street.queue(1000, 199, crawls), 30 * place, phone, 12'000);
    }
    EXPECT_LT(street.delays(8000, 11'000).most_s, 30) << phone.error_m;
  }
}

// As at a border.
TEST(PlainJams, AQueueThatHasMovedUpForHoursIsNotParked) {
  Street street{kMain};
  const Speeds speeds =
      street.queue(700, 600, [](double, double second) { return std::fmod(second, 400) < 6 ? 2 : 0; });
  for (int car = 0; car < 6; ++car) street.drive(speeds, 400 * car, {}, 13'000);
  EXPECT_GT(street.delays(11'000, 12'000).least_s, 200);
}

TEST(PlainJams, AStandstillBeforeLightsShowsInTwoMinutes) {
  Street street{kMain, {.has_lights = true}};
  for (int place = 0; place < 4; ++place) street.halt(place, 200 + 2 * place);
  EXPECT_GT(street.delays(320, 900).least_s, 200);
}

TEST(PlainJams, CarsAtAKerbThatOthersPassCostNothing) {
  for (const Road& road : {kMain, kSideStreet}) {
    for (const int gap_s : {2, 10, 30}) {
      for (const int passer_gap_s : {30, 60}) {
        for (const int phase_s : {0, 15, 35, 50}) {
          SCOPED_TRACE(testing::Message() << road << ", one stops every " << gap_s << " s, one passes every "
                                          << passer_gap_s << " s from " << phase_s << " s");
          Street street{road};
          for (int second = 180 + phase_s; second < 900; second += passer_gap_s) street.pass_at(second);
          for (int place = 0; place < 10; ++place) street.halt(place, 400 + gap_s * place);
          EXPECT_LT(street.delays(400, 800).most_s, 30);
        }
      }
    }
  }
}

TEST(PlainJams, CarsThatStopAtAKerbForAMinuteAndAHalfCostNothing) {
  Street street{kSideStreet};
  for (int place = 0; place < 5; ++place) street.halt(place, 200 + 10 * place);
  EXPECT_LT(street.delays(200, 295).most_s, 30);
}

TEST(PlainJams, FourCarsThatStopFarApartAtAKerbMakeNoJam) {
  Street street{kMain};
  street.drive_every(20, street.free_flow(), 0, 300);
  for (int car = 0; car < 4; ++car) street.drive(street.queue(1100 - 75 * car, 99, 0.0, 0, 480), 320 + 4 * car);
  EXPECT_LT(street.delays(380, 600).most_s, 120);
}

TEST(PlainJams, CarsInACarParkBesideTheRoadCostNothing) {
  for (const Road& road : {kMain, kSideStreet}) {
    for (const double off_m : {35, 45}) {
      Street street{road};
      const Car car{.north_m = [off_m](double at_m) { return std::clamp(at_m - 1010, 0.0, off_m); }};
      for (int place = 0; place < 5; ++place) street.halt(place, 200 + 10 * place, car);
      EXPECT_LT(street.delays(200, 900).most_s, 30) << road << ", " << off_m << " m off";
    }
  }
}

TEST(PlainJams, AStandstillIsBackSoonAfterAFewVehiclesGetBy) {
  for (const Road& road : kThreeRoads) {
    for (const int passers : {2, 3}) {
      Street street{road};
      for (int place = 0; place < 20; ++place) street.halt(place, 200 + 2 * place);
      for (int passer = 0; passer < passers; ++passer) street.pass_at(400 - 10 * passer);
      EXPECT_GT(street.delays(520, 1500).least_s, 300) << road << ", " << passers << " passers";
    }
  }
}

TEST(PlainJams, AShortLineInTownIsBackAfterTwoVehiclesGetBy) {
  Street street{kMain};
  for (int place = 0; place < 5; ++place) street.halt(place, 200 + 2 * place);
  for (const int second : {390, 400}) street.pass_at(second);
  EXPECT_LT(street.delays(5, 195).most_s, 30);
  EXPECT_GT(street.delays(320, 380).least_s, 200);
  test::expect_known_bug("traffic-two-passers-erase-standstill", street.delays(520, 900).least_s > 200);
}

TEST(PlainJams, AQueueShowsInTwoMinutesOfItsThirdProbeHoweverRareTheyAre) {
  const auto shows = [](int gap_s) {
    Street street{kMain};
    street.drive_every(gap_s, street.queue(900, 250, 1.5), 0, 3 * gap_s);
    const int third_s = 2 * gap_s + 60;
    return street.delays(third_s, third_s + 120).most_s > 60;
  };
  EXPECT_TRUE(shows(60));
  test::expect_known_bug("traffic-jams-show-late", shows(480));
}

TEST(PlainJams, AShortLineIsBackOnceOthersDrawUpBehindIt) {
  for (const int cars : {3, 5}) {
    for (const int passers : {2, 5}) {
      for (const int gap_s : {20, 60}) {
        Street street{kMain};
        for (int place = 0; place < cars; ++place) street.halt(place, 200 + 2 * place);
        for (int passer = 0; passer < passers; ++passer) street.pass_at(400 + 10 * passer);
        for (int late = 0; late < 3; ++late) street.halt(cars + late, 460 + gap_s * late);
        EXPECT_GT(street.delays(460 + 2 * gap_s + 120, 1200).least_s, 400)
            << cars << " cars, " << passers << " passers, gaps of " << gap_s << " s";
      }
    }
  }
}

TEST(PlainJams, ALongLineAtAKerbStaysNoJamWhenItsPassersPause) {
  Street street{kMain};
  for (int place = 0; place < 20; ++place) street.halt(place, 200 + 2 * place);
  for (const int second : {100, 170, 250, 300, 370, 560, 580, 900}) street.pass_at(second);
  EXPECT_LT(street.delays(200, 1200).most_s, 30);
}

}  // namespace
}  // namespace kestrel::traffic
