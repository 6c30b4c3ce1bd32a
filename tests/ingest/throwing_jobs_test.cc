#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"

namespace kestrel::ingest {
namespace {

void expect_owner_to_start_again(bool throw_at_start) {
  SimulatedCluster cluster{1};
  simulation::Machine& owner = *cluster.traffic[0];
  const auto kmh = [&] { return cluster.speed(SimulatedCluster::street(3)).kmh(); };
  cluster.jobs[&owner].throw_at_start = throw_at_start;
  cluster.assign({&owner});
  cluster.drivers.kmh = 6;
  cluster.world.run_for(90s);
  ASSERT_LT(kmh(), 20);
  for (int round = 0; round < 30; ++round) {
    cluster.jobs[&owner].throwing = 1;
    cluster.world.run_for(3100ms);
    EXPECT_LT(kmh(), 20);
  }
  cluster.drivers.kmh = 40;
  EXPECT_TRUE(cluster.world.run_until([&] { return kmh() > 25; }, 5min));
  EXPECT_EQ(cluster.jobs[&owner].throwing, 0);
  EXPECT_EQ(cluster.regions_sealed_by(owner), SimulatedCluster::map().regions().size());
}

TEST(ThrowingJob, MakesItsOwnerStartAgainFromItsCheckpoint) { expect_owner_to_start_again(false); }

TEST(ThrowingOwner, StartsAgainFromItsCheckpoint) { expect_owner_to_start_again(true); }

TEST(ThrowingJob, IsReportedForAsLongAsItKeepsARegionFromBeingSealed) {
  SimulatedCluster cluster{1};
  simulation::Machine& owner = *cluster.traffic[0];
  cluster.jobs[&owner].throwing = 1'000'000;
  cluster.assign({&owner});
  cluster.world.run_for(30s);
  for (int second = 0; second < 90; ++second) {
    cluster.world.run_for(1s);
    ASSERT_THAT(SimulatedCluster::problems_of(owner),
                testing::Contains(testing::HasSubstr("region 0 could not be sealed: a worker has failed")));
  }
  cluster.jobs[&owner].throwing = 0;
  EXPECT_TRUE(cluster.world.run_until([&] { return SimulatedCluster::problems_of(owner).empty(); }, 30s));
}

TEST(ThrowingJob, FailsOnlyTheOverrideThatItPlans) {
  SimulatedCluster cluster{1};
  cluster.assign({cluster.traffic[0]});
  cluster.world.run_for(30s);
  const map::Map& map = SimulatedCluster::map();
  v1::SetOverrideRequest request;
  request.set_name("closed");
  request.set_duration_s(3600);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(3)).road).osm_way);
  cluster.jobs[cluster.ingest[0]].throwing = 1;
  const auto first = cluster.call(*cluster.ingest[0], client::kSetOverride, request);
  ASSERT_FALSE(first);
  EXPECT_THAT(first.error().message, testing::HasSubstr("a worker has failed"));
  EXPECT_TRUE(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
}

}  // namespace
}  // namespace kestrel::ingest
