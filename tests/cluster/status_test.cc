// The problems that `status` names. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/simulated_cluster.h"

namespace kestrel::cluster {
namespace {

TEST(Status, MissesTheStoresMembersAndNotThoseThatNodesWereStartedWith) {
  SimulatedCluster cluster{1, {}};
  cluster.world.run_for(30s);
  cluster.members = {"http://ingest-0:1", "http://ingest-1:1", "http://added:1"};
  cluster.machine("ingest-2").kill();
  cluster.world.run_for(11min);
  EXPECT_THAT(cluster.call("query-0", kStatus, {}).value().problems(),
              testing::AllOf(testing::Contains("the ingest node at http://added:1 has not been heard from"),
                             testing::Not(testing::Contains(testing::HasSubstr("ingest-2")))));
}

TEST(Status, MissesANodeThatStoppedCleanlyOnlyIfItIsAnIngestNode) {
  SimulatedCluster cluster{1, {.query = 4}};
  cluster.world.run_for(30s);
  for (const char* name : {"query-2", "ingest-2"}) cluster.conditions[name].stopping = true;
  cluster.world.run_for(10s);
  for (const char* name : {"query-2", "query-3", "ingest-2"}) cluster.machine(name).kill();
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.call("query-0", kStatus, {}).value().problems(),
              testing::ElementsAre(testing::StartsWith("ingest-2 has been silent"),
                                   testing::StartsWith("query-3 has been silent")));
}

}  // namespace
}  // namespace kestrel::cluster
