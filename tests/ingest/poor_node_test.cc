// One ingest node has a poor link or disk, which must cost no more than its loss. All times are simulated.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

// The poor node is the leader at first.
class PoorIngestNode : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    world_.run_for(30s);
    poor_ = std::ranges::find(cluster_.ingest, &cluster_.publisher()) - cluster_.ingest.begin();
  }

  void expect_closures_in_time() {
    const map::Map& map = SimulatedCluster::map();
    const Duration into_service = timers::kRenewalPeriod + timers::kLease;
    world_.run_for(20s);
    for (size_t block = 1; block < 14; ++block, world_.run_for(world_.between(0s, 5s))) {
      const SegmentId street = SimulatedCluster::street(block);
      v1::SetOverrideRequest request;
      request.set_name(fmt::format("block-{}", block));
      request.set_duration_s(3600);
      request.set_speed_kmh(2);
      request.mutable_roads()->add_ways(map.road(map.segment(street).road).osm_way);
      value_or_fail(cluster_.call(*cluster_.ingest[(poor_ + 1) % 3], client::kSetOverride, request));
      EXPECT_TRUE(world_.run_until([&] { return cluster_.speed(street).kmh() < 3; }, 10s - into_service)) << block;
    }
  }

  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
  size_t poor_ = 0;
};

TEST_P(PoorIngestNode, ThatLosesPacketsGivesUpTheLeadAndMakesNoOverrideLate) {
  world_.network().lose_packets(*cluster_.ingest[poor_], 0.2);
  expect_closures_in_time();
  EXPECT_NE(&cluster_.publisher(), cluster_.ingest[poor_]);
}

TEST_P(PoorIngestNode, WhoseDiskIsSlowMakesNoOverrideLate) {
  cluster_.disks[poor_].set_sync_time(800ms, 800ms);
  expect_closures_in_time();
}

INSTANTIATE_TEST_SUITE_P(Seeds, PoorIngestNode, testing::ValuesIn(simulation::seeds(4)));

}  // namespace
}  // namespace kestrel::ingest
