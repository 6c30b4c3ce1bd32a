#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/scene.h"

namespace kestrel::traffic {
namespace {

// 200 m from each junction to the next, at 54 km/h or 15 m/s.
constexpr std::string_view kAvenue = "A-B-C-D-E-F-G";
constexpr double kFreeKmh = 54;

// Reaches C after 400 m, crawls for the 600 m to F, and drives on.
Car through_jam(double start_s) { return {"ABCDEFG", start_s, {{15, 400.0 / 15}, {2, 300}, {15}}}; }

test::TownOptions with_lights_on_cd() {
  test::TownOptions options = main_roads();
  options.edit = [](std::string_view name, map::Segment& segment) {
    segment.road_class = map::RoadClass::kPrimary;
    if (name == "CD") segment.flags |= map::Segment::kSignal;
  };
  return options;
}

TEST(Speeds, StartAtFreeFlowAndSilenceClosesNothing) {
  Scene scene{kAvenue, main_roads()};
  scene.run_until(600);
  EXPECT_EQ(scene.lowest_kmh("CD"), kFreeKmh);
}

TEST(Speeds, FollowTheCarsAndThenFadeBack) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "ABCDEFG", .phases = {{8}}}, 30, 10);
  scene.run_until(300);
  EXPECT_NEAR(scene.kmh("CD"), 8 * 3.6, 2.5);
  scene.add_stream({.route = "GFEDCBA", .start_s = 300, .phases = {{15}}}, 330, 10);
  scene.run_until(3600);
  EXPECT_NEAR(scene.kmh("CD"), kFreeKmh, 3);
}

TEST(Speeds, StandWhileTheFeedIsAwayAndMoveOnWhenItIsBack) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "ABCDEFG", .phases = {{8}}}, 30, 10);
  scene.run_until(1800);
  scene.take_over();
  scene.run_until(3600);
  EXPECT_NEAR(scene.kmh("CD"), 8 * 3.6, 4);
  scene.add_stream({.route = "ABCDEFG", .start_s = 3600, .phases = {{15}}}, 30, 10);
  scene.run_until(3720);
  EXPECT_NEAR(scene.kmh("CD"), kFreeKmh, 6);
}

TEST(Speeds, AJamStandsWhileTheFeedIsAway) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream(through_jam(0), 30, 4);
  std::erase_if(scene.uploads(), [](const auto& upload) { return upload.first > 150; });
  scene.run_until(600);
  scene.take_over();
  scene.run_until(900);
  EXPECT_LT(scene.kmh("CD"), 10);
  scene.add_stream({.route = "ABCDEFG", .start_s = 900, .phases = {{15}}}, 10, 10);
  scene.run_until(980);
  EXPECT_GT(scene.kmh("CD"), 0.7 * kFreeKmh);
}

// Nobody is slow enough to be in a queue at 14 km/h, and cars are too far apart for one at 11.
TEST(Speeds, SlowRoadsShowInProportion) {
  for (const double kmh : {36, 22, 14, 11}) {
    Scene scene{kAvenue, main_roads()};
    scene.add_stream({"ABCDEFG", 0, {{15, 400.0 / 15}, {kmh / 3.6, 200 / kmh * 3.6}, {15}}}, 10, 70);
    for (int second = 400; second <= 700; second += 50) {
      scene.run_until(second);
      const double share_of_delay = (kFreeKmh / scene.kmh("CD") - 1) / (kFreeKmh / kmh - 1);
      EXPECT_GT(share_of_delay, 0.55) << kmh << " km/h at " << second;
      EXPECT_LT(share_of_delay, 1.2) << kmh << " km/h at " << second;
    }
  }
}

TEST(Speeds, MildStopAndGoShowsInProportion) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({"ABCDEFG", 0, {{15, 33}, {0, 20}, {15}}}, 15, 25);
  scene.run_until(350);
  EXPECT_NEAR(scene.kmh("CD"), 200 / 33.3 * 3.6, 5);
}

TEST(Speeds, SuburbsWithNoProbesDoNotFollowTheCentre) {
  test::TownOptions options = main_roads();
  options.build.leaf_junctions = 2;
  Scene scene{"A-B-C-D-E-F-G-H-I-J-K-L-M" + std::string(50, '-') + "N-O-P-Q-R", options};
  scene.add_stream({.route = "ABCDEFGHIJKLM", .phases = {{7.5}}}, 90, 10);
  scene.run_until(900);
  EXPECT_LT(scene.kmh("GF"), 0.7 * kFreeKmh);
  EXPECT_GT(scene.kmh("PQ"), 0.95 * kFreeKmh);
}

