// Nodes that come back get the regions that they had, and the others load no more than they must.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

constexpr int kNodes = 9;
constexpr uint32_t kRegionSegments = 4'000'000;
constexpr uint64_t kMapSegments = uint64_t{30} * kRegionSegments;
// With these limits it takes three nodes to hold the map, or only two.
constexpr uint64_t kRoomOfThree = 56'000'000;
constexpr uint64_t kRoomOfTwo = 84'000'000;

std::string name(int node) { return fmt::format("query-{}", node); }

uint64_t segments_of(const std::vector<RegionId>& regions) { return regions.size() * kRegionSegments; }

// A platform's query nodes, with few calls.
class Platform : public SimulatedCluster {
 public:
  Platform(uint64_t seed, uint64_t max_segments, const std::string& zones, int nodes = kNodes)
      : SimulatedCluster(seed, {.traffic = 3,
                                .query = nodes,
                                .regions = 30,
                                .max_segments = max_segments,
                                .largest_metro = UINT32_MAX,
                                .largest_region = kRegionSegments,
                                .zones = zones,
                                .loading_a_segment = 300ns}),
        nodes(nodes) {
    offer_load(0.05);
    world.run_for(30s);
    loaded_segments = fetched_segments = 0;
  }

  std::vector<std::vector<RegionId>> holdings() const {
    std::vector<std::vector<RegionId>> all(nodes);
    for (int node = 0; node < nodes; ++node) all[node] = view().regions_of(name(node));
    return all;
  }
  std::vector<TeamId> teams() const {
    std::vector<TeamId> all(nodes);
    for (int node = 0; node < nodes; ++node) all[node] = view().find(name(node))->team();
    return all;
  }
  bool serves_all(int node) const {
    return replicas_on(name(node)) > 0 && replicas_on(name(node)) == view().regions_of(name(node)).size();
  }
  // Whether some region of the node has all its other replicas in one zone.
  bool is_needed_for_zones(int node) const {
    return std::ranges::any_of(view().regions_of(name(node)), [&](RegionId region) {
      std::set<std::string> zones;
      for (const NodeIndex index : view().replicas(region)) {
        if (view().node(index).name() != name(node)) zones.insert(view().node(index).zone());
      }
      return zones.size() < 2 && !zones.contains("");
    });
  }
  size_t fewest_replicas() const {
    size_t fewest = SIZE_MAX;
    for (const auto& region : view().layout().regions()) fewest = std::min<size_t>(fewest, region.replicas_size());
    return fewest;
  }

  // As a node does on SIGTERM.
  void stop(int node) {
    conditions[name(node)].stopping = true;
    world.run_for(10s);
    world.run_until([&] { return replicas_on(name(node)) == 0; }, 40s);
    machine(name(node)).kill();
    conditions[name(node)].stopping = false;
  }
  void start(int node) {
    machine(name(node)).start();
    world.run_for(2s);
    world.run_until([&] { return serves_all(node); }, 1min);
  }
  // It comes back with an empty disk, when the leader has forgotten what it had.
  void lose_for_good(int node) {
    machine(name(node)).kill();
    conditions[name(node)].share = {};
    world.run_for(11min);
    start(node);
    world.run_for(20s);
    loaded_segments = fetched_segments = 0;
  }

  const int nodes;
};

// Its teams are of any size. It has room for three copies of the map even without the nodes that are `to_lose`.
Platform random_platform(Random& random, int nodes, int to_lose) {
  const double share = random.uniform(std::min(1.0, 3.5 / (nodes - to_lose)), 1.1);
  const std::string zones = random.chance(0.5) ? "abc" : "";
  return {random.below(1000), static_cast<uint64_t>(share * kMapSegments), zones, nodes};
}

TEST(Restarts, InAClusterOfAnySizeNoOtherNodeLoadsAnythingAndTheTeamsStay) {
  for (const uint64_t seed : simulation::seeds(2)) {
    Random random{seed};
    for (int nodes = 3; nodes <= 16; ++nodes) {
      Platform cluster = random_platform(random, nodes, 0);
      cluster.world.run_for(30s);
      const auto holdings = cluster.holdings();
      const auto teams = cluster.teams();
      for (int restarts = 0; restarts < 3; ++restarts) {
        const int node = static_cast<int>(random.below(nodes));
        if (cluster.is_needed_for_zones(node)) continue;
        SCOPED_TRACE(fmt::format("seed {}, node {} of {}, zone '{}', room {}", seed, node, nodes,
                                 cluster.view().find(name(node))->zone(),
                                 cluster.view().find(name(node))->max_segments()));
        cluster.loaded_segments = 0;
        cluster.stop(node);
        cluster.world.run_for(random.below(3) * 10s);
        cluster.start(node);
        cluster.world.run_for(5s);
        EXPECT_EQ(cluster.loaded_segments, segments_of(holdings[node]));
        EXPECT_EQ(cluster.teams(), teams);
        ASSERT_EQ(cluster.holdings(), holdings);
      }
      EXPECT_EQ(cluster.misrouted, 0);
    }
  }
}

