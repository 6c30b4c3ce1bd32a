// A query node is restarted around the undoing of another's drain. All times are simulated.
#include <gtest/gtest.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

TEST(Undrain, LeavesEveryRegionServedWhileAnotherNodeStops) {
  for (Duration undo_after = 0s; undo_after <= 9s; undo_after += 1500ms) {
    SCOPED_TRACE(to_ms(undo_after));
    SimulatedCluster cluster{1, {.query = 3}};
    cluster.offer_load(0.3);
    cluster.world.run_for(30s);
    const auto has_bare_region = [&] {
      return std::ranges::any_of(cluster.view().layout().regions(),
                                 [](const pb::RegionPlacement& region) { return region.replicas().empty(); });
    };
    pb::DrainRequest request;
    request.set_node("query-2");
    ASSERT_TRUE(cluster.call("query-0", kDrain, request));
    ASSERT_TRUE(cluster.world.run_until([&] { return cluster.view().regions_of("query-2").empty(); }, 30s));

    cluster.conditions["query-1"].stopping = true;
    EXPECT_FALSE(cluster.world.run_until(has_bare_region, undo_after));
    request.set_undo(true);
    ASSERT_TRUE(cluster.call("query-0", kDrain, request));
    EXPECT_FALSE(cluster.world.run_until(has_bare_region, 10s - undo_after));
    cluster.machine("query-1").kill();
    EXPECT_FALSE(cluster.world.run_until(has_bare_region, 15s));
    EXPECT_GT(cluster.replicas_on("query-2"), 0);
    EXPECT_EQ(cluster.misrouted, 0);
  }
}

}  // namespace
}  // namespace kestrel::cluster
