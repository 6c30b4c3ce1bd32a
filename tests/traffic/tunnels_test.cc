// Cars send no fixes in a tunnel that the map has, from 800 to 1,200 m unless its blocks are longer.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/seeds.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr double kForEverS = 1e9;

class Tunnel : public Street {
 public:
  explicit Tunnel(const Road& road, const Layout& layout = {.has_tunnel = true})
      : Street(road, layout), block_m_(layout.block_m), block_s_(layout.block_m / road.m_s()) {}

  // Free flow, but for a crawl from just inside its mouth to its end.
  Speeds slow_inside(double m_s, double since_s) const {
    return queue(4 * block_m_ + 30, 2 * block_m_ - 30, m_s, since_s);
  }

  // The car is heard again as it comes out, unless its feed has failed by then.
  void drive_through(const Speeds& speeds, double start_s, double fails_s = kForEverS) {
    const double enters_s = start_s + 4 * block_s_;
    const double leaves_s = start_s + 6 * block_s_ + true_delay_s(speeds, start_s);
    drive(speeds, start_s,
          {.sent =
               [=](double second) {
                 return (second < enters_s || second > leaves_s) && second < fails_s ? std::optional{second}
                                                                                     : std::nullopt;
               }},
          5000);
  }
  // The driver switches off at its mouth.
  void vanish(double start_s) { drive_through(free_flow(), start_s, start_s + 4 * block_s_); }
  void delay_feed(double late_s, double since_s = 0) {
    for (const auto& [second, fix] : std::exchange(uploads(), {}))
      upload(fix, second + (second < since_s ? 0 : late_s));
  }

 private:
  double block_m_;
  double block_s_;
};

// Underground, each phone gives the place of a cell, or else its own last place with no speed.
Street::Range delays_without_gps(bool gives_cell, double blocked_s) {
  Tunnel tunnel{kMain, {.block_m = 1200, .has_tunnel = true}};
  for (int start_s = 0; start_s < 1950; start_s += 12)
    tunnel.drive_through(tunnel.queue(6000, 99, 0.0, blocked_s), start_s);
  std::map<DriverHash, std::map<double, Fix>> drives;
  for (const auto& [at_s, fix] : tunnel.uploads()) drives[fix.driver][at_s] = fix;
  const Plane plane{tunnel.town().place('F')};
  Random random{1};
  for (const auto& [driver, drive] : drives) {
    for (auto at = drive.begin(); at != drive.end(); ++at) {
      const auto& [at_s, last] = *at;
      const double until_s = std::next(at) == drive.end() ? 1950 : std::next(at)->first;
      const bool is_at_mouth = distance_m(last.place, tunnel.town().place('E')) < 100;
      for (int later_s = 4; is_at_mouth && at_s + later_s < until_s - 1; later_s += 4) {
        Fix fix{driver, last.unix_ms + int64_t{1000} * later_s, last.place};
        if (gives_cell) {
          fix.place = plane.to_coordinate({50 * random.normal(), 50 * random.normal()});
          fix.accuracy_m = 900;
        }
        tunnel.upload(fix, at_s + later_s);
      }
    }
  }
  return tunnel.delays(1800, 1950);
}

TEST(Tunnels, PhonesThatGoOnWithoutGpsJamNoFreeOneAndHideNoBlockage) {
  for (const bool gives_cell : {true, false}) {
    EXPECT_LT(delays_without_gps(gives_cell, kForEverS).most_s, 30) << gives_cell;
    EXPECT_GT(delays_without_gps(gives_cell, 700).least_s, 200) << gives_cell;
  }
}

// The phones give no speed, and have GPS until `gps_ends_m`. From there, or once they stand, they repeat their place.
void repeat_places(Tunnel& tunnel, double gps_ends_m, const std::function<bool(DriverHash, double second)>& stands) {
  const Plane plane{tunnel.town().place('A')};
  std::map<DriverHash, Coordinate> held;
  for (auto& [at_s, fix] : tunnel.uploads()) {
    const double at_m = plane.to_metres(fix.place).east;
    if (stands(fix.driver, at_s) || (at_m > gps_ends_m && at_m < plane.to_metres(tunnel.town().place('G')).east))
      fix.place = held.try_emplace(fix.driver, fix.place).first->second;
  }
}

TEST(Tunnels, AStandstillShowsWherePhonesHaveGpsAndRepeatTheirPlace) {
  for (const double every_s : {4, 8}) {
    Tunnel tunnel{kMain};
    for (DriverHash car = 1; car <= 6; ++car) {
      const double stops_m = 1180 - 8 * static_cast<double>(car);
      const double start_s = 100 + 5 * static_cast<double>(car);
      tunnel.add({.route = "ABCDEFG",
                  .start_s = start_s,
                  .phases = {{15, (stops_m - 40) / 15}, {5, 8}, {0, 600}},
                  .every_s = every_s,
                  .has_sensors = false,
                  .driver = car});
    }
    tunnel.add_stream({"LBA", 0, {{15}}}, 150, 4);
    repeat_places(tunnel, kForEverS, [](DriverHash car, double second) {
      return car <= 6 && second > 100 + 5 * static_cast<double>(car) + (1140 - 8 * static_cast<double>(car)) / 15 + 8;
    });
    EXPECT_GT(tunnel.delays(330, 550).least_s, 60) << every_s;
  }
}

