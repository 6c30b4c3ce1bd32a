// How many copies of the map there are, as calls come and go. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/control/copy_budget.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::SizeIs;

constexpr int kRegions = 30;
constexpr uint64_t kSegmentsIn16GiB = 47'700'000;

// 120 million segments in three zones.
struct Continent : SimulatedCluster {
  Continent(uint64_t seed, int query_nodes, uint64_t max_segments = kSegmentsIn16GiB)
      : SimulatedCluster(seed, {.traffic = 3,
                                .query = query_nodes,
                                .regions = kRegions,
                                .max_segments = max_segments,
                                .largest_metro = UINT32_MAX,
                                .largest_region = 4'000'000,
                                .zones = "abc"}),
        threads(4 * query_nodes) {}

  void keep_busy(double busy_threads, uint32_t downtown, Duration time) {
    offer_load(busy_threads / threads, 0.3, RegionId{downtown});
    world.run_for(time);
  }

  double copies() const {
    double held = 0;
    for (const pb::RegionPlacement& region : view().layout().regions()) held += region.holders_size();
    return held / kRegions;
  }

  double threads;
};

class Copies : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(OnNodes, Copies, testing::Values(9, 12, 18, 36));

TEST_P(Copies, OfAContinentStayFewWhileItsDowntownMovesAndAZoneIsLost) {
  constexpr double kBusyThreads = 15;
  for (const uint64_t seed : simulation::seeds(1)) {
    SCOPED_TRACE(seed);
    Continent cluster{seed, GetParam()};
    double most_copies = 0, busiest = 0;
    for (uint32_t move = 0; move < 8; ++move) {
      cluster.keep_busy(kBusyThreads, move * 7 % kRegions, 10s);
      busiest = std::max(busiest, cluster.imbalance() * kBusyThreads / cluster.threads);
      cluster.world.run_for(50s);
      most_copies = std::max(most_copies, cluster.copies());
    }
    fmt::print("{} nodes: {:.2f} copies, and the busiest is {:.0f}% busy\n", GetParam(), most_copies, 100 * busiest);
    EXPECT_LT(most_copies, 4.25) << "three of each region, and more of the last three downtowns";
    EXPECT_LT(busiest, 0.6) << "it must have room for half as much again";

    for (const pb::Node& node : cluster.view().nodes()) {
      if (node.zone() == "b") cluster.machine(node.name()).cut_power();
    }
    cluster.world.run_for(30s);
    EXPECT_THAT(cluster.whole_teams(), SizeIs(2));
    EXPECT_LT(cluster.copies(), 2.75);
    EXPECT_EQ(cluster.misrouted, 0);
  }
}

TEST(CalmPeriod, GrowsWithTheMapAndWithWhatEachThreadMustStage) {
  EXPECT_EQ(period_for({.map_segments = 20e6, .held_segments = 3 * 20e6, .threads = 3 * 8}), 3s);
  EXPECT_EQ(period_for({.map_segments = 20e6, .held_segments = 3 * 20e6, .threads = 3 * 2}), 10s);
  EXPECT_EQ(period_for({.map_segments = 119e6, .held_segments = 4 * 119e6, .threads = 12 * 8}), 16s);
  EXPECT_EQ(period_for({}), 0s);
}

TEST(CopiesByDemand, TwoZonesMakeThirdCopiesOnlyInALull) {
  Continent cluster{1, 18};
  cluster.keep_busy(9, 0, 20s);
  for (int node = 1; node < 18; node += 3) cluster.machine(fmt::format("query-{}", node)).cut_power();
  cluster.world.run_for(20s);
  EXPECT_LT(cluster.copies(), 2.5);
  cluster.keep_busy(1, 0, 20s);
  EXPECT_TRUE(cluster.is_whole());
}

TEST(CopiesByDemand, TeamsSplitOnceCallsRepayThatAndMergeLongAfterTheyHaveGone) {
  Continent cluster{1, 18, 60'000'000};
  cluster.keep_busy(10, 0, 20s);
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(6, 6, 6));
  cluster.keep_busy(75, 0, 20s);
  EXPECT_THAT(cluster.whole_teams(), testing::AllOf(SizeIs(6), Each(3)));

  cluster.keep_busy(40, 0, 10s);
  simulation::Machine& leader = cluster.controller();
  leader.cut_power();
  cluster.world.run_for(10s);
  leader.start();
  cluster.keep_busy(40, 0, 11min);
  cluster.keep_busy(1, 0, 9min);
  EXPECT_THAT(cluster.whole_teams(), SizeIs(6));

  EXPECT_FALSE(cluster.world.run_until([&] { return cluster.view().replicas(RegionId{9}).size() < 3; }, 12min));
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(6, 6, 6));
  EXPECT_LT(cluster.copies(), 3.3);
  EXPECT_EQ(cluster.misrouted, 0);
}

TEST(CopiesByDemand, TeamsDoNotSplitIfThatLeavesNoRoomForLabels) {
  Continent cluster{1, 18};
  cluster.keep_busy(75, 0, 30s);
  EXPECT_THAT(cluster.whole_teams(), ElementsAre(6, 6, 6));
}

TEST(CopiesByDemand, NodesThatJoinOneByOneTakeRegionsOverAndAddNoCopies) {
  Continent cluster{1, 9};
  cluster.keep_busy(5, 0, 10s);
  for (int node = 9; node < 24; ++node, cluster.world.run_for(2s)) cluster.add_node(pb::QUERY, node);
  cluster.world.run_for(10s);
  EXPECT_LT(cluster.copies(), 3.3);
  for (int node = 0; node < 24; ++node)
    EXPECT_THAT(cluster.replicas_on(fmt::format("query-{}", node)), testing::AllOf(testing::Ge(2), testing::Le(6)));
  EXPECT_EQ(cluster.misrouted, 0);
}

TEST(CopiesByDemand, AThousandRegionsOnTwoHundredQuietNodesHaveFewCopiesInEvenTeams) {
  SimulatedCluster cluster{1, {.query = 200, .regions = 1'000, .largest_metro = UINT32_MAX, .largest_region = 3'000}};
  cluster.world.run_for(6s);
  EXPECT_THAT(cluster.whole_teams(), testing::AllOf(SizeIs(4), Each(50)));
  EXPECT_LE(cluster.moves, (4 + 1) * 1'000 + 10);
}

}  // namespace
}  // namespace kestrel::cluster
