// An ingest node and a traffic node freeze together, and wake. All times are simulated.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class LostZone : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    world_.run_for(20s + world_.between(0s, 5s));
    for (Machine* machine : zone_) machine->pause();
  }

  // For a snapshot, by any batch.
  double longest_wait_s(Duration time) {
    const Instant start = world_.now() - 5s;
    world_.run_for(time);
    return to_seconds(cluster_.longest_wait(start));
  }

  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
  std::array<Machine*, 2> zone_{cluster_.ingest[GetParam() % 3], cluster_.traffic[0]};
};

TEST_P(LostZone, ItsRegionsNewOwnerDoesNotWaitForItsIngestNode) {
  EXPECT_LT(longest_wait_s(20s), 10);
  EXPECT_EQ(cluster_.degraded_reason(), "");
}

TEST_P(LostZone, ItsReturnChangesNoLeaderAndDelaysNoBatch) {
  world_.run_for(30s);
  const std::vector<Machine*> leaders{&cluster_.publisher()};
  cluster_.jobs[zone_[1]].delay = 150ms;
  for (Machine* machine : zone_) machine->resume();
  EXPECT_LT(longest_wait_s(30s), 7);
  EXPECT_EQ(cluster_.leaders(), leaders);
  EXPECT_GT(cluster_.regions_sealed_by(*zone_[1]), 0);
}

// No node has room for the region of block 0.
class LaggingRegion : public testing::Test {
 protected:
  void SetUp() override {
    cluster.world.run_for(20s);
    cluster.unplaced = map.region_of(SimulatedCluster::street(0));
    cluster.assign(cluster.traffic);
  }

  Result<v1::PushProbesResponse> push_to(std::initializer_list<size_t> blocks) {
    v1::PushProbesRequest request;
    for (const size_t block : blocks) {
      const Coordinate place = map.junction(map.segment(SimulatedCluster::street(block)).tail);
      v1::Probe& probe = *request.add_probes();
      probe.set_driver(std::to_string(block));
      probe.set_unix_ms(cluster.query->unix_ms());
      probe.set_lon(place.lon());
      probe.set_lat(place.lat());
    }
    return cluster.call(*cluster.ingest[0], client::kPushProbes, request);
  }

  SimulatedCluster cluster{1};
  const map::Map& map = SimulatedCluster::map();
};

TEST_F(LaggingRegion, HoldsUpMixedBatchesOnlyAfterAWhileAndLosesNoProbe) {
  const Instant start = cluster.world.now();
  const size_t acknowledged = cluster.history.acknowledged();

  cluster.world.run_for(80s);
  EXPECT_GE(cluster.history.acknowledged(), acknowledged + 79);
  const Result<v1::PushProbesResponse> refused = push_to({0});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Code::kResourceExhausted);
  EXPECT_THAT(refused.error().message, testing::HasSubstr(fmt::format("region {}", cluster.unplaced)));
  EXPECT_EQ(push_to({0, 13, 14}).value().accepted(), 3);
  cluster.world.run_for(25s);
  // Senders take a rejected probe for a bad one, and repeat only a batch that failed.
  const Result<v1::PushProbesResponse> mixed = push_to({13, 0, 14});
  ASSERT_FALSE(mixed);
  EXPECT_EQ(mixed.error().code, Code::kResourceExhausted);
  EXPECT_GT(mixed.error().retry_after, 0s);
  EXPECT_EQ(push_to({13, 14}).value().accepted(), 2);
  const RegionId far = map.region_of(SimulatedCluster::street(14));
  EXPECT_GT(cluster.newest()->freshness[far].complete_as_of, cluster.query->now() - 7s);

  cluster.unplaced = {};
  cluster.assign(cluster.traffic);
  cluster.world.run_for(1min);
  EXPECT_LT(cluster.longest_wait(start), 115s);
  EXPECT_EQ(push_to({0, 13, 14}).value().accepted(), 3);
}

TEST_F(LaggingRegion, NeverHoldsUpTheProbesOfOtherRegions) {
  cluster.world.run_for(105s);
  EXPECT_TRUE(push_to({13, 14}));
  test::expect_known_bug("load-lagging-region-holds-up-batches", push_to({13, 0, 14}).has_value());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostZone, testing::ValuesIn(simulation::seeds(6)));

}  // namespace
}  // namespace kestrel::ingest