// Such cars count as silent, and these went in too close together to be told from a feed that has failed.
TEST(Tunnels, AndWhereTheyGiveOnlyAVaguePlace) {
  Tunnel tunnel{kMain};
  for (int place = 0; place < 6; ++place) tunnel.halt(place, 200 + 5 * place);
  const Plane plane{tunnel.town().place('A')};
  for (auto& [at_s, fix] : tunnel.uploads()) {
    if (plane.to_metres(fix.place).east > 800) fix.accuracy_m = 200;
  }
  test::expect_known_bug("t-record-phones-without-gps-jam-free-tunnel", tunnel.delays(450, 550).least_s > 60);
}

TEST(Tunnels, ButNotWhereTheyKeepTheirGpsOnlyForPartOfTheWay) {
  for (const double gps_ends_m : {820, 880, 950}) {
    Tunnel tunnel{kMain};
    tunnel.drive_every(10, tunnel.free_flow(), 0, 600, {.has_sensors = false});
    repeat_places(tunnel, gps_ends_m, [](DriverHash, double) { return false; });
    EXPECT_LT(tunnel.delays(5, 600).most_s, 30) << gps_ends_m;
  }
}

TEST(Tunnels, NorWhereTheyLoseItInSlowTraffic) {
  const auto delay_s = [](double gps_ends_m) {
    Tunnel tunnel{kMain, {.block_m = 750, .has_tunnel = true}};
    tunnel.drive_every(10, tunnel.queue(2900, 1600, 7), 0, 900, {.has_sensors = false});
    repeat_places(tunnel, gps_ends_m, [](DriverHash, double) { return false; });
    return tunnel.delays(700, 900).most_s;
  };
  test::expect_known_bug("slow-phones-without-gps-jam-tunnel", delay_s(3180) < delay_s(3000) + 30);
}

TEST(Tunnels, OneThatIsBlockedShowsThoughEachCarsLastFixIsSentAgain) {
  const auto delay_s = [](bool repeats, int64_t restamp_ms = 0) {
    Tunnel tunnel{kMain};
    for (int start_s = 0; start_s < 700; start_s += 12) tunnel.drive_through(tunnel.queue(1000, 99, 0.0, 300), start_s);
    std::map<DriverHash, std::pair<double, Fix>> last;
    for (const auto& [at_s, fix] : tunnel.uploads()) {
      if (at_s < 700) last[fix.driver] = {at_s, fix};
    }
    for (const auto& [driver, upload] : last) {
      Fix fix = upload.second;
      for (int later_s = 4; repeats && later_s < 500; later_s += 4) {
        fix.unix_ms += restamp_ms;
        tunnel.upload(fix, upload.first + later_s);
      }
    }
    return tunnel.delays(610, 700).least_s;
  };
  ASSERT_GT(delay_s(false), 200);
  EXPECT_NEAR(delay_s(true), delay_s(false), 10);
  EXPECT_NEAR(delay_s(true, 4000), delay_s(false), 10);
}

TEST(Tunnels, OneThatIsBlockedShowsUntilCarsGetThrough) {
  for (const Road& road : {kMotorway, kMain}) {
    for (const int gap_s : {6, 15, 60}) {
      SCOPED_TRACE(testing::Message() << road << ", a car every " << gap_s << " s");
      Tunnel tunnel{road};
      const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1500);
      for (int start_s = 0; start_s < 1900; start_s += gap_s) tunnel.drive_through(speeds, start_s);
      EXPECT_LT(tunnel.delays(5, 300).most_s, 30);
      EXPECT_GT(tunnel.delays(610, 1500).least_s, 200);
      EXPECT_LT(tunnel.delays(1740, 1900).most_s, 30);
    }
  }
}

TEST(Tunnels, ABusyOneShowsItsBlockageInFourMinutesWheneverThatBegins) {
  for (int blocked_s = 300; blocked_s < 420; blocked_s += 20) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, blocked_s);
    for (int start_s = 0; start_s < 700; start_s += 10) tunnel.drive_through(speeds, start_s);
    EXPECT_GT(tunnel.delays(blocked_s + 220, blocked_s + 300).least_s, 100) << blocked_s;
  }
}

TEST(Tunnels, AndInTwoMinutesOfItsThirdProbeIfCarsHadBeenGettingThrough) {
  for (const int gap_s : {6, 15, 30, 45}) {
    for (const int blocked_s : {600, 620, 650}) {
      Tunnel tunnel{kMain};
      const Speeds speeds = tunnel.queue(1000, 99, 0.0, blocked_s);
      for (int start_s = 0; start_s < 1000; start_s += gap_s) tunnel.drive_through(speeds, start_s);
      const int third_s = blocked_s + 2 * gap_s;
      EXPECT_GE(tunnel.delays(third_s + 120, third_s + 200).least_s, 60) << gap_s << " s apart, from " << blocked_s;
    }
  }
}

TEST(Tunnels, ButCarsWhoseFixesComeLateAreNotOverdue) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(850, 300, 2.0, 400);
  for (int start_s = 0; start_s < 900; start_s += 10) tunnel.drive_through(speeds, start_s);
  tunnel.delay_feed(200);
  tunnel.add_stream({"FEDCBA", 0, {{kMain.m_s()}}}, 250, 4);
  EXPECT_LT(tunnel.delays(5, 1000).most_s, 2 * tunnel.true_delay_s(speeds, 500));
}

