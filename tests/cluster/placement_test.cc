// Where regions go as load and nodes change. All times are simulated.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ranges>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::cluster {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Four such nodes hold the map.
constexpr uint64_t kSmall = 6'800'000;

// A cluster that has been running under a steady load for a minute.
struct Settled : SimulatedCluster {
  explicit Settled(const Shape& shape = {}, uint64_t seed = 1) : SimulatedCluster(seed, shape) {
    offer_load(0.6);
    world.run_for(60s);
    EXPECT_TRUE(is_whole());
    moves = 0;
  }

  // The worst over five seconds.
  double lasting_imbalance() {
    double worst = 0;
    world.run_until([&] { return worst = std::max(worst, imbalance()), false; }, 5s);
    return worst;
  }

  // Each query node's load over ten seconds, against the mean.
  std::vector<double> shares_of_load() {
    std::map<std::string, double> sums;
    double total = 0;
    for (int sample = 0; sample < 40; ++sample, world.run_for(250ms)) {
      for (const auto& [name, own] : conditions) {
        for (const auto& [region, load] : own.load) sums[name] += load, total += load;
      }
    }
    std::vector<double> shares;
    for (const pb::Node& node : view().nodes()) {
      if (node.role() == pb::QUERY) shares.push_back(sums[node.name()]);
    }
    for (double& share : shares) share *= static_cast<double>(shares.size()) / total;
    return shares;
  }

  Result<pb::DrainResponse> drain(const std::string& name, bool undo = false) {
    pb::DrainRequest request;
    request.set_node(name);
    request.set_undo(undo);
    return call("query-0", kDrain, request);
  }
};

TEST(Placement, ANewClusterIsWholeWithinFourSecondsAndLoadsNothingInVain) {
  SimulatedCluster cluster{1, {}};
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 4s));
  cluster.world.run_for(60s);
  EXPECT_LE(cluster.moves, 40 * (8 + 1) + 4);
}

TEST(Placement, WorksWithOneNodeOfEachRole) {
  const Settled cluster{{.ingest = 1, .traffic = 1, .query = 1, .regions = 1}};
  EXPECT_GE(cluster.view().servable_snapshot() + 1, cluster.newest_snapshot());
}

TEST(Placement, KeepsEachRegionOnThreeMachines) {
  Settled cluster{{.query = 9, .machines = 3, .max_segments = 12'000'000}};
  cluster.offer_load(0.6, 0.6, RegionId{7});
  cluster.world.run_for(20s);
  cluster.offer_load(0.1);
  cluster.world.run_for(90s);
  for (const pb::RegionPlacement& region : cluster.view().layout().regions()) {
    std::set<std::string> machines;
    for (const NodeIndex index : region.replicas()) machines.insert(cluster.view().node(index).machine());
    EXPECT_EQ(machines.size(), 3);
  }
}

TEST(Placement, GivesNoNodeMoreSegmentsThanItsLimit) {
  Settled cluster{{.query = 12, .max_segments = 7'000'000}};
  cluster.offer_load(0.6, 0.6);
  cluster.world.run_for(30s);
  const pb::Status status = cluster.call("query-0", kStatus, {}).value();
  for (const pb::NodeStatus& node : status.nodes()) {
    EXPECT_TRUE(node.node().role() != pb::QUERY || node.segments() <= 7'000'000) << node.DebugString();
  }
}

TEST(Placement, ServesEveryRegionWhereThereIsNoRoomForThreeCopies) {
  SimulatedCluster cluster{1, {.query = 4, .max_segments = 7'000'000}};
  cluster.world.run_for(30s);
  ASSERT_EQ(cluster.view().layout().regions_size(), 40);
  for (const pb::RegionPlacement& region : cluster.view().layout().regions()) EXPECT_GE(region.replicas_size(), 1);
}

TEST(Placement, WaitsForTheFirstQueryNode) {
  SimulatedCluster cluster{1, {.query = 0}};
  cluster.world.run_for(15s);
  cluster.add_node(pb::QUERY, 0);
  cluster.world.run_for(15s);
  EXPECT_EQ(cluster.view().regions_of("query-0").size(), 40);
}

TEST(Placement, ANodeThatCanHoldTheMapIsATeamOfOne) {
  const Settled cluster{{.query = 4, .max_segments = 17'200'000}};
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(1, 1, 1, 1));
}

