// Cars send no fixes in a tunnel that the map has, from 800 to 1,200 m.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr double kForEverS = 1e9;

class Tunnel : public Street {
 public:
  explicit Tunnel(const Road& road) : Street(road, {.has_tunnel = true}), m_s_(road.m_s()) {}

  // The car is heard again as it comes out, unless its feed has failed by then.
  void drive_through(const Speeds& speeds, double start_s, double fails_s = kForEverS) {
    const double enters_s = start_s + 800 / m_s_;
    const double leaves_s = start_s + 1200 / m_s_ + true_delay_s(speeds, start_s);
    drive(speeds, start_s, {.sent = [=](double second) {
            return (second < enters_s || second > leaves_s) && second < fails_s ? std::optional{second} : std::nullopt;
          }});
  }
  // The driver switches off at its mouth.
  void vanish(double start_s) { drive_through(free_flow(), start_s, start_s + 800 / m_s_); }

 private:
  double m_s_;
};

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

TEST(Tunnels, AFeedThatFailsBlocksNoneInWhichCarsAreSlow) {
  Tunnel tunnel{kMain};
  const Speeds speeds = tunnel.queue(810, 380, 4.0, 300);
  for (int start_s = 0; start_s < 900; start_s += 4) tunnel.drive_through(speeds, start_s, 500);
  EXPECT_LT(tunnel.delays(300, 1200).most_s, 2 * tunnel.true_delay_s(speeds, 300));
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
  test::expect_known_bug("traffic-garage-blocks-free-tunnel", always_shows);
}

TEST(Tunnels, NorDoesAGarageThatFillsOnlyAfterTheLastPasser) {
  Tunnel tunnel{kMain};
  for (const int start_s : {100, 200}) tunnel.drive_through(tunnel.free_flow(), start_s);
  for (int start_s = 205; start_s < 1200; start_s += 40) tunnel.vanish(start_s);
  test::expect_known_bug("traffic-garage-blocks-free-tunnel", tunnel.delays(5, 1200).most_s < 30);
}

TEST(Tunnels, ASlowQueueOutlastsItsFeed) {
  bool always_does = true;
  for (const int gap_s : {10, 25, 50}) {
    Tunnel tunnel{kMain};
    const Speeds speeds = tunnel.queue(830, 370, 3.0);
    for (int start_s = 0; start_s < 700; start_s += gap_s) tunnel.drive_through(speeds, start_s, 700);
    tunnel.add({"ABCDE", 0, {{0, 1000}}});
    const double lost_s = tunnel.true_delay_s(speeds, 300);
    ASSERT_GT(tunnel.delays(650, 700).least_s, lost_s / 2);
    const double least_s = tunnel.delays(705, 940).least_s;
    always_does = always_does && least_s > lost_s / 2;
  }
  test::expect_known_bug("traffic-lost-feed-clears-tunnel-queue", always_does);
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
