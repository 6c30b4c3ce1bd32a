// A query node of the last release crashes in a rolling upgrade. All times are simulated.
#include <gtest/gtest.h>

#include "ingest/simulated_cluster.h"
#include "snapshot/format.h"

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
    cluster_.level = kOwnFeatureLevel;
    for (const std::vector<Machine*>& role : {cluster_.ingest, cluster_.traffic, others_}) {
      for (Machine* node : role) {
        node->kill();
        node->start();
        cluster_.world.run_for(10s);
      }
    }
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

}  // namespace
}  // namespace kestrel::ingest
