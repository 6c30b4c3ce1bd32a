// A disk that is behind what its node once confirmed never votes, and a sound disk is never taken for such a one.
#include "simulation/store/story.h"
#include "store/admin.h"

namespace kestrel::simulation {
namespace {

constexpr std::array kAllThree{kA, kB, kC};

class AnchorStory : public StoreStory {
 protected:
  void SetUp() override { begin_anchored(3); }

  void begin_anchored(size_t members) {
    begin(members);
    cluster_->give_anchors();
  }
  FaultyDisk::Contents& volume(size_t node) { return cluster_->node(node).disk.contents(); }
  std::optional<FaultyDisk::Anchor>& anchor(size_t node) { return cluster_->node(node).disk.anchor(); }
  std::shared_ptr<const store::ReplicaStatus> status(size_t node) { return cluster_->node(node).replica().status(); }
  Result<> salvage(size_t node) { return cluster_->run(store::salvage(cluster_->scope(), machine(node).url())); }
  void cut_all_power() {
    for (StoreCluster::Node& node : cluster_->nodes()) node.machine->cut_power();
  }
  void start(std::initializer_list<size_t> nodes) {
    for (const size_t node : nodes) machine(node).start();
    wait(10s);
  }

  // Only A and B get a batch. Then B's volume goes back to before it, and every machine is left down.
  Receipt roll_b_back() {
    machine(kC).cut_power();
    const FaultyDisk::Contents old = volume(kB);
    anchor_before_ = anchor(kB);
    const Receipt receipt = append(kA);
    wait(1s);
    cut_all_power();
    cluster_->replace_disk(kB, old);
    return receipt;
  }

  void expect_b_to_wait_for_a(const Receipt& receipt) {
    start({kB, kC});
    EXPECT_FALSE(counts(kB));
    EXPECT_FALSE(cluster_->append(kC));
    start({kA});
    machine(kA).kill();
    append(kB);
    EXPECT_TRUE(cluster_->disk_holds(kB, receipt));
    EXPECT_EQ(status(kB)->fork_warning + status(kC)->fork_warning, "");
  }