TEST(Speeds, AThinlyDrivenDistrictRemembersItsPaceThroughATakeover) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "ABCD", .phases = {{7.5}}}, 30, 20);
  scene.add_stream({.route = "FG", .start_s = 600, .phases = {{0, 900}}}, 3, 1);
  scene.run_until(1400);
  const double before_kmh = scene.kmh("CB");
  EXPECT_LT(before_kmh, 0.8 * kFreeKmh);
  scene.take_over();
  scene.run_until(1405);
  EXPECT_NEAR(scene.kmh("CB"), before_kmh, 2);
}

TEST(Speeds, AverageTimesAndNotSpotSpeeds) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "ABCDEFG", .phases = {{7.5}}}, 60, 5);
  scene.add_stream({.route = "ABCDEFG", .phases = {{15}}}, 60, 5);
  scene.run_until(300);
  EXPECT_NEAR(scene.kmh("CD"), 36, 1.5);
}

TEST(Speeds, ARoadWithNoProbesFollowsTheRoadsAroundIt) {
  Scene scene{R"(
    A-B-C-D-E-F-G-H-I-J-K-L-M
    |                       |
    N-O-P-Q-R-S-T-U-V-W-X-Y-Z)",
              main_roads()};
  scene.add_stream({.route = "ABCDEFGHIJKLM", .phases = {{7.5}}}, 40, 10);
  scene.add_stream({.route = "MLKJIHGFEDCBA", .phases = {{7.5}}}, 40, 10);
  scene.run_until(400);
  EXPECT_LT(scene.kmh("ST"), 0.7 * kFreeKmh);
  EXPECT_EQ(scene.estimate().evidence[scene.town().segment("ST").value], 0);
}

TEST(Speeds, DoNotCountTheRoutersTurnCostTwice) {
  test::TownOptions options = main_roads();
  options.u_turn_ms = 8'000;
  Scene scene{"A---B---C", options};
  const double there_s = 800.0 / 15;
  scene.add_stream({"ABCBA", 0, {{15, there_s - 0.2}, {0, 8}, {15}}, 1}, 150, 4);
  scene.run_until(600);
  EXPECT_NEAR(scene.kmh("BC"), kFreeKmh, 4);
}

TEST(Speeds, ARedLightCostsItsMeanWaitAndIsNoJam) {
  Scene scene{kAvenue, with_lights_on_cd()};
  // Red for 40 s of every 80: the mean wait is 10 s, on top of 13.3 s of driving.
  for (int start_s = 0; start_s < 1200; start_s += 4) {
    const double wait_s = std::max(0.0, 40 - std::fmod(start_s + 39, 80));
    scene.add({"ABCDEFG", static_cast<double>(start_s), {{15, 39}, {0, wait_s}, {15}}});
  }
  scene.run_until(1200);
  EXPECT_NEAR(scene.kmh("CD"), 200 / 23.3 * 3.6, 4);
  EXPECT_GT(scene.lowest_kmh("CD"), kFreeKmh / 3);
  EXPECT_GT(scene.lowest_kmh("DE"), 0.8 * kFreeKmh);

  EXPECT_NEAR(scene.wait_s("CD"), 10, 2);
  EXPECT_NEAR(scene.moving_kmh("CD"), kFreeKmh, 4) << "a trip that ends before the light does not pay its wait";

  scene.take_over();
  scene.run_until(1205);
  EXPECT_NEAR(scene.wait_s("CD"), 10, 2);
  EXPECT_NEAR(scene.kmh("CD"), 200 / 23.3 * 3.6, 5);
}

TEST(Speeds, ATripThatEndsBeforeALightDoesNotPayForSlowingAtIt) {
  test::TownOptions options = with_lights_on_cd();
  options.u_turn_ms = 6'000;
  Scene scene{"B---C-D", options};
  scene.add_stream({.route = "BCDCB", .phases = {{15, 34}, {7, 11}, {15}}, .every_s = 2}, 60, 10);
  scene.add_stream({.route = "BCDCB", .phases = {{15, 38}, {0, 40}, {15}}}, 30, 20);
  scene.run_until(600);
  EXPECT_NEAR(scene.moving_kmh("CD"), kFreeKmh, 4);
}