// Nodes of 4 GiB, and a map of 60 million segments with no region of over 6 million.
TEST(Placement, SmallNodesHoldAFullSizeMap) {
  const Settled cluster{
      {.query = 21, .max_segments = 11'900'000, .largest_metro = 17'500'000, .largest_region = 6'000'000}};
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(7, 7, 7));
}

TEST(Placement, NodesWithTooFewThreadsForTheMapShareIt) {
  const Settled cluster{{.query = 6, .largest_metro = 40'000'000}};
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(2, 2, 2));
  for (int i = 0; i < 6; ++i) EXPECT_LT(cluster.replicas_on(fmt::format("query-{}", i)), 40);
}

TEST(Placement, LeftOverNodesReinforceTheTeams) {
  for (const uint64_t seed : simulation::seeds(8)) {
    Settled cluster{{.query = 19, .max_segments = kSmall}, seed};
    EXPECT_THAT(cluster.whole_teams(), ElementsAre(4, 5, 5, 5));
    EXPECT_THAT(cluster.shares_of_load(), testing::Each(testing::DoubleNear(1, 0.2))) << "seed " << seed;
  }
}

TEST(Placement, NoMemberOfATeamIsFarAboveTheMeanEvenForAMoment) {
  const auto stays_even = [](uint64_t seed) {
    return Settled{{.query = 19, .max_segments = kSmall}, seed}.lasting_imbalance() <= 1.3;
  };
  test::expect_known_bug("load-team-member-briefly-overloaded",
                         std::ranges::all_of(std::views::iota(uint64_t{1}, uint64_t{101}), stays_even));
}

TEST(Placement, ARegionThatHasCooledLosesItsExtraCopies) {
  constexpr int kNodes = 32;
  for (const uint64_t seed : simulation::seeds(2)) {
    Settled cluster{{.query = kNodes, .max_segments = kSmall}, seed};
    cluster.offer_load(0.6, 0.6, RegionId{5});
    cluster.world.run_for(30s);
    cluster.offer_load(0.6, 0.6, RegionId{20});
    cluster.world.run_for(150s);
    EXPECT_LE(cluster.view().replicas(RegionId{5}).size(), cluster.whole_teams().size() + kNodes / 8)
        << "seed " << seed;
    EXPECT_EQ(cluster.misrouted, 0);
  }
}

TEST(Placement, AHotRegionKeepsItsCopiesThroughAnOverloadAndAQuietSpell) {
  Settled cluster{{.query = 16, .max_segments = kSmall}};
  cluster.offer_load(0.6, 0.6, RegionId{5});
  cluster.world.run_for(30s);
  const size_t copies = cluster.view().replicas(RegionId{5}).size();
  ASSERT_GT(copies, 2 * cluster.whole_teams().size());
  for (const double load : {3.0, 0.6, 0.02}) {
    cluster.offer_load(load, 0.6, RegionId{5});
    cluster.world.run_for(90s);
    EXPECT_GE(cluster.view().replicas(RegionId{5}).size(), copies) << "at a load of " << load;
  }
}

TEST(Placement, ALeftOverNodeFillsAGapInATeam) {
  Settled cluster{{.query = 17, .max_segments = kSmall}};
  for (int i = 0; i < 17; i += 5) {
    simulation::Machine& lost = cluster.machine(fmt::format("query-{}", i));
    lost.cut_power();
    cluster.world.run_for(10s);
    EXPECT_THAT(cluster.whole_teams(), ElementsAre(4, 4, 4, 4));
    lost.start();
    cluster.world.run_for(10s);
  }
  EXPECT_EQ(cluster.misrouted, 0);
}

TEST(Placement, ATeamThatLosesANodeHelpsTheOthersAndFormsAgainWhenItReturns) {
  Settled cluster{{.query = 16, .max_segments = kSmall}};
  cluster.offer_load(0.1);
  cluster.world.run_for(2s);
  cluster.moves = 0;
  cluster.machine("query-5").pause();
  cluster.world.run_for(10s);
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(5, 5, 5));
  cluster.machine("query-5").resume();
  cluster.world.run_for(3s);
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(4, 4, 4, 4));
  EXPECT_EQ(cluster.moves, 0);
}

