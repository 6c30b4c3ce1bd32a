// Pairs of worlds whose probes send the very same fixes, though most cars are free in one and held up in the other. No
// estimator can answer both, so each test holds it to the safer answer.
#include <gtest/gtest.h>

#include <algorithm>

#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

constexpr int kUntilS = 1200;

// A road with all of its cars, of which only the probes are heard.
class World : public Street {
 public:
  explicit World(const Layout& layout = {}) : Street(kMain, layout) {}

  void add_cars(const Speeds& speeds, int from_s, int until_s, int gap_s) {
    for (int start_s = from_s; start_s < until_s; start_s += gap_s) losses_s_.push_back(true_delay_s(speeds, start_s));
  }
  void add_probes(const Speeds& speeds, int from_s, int until_s, int gap_s, double heard_s = kUntilS) {
    add_cars(speeds, from_s, until_s, gap_s);
    for (int start_s = from_s; start_s < until_s; start_s += gap_s) drive(speeds, start_s, {}, start_s + heard_s);
  }
  // Five probes stop for good, one behind the other.
  void add_line() {
    for (int place = 0; place < 5; ++place) add_probes(stops_at(1100 - 8 * place), 130 + 2 * place, 131 + 2 * place, 1);
  }
  Speeds stops_at(double at_m) const { return queue(at_m, 99, 0.0); }

  double median_loss_s() {
    std::ranges::sort(losses_s_);
    return losses_s_[losses_s_.size() / 2];
  }

 private:
  std::vector<double> losses_s_;
};

// Gives the delays that both worlds get from a time on.
Street::Range delays_of_twins(World& jammed, World& free, int from_s) {
  EXPECT_GT(jammed.median_loss_s(), 150);
  EXPECT_LT(free.median_loss_s(), 1);
  EXPECT_FALSE(jammed.uploads().empty());
  EXPECT_TRUE(jammed.uploads() == free.uploads());
  return jammed.delays(from_s, kUntilS);
}

// A standstill must show within two minutes, and two probes that pass put a false one right.
TEST(Twins, ALineThatNoProbePassesIsABlockedRoadAndNotAKerb) {
  World blocked;
  World kerb;
  for (World* world : {&blocked, &kerb}) world->add_line();
  blocked.add_cars(blocked.stops_at(1060), 140, kUntilS, 30);
  kerb.add_cars(kerb.free_flow(), 140, kUntilS, 30);
  EXPECT_GT(delays_of_twins(blocked, kerb, 330).least_s, 200);
}

// A false jam keeps away the probes that would disprove it. A missed one sends them in, and they bring it back.
TEST(Twins, AShortLineThatTwoProbesPassedIsAKerbAndNotABlockedRoad) {
  World blocked;
  World kerb;
  for (World* world : {&blocked, &kerb}) {
    world->add_line();
    world->add_probes(world->free_flow(), 320, 340, 10);
  }
  blocked.add_cars(blocked.stops_at(1060), 140, kUntilS, 30);
  kerb.add_cars(kerb.free_flow(), 140, kUntilS, 30);
  EXPECT_LT(delays_of_twins(blocked, kerb, 480).most_s, 30);
}

// In one world the passers are taxis in a bus lane. In the other the slow cars are taxis in a kerb lane.
Street::Range delays_beside_passers(int passer_gap_s) {
  World bus_lane;
  World kerb_lane;
  const Speeds creeps = bus_lane.queue(1050, 120, 0.6);
  for (World* world : {&bus_lane, &kerb_lane}) {
    world->add_probes(creeps, 0, kUntilS, 15);
    world->add_probes(world->free_flow(), 0, kUntilS, passer_gap_s);
  }
  bus_lane.add_cars(creeps, 0, kUntilS, 8);
  kerb_lane.add_cars(kerb_lane.free_flow(), 0, kUntilS, 8);
  return delays_of_twins(bus_lane, kerb_lane, 420);
}

// Six of seven probes lose that time.
TEST(Twins, ACreepThatIsSeldomPassedIsAQueueAndNotAKerbLane) { EXPECT_GT(delays_beside_passers(90).least_s, 100); }

// The fleet's own cars keep finding a way past.
TEST(Twins, ACreepThatIsOftenPassedIsAKerbLaneAndNotAQueue) { EXPECT_LT(delays_beside_passers(45).most_s, 30); }

// Every garage and every depot would else be a standstill.
TEST(Twins, CarsThatFallSilentWhereTheMapHasNoTunnelAreNoJam) {
  World tunnel;
  World garage;
  constexpr double kHeardS = 55;
  tunnel.add_probes(tunnel.stops_at(1000), 0, kUntilS, 15, kHeardS);
  garage.add_probes(garage.free_flow(), 0, kUntilS, 15, kHeardS);
  EXPECT_LT(delays_of_twins(tunnel, garage, 5).most_s, 30);
}

// A blockage takes one mishap. The other world takes two changes at once: the fleet leaves the tunnel, and takes to a
// garage.
TEST(Twins, AFlowThatStopsComingOutOfATunnelIsBlockedAndNotInAGarage) {
  World blocked{{.has_tunnel = true}};
  World garage{{.has_tunnel = true}};
  constexpr double kHeardS = 53;
  for (World* world : {&blocked, &garage}) world->add_probes(world->free_flow(), 0, 400, 40);
  blocked.add_probes(blocked.stops_at(1000), 400, kUntilS, 40, kHeardS);
  garage.add_probes(garage.free_flow(), 400, kUntilS, 40, kHeardS);
  EXPECT_GT(delays_of_twins(blocked, garage, 850).least_s, 200);
}

}  // namespace
}  // namespace kestrel::traffic