// Each car queues at another junction of the northern street, which no other car drives through.
TEST(Speeds, QueuesThatOnlyOneCarSeesAddAWaitToTheRoadsAroundAndOutlastTakeovers) {
  constexpr std::string_view kThere = "ABCDEFGHIJKLM", kBack = "MLKJIHGFEDCBA";
  Scene scene{R"(
    A-B-C-D-E-F-G-H-I-J-K-L-M
    |                       |
    N-O-P-Q-R-S-T-U-V-W-X-Y-Z)",
              main_roads()};
  for (int car = 0; car < 6; ++car) {
    const std::string route{(car % 2 == 0 ? kThere : kBack).substr(car / 2 * 4, 5)};
    scene.add({route, 60.0 * car, {{15, 26}, {0, 50}, {15}}});
  }
  scene.run_until(450);
  const double before_kmh = scene.kmh("ST");
  EXPECT_LT(before_kmh, 0.87 * kFreeKmh);
  EXPECT_GT(before_kmh, 0.7 * kFreeKmh);
  EXPECT_GT(scene.moving_kmh("ST"), 0.93 * kFreeKmh);
  for (int second = 455; second < 500; second += 5) {
    scene.take_over();
    scene.run_until(second);
  }
  EXPECT_NEAR(scene.kmh("ST"), before_kmh, 1.5);
}

TEST(Speeds, ParkedCarsAndKerbStopsAreNoJam) {
  for (const bool has_sensors : {true, false}) {
    Scene scene{kAvenue, main_roads()};
    scene.add_stream({.route = "CD", .phases = {{0, 600}}, .has_sensors = has_sensors}, 20, 1);
    scene.add_stream({.route = "ABCDEFG", .phases = {{15, 32}, {0, 70}, {15}}, .has_sensors = has_sensors}, 20, 20);
    scene.run_until(600);
    EXPECT_GT(scene.lowest_kmh("CD"), 0.75 * kFreeKmh) << has_sensors;
  }
}

TEST(Speeds, ATaxiRankThatOthersPassIsNoJam) {
  Scene scene{kAvenue, main_roads()};
  Car taxi{"ABCDEFG", 0, {{15, 28}}};
  for (int moves = 0; moves < 15; ++moves) taxi.phases.insert(taxi.phases.end(), {{0, 40}, {2, 4}});
  scene.add_stream(taxi, 15, 44);
  scene.add_stream({.route = "ABCDEFG", .phases = {{15}}}, 20, 40);
  scene.run_until(800);
  EXPECT_GT(scene.lowest_kmh("CD"), 0.75 * kFreeKmh);
}

TEST(Jams, ShowSoonAfterTheThirdDriverAndSpareTheOtherDirection) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream(through_jam(0), 3, 10);
  scene.add_stream({.route = "GFEDCBA", .phases = {{15}}}, 10, 10);
  // The third driver enters the jam at 47 s.
  scene.run_until(60);
  EXPECT_NEAR(scene.kmh("CD"), 7.2, 2);
  EXPECT_LT(scene.kmh("DE"), 12);
  EXPECT_GT(scene.lowest_kmh("EF"), 0.8 * kFreeKmh);
  EXPECT_GT(scene.lowest_kmh("BC"), 0.8 * kFreeKmh);
  EXPECT_GT(scene.lowest_kmh("DC"), 0.8 * kFreeKmh);
}

TEST(Jams, AStandstillShowsThoughNobodyFinishesASegment) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({"ABCDEFG", 0, {{15, 35}, {0, 600}}}, 5, 5);
  scene.run_until(180);
  EXPECT_LT(scene.kmh("CD"), 5);
}

TEST(Jams, ClearWithinTwoMinutes) {
  Scene scene{kAvenue, main_roads()};
  for (int start_s = 0; start_s < 370; start_s += 20) {
    Car car = through_jam(start_s);
    car.phases[1].seconds = std::min(300.0, 400 - 26.7 - start_s);
    scene.add(car);
  }
  scene.run_until(400);
  for (const char* segment : {"CD", "DE", "EF"}) EXPECT_LT(scene.kmh(segment), 10) << segment;
  scene.run_until(520);
  for (const char* segment : {"CD", "DE", "EF"}) EXPECT_GT(scene.kmh(segment), 0.7 * kFreeKmh) << segment;
}

TEST(Jams, OneDeviceCannotMakeOne) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "CDE", .phases = {{1.5, 58}}, .every_s = 1, .driver = 1}, 20, 60);
  scene.run_until(1200);
  EXPECT_GT(scene.lowest_kmh("CD"), kFreeKmh / 2);
}

