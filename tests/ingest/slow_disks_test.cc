// Every ingest node's disk is slow. All times are simulated.
#include <gtest/gtest.h>

#include "ingest/simulated_cluster.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

double longest_wait_s(Duration sync_time) {
  SimulatedCluster cluster{1};
  cluster.world.run_for(20s);
  for (simulation::FaultyDisk& disk : cluster.disks) disk.set_sync_time(sync_time, sync_time);
  const Instant start = cluster.world.now();
  const size_t acknowledged = cluster.history.acknowledged();
  cluster.world.run_for(150s);
  EXPECT_GT(cluster.history.acknowledged(), acknowledged + 140);
  return to_seconds(cluster.longest_wait(start));
}

TEST(SlowDisks, ThatSyncInATenthOfASecondHoldNoSnapshotBack) { EXPECT_LT(longest_wait_s(100ms), 10); }

TEST(SlowDisks, ThatStillTakeTheBatchesHoldNoSnapshotBack) {
  test::expect_known_bug("store-slow-disks-stop-seals", longest_wait_s(800ms) < 20);
}

}  // namespace
}  // namespace kestrel::ingest