  std::optional<FaultyDisk::Anchor> anchor_before_;
};

TEST_F(AnchorStory, ARestoredVolumeWaitsForThePeerThatKnowsBetter) { expect_b_to_wait_for_a(roll_b_back()); }

// B has served without its anchor, as on another machine, and comes back to it with a volume from that time.
TEST_F(AnchorStory, AnAnchorThatHasMissedAStartVouchesForNothing) {
  machine(kB).cut_power();
  const std::optional<FaultyDisk::Anchor> left_behind = std::exchange(anchor(kB), FaultyDisk::Anchor{});
  start({kB});
  const Receipt receipt = roll_b_back();
  anchor(kB) = left_behind;
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, NorDoesOneThatWasRestoredWithTheDiskThatItShares) {
  const Receipt receipt = roll_b_back();
  anchor(kB) = anchor_before_;
  anchor(kB)->shares_volume = true;
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, HasABatchFromJustBeforeAPowerCut) {
  machine(kC).cut_power();
  wait(2s);
  const FaultyDisk::Contents old = volume(kB);
  const Receipt receipt = append(kA);
  cut_all_power();
  cluster_->replace_disk(kB, old);
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, OneWriteIsEnoughIfOnlyTheProcessDied) {
  machine(kC).cut_power();
  wait(2s);
  const FaultyDisk::Contents old = volume(kB);
  const Receipt receipt = append(kA);
  for (const size_t node : {kA, kB}) machine(node).kill();
  volume(kB) = old;
  cluster_->node(kB).lost = true;
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, AndAfterAPowerCutIfProgressWasSpreadAsForAnOrder) {
  for (const Duration phase : {0ms, 50ms, 100ms, 150ms}) {
    begin_anchored(3);
    machine(kC).cut_power();
    wait(2s + phase);
    const FaultyDisk::Contents old = volume(kB);
    const Receipt receipt = append(kA);
    bool is_spread = false;
    cluster_->node(kA).replica().spread_progress([&] { is_spread = true; });
    ASSERT_TRUE(cluster_->world().run_until([&] { return is_spread; }, 1s));
    cut_all_power();
    cluster_->replace_disk(kB, old);
    expect_b_to_wait_for_a(receipt);
  }
}

TEST_F(AnchorStory, AVolumeThatIsRestoredOnANewMachineMissesItsAnchor) {
  const Receipt receipt = roll_b_back();
  anchor(kB) = simulation::FaultyDisk::Anchor{};
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, AMachineThatIsRestoredOnNewDevicesIsNoticed) {
  for (const bool has_anchor : {true, false}) {
    begin_anchored(3);
    const Receipt receipt = roll_b_back();
    ++volume(kB).device;
    anchor(kB) = anchor_before_;
    anchor(kB)->has_moved = true;
    if (!has_anchor) anchor(kB).reset();
    expect_b_to_wait_for_a(receipt);
  }
}

TEST_F(AnchorStory, AMachineThatIsRolledBackInPlaceWaitsIfItRestartsCautiously) {
  const Receipt receipt = roll_b_back();
  anchor(kB) = anchor_before_;
  cluster_->node(kB).restarts_cautiously = true;
  expect_b_to_wait_for_a(receipt);
}

TEST_F(AnchorStory, CautiousNodesNeedAllOfThreeOrFourOfFive) {
  for (const size_t members : {1, 3, 5}) {
    begin_anchored(members);
    append(kA);
    cut_all_power();
    for (StoreCluster::Node& node : cluster_->nodes()) node.restarts_cautiously = true;
    const size_t needed = std::min<size_t>(members, members / 2 + 2);
    for (size_t node = 0; node < needed; ++node) {
      EXPECT_FALSE(counts(kA)) << node << " of " << members;
      start({node});
    }
    append(kA);
  }
}

TEST_F(AnchorStory, TwoSoundNodesRestartAloneThoughTheirDevicesAreNew) {
  append(kA);
  cut_all_power();
  for (const size_t node : kAllThree) ++volume(node).device;
  start({kB, kC});
  append(kB);
}

TEST_F(AnchorStory, DisksThatAreAllAttachedToNewMachinesStartOnceAllAnswer) {
  const Receipt receipt = append(kA);
  cut_all_power();
  for (const size_t node : kAllThree) {
    cluster_->replace_disk(node, volume(node));
    ++volume(node).device;
    anchor(node) = simulation::FaultyDisk::Anchor{};
  }
  start({kA, kB, kC});
  append(kB);
  EXPECT_FALSE(status(kB)->has_lost(receipt, machine(kB).now()));
  EXPECT_EQ(status(kB)->missing, 0);
  cut_all_power();
  start({kB, kC});
  append(kC);
}

TEST_F(AnchorStory, AnEmptiedFolderIsRebuiltAndServesAnotherClusterToo) {
  append(kA);
  cluster_->replace_disk(kB, {});
  start({kB});
  append(kB);
  cluster_->stop_watching_disks();
  for (const size_t node : kAllThree) cluster_->replace_disk(node, {});
  start({kA, kB, kC});
  ASSERT_TRUE(value_or_fail(cluster_->run(store::init(cluster_->scope(), cluster_->all_urls(), 30s))));
  cut_all_power();
  start({kB, kC});
  EXPECT_TRUE(counts(kB) && counts(kC));
}

TEST_F(AnchorStory, VolumesThatAreAllRestoredNeedOneSalvageOfTheNewest) {
  cluster_->stop_watching_disks();
  ASSERT_TRUE(commit(seal(1)));
  wait(1s);
  std::array old{volume(kA), volume(kB), volume(kC)};
  Manifest later = seal(2);
  const Receipt receipt = append(kA);
  for (store::Coverage& region : later.coverage) region.extend(receipt);
  ASSERT_TRUE(commit(later));
  wait(1s);
  old[kB] = volume(kB);
  append(kA);
  wait(1s);
  for (const size_t node : kAllThree) cluster_->replace_disk(node, old[node]);
  start({kA, kB, kC});
  for (const size_t node : kAllThree) EXPECT_FALSE(counts(node));
  const Result<> refused = salvage(kA);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr(machine(kB).url()));
  ASSERT_TRUE(salvage(kB));
  append(kB);
}

TEST_F(AnchorStory, TheOnlyNodeWaitsForAnOperatorEachTimeThatItIsRestored) {
  begin_anchored(1);
  cluster_->stop_watching_disks();
  const FaultyDisk::Contents old = volume(kA);
  for (int round = 0; round < 2; ++round) {
    append(kA);
    wait(1s);
    cluster_->replace_disk(kA, old);
    for (int starts = 0; starts < 2; ++starts) {
      cut_all_power();
      start({kA});
      EXPECT_THAT(status(kA)->state, HasSubstr("members salvage"));
      EXPECT_FALSE(counts(kA));
    }
    ASSERT_TRUE(salvage(kA));
    cut_all_power();
    start({kA});
  }
  append(kA);
}

TEST_F(AnchorStory, ANodeWhoseAnchorSharesItsDiskSaysSo) {
  EXPECT_EQ(status(kA)->anchor_warning, "");
  machine(kA).kill();
  anchor(kA)->shares_volume = true;
  start({kA});
  EXPECT_THAT(status(kA)->anchor_warning, HasSubstr("on the data's disk"));
  append(kA);
}

}  // namespace
}  // namespace kestrel::simulation
