// Query nodes that have only just the room for the map. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::cluster {
namespace {

constexpr int kRegions = 12;

// The parameter is each node's room.
class TightRoom : public testing::TestWithParam<int> {
 protected:
  // The regions have 1, 1, 1, 1, 0.8, 0.67 and so on down to 0.33 million segments, which makes 8.08 million.
  SimulatedCluster six_nodes() const {
    return {1,
            {.query = 6,
             .regions = kRegions,
             .max_segments = static_cast<uint64_t>(GetParam()),
             .largest_region = 1'000'000}};
  }

  static bool is_served(const SimulatedCluster& cluster, const std::string& without = {}) {
    const auto& regions = cluster.view().layout().regions();
    return regions.size() == kRegions && std::ranges::all_of(regions, [&](const pb::RegionPlacement& region) {
             return std::ranges::any_of(region.replicas(),
                                        [&](uint32_t node) { return cluster.view().node(node).name() != without; });
           });
  }
};
INSTANTIATE_TEST_SUITE_P(Of, TightRoom, testing::Values(1'820'000, 1'850'000, 1'900'000, 1'950'000, 2'000'000));

TEST_P(TightRoom, EveryRegionGetsAReplicaWhicheverNodeIsLost) {
  for (int node = 0; node < 6; ++node) {
    const std::string name = fmt::format("query-{}", node);
    SCOPED_TRACE(name);
    SimulatedCluster cluster = six_nodes();
    cluster.world.run_for(60s);
    ASSERT_TRUE(is_served(cluster));
    cluster.machine(name).cut_power();
    cluster.world.run_for(60s);
    EXPECT_TRUE(is_served(cluster, name));
    const uint64_t moves = cluster.moves;
    cluster.world.run_for(30s);
    EXPECT_EQ(cluster.moves, moves);
  }
}

TEST_P(TightRoom, ADrainEndsAndLeavesNoRegionUnservedMeanwhile) {
  for (int node = 0; node < 6; ++node) {
    const std::string name = fmt::format("query-{}", node);
    SCOPED_TRACE(name);
    SimulatedCluster cluster = six_nodes();
    cluster.world.run_for(60s);
    pb::DrainRequest drain;
    drain.set_node(name);
    ASSERT_TRUE(cluster.call("ingest-0", kDrain, drain));
    EXPECT_FALSE(cluster.world.run_until([&] { return !is_served(cluster); }, 60s));
    EXPECT_EQ(cluster.replicas_on(name), 0);
  }
}

// The five nodes that are left have room for two and a quarter copies of the map.
TEST(TightSpares, AfterALossThirdCopiesGiveWayToSecondOnes) {
  for (int node = 0; node < 6; ++node) {
    const std::string name = fmt::format("query-{}", node);
    SCOPED_TRACE(name);
    SimulatedCluster cluster{1,
                             {.query = 6, .regions = kRegions, .max_segments = 3'650'000, .largest_region = 1'000'000}};
    cluster.world.run_for(60s);
    cluster.machine(name).cut_power();
    cluster.world.run_for(60s);
    for (const pb::RegionPlacement& region : cluster.view().layout().regions()) EXPECT_GE(region.replicas_size(), 2);
    const uint64_t moves = cluster.moves;
    cluster.world.run_for(60s);
    EXPECT_EQ(cluster.moves, moves);
  }
}

TEST(TightDrain, EndsThoughTwoFullNodesMustSwapRegions) {
  // Only 1.5 + 1.33 + 0.67 and 1.5 + 1 + 0.8 million segments fit on two nodes.
  SimulatedCluster cluster{1, {.query = 3, .regions = 6, .max_segments = 3'600'000, .largest_region = 1'500'000}};
  cluster.world.run_for(40s);
  pb::DrainRequest drain;
  drain.set_node("query-1");
  ASSERT_TRUE(cluster.call("ingest-0", kDrain, drain));
  cluster.world.run_for(5min);
  for (const pb::RegionPlacement& region : cluster.view().layout().regions()) EXPECT_GT(region.replicas_size(), 0);
  test::expect_known_bug("parts-spare-copies-leave-region-unserved", cluster.replicas_on("query-1") == 0);
}

}  // namespace
}  // namespace kestrel::cluster
