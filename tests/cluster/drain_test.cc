// Draining where the other nodes are short of memory. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::cluster {
namespace {

Result<pb::DrainResponse> drain(SimulatedCluster& cluster, const std::string& name) {
  pb::DrainRequest request;
  request.set_node(name);
  return cluster.call("query-0", kDrain, request);
}

// The map has 17.1 million segments.
TEST(Drain, EndsWhereverTheOthersHoldTheMapOnceAndLeavesNoRegionBare) {
  for (int nodes = 3; nodes <= 7; ++nodes) {
    for (const double copies : {1.05, 1.3, 1.9, 2.2, 2.75}) {
      const auto limit = static_cast<uint64_t>(std::max(4e6, copies * 17.1e6 / (nodes - 1)));
      SCOPED_TRACE(fmt::format("{} nodes of {} segments", nodes, limit));
      SimulatedCluster cluster{1, {.query = nodes, .max_segments = limit}};
      cluster.world.run_for(30s);
      ASSERT_TRUE(drain(cluster, "query-2"));
      const auto is_done = [&] {
        for (const pb::RegionPlacement& region : cluster.view().layout().regions())
          EXPECT_GT(region.replicas_size(), 0);
        return testing::Test::HasFailure() || cluster.view().regions_of("query-2").empty();
      };
      ASSERT_TRUE(cluster.world.run_until(is_done, 35s));
      EXPECT_EQ(cluster.misrouted, 0);
    }
  }
}

TEST(Drain, IsRefusedIfTheOthersCannotHoldTheMap) {
  SimulatedCluster cluster{1, {.query = 3, .max_segments = 7'000'000}};
  cluster.world.run_for(30s);
  const Result<pb::DrainResponse> refused = drain(cluster, "query-2");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("have no room"));
  cluster.world.run_for(10s);
  EXPECT_FALSE(cluster.view().find("query-2")->draining());
}

TEST(Drain, AnOrderFromBeforeTheNewestSnapshotIsNotObeyed) {
  SimulatedCluster cluster{1, {}};
  cluster.world.run_for(30s);
  pb::DrainRequest request;
  request.set_node("query-2");
  request.set_as_of(0);
  const auto drains_after = [&](Duration delay) {
    cluster.world.run_for(delay);
    request.set_as_of(cluster.call("query-0", kDrain, request).value().as_of());
    cluster.world.run_for(1s);
    return cluster.view().find("query-2")->draining();
  };
  EXPECT_FALSE(drains_after(1s));
  EXPECT_FALSE(drains_after(SimulatedCluster::kSnapshotPeriod));
  EXPECT_TRUE(drains_after(0s));
}

TEST(Drain, HoldsAfterAPowerCutThoughTheLeadersDiskOpensAfterItsFirstPlan) {
  SimulatedCluster cluster{1, {}};
  cluster.drained = {"query-2"};
  const auto run_with_disks = [&](Conditions::Disk disk) {
    for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) cluster.conditions[name].disk = disk;
    cluster.world.run_for(1min);
    EXPECT_TRUE(cluster.is_whole());
    return cluster.replicas_on("query-2");
  };
  ASSERT_GT(run_with_disks(Conditions::Disk::kOpening), 0);
  EXPECT_EQ(run_with_disks(Conditions::Disk::kUnconfirmed), 0);
}

TEST(Drain, HoldsAfterAPowerCutWhileNoDiskHasOpened) {
  SimulatedCluster cluster{1, {}};
  cluster.drained = {"query-2"};
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"})
    cluster.conditions[name].disk = Conditions::Disk::kOpening;
  cluster.world.run_for(1min);
  test::expect_known_bug("service-drained-node-gets-regions-after-power-cut", cluster.replicas_on("query-2") == 0);
}

TEST(Drain, OnADiskThatMayBeOldTakesNoNodeOutOfServiceThatKeptRunning) {
  SimulatedCluster cluster{1, {}};
  cluster.world.run_for(30s);
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) {
    cluster.machine(name).kill();
    cluster.conditions[name].disk = Conditions::Disk::kUnconfirmed;
  }
  cluster.drained = {"query-2"};
  for (const char* name : {"ingest-0", "ingest-1", "ingest-2"}) cluster.machine(name).start();
  cluster.world.run_for(1min);
  EXPECT_GT(cluster.replicas_on("query-2"), 0);
}

}  // namespace
}  // namespace kestrel::cluster
