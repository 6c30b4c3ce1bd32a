// The election of the leader, and placement through its faults. All times are simulated.
#include <gtest/gtest.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "cluster/status_text.h"

namespace kestrel::cluster {
namespace {

using simulation::Machine;

class Takeover : public testing::Test {
 protected:
  Takeover() {
    cluster_.world.run_for(60s);
    cluster_.moves = 0;
  }

  bool is_replaced(const Machine& old) {
    return cluster_.world.run_until([&] { return &cluster_.controller() != &old; }, 3s);
  }
  bool stays_whole(Duration duration) {
    return !cluster_.world.run_until([&] { return !cluster_.is_whole(); }, duration);
  }

  SimulatedCluster cluster_{1, {}};
};

TEST_F(Takeover, MovesNothing) {
  Machine& old = cluster_.controller();
  old.cut_power();
  EXPECT_TRUE(is_replaced(old));
  EXPECT_TRUE(stays_whole(30s));
  EXPECT_EQ(cluster_.moves, 0);
}

TEST_F(Takeover, ReplacesAQueryNodeThatDiedWithTheController) {
  cluster_.controller().cut_power();
  cluster_.machine("query-4").cut_power();
  EXPECT_TRUE(cluster_.world.run_until([&] { return cluster_.is_whole(); }, 7s));
}

TEST_F(Takeover, APausedControllerGivesWayWhenItWakes) {
  Machine& old = cluster_.controller();
  old.pause();
  EXPECT_TRUE(is_replaced(old));
  old.resume();
  EXPECT_TRUE(stays_whole(30s));
  EXPECT_NE(&cluster_.controller(), &old);
  EXPECT_EQ(cluster_.moves, 0);
}

TEST_F(Takeover, IngestNodesThatAreCutOffInTurnUpsetNothing) {
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) {
    cluster_.cut_off({&cluster_.machine(name)});
    EXPECT_TRUE(stays_whole(20s)) << name;
    cluster_.world.network().mend_all();
    EXPECT_TRUE(stays_whole(5s)) << name;
  }
  EXPECT_EQ(cluster_.moves, 0);
}

TEST_F(Takeover, ANodeThatCannotReachTheControllerIsHeardThroughOthers) {
  cluster_.world.network().cut(cluster_.machine("query-2"), cluster_.controller());
  EXPECT_TRUE(stays_whole(31s));
  EXPECT_EQ(cluster_.moves, 0);
  EXPECT_EQ(cluster_.view_of("query-2")->servable_snapshot(), cluster_.newest_snapshot());
}

TEST_F(Takeover, NodesLeaveALeaderThatIsCutFromItsPeers) {
  Machine& old = cluster_.controller();
  for (Machine* peer : std::span{cluster_.machines()}.first(3)) {
    cluster_.world.network().cut(old, *peer);
    cluster_.world.network().cut(*peer, old);
  }
  // The peers pass calls on by their views, which must never lack the query nodes.
  const auto has_bare_view = [&](const char* name) { return cluster_.view_of(name)->replicas(RegionId{0}).empty(); };
  const auto any_has = [&] {
    return std::ranges::any_of(std::array{"ingest-0", "ingest-1", "ingest-2"}, has_bare_view);
  };
  EXPECT_FALSE(cluster_.world.run_until(any_has, 3s));
  EXPECT_NE(&cluster_.controller(), &old);
  EXPECT_FALSE(cluster_.world.run_until(any_has, 30s));
  cluster_.world.network().mend_all();
  EXPECT_TRUE(stays_whole(10s));
  EXPECT_EQ(cluster_.moves, 0);
}

TEST_F(Takeover, ALeaderThatCannotPublishOrIsStoppingIsReplaced) {
  cluster_.conditions[cluster_.call("query-0", kStatus, {}).value().controller()].problem = "its disk is failing";
  EXPECT_TRUE(is_replaced(cluster_.controller()));
  cluster_.conditions[cluster_.call("query-0", kStatus, {}).value().controller()].stopping = true;
  EXPECT_TRUE(is_replaced(cluster_.controller()));
  const uint64_t term = cluster_.view().term();
  EXPECT_TRUE(stays_whole(30s));
  EXPECT_EQ(cluster_.view().term(), term);
}

TEST_F(Takeover, LeadersThatCommitNothingAreReplacedInTurnAndEachGetsLonger) {
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) cluster_.conditions[name].staging = 1h;
  std::set<const Machine*> tried;
  for (const Duration patience : {9500ms, 19000ms, 28500ms}) {
    const Machine& old = cluster_.controller();
    tried.insert(&old);
    EXPECT_FALSE(cluster_.world.run_until([&] { return &cluster_.controller() != &old; }, patience - 1s));
    EXPECT_TRUE(is_replaced(old));
  }
  EXPECT_EQ(tried.size(), 3);
}

