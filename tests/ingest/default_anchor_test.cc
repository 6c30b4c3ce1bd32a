// Ingest nodes with no --anchor, whose anchor in memory a power cut erases.
#include <gmock/gmock.h>

#include "ingest/fork.h"
#include "ingest/query_witnesses.h"
#include "snapshot/format.h"
#include "support/known_bug.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;
using testing::ElementsAre;
using testing::HasSubstr;

class DefaultAnchor : public testing::TestWithParam<uint64_t>, protected Fork {
 protected:
  DefaultAnchor() : Fork(GetParam()) {
    for (simulation::FaultyDisk& one : cluster.disks) one.use_default_anchor();
    while (witnesses_.size() < 3) witnesses_.push_back(&cluster.add_voting_query_node(/*keeps_folder=*/true));
    world.run_for(20s);
  }

  static bool counts(Machine& node) { return SimulatedCluster::store_status(node)->counts; }
  static std::string state(Machine& node) { return SimulatedCluster::store_status(node)->state; }
  void cut_witnesses() {
    for (Machine* witness : witnesses_) witness->cut_power();
  }
  void cut_all_power() {
    cut_witnesses();
    for (Machine* node : cluster.ingest) node->cut_power();
  }
  void start(std::initializer_list<Machine*> machines) {
    for (Machine* machine : machines) machine->start();
    world.run_for(10s);
  }
  void expect_the_third_node_to_bring_it_back() {
    EXPECT_FALSE(counts(restored) || counts(lagging));
    start({&returning});
    world.run_for(20s);
    EXPECT_THAT(closures(), ElementsAre("bridge"));
    for (Machine* node : cluster.ingest) EXPECT_EQ(SimulatedCluster::store_status(*node)->fork_warning, "");
  }

  std::vector<Machine*> witnesses_;
};

TEST_P(DefaultAnchor, VouchesForANodeThatCrashesWhileAllElseIsDown) {
  cut_witnesses();
  returning.cut_power();
  restored.kill();
  start({&restored});
  EXPECT_TRUE(close(restored, "bridge"));
}

TEST_P(DefaultAnchor, ShowsAVolumeThatIsRestoredWithNoReboot) {
  cut_witnesses();
  lagging.kill();
  const simulation::FaultyDisk::Contents volume = disk.contents();
  ASSERT_TRUE(close(restored, "bridge"));
  for (Machine* node : {&restored, &returning}) node->kill();
  disk.contents() = volume;
  start({&restored, &lagging});
  EXPECT_THAT(state(restored), HasSubstr("old copy"));
  expect_the_third_node_to_bring_it_back();
}

TEST_P(DefaultAnchor, AllThreeGoOnAfterAPowerCutWithNoQueryNode) {
  cut_all_power();
  start({&restored, &lagging, &returning});
  EXPECT_TRUE(close(restored, "bridge"));
}

// One of the two has long been away, so only the other holds what the query nodes name.
TEST_P(DefaultAnchor, TwoOfThreeGoOnAfterAPowerCutOnceMostQueryNodesAreBack) {
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  world.run_for(world.between(0s, 10s));
  cut_all_power();
  start({&restored, &lagging, witnesses_[0]});
  EXPECT_FALSE(counts(restored) || counts(lagging));
  EXPECT_THAT(state(restored), HasSubstr("--trust-disk"));
  start({witnesses_[1]});
  EXPECT_TRUE(close(lagging, "tunnel", 7));
  world.run_for(20s);
  EXPECT_THAT(closures(), ElementsAre("bridge", "tunnel"));
}

TEST_P(DefaultAnchor, QueryNodesThatHaveLostTheirFoldersVouchForNothing) {
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  cut_witnesses();
  for (SimulatedCluster::QueryFolder& folder : cluster.query_folders) folder = {};
  restore_volume();
  start({witnesses_[0], witnesses_[1], witnesses_[2]});
  expect_the_third_node_to_bring_it_back();
}

// The first query node to note the closure is then lost, so the closure must have waited for a second.
TEST_P(DefaultAnchor, ARestoredVolumeWaitsAsMostQueryNodesHaveSeenAnOrder) {
  lagging.cut_power();
  const SnapshotId before = cluster.newest()->id();
  ASSERT_TRUE(world.run_until([&] { return cluster.newest()->id() > before; }, 20s));
  const simulation::FaultyDisk::Contents volume = disk.contents();
  for (Machine* slow : {witnesses_[1], witnesses_[2]}) slow->pause();
  world.after(400ms, [this] { witnesses_[1]->resume(); });
  ASSERT_TRUE(close(returning, "bridge"));
  cut_all_power();
  disk.contents() = volume;
  start({&restored, &lagging, witnesses_[1], witnesses_[2]});
  EXPECT_THAT(state(restored), HasSubstr("have seen later data"));
  expect_the_third_node_to_bring_it_back();
}

// The two nodes and the query nodes are in just the state that a power cut at the volume's time would have left.
TEST_P(DefaultAnchor, MissesWhatWasConfirmedWhileTheQueryNodesWereDown) {
  cut_witnesses();
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  restore_volume();
  start({witnesses_[0], witnesses_[1], witnesses_[2]});
  world.run_for(20s);
  test::expect_known_bug("default-restore-after-reboot-goes-unseen", !counts(restored));
  start({&returning});
  world.run_for(1min);
  EXPECT_THAT(closures(), ElementsAre("bridge"));
}

