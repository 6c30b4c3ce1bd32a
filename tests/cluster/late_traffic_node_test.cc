// After a power cut, the traffic nodes come back one after another.
#include <gmock/gmock.h>

#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

constexpr size_t kRegions = 30;
constexpr int kNodes = 3;

std::string name(int node) { return fmt::format("traffic-{}", node); }

class LateTrafficNode : public testing::TestWithParam<uint64_t> {
 protected:
  LateTrafficNode() { world_.run_for(30s); }

  // All come back but the traffic nodes after the first, which is given every region.
  void cut_power() {
    for (simulation::Machine* machine : cluster_.machines()) machine->cut_power();
    world_.run_for(3s);
    for (int node = 0; node < kNodes; ++node) cluster_.conditions[name(node)].is_restoring = true;
    for (simulation::Machine* machine : cluster_.machines()) {
      if (machine != &cluster_.machine(name(1)) && machine != &cluster_.machine(name(2))) machine->start();
    }
    world_.run_for(world_.between(7s, 12s));
    ASSERT_EQ(regions_of(0).size(), kRegions);
  }
  void start(int node) {
    cluster_.machine(name(node)).start();
    world_.run_for(2s);
  }
  std::vector<RegionId> regions_of(int node) const { return cluster_.view().regions_of(name(node)); }

  SimulatedCluster cluster_{GetParam(),
                            {.traffic = kNodes,
                             .query = 3,
                             .regions = kRegions,
                             .largest_metro = UINT32_MAX,
                             .largest_region = 4'000'000,
                             .has_followers = true}};
  simulation::World& world_ = cluster_.world;
};

TEST_P(LateTrafficNode, TakesItsShareOfTheRegionsThatAreBeingRestoredAndNoMoreMoves) {
  cut_power();
  const uint64_t moves = cluster_.moves;
  start(1);
  EXPECT_EQ(regions_of(1).size(), kRegions / 2);
  start(2);
  for (int node = 0; node < kNodes; ++node) EXPECT_EQ(regions_of(node).size(), kRegions / kNodes);
  world_.run_for(1min);
  EXPECT_EQ(cluster_.moves - moves, kRegions / 2 + kRegions / kNodes);
}

TEST_P(LateTrafficNode, TakesNoRegionThatHasBegunToMatch) {
  cut_power();
  const std::vector<RegionId> all = regions_of(0);
  cluster_.conditions[name(0)].replaying = {all.begin(), all.end() - 4};
  world_.run_for(1s);
  start(1);
  EXPECT_THAT(regions_of(1), testing::ElementsAreArray(all.end() - 4, all.end()));
}

TEST_P(LateTrafficNode, GetsRegionsOneAtATimeOnceAnyHasCaughtUp) {
  cut_power();
  cluster_.conditions[name(0)].is_restoring = false;
  world_.run_for(1s);
  start(1);
  EXPECT_LE(regions_of(1).size(), 1);
}

TEST_P(LateTrafficNode, TakesNoRegionFromAFollowerThatHasJustBecomeItsOwner) {
  cut_power();
  start(1);
  for (const int node : {0, 1}) cluster_.conditions[name(node)].is_restoring = false;
  world_.run_for(1min);
  const std::vector<RegionId> own = regions_of(1);
  cluster_.conditions[name(1)].replaying = {own.begin(), own.end()};
  cluster_.machine(name(0)).cut_power();
  cluster_.conditions[name(1)].is_restoring = true;
  world_.run_for(3s);
  start(2);
  // By now one may have moved for the sake of balance.
  EXPECT_LE(regions_of(2).size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateTrafficNode, testing::ValuesIn(simulation::seeds(3)));

}  // namespace
}  // namespace kestrel::cluster
