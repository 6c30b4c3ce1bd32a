// Random faults, several at once. History checks every snapshot that any node hears of.
#include <gtest/gtest.h>

#include "ingest/operator.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

Machine& any_of(simulation::World& world, const std::vector<Machine*>& machines) {
  return *machines[world.random().below(machines.size())];
}

void strike(SimulatedCluster& cluster) {
  simulation::World& world = cluster.world;
  const bool at_ingest = world.random().chance(0.6);
  Machine& victim = any_of(world, at_ingest ? cluster.ingest : cluster.traffic);
  const Duration lasting = world.between(100ms, world.random().chance(0.8) ? 15s : 70s);
  switch (world.random().below(7)) {
    case 0:
      world.random().chance(0.5) ? victim.kill() : victim.cut_power();
      return world.after(lasting, [&victim] { victim.start(); });
    case 1:
      victim.pause();
      return world.after(lasting, [&victim] { victim.resume(); });
    case 2:
      cluster.query->pause();
      return world.after(lasting, [&cluster] { cluster.query->resume(); });
    case 3: {
      Machine& other = any_of(world, cluster.ingest);
      Machine* from = &victim;
      Machine* to = &other;
      if (world.random().chance(0.5)) std::swap(from, to);
      world.network().cut(*from, *to);
      return world.after(lasting, [&world, from, to] { world.network().mend(*from, *to); });
    }
    case 4:
      return cluster.disks[world.random().below(cluster.disks.size())].stall(lasting / 4);
    case 5:
      // One ingest node's calendar may be wrong, and any traffic node's.
      return (at_ingest ? *cluster.ingest[0] : victim).step_calendar(world.between(-2h, 2h));
    default:
      return cluster.assign(world.random().chance(0.3) ? cluster.traffic
                                                       : std::vector{&any_of(world, cluster.traffic)});
  }
}

// Returns the run's trace.
uint64_t run_chaos(uint64_t seed) {
  SimulatedCluster cluster{seed, seed % 3 == 0 ? size_t{5} : size_t{3}};
  simulation::World& world = cluster.world;
  world.network().set_weather({.most_delay = 5ms, .lost = 0.002, .straggling = 0.002});
  for (const Instant end = world.now() + 3min; world.now() < end; world.run_for(world.between(0s, 8s))) strike(cluster);
  world.run_for(70s);

  // All has healed. Now a minority of ingest nodes fails for good, with every traffic node and the controller.
  world.network().set_weather({});
  world.run_for(world.between(5s, 10s));
  const size_t first_victim = world.random().below(cluster.ingest.size());
  for (size_t i = 0; i < cluster.ingest.size() / 2; ++i) {
    cluster.ingest[(first_victim + i) % cluster.ingest.size()]->cut_power();
  }
  for (Machine* machine : cluster.traffic) machine->pause();
  const Instant start = world.now();
  const size_t acknowledged = cluster.history.acknowledged();
  world.run_for(90s);

  EXPECT_GT(cluster.history.acknowledged(), acknowledged + 30);
  EXPECT_LT(to_seconds(cluster.longest_wait(start)), 60);
  EXPECT_EQ(cluster.degraded_reason(), "");
  EXPECT_GT(cluster.speed(SimulatedCluster::street(3)).kmh(), 25);
  world.note(cluster.newest()->id());
  return world.trace();
}

TEST(Chaos, ThePromisesHoldAndAMajorityAloneMakesProgress) {
  for (const uint64_t seed : simulation::seeds(12)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    run_chaos(seed);
  }
}

// May fail, as the faults allow.
bool order_map(SimulatedCluster& cluster, const map::Map& wanted) {
  snapshot::pb::OrderMapRequest request;
  &wanted == &SimulatedCluster::map() ? request.set_roll_back(true) : request.set_switch_to(wanted.id());
  return cluster.call(any_of(cluster.world, cluster.ingest), snapshot::kOrderMap, request).has_value();
}

// Returns how many switches the query node saw.
int run_chaos_with_switches(uint64_t seed) {
  SimulatedCluster cluster{seed, seed % 3 == 0 ? size_t{5} : size_t{3}};
  simulation::World& world = cluster.world;
  const std::array maps{&SimulatedCluster::map(), &SimulatedCluster::next_map()};
  world.run_for(10s);
  snapshot::pb::OrderMapRequest stage;
  stage.set_stage(maps[1]->id());
  value_or_fail(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, stage));

  world.network().set_weather({.most_delay = 5ms, .lost = 0.002, .straggling = 0.002});
  int switches = 0;
  const map::Map* served = maps[0];
  for (const Instant end = world.now() + 5min; world.now() < end; world.run_for(world.between(0s, 12s))) {
    strike(cluster);
    switches += std::exchange(served, &cluster.newest_map()) != &cluster.newest_map();
    cluster.place_both_maps(world.random().chance(0.9));
    if (world.random().chance(0.6)) order_map(cluster, *maps[(served == maps[0]) == world.random().chance(0.9)]);
  }
  world.network().set_weather({});
  world.run_for(90s);

  const Instant start = world.now();
  const map::Map& last = *maps[&cluster.newest_map() == maps[0]];
  EXPECT_TRUE(order_map(cluster, last));
  cluster.place_both_maps(true);
  world.run_for(1min);
  EXPECT_EQ(cluster.newest_map().id(), last.id());
  EXPECT_LT(to_seconds(cluster.longest_wait(start)), 20);
  EXPECT_EQ(cluster.degraded_reason(), "");
  EXPECT_GT(cluster.speed(SimulatedCluster::street(3, last)).kmh(), 25);
  return switches;
}

TEST(Chaos, ThePromisesHoldWhileTheMapIsSwitchedToAndFro) {
  const std::vector<uint64_t> seeds = simulation::seeds(8);
  size_t switches = 0;
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    switches += run_chaos_with_switches(seed);
  }
  EXPECT_GE(switches, seeds.size());
}

// Every ingest node loses power. The first comes back with its clock far off, and a minority comes back late.
void strike_clock_with_nodes_away(SimulatedCluster& cluster) {
  simulation::World& world = cluster.world;
  for (Machine* machine : cluster.ingest) machine->cut_power();
  cluster.ingest[0]->step_calendar(world.between(-72h, 72h));
  for (size_t node = 0; node < cluster.ingest.size(); ++node) {
    const Duration away = world.between(0s, node > cluster.ingest.size() / 2 ? 60s : 2s);
    world.after(away, [machine = cluster.ingest[node]] { machine->start(); });
  }
}

TEST(Chaos, TheLastAcknowledgedOrderWins) {
  for (const uint64_t seed : simulation::seeds(5)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    SimulatedCluster cluster{seed, seed % 3 == 0 ? size_t{5} : size_t{3}};
    simulation::World& world = cluster.world;
    Operator operator_{cluster};
    world.network().set_weather({.most_delay = 5ms, .lost = 0.002, .straggling = 0.002});
    for (const Instant end = world.now() + 8min; world.now() < end; world.run_for(world.between(0s, 20s))) {
      world.random().chance(0.05) ? strike_clock_with_nodes_away(cluster) : strike(cluster);
      for (size_t orders = world.random().below(4); orders > 0; --orders) operator_.give_an_order();
      operator_.check_newest_snapshot();
    }
    world.network().set_weather({});
    world.run_for(Operator::kLatestCopy + 30s);
    operator_.check_that_all_has_arrived();
  }
}

TEST(Chaos, OneSeedGivesOneRun) { EXPECT_EQ(run_chaos(1), run_chaos(1)); }

}  // namespace
}  // namespace kestrel::ingest