TEST_F(Takeover, OneIngestNodeGoesOnPlacing) {
  for (int i = 0; i < 2; ++i) {
    Machine& old = cluster_.controller();
    old.cut_power();
    EXPECT_TRUE(is_replaced(old));
  }
  cluster_.machine("query-4").cut_power();
  EXPECT_TRUE(cluster_.world.run_until([&] { return cluster_.is_whole(); }, 4s));
}

TEST_F(Takeover, TheLastViewStandsWithNoIngestNodeAtAll) {
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) cluster_.machine(name).kill();
  EXPECT_TRUE(stays_whole(60s));
  EXPECT_TRUE(cluster_.call("query-5", kGetView, {}).value().has_layout());
  cluster_.machine("ingest-2").start();
  EXPECT_TRUE(stays_whole(11s));
  EXPECT_EQ(cluster_.view().servable_snapshot(), cluster_.newest_snapshot());
}

TEST(Election, NodesThatEachListThemselvesFirstChooseOneLeader) {
  SimulatedCluster cluster{1, {.self_first = true}};
  cluster.world.run_for(10s);
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) {
    EXPECT_EQ(cluster.call(name, kStatus, {}).value().controller(), cluster.call("query-0", kStatus, {})->controller());
  }
}

TEST(Election, ALeaderIsReplacedWithinThreeSecondsThoughAnotherNodeDiesWithIt) {
  Duration longest{};
  for (const uint64_t seed : simulation::seeds(20)) {
    SimulatedCluster cluster{seed, {.ingest = 5, .query = 3, .regions = 2}};
    cluster.world.run_for(cluster.world.between(10s, 11s));
    Machine& old = cluster.controller();
    const Instant lost = cluster.world.now();
    for (Machine* machine : {&old, cluster.machines()[seed % 5]})
      seed % 2 == 0 ? machine->pause() : machine->cut_power();
    const auto is_replaced = [&] { return cluster.view_of("query-0")->controller() != old.url(); };
    EXPECT_TRUE(cluster.world.run_until(is_replaced, 3s)) << "seed " << seed;
    longest = std::max(longest, cluster.world.now() - lost);
  }
  fmt::print("the slowest takeover took {} ms\n", to_ms(longest));
}

void inject_fault(SimulatedCluster& cluster) {
  Random& random = cluster.world.random();
  const auto any = [&] { return cluster.machines()[random.below(random.chance(0.5) ? 3 : cluster.machines().size())]; };
  const std::vector<std::function<void()>> faults = {
      [&] { any()->kill(); },
      [&] { any()->cut_power(); },
      [&] { any()->pause(); },
      [&] { any()->start(); },
      [&] { any()->start(); },
      [&] { any()->resume(); },
      [&] { any()->step_calendar(cluster.world.between(0s, 48h) - 24h); },
      [&] { cluster.cut_off({any(), any(), any()}); },
      [&] {
        Machine* from = any();
        cluster.world.network().cut(*from, *any());
      },
      [&] { cluster.world.network().mend_all(); },
      [&] { cluster.world.network().set_weather({.lost = random.uniform(0, 0.2), .straggling = 0.05}); },
      [&] { cluster.offer_load(random.uniform(), 0.5, RegionId{random.below(10)}); },
  };
  faults[random.below(faults.size())]();
}

