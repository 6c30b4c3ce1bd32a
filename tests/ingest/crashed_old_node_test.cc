// A query node of the last release crashes in a rolling upgrade. All times are simulated.
#include <gmock/gmock.h>

#include "cluster/methods.h"
#include "cluster/status_text.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/format.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class CrashedOldNode : public testing::Test {
 protected:
  static constexpr FeatureLevel kOld = kOwnFeatureLevel - 1;

  void SetUp() override {
    cluster_.world.run_for(1min);
    ASSERT_EQ(level(), kOld);
  }

  FeatureLevel level() const { return snapshot::level_of(cluster_.newest()->manifest); }

  void upgrade_the_others() {
    for (const std::vector<Machine*>& role : {cluster_.ingest, cluster_.traffic, others_}) upgrade(role);
  }

  // The old node crashes first, and the leader is upgraded last of the ingest nodes.
  void upgrade_after_the_crash() {
    old_.kill();
    cluster_.world.run_for(30s);
    std::vector<Machine*> nodes = cluster_.ingest;
    std::ranges::stable_partition(nodes, [&](Machine* node) { return node != cluster_.leaders().at(0); });
    for (const std::vector<Machine*>& role : {cluster_.traffic, others_})
      nodes.insert(nodes.end(), role.begin(), role.end());
    upgrade(nodes);
    cluster_.world.run_for(30s);
    ASSERT_EQ(level(), kOld);
  }

  void upgrade(const std::vector<Machine*>& nodes) {
    cluster_.level = kOwnFeatureLevel;
    for (Machine* node : nodes) {
      node->kill();
      node->start();
      cluster_.world.run_for(10s);
    }
  }

  bool drain_it() {
    cluster::pb::DrainRequest request;
    request.set_node(old_.url());
    return cluster_.call(*cluster_.ingest[0], cluster::kDrain, request).has_value();
  }

  SimulatedCluster cluster_{1, 3, timers::kSnapshotPeriod, {}, kOld};
  Machine& old_ = cluster_.add_voting_query_node();
  const std::vector<Machine*> others_{cluster_.query, &cluster_.add_voting_query_node(),
                                      &cluster_.add_voting_query_node()};
};

TEST_F(CrashedOldNode, HoldsTheLevelForTenMinutesIfItWentAfterTheOthersWereUpgraded) {
  upgrade_the_others();
  old_.kill();
  cluster_.world.run_for(2min);
  EXPECT_EQ(level(), kOld);
  cluster_.world.run_for(10min);
  EXPECT_EQ(level(), kOwnFeatureLevel);
}

TEST_F(CrashedOldNode, HoldsTheLevelIfItWentBeforeThat) {
  old_.kill();
  cluster_.world.run_for(30s);
  upgrade_the_others();
  cluster_.world.run_for(2min);
  for (Machine* node : cluster_.ingest) node->cut_power();
  for (Machine* node : cluster_.ingest) node->start();
  cluster_.world.run_for(1min);
  EXPECT_EQ(level(), kOld);
  cluster_.world.run_for(10min);
  EXPECT_EQ(level(), kOwnFeatureLevel);
}

TEST_F(CrashedOldNode, IsListedAndCanBeDrainedUnderTheNextLeader) {
  upgrade_after_the_crash();
  EXPECT_THAT(cluster::status_text(cluster_.call(*cluster_.ingest[0], cluster::kStatus, {}).value(), 0),
              testing::HasSubstr("until these are upgraded: " + old_.url()));
  EXPECT_TRUE(drain_it());
  cluster_.world.run_for(30s);
  EXPECT_EQ(level(), kOwnFeatureLevel);
}

TEST_F(CrashedOldNode, CanBeDrainedUnderALaterLeader) {
  upgrade_after_the_crash();
  upgrade(cluster_.ingest);
  test::expect_known_bug("crashed-old-node-cannot-be-drained", drain_it());
}

}  // namespace
}  // namespace kestrel::ingest