TEST(Restarts, ADrainLeavesThreeReplicasThoughAnotherNodeIsAwaited) {
  for (const uint64_t seed : simulation::seeds(2)) {
    Random random{seed};
    for (int nodes = 6; nodes <= 14; ++nodes) {
      Platform cluster = random_platform(random, nodes, 2);
      const int stopped = static_cast<int>(random.below(nodes));
      const std::string drained = name(static_cast<int>((stopped + 1 + random.below(nodes - 1)) % nodes));
      SCOPED_TRACE(fmt::format("seed {}, {} nodes, {} stops, {} drains", seed, nodes, stopped, drained));
      cluster.stop(stopped);
      const std::vector<RegionId> regions = cluster.view().regions_of(drained);
      pb::DrainRequest request;
      request.set_node(drained);
      ASSERT_TRUE(cluster.call("ingest-0", kDrain, request));
      const auto is_short = [&](RegionId region) {
        return !cluster.view().is_replica(drained, region) && cluster.view().replicas(region).size() < 3;
      };
      EXPECT_FALSE(cluster.world.run_until([&] { return std::ranges::any_of(regions, is_short); }, 45s));
      EXPECT_THAT(cluster.view().regions_of(drained), testing::IsEmpty());
    }
  }
}

TEST(Restarts, AClusterOfAnySizeIsSoonWholeIfItLosesANodeWhileAnotherIsAwaitedOrThatOneStaysAway) {
  for (const uint64_t seed : simulation::seeds(1)) {
    Random random{seed};
    for (int nodes = 6; nodes <= 14; ++nodes) {
      Platform cluster = random_platform(random, nodes, 2);
      const int stopped = static_cast<int>(random.below(nodes));
      const std::string lost = name(static_cast<int>((stopped + 1 + random.below(nodes - 1)) % nodes));
      SCOPED_TRACE(fmt::format("seed {}, {} nodes, {} stops, {} is lost", seed, nodes, stopped, lost));
      cluster.stop(stopped);
      const std::vector<RegionId> regions = cluster.view().regions_of(lost);
      cluster.machine(lost).kill();
      cluster.world.run_for(35s);
      for (const RegionId region : regions) EXPECT_GE(cluster.view().replicas(region).size(), 2);
      cluster.world.run_for(50s);
      EXPECT_TRUE(cluster.is_whole());
    }
  }
}

TEST(Restarts, ARollingRestartLoadsEachNodesOwnRegionsOnceAndNothingElse) {
  for (const uint64_t seed : simulation::seeds(1)) {
    for (const auto& [room, zones] : {std::pair{kRoomOfThree, "abc"}, {kRoomOfTwo, "abc"}, {kRoomOfTwo, ""}}) {
      SCOPED_TRACE(fmt::format("seed {}, room {}, zones '{}'", seed, room, zones));
      Platform cluster{seed, room, zones};
      const auto before = cluster.holdings();
      for (int node = 0; node < kNodes; ++node) {
        cluster.stop(node);
        EXPECT_EQ(cluster.replicas_on(name(node)), 0);
        EXPECT_EQ(cluster.fewest_replicas(), 2);
        // Some are back before the leader has missed them.
        cluster.world.run_for(node % 3 * 10s);
        cluster.start(node);
      }
      EXPECT_EQ(cluster.holdings(), before);
      EXPECT_EQ(cluster.loaded_segments, 3 * kMapSegments);
      EXPECT_EQ(cluster.misrouted, 0);
    }
  }
}

TEST(Restarts, AfterAPowerCutOfAllEachNodeLoadsWhatItHadInWhateverOrderTheyCome) {
  for (const uint64_t seed : simulation::seeds(4)) {
    SCOPED_TRACE(seed);
    Platform cluster{seed, seed % 2 == 0 ? kRoomOfTwo : kRoomOfThree, "abc"};
    // The nodes then hold other regions than a new cluster's would.
    cluster.lose_for_good(static_cast<int>(seed % kNodes));
    const auto before = cluster.holdings();
    std::vector<simulation::Machine*> machines = cluster.machines();
    for (simulation::Machine* machine : machines) machine->cut_power();
    Random random{seed};
    for (size_t i = 1; i < machines.size(); ++i) std::swap(machines[i], machines[random.below(i + 1)]);
    for (simulation::Machine* machine : machines) {
      machine->start();
      cluster.world.run_for(random.below(1000) * 1ms);
    }
    cluster.world.run_for(30s);
    EXPECT_TRUE(cluster.is_whole(SimulatedCluster::Owners::kMayBeStarting));
    EXPECT_EQ(cluster.holdings(), before);
    EXPECT_EQ(cluster.fetched_segments, 0);
  }
}