TEST(Placement, ANewLeaderKeepsTheTeams) {
  Settled cluster{{.query = 14, .max_segments = kSmall}};
  cluster.offer_load(0.1);
  cluster.world.run_for(2s);
  const auto teams = [&] {
    std::vector<TeamId> ids(14);
    for (int i = 0; i < 14; ++i) ids[i] = cluster.view().find(fmt::format("query-{}", i))->team();
    return ids;
  };
  const std::vector<TeamId> before = teams();
  cluster.moves = 0;
  cluster.controller().cut_power();
  cluster.world.run_for(20s);
  EXPECT_EQ(teams(), before);
  EXPECT_EQ(cluster.moves, 0);
}

class AtSize : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Placement, AtSize, testing::Values(4, 16, 64));

TEST_P(AtSize, FollowsAHotRegionWithinTenSecondsAndThenRests) {
  for (const uint64_t seed : simulation::seeds(2)) {
    Settled cluster{{.query = GetParam(), .max_segments = GetParam() == 4 ? 0 : kSmall}, seed};
    for (const auto& [share, hot] : {std::pair{0.3, RegionId{5}}, {0.6, RegionId{5}}, {0.6, RegionId{20}}}) {
      cluster.offer_load(0.6, share, hot);
      cluster.world.run_for(10s);
      EXPECT_LE(cluster.lasting_imbalance(), 1.3) << "seed " << seed << ", share " << share << " in " << hot.value;
      cluster.world.run_for(75s);
      const uint64_t before = cluster.moves;
      cluster.world.run_for(60s);
      EXPECT_LE(cluster.moves - before, 1 + GetParam() / 16) << "seed " << seed;
      EXPECT_LE(std::ranges::max(cluster.shares_of_load()), 1.2) << "seed " << seed;
      EXPECT_LE(cluster.lasting_imbalance(), 1.3) << "seed " << seed;
    }
    EXPECT_EQ(cluster.misrouted, 0);
  }
}

TEST(Placement, ListsAWorkingNodesWarningAsAProblem) {
  Settled cluster;
  cluster.conditions["ingest-1"].warning = "short of room";
  cluster.world.run_for(1s);
  EXPECT_THAT(cluster.call("query-1", kStatus, {}).value().problems(), testing::Contains("ingest-1: short of room"));
}

TEST(Placement, ReplacesADeadAndAFrozenNodeWithinFourSeconds) {
  Settled cluster;
  cluster.machine("query-0").cut_power();  // The client's only seed.
  cluster.machine("query-3").pause();
  cluster.machine("traffic-0").kill();
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 4s));
  EXPECT_THAT(cluster.call("query-1", kStatus, {}).value().problems(),
              testing::Contains(HasSubstr("query-3 has been silent")));

  const uint64_t moves = cluster.moves;
  cluster.machine("query-3").resume();
  cluster.world.run_for(1s);
  EXPECT_GT(cluster.replicas_on("query-3"), 0);
  EXPECT_LE(cluster.moves, moves + 2);  // It still has what it held.
}

TEST(Placement, AHotRegionKeepsItsReplicasWhileAnOverloadHidesItsLoad) {
  Settled cluster{{.query = 16, .max_segments = kSmall}};
  cluster.offer_load(0.8, 0.5);
  cluster.world.run_for(30s);
  const size_t replicas = cluster.view().replicas(RegionId{0}).size();
  ASSERT_GT(replicas, cluster.whole_teams().size());
  cluster.offer_load(1.5, 0.24);
  cluster.world.run_for(40s);
  EXPECT_EQ(cluster.view().replicas(RegionId{0}).size(), replicas);
}

TEST(Placement, ALightLoadOnAHotRegionIsSpreadEvenly) {
  SimulatedCluster cluster{1, {.query = 16, .max_segments = kSmall}};
  cluster.offer_load(0.25, 0.35);  // Half of all calls, with the region's share by size.
  cluster.world.run_for(60s);
  EXPECT_LE(cluster.imbalance(), 1.3);
}

TEST(Placement, ANewNodeGetsItsShare) {
  Settled cluster{{.query = 4}};
  cluster.add_node(pb::QUERY, 4);
  cluster.add_node(pb::TRAFFIC, 2);
  cluster.world.run_for(30s);
  EXPECT_LE(cluster.lasting_imbalance(), 1.2);
  EXPECT_FALSE(cluster.view().regions_of("traffic-2").empty());
  EXPECT_EQ(cluster.misrouted, 0);
}