TEST(Tunnels, AlsoWhereOnlyTwoRareProbesHadGotThrough) {
  for (const int gap_s : {130, 150}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, gap_s + 100);
    for (int start_s = 0; start_s < 1500; start_s += gap_s) tunnel.drive_through(speeds, start_s);
    EXPECT_GT(tunnel.delays(4 * gap_s + 300, 5 * gap_s + 300).least_s, 200) << gap_s;
  }
}

TEST(Tunnels, AndStaysThoughProbesAreTooRareForThreeToBeAwaitedAtOnce) {
  for (const int gap_s : {150, 200}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 5 * gap_s + 100);
    for (int start_s = 0; start_s < 14 * gap_s; start_s += gap_s) tunnel.drive_through(speeds, start_s);
    EXPECT_GT(tunnel.delays(10 * gap_s + 300, 13 * gap_s).least_s, 200) << gap_s;
    tunnel.take_over();
    EXPECT_GT(tunnel.delays(13 * gap_s + 5, 14 * gap_s).least_s, 200) << gap_s;
    EXPECT_LT(tunnel.delays(14 * gap_s + 600, 14 * gap_s + 900).most_s, 30) << gap_s;
  }
}

TEST(Tunnels, ButRarePhonesThatGoOffDoNotBlockOneThatWasBusy) {
  Tunnel tunnel{kMain};
  for (int start_s = 0; start_s < 120; start_s += 12) tunnel.drive_through(tunnel.free_flow(), start_s);
  for (int start_s = 150; start_s < 2000; start_s += 330) tunnel.vanish(start_s);
  EXPECT_LT(tunnel.delays(5, 2000).most_s, 30);
}

TEST(Tunnels, ALongQueueOutlastsAChangeOfOwner) {
  Tunnel tunnel{kMain, {.block_m = 600, .has_tunnel = true}};
  const Speeds speeds = tunnel.queue(2430, 1170, 3.0);
  for (int start_s = 0; start_s < 1800; start_s += 20) tunnel.drive_through(speeds, start_s);
  tunnel.run_until(900);
  tunnel.take_over();
  EXPECT_GT(tunnel.delays(905, 1600).least_s, 150);
}

TEST(Tunnels, AndAlsoToAnOwnerThatSawNobodyGetThrough) {
  for (const int replaced_s : {330, 400}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1500);
    for (int start_s = 0; start_s < 1200; start_s += 15) tunnel.drive_through(speeds, start_s);
    tunnel.run_until(replaced_s);
    tunnel.take_over();
    EXPECT_GT(tunnel.delays(replaced_s + 380, 1200).least_s, 200) << replaced_s;
  }
}

// For how long a blockage from 300 s on goes unseen. The owner changes at `changed_s`, unless that is 0.
int unseen_s(int changed_s, void (Scene::*change)() = &Scene::take_over) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
  for (int start_s = 0; start_s < 900; start_s += 15) tunnel.drive_through(speeds, start_s);
  int second = 300;
  for (; second < 900 && tunnel.delays(second, second).most_s < 100; second += 5) {
    if (second == changed_s) (tunnel.*change)();
  }
  return second - 300;
}

TEST(Tunnels, AndAsSoonIfItsOwnerChangesBeforeItsCarsAreMissed) {
  for (const int changed_s : {460, 475, 520}) EXPECT_LE(unseen_s(changed_s), unseen_s(0)) << changed_s;
}

TEST(Tunnels, ABlockageShowsAsSoonForANewOwnerWithTheWholeState) {
  EXPECT_EQ(unseen_s(420, &Scene::take_over_exactly), unseen_s(0));
}

TEST(Tunnels, OrBeforeEnoughOfThemHaveBeenSilentForLong) {
  EXPECT_NEAR(unseen_s(0), 250, 150);
  test::expect_known_bug("traffic-new-owner-changes-verdicts", unseen_s(420) <= unseen_s(0) + 30);
}

TEST(Tunnels, AndAcrossASwitchOfMaps) {
  for (const int switched_s : {330, 550, 800}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1500);
    for (int start_s = 0; start_s < 1900; start_s += 15) tunnel.drive_through(speeds, start_s);
    tunnel.run_until(switched_s);
    tunnel.switch_maps();
    EXPECT_GT(tunnel.delays(switched_s < 800 ? switched_s + 380 : 805, 1500).least_s, 200) << switched_s;
    EXPECT_LT(tunnel.delays(1740, 1900).most_s, 30) << switched_s;
  }
}

TEST(Tunnels, AFeedThatFailsBlocksNoneInWhichCarsAreSlow) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(810, 380, 4.0, 300);
  for (int start_s = 0; start_s < 900; start_s += 4) tunnel.drive_through(speeds, start_s, 500);
  EXPECT_LT(tunnel.delays(300, 1200).most_s, 2 * tunnel.true_delay_s(speeds, 300));
}

