// A continent under its full load, on nodes that take as long over a region as real ones. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

constexpr int kRegions = 30;
// Of ten that fit in a node, so many leave room for their labels.
constexpr size_t kRegionsWithLabels = 7;
constexpr double kBusyness = 0.55;

Shape continent(int nodes) {
  return {.traffic = 3,
          .query = nodes,
          .regions = kRegions,
          .max_segments = 42'900'000,
          .largest_metro = UINT32_MAX,
          .largest_region = 4'000'000,
          .zones = "abc",
          .loading_a_segment = 3us};
}

Shape uneven_continent(int nodes) {
  Shape shape = continent(nodes);
  shape.largest_metro = 60'000'000;
  shape.largest_region = 5'800'000;
  return shape;
}

std::string name(int node) { return fmt::format("query-{}", node); }

void cut_off_a_zone(SimulatedCluster& cluster, int nodes) {
  std::vector<simulation::Machine*> zone{&cluster.machine("ingest-1"), &cluster.machine("traffic-1")};
  for (int node = 1; node < nodes; node += 3) zone.push_back(&cluster.machine(name(node)));
  cluster.cut_off(zone);
}

class SlowLoading : public testing::TestWithParam<int> {
 protected:
  static size_t even_share() { return (3 * kRegions + GetParam() - 1) / GetParam(); }

  size_t most_held() const {
    size_t most = 0;
    for (int node = 0; node < GetParam(); ++node) most = std::max(most, cluster.view().regions_of(name(node)).size());
    return most;
  }

  size_t held_in(int zone) const {
    size_t held = 0;
    for (int node = zone; node < GetParam(); node += 3) held += cluster.view().regions_of(name(node)).size();
    return held;
  }
  std::array<size_t, 3> held() const { return {held_in(0), held_in(1), held_in(2)}; }

  void settle_under_load() {
    cluster.world.run_for(70s);
    cluster.offer_load(kBusyness, 0.3);
    cluster.world.run_for(3min);
  }

  SimulatedCluster cluster{simulation::seeds(1).front(), continent(GetParam())};
};
INSTANTIATE_TEST_SUITE_P(OnNodes, SlowLoading, testing::Values(24, 36));

TEST_P(SlowLoading, NodesThatStartOneByOneShareThreeCopiesEvenly) {
  for (int node = 1; node < GetParam(); ++node) cluster.machine(name(node)).cut_power();
  for (int zone = 0; zone < 3; ++zone) {
    for (int node = zone == 0 ? 3 : zone; node < GetParam(); node += 3, cluster.world.run_for(300ms))
      cluster.machine(name(node)).start();
  }
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.is_whole(); }, 12s * even_share() + 5s));
  EXPECT_THAT(held(), testing::Each(kRegions));
  EXPECT_EQ(most_held(), even_share());
}

TEST_P(SlowLoading, SteadyLoadIsEvenAndTakesNoRegionFromANode) {
  settle_under_load();
  const auto dropped = [&] { return cluster.moves - held_in(0) - held_in(1) - held_in(2); };
  const uint64_t before = dropped();
  cluster.world.run_for(12min);
  EXPECT_EQ(dropped(), before);
  EXPECT_LT(cluster.imbalance(), 1.2);
  EXPECT_LE(most_held(), even_share() + 1);
}

TEST_P(SlowLoading, ADowntownThatComesBackFindsEnoughCopiesAndAllHaveRoomForLabels) {
  cluster.world.run_for(70s);
  for (uint32_t move = 0; move < 15; ++move) {
    SCOPED_TRACE(move);
    cluster.offer_load(kBusyness, 0.3, RegionId{move % 4});
    cluster.world.run_for(move < 4 ? 20s : 1s);
    EXPECT_LT(cluster.imbalance() * kBusyness, 0.95);
    cluster.world.run_for(move < 4 ? 40s : 59s);
    EXPECT_LE(most_held(), kRegionsWithLabels);
  }
  fmt::print("{} regions held in a zone, and {} moves\n", held_in(0), cluster.moves);
}

TEST_P(SlowLoading, AZoneThatRestartsNodeByNodeCostsTheOthersNoCopies) {
  cluster.world.run_for(70s);
  cluster.offer_load(0.15);
  cluster.world.run_for(20s);
  for (int node = 1; node < GetParam(); node += 3, cluster.world.run_for(300ms))
    cluster.machine(name(node)).cut_power();
  cluster.world.run_for(50s);
  for (int node = 1; node < GetParam(); node += 3, cluster.world.run_for(300ms)) cluster.machine(name(node)).start();
  cluster.world.run_for(12s * even_share() + 5s);
  EXPECT_TRUE(cluster.is_whole());
  EXPECT_THAT(held(), testing::Each(kRegions));
  EXPECT_EQ(most_held(), even_share());
}

TEST_P(SlowLoading, AZoneThatIsCutOffComesBackWithWhatItHad) {
  cluster.world.run_for(70s);
  cluster.offer_load(0.15);
  cluster.world.run_for(20s);
  cut_off_a_zone(cluster, GetParam());
  cluster.world.run_for(90s);
  cluster.world.network().mend_all();
  cluster.world.run_for(15s);
  EXPECT_TRUE(cluster.is_whole(SimulatedCluster::Owners::kMayBeStarting));
  EXPECT_THAT(held(), testing::Each(kRegions));
  EXPECT_EQ(most_held(), even_share());
}

TEST(WithSlowLoading, FullTeamsMoveRegionsOnlyForAnOverload) {
  SimulatedCluster cluster{simulation::seeds(1).front(), uneven_continent(12)};
  cluster.world.run_for(2min);
  uint64_t moves = 0;
  for (uint32_t minute = 0; minute < 12; ++minute) {
    if (minute == 4) moves = cluster.moves;
    cluster.offer_load(0.4, 0.3, RegionId{minute % 4});
    cluster.conditions["query-0"].staging = minute == 6 ? 20s : Conditions{}.staging;
    cluster.world.run_for(1min);
    EXPECT_LT(cluster.imbalance() * 0.4, 1);
  }
  EXPECT_LE(cluster.moves - moves, 12) << "one for each node";
}

TEST(WithSlowLoading, UnevenRegionsLeaveRoomForLabelsWhileTheDowntownMovesAndAZoneIsCutOff) {
  constexpr int kNodes = 30;
  SimulatedCluster cluster{simulation::seeds(1).front(), uneven_continent(kNodes)};
  cluster.world.run_for(70s);
  for (uint32_t minute = 0; minute < 12; ++minute) {
    SCOPED_TRACE(minute);
    cluster.offer_load(kBusyness, 0.3, RegionId{minute % 4});
    cluster.world.run_for(30s);
    if (minute == 5) cut_off_a_zone(cluster, kNodes);
    if (minute == 7) cluster.world.network().mend_all();
    cluster.world.run_for(30s);
    const pb::Status status = cluster.call("query-0", kStatus, {}).value();
    for (const pb::NodeStatus& node : status.nodes()) {
      if (node.node().role() == pb::QUERY) {
        EXPECT_LT(node.segments(), 30'100'000) << node.node().name();
      }
    }
    EXPECT_LT(cluster.imbalance(), 1.3);
  }
  EXPECT_EQ(cluster.misrouted, 0);
}

}  // namespace
}  // namespace kestrel::cluster