TEST(Placement, ASlowNodeLeavesTheRotationAndHoldsNoSnapshotUp) {
  Settled cluster;
  cluster.conditions["query-2"].staging = 4s;
  cluster.world.run_for(4s);
  const auto is_in_rotation = [&] { return cluster.replicas_on("query-2") > 0; };
  EXPECT_FALSE(cluster.world.run_until(is_in_rotation, 57s));
  EXPECT_EQ(cluster.view().servable_snapshot(), cluster.newest_snapshot());
  EXPECT_TRUE(cluster.is_whole());

  cluster.conditions["query-2"].staging = 300ms;
  EXPECT_TRUE(cluster.world.run_until(is_in_rotation, 15s));
}

TEST(Placement, TheViewSoonNamesTheSnapshotInService) {
  Settled cluster;
  cluster.world.run_for(250ms);  // It comes into service at 300 ms.
  EXPECT_EQ(cluster.view_of("query-1")->servable_snapshot(), cluster.newest_snapshot() - 1);
  cluster.world.run_for(550ms);
  EXPECT_EQ(cluster.view_of("query-1")->servable_snapshot(), cluster.newest_snapshot());
}

TEST(Placement, RegionsLeaveATrafficNodeThatStopsAdvancing) {
  Settled cluster;
  cluster.conditions["traffic-1"].matcher_stuck = true;
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.view().regions_of("traffic-1").empty(); }, 17s));
  cluster.moves = 0;
  cluster.world.run_for(120s);
  EXPECT_LE(cluster.moves, 4);  // It is tried again only rarely.
}

TEST(Placement, NoRegionMovesWhenAllTrafficNodesStall) {
  Settled cluster;
  cluster.conditions["traffic-0"].matcher_stuck = cluster.conditions["traffic-1"].matcher_stuck = true;
  const std::vector<RegionId> before = cluster.view().regions_of("traffic-0");
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.view().regions_of("traffic-0") != before; }, 60s));
}

TEST(Placement, NoRegionMovesWhenTrafficNodesRecoverFromAnOutageInTurn) {
  // Query nodes may still be evening out their loads, so the outage is compared with a quiet spell.
  const auto moves_with = [](bool outage) {
    Settled cluster;
    cluster.conditions["traffic-0"].matcher_stuck = cluster.conditions["traffic-1"].matcher_stuck = outage;
    cluster.moves = 0;
    const auto owned = [&] {
      return std::pair{cluster.view().regions_of("traffic-0"), cluster.view().regions_of("traffic-1")};
    };
    const auto has_moved = [&, before = owned()] { return owned() != before; };
    EXPECT_FALSE(cluster.world.run_until(has_moved, 40s));
    cluster.conditions["traffic-0"].matcher_stuck = false;
    EXPECT_FALSE(cluster.world.run_until(has_moved, 8s));
    cluster.conditions["traffic-1"].matcher_stuck = false;
    EXPECT_FALSE(cluster.world.run_until(has_moved, 30s));
    return cluster.moves;
  };
  EXPECT_EQ(moves_with(true), moves_with(false));
}

TEST(Placement, DrainsANodeWithNoRegionEverShort) {
  Settled cluster;
  ASSERT_GT(cluster.drain("query-1").value().regions_left(), 0);
  const auto is_done = [&] {
    EXPECT_TRUE(cluster.is_whole());
    return cluster.view().regions_of("query-1").empty();
  };
  EXPECT_TRUE(cluster.world.run_until(is_done, 30s));
  EXPECT_EQ(cluster.drain("query-1").value().regions_left(), 0);

  // The store remembers it through a restart of every node.
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.drained.contains("query-1"); }, 1s));
  cluster.world.run_for(SimulatedCluster::kSnapshotPeriod);
  EXPECT_TRUE(cluster.drain("query-1").value().saved());
  EXPECT_EQ(cluster.misrouted, 0);
  for (simulation::Machine* machine : cluster.machines()) machine->kill();
  for (simulation::Machine* machine : cluster.machines()) machine->start();
  cluster.world.run_for(30s);
  EXPECT_TRUE(is_done());

  ASSERT_TRUE(cluster.drain("query-1", true));
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.replicas_on("query-1") > 0; }, 15s));
}

TEST(Placement, DrainsANodeThatIsDown) {
  Settled cluster;
  cluster.machine("query-1").cut_power();
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.drain("query-1").value().regions_left(), 0);
  cluster.machine("query-1").start();
  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.replicas_on("query-1") > 0; }, 30s));
}

TEST(Placement, RefusesADrainThatCannotBeDone) {
  Settled cluster{{.traffic = 1}};
  EXPECT_THAT(cluster.drain("query-99").error().message, HasSubstr("no node is named 'query-99'"));
  EXPECT_THAT(cluster.drain("ingest-1").error().message, HasSubstr("is an ingest node"));
  EXPECT_THAT(cluster.drain("traffic-0").error().message, HasSubstr("no other node can take"));
}