TEST(Tunnels, AYoungBlockageOutlastsItsFeed) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
  for (int start_s = 0; start_s < 530; start_s += 6) tunnel.drive_through(speeds, start_s, 530);
  ASSERT_GT(tunnel.delays(525, 530).least_s, 100);
  EXPECT_GT(tunnel.delays(535, 770).least_s, 100);
  tunnel.take_over();
  EXPECT_GT(tunnel.delays(775, 1200).least_s, 100);
  for (int start_s = 1200; start_s < 1500; start_s += 6) tunnel.drive_through(tunnel.free_flow(), start_s);
  EXPECT_LT(tunnel.delays(1400, 1500).most_s, 30);
}

TEST(Tunnels, HoweverSoonAfterItHasShownThatFails) {
  for (int fails_s = 420; fails_s <= 700; fails_s += 40) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
    for (int start_s = 0; start_s < fails_s; start_s += 6) tunnel.drive_through(speeds, start_s, fails_s);
    const double shown_s = tunnel.delays(300, fails_s + 100).most_s;
    EXPECT_GT(tunnel.delays(fails_s + 105, fails_s + 600).least_s, shown_s / 2 - 10) << fails_s;
  }
}

// The most delay that a newly slow tunnel gets, over the true one. Its sender stalls while others are heard.
double overstatement_after_stall(double stalls_s, void (Scene::*change)() = nullptr) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(810, 380, 2.0, 300);
  for (int start_s = 0; start_s < 700; start_s += 6) tunnel.drive_through(speeds, start_s);
  for (const auto& [second, fix] : std::exchange(tunnel.uploads(), {}))
    tunnel.upload(fix, second < stalls_s ? second : std::max(second, stalls_s + 200));
  tunnel.add_stream({"LBA", 0, {{15}}}, 350, 2);
  const double before_s = tunnel.delays(5, 540).most_s;
  if (change != nullptr) (tunnel.*change)();
  return std::max(before_s, tunnel.delays(545, 700).most_s) / tunnel.true_delay_s(speeds, 300);
}

TEST(Tunnels, ASenderThatStallsBlocksNoneThatHasJustSlowed) {
  EXPECT_LT(overstatement_after_stall(kForEverS), 1.3);
  for (int stalls_s = 350; stalls_s <= 450; stalls_s += 5) {
    EXPECT_LT(overstatement_after_stall(stalls_s), 1.3) << stalls_s;
    EXPECT_LT(overstatement_after_stall(stalls_s, &Scene::switch_maps), 1.3) << stalls_s;
  }
}

TEST(Tunnels, ButABlockageGoesOnGrowingIfDriversKeepAway) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
  for (int start_s = 0; start_s < 400; start_s += 6) tunnel.drive_through(speeds, start_s);
  tunnel.add_stream({"LBA", 0, {{15}}}, 400, 2);
  EXPECT_GT(tunnel.delays(780, 800).least_s, 380);
}

TEST(Tunnels, AlsoIfOnePhoneGoesOffAsTheLastCarGoesIn) {
  for (int off_s = 430; off_s < 465; off_s += 4) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
    for (int start_s = 0; start_s < 400; start_s += 6) tunnel.drive_through(speeds, start_s);
    tunnel.drive_through(tunnel.free_flow(), off_s - 20, off_s);
    tunnel.add_stream({"LBA", 0, {{15}}}, 400, 2);
    EXPECT_GT(tunnel.delays(780, 800).least_s, 380) << off_s;
  }
}

TEST(Tunnels, ALateFeedShowsABlockageUntilCarsGetThrough) {
  for (const int late_s : {90, 200, 400}) {
    for (const int since_s : {0, 700}) {
      SCOPED_TRACE(testing::Message() << late_s << " s late from second " << since_s);
      Tunnel tunnel{kMain};
      const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1200);
      for (int start_s = 0; start_s < 1600; start_s += 10) tunnel.drive_through(speeds, start_s);
      tunnel.add_stream({"LBA", 0, {{15}}}, 400, 4);
      tunnel.delay_feed(late_s, since_s);
      EXPECT_GT(tunnel.delays(since_s == 0 ? 610 + late_s : 610, 1200 + late_s).least_s, 200);
      EXPECT_LT(tunnel.delays(1500 + late_s, 1600 + late_s).most_s, 30);
    }
  }
}

TEST(Tunnels, ButBlocksNoneThatIsOnlySlowOrLong) {
  for (const int late_s : {90, 400, 550}) {
    for (const auto& [block_m, m_s] : {std::pair{200.0, 2.0}, {1500.0, kMain.m_s()}}) {
      Tunnel tunnel{kMain, {.block_m = block_m, .has_tunnel = true}};
      const Speeds speeds = tunnel.queue(4 * block_m + 30, 2 * block_m - 30, m_s, 300);
      for (int start_s = 0; start_s < 1800; start_s += 10) tunnel.drive_through(speeds, start_s);
      tunnel.delay_feed(late_s);
      EXPECT_LT(tunnel.delays(5, 1800 + late_s).most_s, 1.5 * tunnel.true_delay_s(speeds, 400) + 30)
          << late_s << " s late, " << block_m << " m";
    }
  }
}

TEST(Tunnels, FastClocksDelayNoBlockage) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300);
  for (int start_s = 0; start_s < 800; start_s += 10) tunnel.drive_through(speeds, start_s);
  for (auto& [second, fix] : tunnel.uploads()) fix.unix_ms += 240'000;
  EXPECT_LT(tunnel.delays(5, 300).most_s, 30);
  EXPECT_GT(tunnel.delays(520, 600).least_s, 100);
  EXPECT_GT(tunnel.delays(780, 800).least_s, 380);
}