TEST(Restarts, ThoseThatStoodInForANodeOrAZoneLetGoOnceItServesAgain) {
  for (const std::vector<int>& lost : {std::vector{4}, {0, 3, 6}, {1, 4, 7}}) {
    Platform cluster{simulation::seeds(1).front(), kRoomOfTwo, "abc"};
    const auto before = cluster.holdings();
    std::vector<simulation::Machine*> machines;
    std::ranges::transform(lost, std::back_inserter(machines), [&](int node) { return &cluster.machine(name(node)); });
    if (lost.size() > 1) machines.push_back(&cluster.machine(fmt::format("ingest-{}", lost.front())));
    for (simulation::Machine* machine : machines) machine->cut_power();
    cluster.world.run_for(40s);
    ASSERT_TRUE(cluster.is_whole());
    cluster.fetched_segments = 0;
    for (simulation::Machine* machine : machines) machine->start();
    EXPECT_FALSE(cluster.world.run_until([&] { return cluster.fewest_replicas() < 3; }, 30s));
    for (const int node : lost) EXPECT_EQ(cluster.holdings()[node], before[node]);
    for (const auto& region : cluster.view().layout().regions()) EXPECT_EQ(region.holders_size(), 3);
    EXPECT_EQ(cluster.fetched_segments, 0);
    EXPECT_EQ(cluster.misrouted, 0);
  }
}

TEST(Restarts, ANodeThatHasStoppedIsReplacedAfterAMinute) {
  Platform cluster{simulation::seeds(1).front(), kRoomOfTwo, "abc"};
  cluster.stop(4);
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.loaded_segments > 0; }, 45s));
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 20s));
}

TEST(Restarts, ANodeThatHasStoppedIsReplacedAtOnceByANewOne) {
  Platform cluster{simulation::seeds(1).front(), kRoomOfTwo, "abc"};
  cluster.stop(4);
  cluster.add_node(pb::QUERY, 4 + kNodes);
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 20s));
}

TEST(Restarts, NoNodeIsAwaitedForARegionThatLosesASecondReplica) {
  for (const bool is_killed : {false, true}) {
    Platform cluster{simulation::seeds(1).front(), kRoomOfTwo, "abc"};
    cluster.stop(4);
    ASSERT_EQ(cluster.holdings()[3], cluster.holdings()[5]);
    is_killed ? cluster.machine(name(3)).kill() : cluster.stop(3);
    if (!is_killed) {
      EXPECT_EQ(cluster.fewest_replicas(), 3);
    }
    cluster.world.run_for(15s);
    EXPECT_TRUE(cluster.is_whole());
  }
}

TEST(Restarts, ANodeThatKeepsCrashingBeforeItServesIsReplaced) {
  for (const Duration away : {0s, 2s}) {
    Platform cluster{simulation::seeds(1).front(), kRoomOfTwo, "abc"};
    for (const Instant end = cluster.world.now() + 8min; cluster.world.now() < end; cluster.world.run_for(700ms)) {
      cluster.machine(name(4)).kill();
      cluster.world.run_for(away);
      cluster.machine(name(4)).start();
    }
    EXPECT_TRUE(cluster.is_whole(SimulatedCluster::Owners::kMayBeStarting)) << to_seconds(away);
  }
}

TEST(Restarts, ARegionThatOnlySuchANodeHasRoomForInItsTeamGoesToAnotherTeam) {
  SimulatedCluster cluster{1, {.query = 6, .max_segments = 12'000'000, .loading_a_segment = 10us}};
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 3min));
  for (const Instant end = cluster.world.now() + 7min; cluster.world.now() < end; cluster.world.run_for(700ms)) {
    cluster.machine(name(4)).kill();
    cluster.machine(name(4)).start();
  }
  EXPECT_TRUE(cluster.is_whole(SimulatedCluster::Owners::kMayBeStarting));
}

TEST(Restarts, AShareThatIsWrongOrTooLargeDoesNoHarm) {
  for (const uint64_t seed : simulation::seeds(3)) {
    SCOPED_TRACE(seed);
    Platform cluster{seed, kRoomOfThree, seed % 2 == 0 ? "abc" : ""};
    Random random{seed};
    for (simulation::Machine* machine : cluster.machines()) machine->cut_power();
    for (int node = 0; node < kNodes; ++node) {
      pb::Share& share = cluster.conditions[name(node)].share;
      share.set_team(random.below(3));
      share.clear_regions();
      for (uint64_t left = random.below(40); left > 0; --left) share.add_regions(random.below(35));
      if (random.chance(0.2)) share.set_map("another");
    }
    for (simulation::Machine* machine : cluster.machines()) machine->start();
    const auto is_overfull = [](const std::vector<RegionId>& held) { return segments_of(held) > kRoomOfThree; };
    EXPECT_FALSE(cluster.world.run_until([&] { return std::ranges::any_of(cluster.holdings(), is_overfull); }, 90s));
    EXPECT_TRUE(cluster.is_whole());
  }
}

}  // namespace
}  // namespace kestrel::cluster