// The third node says hello, which lets the other two take their epochs, and is lost before they have caught up.
TEST_P(DefaultAnchor, ARestartVouchesForNoDiskThatHasOnlyBegunToJoin) {
  cut_all_power();
  cluster.disks[GetParam() % 3].set_sync_time(400ms, 400ms);
  for (Machine* node : cluster.ingest) node->start();
  const auto is_joining = [&] { return SimulatedCluster::store_status(restored)->state == "catching up"; };
  ASSERT_TRUE(world.run_until(is_joining, 20s));
  returning.cut_power();
  world.run_for(10s);
  ASSERT_FALSE(counts(restored) || counts(lagging));
  for (Machine* node : {&restored, &lagging}) node->kill();
  start({&restored, &lagging});
  world.run_for(20s);
  EXPECT_FALSE(counts(restored) || counts(lagging));
  start({&returning});
  world.run_for(20s);
  EXPECT_TRUE(counts(restored));
}

TEST_P(DefaultAnchor, AStoreThatWaitsForDataThatIsGoneCanBeSalvaged) {
  begin_lost_side();
  ASSERT_TRUE(close(returning, "bridge"));
  cut_witnesses();
  restore_volume();
  start({witnesses_[0], witnesses_[1], witnesses_[2]});
  ASSERT_FALSE(counts(restored) || counts(lagging));
  ASSERT_TRUE(cluster.call(restored, store::wire::kSalvage, {}));
  world.run_for(30s);
  EXPECT_TRUE(close(restored, "tunnel", 7));
}

TEST_P(DefaultAnchor, QueryNodesThatBecameVotersInItsAbsenceVouchForIt) {
  lagging.cut_power();
  for (Machine* old : witnesses_) {
    cluster.add_voting_query_node(/*keeps_folder=*/true);
    world.run_for(10s);
    old->cut_power();
    world.run_for(30s);
  }
  ASSERT_TRUE(close(restored, "bridge"));
  returning.kill();
  start({&lagging});
  EXPECT_TRUE(close(lagging, "tunnel", 7));
  world.run_for(20s);
  EXPECT_THAT(closures(), ElementsAre("bridge", "tunnel"));
}

// Its peer has lost power too, and gives out no manifest before something has vouched for its own disk.
TEST_P(DefaultAnchor, NewVotersVouchForBothNodesAfterAPowerCut) {
  lagging.cut_power();
  for (Machine* old : witnesses_) {
    cluster.add_voting_query_node(/*keeps_folder=*/true);
    world.run_for(10s);
    old->cut_power();
    world.run_for(30s);
  }
  ASSERT_TRUE(close(restored, "bridge"));
  for (Machine* node : {&restored, &returning}) node->cut_power();
  start({&restored, &lagging});
  EXPECT_TRUE(close(lagging, "tunnel", 7));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DefaultAnchor, testing::ValuesIn(simulation::seeds(2)));

TEST(DefaultAnchorOfTheOnlyNode, AfterAPowerCutItWaitsForTheQueryNode) {
  SimulatedCluster cluster{1, 1};
  Machine &only = *cluster.ingest[0], &witness = cluster.add_voting_query_node(/*keeps_folder=*/true);
  cluster.disks[0].use_default_anchor();
  cluster.world.run_for(20s);
  for (Machine* machine : {&only, &witness}) machine->cut_power();
  only.start();
  cluster.world.run_for(10s);
  EXPECT_THAT(SimulatedCluster::store_status(only)->state, HasSubstr("--trust-disk"));
  witness.start();
  cluster.world.run_for(10s);
  EXPECT_TRUE(Fork::close(cluster, only, "bridge", 3));
}

// Each of the hosts a, b and c has an ingest node and a query node, and the ingest node on a is starting.
TEST(QueryWitnesses, OneOnTheSameHostCountsOnlyAsFarAsOneElsewhereHasSeen) {
  constexpr uint64_t kCluster = 7;
  snapshot::pb::Manifest manifest;
  manifest.set_version(1);
  manifest.set_id(100);
  snapshot::pb::VoterGroup& group = *manifest.mutable_electorate()->add_current();
  group.set_of_query_nodes(true);
  for (const std::string host : {"a", "b", "c"}) {
    snapshot::pb::Voter& voter = *group.add_voters();
    voter.set_name("query-" + host);
    voter.set_url("http://" + host + ":8470");
    voter.set_life(group.voters_size());
  }
  const auto newest = std::make_shared<const store::Manifest>(snapshot::to_stored(manifest));
  // It has the query node's address, or, as in a container, only its machine.
  for (QueryWitnesses witnesses : {QueryWitnesses{"http://a:8471", "other"}, {"http://pod:8471", "machine-0"}}) {
    const auto hear = [&](int voter, SnapshotId seen) {
      snapshot::pb::Note note;
      *note.mutable_sender() = group.voters(voter);
      note.mutable_staging()->set_machine("machine-" + std::to_string(voter));
      note.set_target(seen);
      return witnesses.hear(note, newest, kCluster);
    };
    EXPECT_EQ(hear(0, 100), std::nullopt);
    EXPECT_EQ(hear(1, 40), 40);
    EXPECT_EQ(hear(2, 40), UINT64_MAX);
  }
}

}  // namespace
}  // namespace kestrel::ingest