TEST(Tunnels, ABlockageShowsInHeavyTraffic) {
  for (const double share : {0.4, 0.55}) {
    Tunnel tunnel{kMain};
    const double m_s = share * kMain.m_s();
    const Speeds blocked = tunnel.queue(1000, 99, 0.0, 600);
    const Speeds speeds = [&](double at_m, double second) { return std::min(m_s, blocked(at_m, second)); };
    for (int start_s = 0; start_s < 1400; start_s += 15) {
      const bool is_stuck = start_s + 1099 / m_s > 600;
      tunnel.drive(speeds, start_s, {}, is_stuck ? start_s + 800 / m_s : kForEverS);
    }
    EXPECT_GT(tunnel.delays(1000, 1400).least_s, 2000 / m_s - 2000 / kMain.m_s() + 200) << share;
  }
}

TEST(Tunnels, NorDoesASenderThatFailsWhileAnothersCarsTurnOffBeforeTheMouth) {
  const auto delay_s = [](const char* others_route) {
    Tunnel tunnel{kMain};
    for (int start_s = 0; start_s < 600; start_s += 6) tunnel.drive_through(tunnel.free_flow(), start_s, 600);
    tunnel.add_stream({"KJT", 0, {{12}}}, 900, 1);
    tunnel.add_stream({others_route, 0, {{12}}}, 45, 20);
    return tunnel.delays(600, 850).most_s;
  };
  EXPECT_LT(delay_s("LBA"), 30);
  test::expect_known_bug("lost-sender-blocks-free-tunnel", delay_s("ABCDN") < 30);
}

TEST(Tunnels, OneAfterALongApproachShowsItsBlockageInTwoMinutesToo) {
  Tunnel tunnel{kMain, {.has_tunnel = true, .has_long_approach = true}};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 600);
  for (int start_s = 0; start_s < 1000; start_s += 6) tunnel.drive_through(speeds, start_s);
  test::expect_known_bug("long-approach-delays-blocked-tunnel", tunnel.delays(732, 800).least_s >= 60);
  EXPECT_GE(tunnel.delays(900, 950).least_s, 60);
}

TEST(Tunnels, AFeedThatFailsBlocksNone) {
  for (const int fails_s : {300, 350, 400}) {
    Tunnel tunnel{kMain};
    for (int start_s = 0; start_s < 900; start_s += 4) tunnel.drive_through(tunnel.free_flow(), start_s, fails_s);
    tunnel.halt(100, 100);
    EXPECT_LT(tunnel.delays(5, 1200).most_s, 30) << fails_s;
  }
}

TEST(Tunnels, NorDoDriversWhoSwitchOffWhileOthersGetThrough) {
  for (const int passer_gap_s : {30, 100}) {
    Tunnel tunnel{kMain};
    for (int start_s = 0; start_s < 1200; start_s += 20) tunnel.vanish(start_s + 5);
    for (int start_s = 0; start_s < 1200; start_s += passer_gap_s) tunnel.drive_through(tunnel.free_flow(), start_s);
    EXPECT_LT(tunnel.delays(5, 1200).most_s, 30) << passer_gap_s;
  }
}

TEST(Tunnels, NorDoCarsThatTurnIntoAGarageBeforeIt) {
  for (const double garage_m : {630, 720, 770}) {
    for (const int gap_s : {40, 60}) {
      Tunnel tunnel{kMain};
      for (const int start_s : {0, 100, 200, 800}) tunnel.drive_through(tunnel.free_flow(), start_s);
      for (int start_s = 0; start_s < 1200; start_s += gap_s)
        tunnel.add({"ABCDE", static_cast<double>(start_s), {{15, (garage_m - 60) / 15}, {6, 10}}});
      tunnel.run_until(1200);
      EXPECT_GT(tunnel.lowest_kmh("FG"), kMain.kmh / 3) << garage_m << " m, gaps of " << gap_s << " s";
    }
  }
}

// Their last fixes do not show them braking, but they vanished also while others got through.
TEST(Tunnels, NorDoCarsThatAreLastHeardAtSpeedBeforeTheGarage) {
  for (const bool is_replaced : {false, true}) {
    Tunnel tunnel{kMain};
    for (const int start_s : {100, 200}) tunnel.drive_through(tunnel.free_flow(), start_s);
    for (int start_s = 5; start_s < 1200; start_s += 40) tunnel.vanish(start_s);
    tunnel.run_until(500);
    if (is_replaced) tunnel.take_over();
    EXPECT_LT(tunnel.delays(505, 1200).most_s, 30) << is_replaced;
  }
}

TEST(Tunnels, ButABlockageShowsBesideSuchAGarage) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1500);
  for (int start_s = 0; start_s < 1200; start_s += 10) tunnel.drive_through(speeds, start_s);
  for (int start_s = 5; start_s < 1200; start_s += 40) tunnel.vanish(start_s);
  EXPECT_GT(tunnel.delays(610, 1200).least_s, 200);
}

