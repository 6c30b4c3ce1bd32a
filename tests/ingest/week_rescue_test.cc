// Imports that only the lost side of a fork had.
#include <gmock/gmock.h>

#include "ingest/fork.h"
#include "ingest/imports.h"
#include "snapshot/format.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using testing::ElementsAre;

// Both sides have the files 1 and 2, and only the lost side has 3 and 4.
class LostImport : public testing::TestWithParam<uint64_t>, protected Fork {
 protected:
  explicit LostImport(FeatureLevel level = kOwnFeatureLevel) : Fork(GetParam(), level) {}

  void SetUp() override {
    for (const uint32_t mark : {1, 2}) import(mark);
    world.run_for(1min);
    begin_lost_side();
    for (const uint32_t mark : {3, 4}) import(mark);
    // Until the offers have lapsed, they would put the files back.
    world.run_for(1min);
  }

  void import(uint32_t mark) {
    ASSERT_TRUE(offer_import(cluster, restored, cluster.newest()->manifest, mark));
    world.run_for(15s);
    ASSERT_TRUE(imports().contains(mark));
  }
  void switch_maps() {
    snapshot::pb::OrderMapRequest order;
    order.set_stage(SimulatedCluster::next_map().id());
    value_or_fail(cluster.call(restored, snapshot::kOrderMap, order));
    world.run_for(10s);
    order.set_switch_to(SimulatedCluster::next_map().id());
    value_or_fail(cluster.call(restored, snapshot::kOrderMap, order));
    cluster.place_both_maps(true);
    ASSERT_TRUE(world.run_until([&] { return cluster.newest_map().id() == order.switch_to(); }, 2min));
  }
  void bring_peer_back() {
    returning.start();
    world.run_for(world.between(0s, 10s));
    restart(*cluster.ingest[world.random().below(3)], 90s);
    EXPECT_EQ(SimulatedCluster::store_status(returning)->left_behind, nullptr);
  }

  std::set<uint32_t> imports() { return imports_in(cluster.newest()->manifest, blobs_on_disks(cluster)); }
  bool is_damaged() const {
    return std::ranges::any_of(cluster.newest()->manifest.seals(), snapshot::is_damaged, &snapshot::pb::Seal::week);
  }
};

TEST_P(LostImport, IsBackBeforeAStoppedStoreGoesOn) {
  begin_other_side();
  ASSERT_THAT(imports(), ElementsAre(1, 2));
  returning.start();
  const auto is_rescuing = [&] { return SimulatedCluster::store_status(returning)->left_behind != nullptr; };
  ASSERT_TRUE(world.run_until(is_rescuing, 1min));
  ASSERT_TRUE(world.run_until(std::not_fn(is_rescuing), 1min));
  EXPECT_THAT(imports(), ElementsAre(1, 2, 3, 4));
  EXPECT_FALSE(is_damaged());
}

TEST_P(LostImport, ComesBackOnAnotherMap) {
  begin_other_side();
  switch_maps();
  bring_peer_back();
  EXPECT_THAT(imports(), ElementsAre(1, 2, 3, 4));
  EXPECT_FALSE(is_damaged());
}

TEST_P(LostImport, ComesBackWithTheSwitchThatWasLostToo) {
  switch_maps();
  import(5);
  world.run_for(1min);
  begin_other_side();
  cluster.place_both_maps(true);
  bring_peer_back();
  EXPECT_THAT(imports(), ElementsAre(1, 2, 3, 4, 5));
}

// Files of probes share a table, so the two sides' sums cannot be parted.
TEST_P(LostImport, IsUsedButMarksTheWeekIfTheOtherSideHasAddedToItsTable) {
  begin_other_side();
  for (const uint32_t mark : {5, 6}) import(mark);
  bring_peer_back();
  EXPECT_THAT(imports(), ElementsAre(1, 2, 3, 4, 5, 6));
  EXPECT_TRUE(is_damaged());
  import(4);
  EXPECT_FALSE(is_damaged());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostImport, testing::ValuesIn(simulation::seeds(2)));

class LostImportInAnUpgrade : public LostImport {
 protected:
  LostImportInAnUpgrade() : LostImport(3) {}
};

TEST_P(LostImportInAnUpgrade, KeepsNoStoreStoppedAndComesBackAfterIt) {
  ASSERT_TRUE(close(returning, "bridge"));
  Machine* const witness = &cluster.add_voting_query_node(/*keeps_folder=*/true);
  world.run_for(20s);
  witness->cut_power();
  // Ingest nodes that start at once would still hear from it, and stop before they have gone on.
  for (Machine* node : {&restored, &returning}) node->cut_power();
  world.run_for(5s);
  begin_other_side();
  ASSERT_THAT(imports(), ElementsAre(1, 2));
  restart(*witness, 10s);
  ASSERT_NE(SimulatedCluster::store_status(lagging)->missing, 0);
  returning.start();
  world.run_for(1min);
  ASSERT_EQ(snapshot::level_of(cluster.newest()->manifest), 3);
  EXPECT_TRUE(close(lagging, "tunnel", 7));
  EXPECT_THAT(imports(), ElementsAre(1, 2));

  cluster.level = kOwnFeatureLevel;
  for (const std::vector<Machine*>& role : {cluster.ingest, cluster.traffic}) {
    for (Machine* machine : role) restart(*machine, 5s);
  }
  restart(*witness, 90s);
  EXPECT_THAT(imports(), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(closures(), ElementsAre("bridge", "tunnel"));
  EXPECT_EQ(SimulatedCluster::store_status(returning)->left_behind, nullptr);
}

TEST_P(LostImportInAnUpgrade, ComesBackThoughItsOnlyHolderIsRemovedBeforeThat) {
  begin_other_side();
  returning.start();
  world.run_for(30s);
  store::pb::Members others;
  for (const Machine* node : {&restored, &lagging}) others.add_urls(node->url());
  ASSERT_TRUE(cluster.call(lagging, store::wire::kChangeMembers, others));
  cluster.level = kOwnFeatureLevel;
  for (const std::vector<Machine*>& role : {cluster.ingest, cluster.traffic}) {
    for (Machine* machine : role) restart(*machine, 5s);
  }
  cluster.add_voting_query_node();
  world.run_for(1min);
  ASSERT_EQ(snapshot::level_of(cluster.newest()->manifest), kOwnFeatureLevel);
  test::expect_known_bug("ledger-removed-node-keeps-lost-import", imports().contains(4));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LostImportInAnUpgrade, testing::ValuesIn(simulation::seeds(2)));

}  // namespace
}  // namespace kestrel::ingest