// Heals all but one ingest node. Returns the run's trace.
uint64_t run_with_random_faults(uint64_t seed) {
  SimulatedCluster cluster{seed, {.regions = 10}};
  simulation::World& world = cluster.world;
  for (int i = 0; i < 40; ++i) {
    world.run_for(world.between(0s, 4s));
    inject_fault(cluster);
  }
  world.network().mend_all();
  world.network().set_weather({});
  for (Machine* machine : cluster.machines()) {
    machine->start();
    machine->resume();
  }
  cluster.machine(fmt::format("ingest-{}", seed % 3)).cut_power();

  // Balancing may be handing a region over at any one instant, but never for longer than a new owner needs to start.
  constexpr Duration kHandOver = 1250ms;
  const Instant deadline = world.now() + 21s - world.now().time_since_epoch() % SimulatedCluster::kSnapshotPeriod;
  world.run_for(deadline - kHandOver - world.now());
  EXPECT_TRUE(world.run_until([&] { return cluster.is_whole(); }, kHandOver)) << "seed " << seed;
  world.run_for(deadline - world.now());
  EXPECT_TRUE(cluster.is_whole(SimulatedCluster::Owners::kMayBeStarting))
      << "seed " << seed << "\n"
      << status_text(cluster.call("query-0", kStatus, {}).value(), 10);
  for (const pb::Node& node : cluster.view().nodes()) {
    EXPECT_EQ(cluster.view_of(node.name())->term(), cluster.view().term()) << "seed " << seed;
    EXPECT_EQ(cluster.view_of(node.name())->servable_snapshot(), cluster.newest_snapshot()) << "seed " << seed;
  }
  EXPECT_EQ(cluster.view().nodes().size(), 2 + 2 + 8) << "seed " << seed;
  EXPECT_TRUE(world.run_until([&] { return cluster.is_whole(); }, kHandOver)) << "seed " << seed;
  return world.trace();
}

// From the leader's last commit, after which it rests for so long and is then stuck.
Duration time_to_replace_a_leader(Duration rest) {
  SimulatedCluster cluster{1, {.regions = 10}};
  simulation::World& world = cluster.world;
  const Duration since_commit = (world.now() + timers::kLease - Conditions{}.staging).time_since_epoch();
  world.run_for(30s - since_commit % SimulatedCluster::kSnapshotPeriod);
  const Instant start = cluster.commits_until = world.now();
  cluster.rests_until = start + rest;
  const uint64_t stuck_term = cluster.term;
  world.run_until([&] { return cluster.term > stuck_term; }, 1min);
  return world.now() - start;
}

TEST(Controller, AStuckLeaderIsReplacedInTimeHoweverLongItHasRested) {
  for (const Duration rest : {0s, 3s, 6s, 10s, 15s, 60s}) {
    const Duration took = time_to_replace_a_leader(rest);
    EXPECT_LE(to_ms(took), to_ms(std::min(rest + timers::kStuckLeaderReplacedWithin, timers::kRecoveredWithin)));
    // The round that follows a rest has time to wait for seals.
    const Duration longest_round = timers::seal_patience(timers::kSnapshotPeriod) + 1s;
    EXPECT_GE(to_ms(took), to_ms(std::min(rest, timers::kMaxSnapshotPeriod) + longest_round));
  }
}

TEST(Controller, AllAgreeAgainAfterRandomFaults) {
  for (const uint64_t seed : simulation::seeds(30)) run_with_random_faults(seed);
}

TEST(Controller, OneSeedGivesOneRun) { EXPECT_EQ(run_with_random_faults(7), run_with_random_faults(7)); }

}  // namespace
}  // namespace kestrel::cluster