TEST(Tunnels, AndAlsoIfTheGarageTakesNearlyAsManyProbes) {
  bool always_shows = true;
  for (int first_s = 0; first_s < 40; first_s += 5) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(1000, 99, 0.0, 300, 1500);
    for (int start_s = 0; start_s < 1200; start_s += 30) tunnel.drive_through(speeds, start_s);
    for (int start_s = first_s; start_s < 1200; start_s += 40) tunnel.vanish(start_s);
    always_shows = always_shows && tunnel.delays(610, 1200).most_s > 200;
  }
  EXPECT_TRUE(always_shows);
}

TEST(Tunnels, AndIfCarsComeAtRandom) {
  for (const auto& [gap_s, garage_gap_s] : {std::pair{15, 40}, {30, 60}}) {
    for (uint64_t seed = 0; seed < 10; ++seed) {
      Random random{seed};
      Tunnel tunnel{kMain};
      const Speeds speeds = tunnel.queue(1000, 99, 0.0, 600, 1800);
      for (int second = 0; second < 1500; ++second) {
        if (random.chance(1.0 / gap_s)) tunnel.drive_through(speeds, second);
        if (random.chance(1.0 / garage_gap_s)) tunnel.vanish(second);
      }
      EXPECT_GT(tunnel.delays(610, 1500).most_s, 200) << gap_s << " s, seed " << seed;
    }
  }
}

TEST(Tunnels, ButRareProbesThatComeAtRandomSeldomBlockIt) {
  constexpr int kSeeds = 20;
  int blocked_s = 0;
  for (uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random{seed};
    Tunnel tunnel{kMain};
    for (int second = 0; second < 2400; ++second) {
      if (random.chance(1.0 / 200)) tunnel.drive_through(tunnel.free_flow(), second);
      if (random.chance(1.0 / 80)) tunnel.vanish(second);
    }
    for (int second = 5; second <= 2400; second += 5) blocked_s += tunnel.delays(second, second).most_s > 30 ? 5 : 0;
  }
  EXPECT_LT(blocked_s, kSeeds * 2400 / 100);
}

// Only some are last heard near the mouth, so few seem to have left while others got through.
TEST(Tunnels, NorDoCarsWhoseFixesAreTooFarApartToShowThemBraking) {
  for (const double every_s : {15, 30}) {
    for (int first_s = 100; first_s < 140; first_s += 5) {
      Tunnel tunnel{kMain};
      for (const int start_s : {40, 240}) tunnel.drive_through(tunnel.free_flow(), start_s);
      tunnel.add_stream({"ABCDE", static_cast<double>(first_s), {{15, 50}, {5, 4}}, every_s}, 22, 40);
      EXPECT_LT(tunnel.delays(5, 1000).most_s, 30) << "a fix every " << every_s << " s, from " << first_s << " s";
    }
  }
}

TEST(Tunnels, ASlowQueueShowsUnderALateFeedUntilItEnds) {
  for (const int late_s : {90, 200, 400}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(830, 370, 2.5, 100, 500);
    for (int start_s = 0; start_s < 900; start_s += 8) tunnel.drive_through(speeds, start_s);
    tunnel.delay_feed(late_s);
    EXPECT_GT(tunnel.delays(320 + late_s, 480 + late_s).least_s, 90) << late_s;
    EXPECT_LT(tunnel.delays(620 + late_s, 800 + late_s).most_s, 30) << late_s;
  }
}

TEST(Tunnels, AYoungQueueOutlastsItsFeed) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(830, 370, 2.5, 100);
  for (int start_s = 0; start_s < 300; start_s += 8) tunnel.drive_through(speeds, start_s, 300);
  ASSERT_GT(tunnel.delays(300, 500).least_s, 90);
  EXPECT_GT(tunnel.delays(505, 850).least_s, 60);
}

// Answers are marked ten minutes after a feed has stopped. Until then they must keep whatever queue they had, as
// nobody has been heard to get through it.
TEST(Tunnels, AnyQueueThatHasShownOutlastsItsFeed) {
  int shown = 0;
  for (uint64_t seed = 0; seed < seed_count(40); ++seed) {
    Random random{seed};
    const Road& road = kRoads[random.below(3)];
    Tunnel tunnel{road, {.block_m = random.uniform(150, 350), .has_tunnel = true}};
    const double since_s = random.uniform(100, 500);
    const Speeds speeds = tunnel.slow_inside(road.m_s() / random.uniform(4, 9), since_s);
    const int fails_s = static_cast<int>(since_s + tunnel.true_delay_s(speeds, since_s) + random.uniform(60, 200));
    const double gap_s = random.uniform(4, 15);
    for (double start_s = 0; start_s < fails_s; start_s += gap_s) tunnel.drive_through(speeds, start_s, fails_s);
    tunnel.run_until(fails_s + 60);
    const double shown_s = tunnel.delay_s();
    if (shown_s < 60 || std::ranges::count(tunnel.estimate().evidence, kJamEvidence) == 0) continue;
    ++shown;
    if (random.chance(0.3)) tunnel.take_over_exactly();
    EXPECT_GT(tunnel.delays(fails_s + 65, fails_s + 590).least_s, shown_s / 3) << "seed " << seed;
  }
  EXPECT_GT(shown, seed_count(40) / 2);
}