TEST(Jams, OneDeviceCannotMakeARedLightLong) {
  Scene scene{kAvenue, with_lights_on_cd()};
  scene.add_stream({.route = "BCDE", .phases = {{15, 25}, {0, 90}, {15}}, .driver = 1}, 25, 140);
  scene.run_until(3600);
  EXPECT_GT(scene.kmh("CD"), kFreeKmh / 2);
}

TEST(Jams, OneDeviceCannotClearOne) {
  for (const double error_m : {3, 30}) {
    Scene scene{kAvenue, main_roads()};
    scene.add_stream(through_jam(0), 20, 20);
    scene.add_stream({.route = "BCDE", .phases = {{30}}, .every_s = 1, .error_m = error_m, .driver = 1}, 20, 21);
    for (int second = 100; second <= 400; second += 5) {
      scene.run_until(second);
      EXPECT_LT(scene.kmh("CD"), 10) << second << " s, error " << error_m;
    }
  }
}

TEST(Jams, TwoDevicesCannotMakeOneOnAQuietRoad) {
  Scene scene{kAvenue, main_roads()};
  for (const uint64_t liar : {1, 2})
    scene.add_stream({.route = "CDE", .phases = {{1.5, 58}}, .every_s = 1, .driver = liar}, 20, 60);
  scene.run_until(1200);
  test::expect_known_bug("traffic-two-liars-decide-a-jam", scene.lowest_kmh("CD") > kFreeKmh / 2);
}

TEST(Jams, TwoDevicesCannotClearOne) {
  const auto most_kmh = [](uint64_t liars) {
    Scene scene{kAvenue, main_roads()};
    scene.add_stream(through_jam(0), 20, 60);
    for (uint64_t liar = 1; liar <= liars; ++liar)
      scene.add_stream({.route = "BCDE", .phases = {{30}}, .every_s = 1, .driver = liar}, 20, 21);
    double kmh = 0;
    for (int second = 200; second <= 400; second += 5) {
      scene.run_until(second);
      kmh = std::max(kmh, scene.kmh("CD"));
    }
    return kmh;
  };
  EXPECT_LT(most_kmh(1), 10);
  test::expect_known_bug("traffic-two-liars-decide-a-jam", most_kmh(2) < kFreeKmh / 2);
}

TEST(Jams, ALateUploadSpeaksOfItsOwnTime) {
  Scene scene{kAvenue, main_roads()};
  Car late = through_jam(0);
  late.upload_delay_s = 600;
  scene.add_stream(late, 10, 10);
  scene.run_until(1100);
  EXPECT_GT(scene.lowest_kmh("DE"), 0.75 * kFreeKmh);
}

TEST(Takeover, KeepsSpeedsAndJams) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream(through_jam(0), 30, 10);
  scene.add_stream({.route = "GFEDCBA", .phases = {{9}}}, 30, 10);
  scene.run_until(250);
  const double before_kmh = scene.kmh("DC");
  scene.take_over();
  for (int second = 255; second <= 340; second += 5) {
    scene.run_until(second);
    EXPECT_LT(scene.kmh("DE"), 10) << second;
    EXPECT_NEAR(scene.kmh("DC"), before_kmh, 3) << second;
  }
}

TEST(Takeover, AReplayAddsNoEvidence) {
  Scene scene{kAvenue, main_roads()};
  scene.add_stream({.route = "ABCDEFG", .phases = {{8}}}, 10, 1);
  std::vector<Fix> fixes;
  for (const auto& [at_s, fix] : scene.uploads()) fixes.push_back(fix);
  const int64_t now_unix_ms = fixes.back().unix_ms;
  for (const Use use : {Use::kTracksOnly, Use::kEvidence}) {
    scene.traffic().add(fixes, now_unix_ms, use);
    scene.traffic().advance(now_unix_ms);
  }
  EXPECT_EQ(scene.traffic().estimate().evidence, std::vector<uint8_t>(12, 0));
}

TEST(Takeover, RefusesAnotherRegionsEstimate) {
  Scene scene{kAvenue, main_roads()};
  EXPECT_EQ(scene.traffic().restore(Estimate{}, 0).error().message,
            "0 speeds and 0 evidence bytes do not fit a region of 12 segments");
}

}  // namespace
}  // namespace kestrel::traffic