TEST(Placement, RefusesToDrainTheLastQueryNodeThoughItIsSilent) {
  Settled cluster{{.query = 2}};
  ASSERT_TRUE(cluster.drain("query-0"));
  for (int i = 0; i < 3; ++i) {
    cluster.world.network().cut(cluster.machine("query-1"), cluster.machine(fmt::format("ingest-{}", i)));
  }
  cluster.world.run_for(5s);
  const auto drained = cluster.drain("query-1");
  ASSERT_FALSE(drained);
  EXPECT_THAT(drained.error().message, HasSubstr("no other node can take"));
}

TEST(Placement, DrainsTheLastTrafficNodeOnceItIsDown) {
  Settled cluster{{.traffic = 1}};
  cluster.machine("traffic-0").cut_power();
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.drain("traffic-0"));
}

// Returns the bytes a second that the leader sends for each node, while a twentieth of the nodes are lost.
double leaders_traffic_in_a_failure(int nodes, int regions = 40) {
  SimulatedCluster cluster{1, {.traffic = 20, .query = nodes, .regions = regions}};
  cluster.offer_load(0.6);
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.is_whole());

  const simulation::Machine& leader = cluster.controller();
  const uint64_t before = cluster.world.network().bytes_from(leader);
  const uint64_t messages_before = cluster.world.network().messages();
  cluster.offer_load(0.6, 0.3, RegionId{20});
  const int lost = nodes / 20;
  for (int i = 1; i <= lost; ++i) cluster.machine(fmt::format("query-{}", i)).cut_power();
  cluster.world.run_for(7s);
  EXPECT_TRUE(cluster.is_whole());
  EXPECT_LE(cluster.imbalance(), 1.3);
  for (int i = lost + 1; i < nodes; ++i) {
    const ViewPtr view = cluster.view_of(fmt::format("query-{}", i));
    EXPECT_EQ(view->servable_snapshot(), cluster.newest_snapshot());
    EXPECT_EQ(view->layout_hash(), cluster.view().layout_hash());
  }
  const auto messages = static_cast<double>(cluster.world.network().messages() - messages_before);
  EXPECT_LE(messages / 7 / nodes, 22) << "each node asks five times a second to be heard, and as often for the view";
  const double bytes = static_cast<double>(cluster.world.network().bytes_from(leader) - before) / 7 / nodes;
  fmt::print("{} nodes: the leader sends {:.0f} bytes for each node and second\n", nodes, bytes);
  return bytes;
}

TEST(Placement, TheLeadersTrafficGrowsInLineUpToAThousandNodes) {
  EXPECT_LE(leaders_traffic_in_a_failure(1'000), 1.25 * leaders_traffic_in_a_failure(200));
}

TEST(Placement, WorksWithAThousandNodesAndTwoHundredRegions) {
  EXPECT_LE(leaders_traffic_in_a_failure(1'000, 200), 5'000);
}

TEST(Placement, ANodeOfALargeClusterMakesOneCallForEachHeartbeat) {
  constexpr int kNodes = 200;
  SimulatedCluster cluster{1, {.query = kNodes}};
  cluster.world.run_for(10s);
  ASSERT_TRUE(cluster.is_whole());
  const uint64_t before = cluster.world.network().messages();
  cluster.world.run_for(5s);
  test::expect_known_bug("load-view-doubles-messages", cluster.world.network().messages() - before <= 11 * 5 * kNodes);
}

TEST(Placement, ANodeThatIsCutFromItsPeersGetsTheViewFromTheLeader) {
  Settled cluster{{.query = 40}};
  simulation::Machine& lone = cluster.machine("query-9");  // The last by name.
  for (int i = 0; i < 40; ++i) cluster.world.network().cut(lone, cluster.machine(fmt::format("query-{}", i)));
  for (int i = 0; i < 3; ++i) {
    simulation::Machine& ingest = cluster.machine(fmt::format("ingest-{}", i));
    if (&ingest != &cluster.controller()) cluster.world.network().cut(lone, ingest);
  }
  cluster.world.run_for(12s);
  EXPECT_EQ(cluster.view_of("query-9")->servable_snapshot(), cluster.newest_snapshot());
}

}  // namespace
}  // namespace kestrel::cluster