// A queue stands for five minutes after its last car, however the fixes of its cars are delivered.
TEST(Tunnels, ABacklogRevivesNoQueue) {
  for (uint64_t seed = 0; seed < seed_count(20); ++seed) {
    Random random{seed};
    const Road& road = kRoads[random.below(3)];
    Tunnel tunnel{road, {.block_m = random.uniform(150, 300), .has_tunnel = true}};
    const Speeds speeds = tunnel.slow_inside(random.uniform(1.5, 2.8), 0);
    const double gap_s = random.uniform(5, 25);
    for (double start_s = 0; start_s < 200; start_s += gap_s) tunnel.drive_through(speeds, start_s);
    const double last_s = tunnel.uploads().rbegin()->first;
    // The backlog comes at once, or is worked off at several times the speed at which it was made.
    const double drained_s = last_s + random.uniform(60, 500);
    const double haste = random.chance(0.5) ? 1e9 : random.uniform(4, 20);
    for (const auto& [second, fix] : std::exchange(tunnel.uploads(), {}))
      tunnel.upload(fix, drained_s - (last_s - second) / haste);
    tunnel.add_stream({"LBA", 0, {{road.m_s()}}}, 500, 4);
    const int over_s = static_cast<int>(last_s) + Spell::kStandsS + 45;
    EXPECT_LT(tunnel.delays(over_s, over_s + 400).most_s, 30) << "seed " << seed;
  }
}

TEST(Tunnels, ASlowQueueOutlastsItsFeed) {
  for (const int gap_s : {10, 25, 50}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(830, 370, 3.0);
    for (int start_s = 0; start_s < 700; start_s += gap_s) tunnel.drive_through(speeds, start_s, 700);
    tunnel.add({"ABCDE", 0, {{0, 1000}}});
    const double lost_s = tunnel.true_delay_s(speeds, 300);
    ASSERT_GT(tunnel.delays(650, 700).least_s, lost_s / 2);
    EXPECT_GT(tunnel.delays(705, 940).least_s, lost_s / 2) << gap_s;
  }
}

TEST(Tunnels, ButIsNoBlockageThoughOtherCarsAreHeard) {
  for (const bool is_replaced : {false, true}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(830, 370, 2.0, 300);
    for (int start_s = 0; start_s < 900; start_s += 10) tunnel.drive_through(speeds, start_s, 900);
    tunnel.add_stream({"LBA", 0, {{15}}}, 400, 4);
    tunnel.run_until(1100);
    if (is_replaced) tunnel.take_over();
    EXPECT_LT(tunnel.delays(1105, 1300).most_s, 1.5 * tunnel.true_delay_s(speeds, 300)) << is_replaced;
    EXPECT_LT(tunnel.delays(1330, 1600).most_s, 30) << is_replaced;
  }
}

TEST(Tunnels, ASlowQueueLastsFromOneRareProbeToTheNextUntilItEnds) {
  for (const int gap_s : {70, 120}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(830, 370, 2.0, 0, 1200);
    for (int start_s = 0; start_s < 1700; start_s += gap_s) tunnel.drive_through(speeds, start_s);
    EXPECT_GT(tunnel.delays(500, 1200).least_s, tunnel.true_delay_s(speeds, 0) / 2) << gap_s;
    EXPECT_LT(tunnel.delays(1280 + gap_s, 1700).most_s, 30) << gap_s;
  }
}

TEST(Tunnels, AndThoughSomeProbesAreInAFasterLane) {
  for (const int faster_gap_s : {40, 60, 100}) {
    Tunnel tunnel{kMain, {.block_m = 300, .has_tunnel = true}};
    const Speeds slower = tunnel.queue(1230, 570, 2.2, 400);
    const Speeds faster = tunnel.queue(1230, 570, 5.5, 400);
    for (int start_s = 0; start_s < 1500; start_s += 15) tunnel.drive_through(slower, start_s);
    for (int start_s = 5; start_s < 1500; start_s += faster_gap_s) tunnel.drive_through(faster, start_s);
    EXPECT_GT(tunnel.delays(900, 1200).least_s, tunnel.true_delay_s(slower, 400) / 2) << faster_gap_s;
    tunnel.take_over();
    EXPECT_GT(tunnel.delays(1205, 1500).least_s, tunnel.true_delay_s(slower, 400) / 2) << faster_gap_s;
  }
}

TEST(Tunnels, TrafficThatIsSlowButNoJamCostsWhatItLoses) {
  for (const double m_s : {5.0, 7.0, 9.0}) {
    Tunnel tunnel{kMain, {.block_m = 400, .has_tunnel = true}};
    const Speeds speeds = tunnel.queue(1630, 770, m_s, 0, 1000);
    for (int start_s = 0; start_s < 1500; start_s += 20) tunnel.drive_through(speeds, start_s);
    const Street::Range delays = tunnel.delays(500, 1000);
    EXPECT_GT(delays.least_s, tunnel.true_delay_s(speeds, 0) / 1.5) << m_s;
    EXPECT_LT(delays.most_s, tunnel.true_delay_s(speeds, 0) * 1.5) << m_s;
    EXPECT_LT(tunnel.delays(1300, 1500).most_s, 20) << m_s;
  }
}

// The least delay that a blockage gets, from five crossings and five minutes after it began.
double least_delay_if_blocked_s(const Layout& layout) {
  Tunnel tunnel{kMain, layout};
  const int crossing_s = static_cast<int>(2 * layout.block_m / kMain.m_s()) / 5 * 5;
  const int since_s = 3 * crossing_s + 300;
  const int shows_s = since_s + 5 * crossing_s + 300;
  const Speeds speeds = tunnel.queue(5.5 * layout.block_m, 99, 0.0, since_s);
  for (int start_s = 0; start_s < shows_s + 300; start_s += 30) tunnel.drive_through(speeds, start_s);
  EXPECT_LT(tunnel.delays(5, since_s).most_s, 30);
  return tunnel.delays(shows_s, shows_s + 300).least_s;
}

TEST(Tunnels, OneThatTakesMinutesToCrossShowsItsBlockage) {
  for (const double block_m : {1000, 2000})
    EXPECT_GT(least_delay_if_blocked_s({.block_m = block_m, .has_tunnel = true}), 400) << block_m;
}

TEST(Tunnels, AndSoDoesOneWithATurnUnderground) {
  EXPECT_GT(least_delay_if_blocked_s({.has_tunnel = true, .has_turn_in_tunnel = true}), 200);
}

TEST(Tunnels, ButNotBecauseItsCarsTakeThatTurn) {
  Tunnel tunnel{kMain, {.block_m = 600, .has_tunnel = true, .has_turn_in_tunnel = true}};
  for (int start_s = 0; start_s < 400; start_s += 20) tunnel.drive_through(tunnel.free_flow(), start_s);
  for (int start_s = 400; start_s < 1500; start_s += 20) {
    tunnel.add(
        {.route = "ABCDEFP", .start_s = 1.0 * start_s, .phases = {{15, 160}, {5}}, .sent = [start_s](double second) {
           return second < start_s + 160 || second > start_s + 285 ? std::optional{second} : std::nullopt;
         }});
  }
  EXPECT_LT(tunnel.delays(5, 1500).most_s, 30);
}

TEST(Tunnels, NorIfTheyAreStillInItWhenTheOwnerChanges) {
  Tunnel tunnel{kMain, {.block_m = 600, .has_tunnel = true, .has_turn_in_tunnel = true}};
  for (int start_s = 0; start_s < 400; start_s += 15) tunnel.drive_through(tunnel.free_flow(), start_s);
  for (int start_s = 7; start_s < 1500; start_s += 15) {
    tunnel.add({.route = "ABCDEFP",
                .start_s = 1.0 * start_s,
                .phases = {{15, 200}, {0.1, 220}, {2}},
                .sent = [start_s](double second) {
                  return second < start_s + 160 || second > start_s + 420 ? std::optional{second} : std::nullopt;
                }});
  }
  tunnel.run_until(850);
  tunnel.take_over();
  EXPECT_LT(tunnel.delays(855, 1500).most_s, 30);
}

TEST(Tunnels, ABlockageShowsBeyondATurnThatOthersTake) {
  Tunnel tunnel{kMain, {.has_tunnel = true, .has_turn_in_tunnel = true}};
  const Speeds speeds = tunnel.queue(1100, 99, 0.0, 300);
  for (int start_s = 0; start_s < 1200; start_s += 20) {
    tunnel.drive_through(speeds, start_s);
    tunnel.add({.route = "ABCDEFP", .start_s = 1.0 * start_s, .phases = {{15}}, .sent = [start_s](double second) {
                  return second < start_s + 54 || second > start_s + 68 ? std::optional{second} : std::nullopt;
                }});
  }
  EXPECT_GT(tunnel.delays(700, 900).least_s, 200);
  tunnel.take_over();
  EXPECT_GT(tunnel.delays(905, 1200).least_s, 200);
}

TEST(Tunnels, ABlockageShowsInOneThatTakesOverFiveMinutesToCross) {
  EXPECT_GT(least_delay_if_blocked_s({.block_m = 2400, .has_tunnel = true}), 400);
}

TEST(Tunnels, AndInOneOfSixKilometres) {
  EXPECT_GT(least_delay_if_blocked_s({.block_m = 3000, .has_tunnel = true}), 400);
}

TEST(Tunnels, ButSlowTrafficInSuchAOneIsNoBlockage) {
  Tunnel tunnel{kMain, {.block_m = 2400, .has_tunnel = true}};
  const Speeds speeds = tunnel.queue(9600, 4800, kMain.m_s() / 2, 1200);
  for (int start_s = 0; start_s < 4000; start_s += 30) tunnel.drive_through(speeds, start_s);
  EXPECT_LT(tunnel.delays(5, 4000).most_s, 1.3 * tunnel.true_delay_s(speeds, 1200));
}

// As where it leads to a car park that the map lacks.
TEST(Tunnels, NorIsOneBlockedThatFewEverLeft) {
  for (const int passers : {0, 2}) {
    Tunnel tunnel{kMain};
    for (int passer = 0; passer < passers; ++passer) tunnel.drive_through(tunnel.free_flow(), 100 * passer);
    for (int start_s = 0; start_s < 1200; start_s += 10) tunnel.vanish(start_s);
    EXPECT_LT(tunnel.delays(5, 1200).most_s, 30) << passers;
  }
}

}  // namespace
}  // namespace kestrel::traffic
