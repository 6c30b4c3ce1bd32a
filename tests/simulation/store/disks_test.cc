// A disk counts only once it is proved sound.
#include "simulation/store/story.h"
#include "store/admin.h"
#include "store/cluster_finder.h"
#include "store/replica/storage.h"
#include "support/known_bug.h"

namespace kestrel::simulation {
namespace {

using testing::ElementsAre;

class DiskStory : public StoreStory {
 protected:
  FaultyDisk::Contents& disk(size_t node) { return cluster_->node(node).disk.contents(); }
  std::shared_ptr<const store::ReplicaStatus> status(size_t node) { return cluster_->node(node).replica().status(); }
  bool comes_to_serve(size_t node, Duration patience = 10s) {
    return cluster_->world().run_until([&] { return status(node)->state == "serving"; }, patience);
  }
  bool has_lost(size_t node, const Receipt& receipt) { return status(node)->has_lost(receipt, machine(node).now()); }
  Result<> salvage(size_t node) { return cluster_->run(store::salvage(cluster_->scope(), machine(node).url())); }
  Result<> change(const std::set<size_t>& ask, const std::set<size_t>& members) {
    return cluster_->run(store::change_members(cluster_->scope(), cluster_->urls(ask), cluster_->urls(members), 20s));
  }
  void cut_all_power() {
    for (StoreCluster::Node& node : cluster_->nodes()) node.machine->cut_power();
  }

  // The disk of another cluster, which began with `members` nodes at the same URLs and ended with only the first.
  static FaultyDisk::Contents lone_disk(size_t members) {
    StoreCluster trial{2, members};
    trial.begin_change({kA}, 1min);
    trial.world().run_until([&] { return !trial.is_changing(); }, 1min);
    value_or_fail(trial.append(kA));
    return trial.node(kA).disk.contents();
  }

  // Makes a second cluster of spare nodes.
  void found_another(const std::set<size_t>& nodes, std::optional<uint64_t> backup_hash = {}) {
    cluster_->stop_watching_disks();
    for (const size_t node : nodes) {
      cluster_->replace_disk(node, {});
      cluster_->node(node).seeds = cluster_->urls(nodes);
      machine(node).start();
    }
    ASSERT_TRUE(value_or_fail(cluster_->run(store::init(cluster_->scope(), cluster_->urls(nodes), 30s, backup_hash))));
    wait(1s);
  }

  // A node that is no ingest node, and the cluster that it takes itself to be in.
  std::shared_ptr<net::ClusterId> add_follower(const std::set<size_t>& seeds) {
    auto id = std::make_shared<net::ClusterId>(0);
    cluster_->world().add_machine(fmt::format("http://follower-{}:1", ++followers_), [=, this](Machine& machine) {
      return std::make_shared<store::ClusterFinder>(machine, cluster_->urls(seeds), [] { return 0; }, id);
    });
    return id;
  }

  // C is away while `meanwhile` runs. B then goes back to a snapshot of its volume, and goes on with C. A is left down.
  void fork(const std::function<void()>& meanwhile) {
    cluster_->stop_watching_disks();
    cluster_->history().allow_a_fork();
    machine(kC).cut_power();
    const FaultyDisk::Contents old = disk(kB);
    meanwhile();
    wait(1s);
    cut_all_power();
    cluster_->replace_disk(kB, old);
    machine(kB).start();
    machine(kC).start();
    ASSERT_TRUE(comes_to_serve(kB) && comes_to_serve(kC));
    client_.emplace(cluster_->operator_machine(), cluster_->urls({kB, kC}));
  }

  // The batches' texts, from where `from` ends. Fails the test if the reader is told that it has skipped some.
  std::vector<std::string> read_on(store::Coverage from) {
    std::vector<std::string> texts;
    for (bool more = true; more;) {
      const RegionRead page = read({{kNorth, from}}).front();
      EXPECT_FALSE(page.skipped);
      for (const RegionRead::Item& item : page.items) texts.emplace_back(item.bytes.substr(0, item.bytes.find(' ')));
      from = page.coverage;
      more = page.more;
    }
    return texts;
  }

  int followers_ = 0;
};

TEST_F(DiskStory, ALossOfWritesIsRememberedThroughARestart) {
  append(kB);
  ASSERT_TRUE(commit(seal(1)));  // So that the next opening trims, and thus writes.
  wait(1s);
  machine(kC).cut_power();
  FaultyDisk::Contents damaged = disk(kB);
  damaged.lost_writes = true;
  const Receipt receipt = append(kA);
  cut_all_power();
  cluster_->replace_disk(kB, damaged);
  machine(kB).start();
  wait(2s);
  machine(kB).kill();
  machine(kB).start();
  machine(kC).start();
  wait(30s);
  EXPECT_FALSE(counts(kB) || counts(kC));
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kB));
  EXPECT_TRUE(cluster_->disk_holds(kB, receipt));
}

TEST_F(DiskStory, ANodeHasCheckedEveryBlobOnceItSaysServing) {
  for (SnapshotId id = 1; id <= 6; ++id) ASSERT_TRUE(commit(seal(id)));
  wait(2min);
  const auto sound = disk(kB).files;
  for (const bool is_table_damaged : {false, true}) {
    FaultyDisk::Contents damaged = disk(kB);
    damaged.damaged = is_table_damaged;
    for (auto& [name, bytes] : damaged.files) bytes = std::make_shared<const std::string>(bytes->size(), '\0');
    cluster_->replace_disk(kB, damaged);
    machine(kB).start();
    ASSERT_TRUE(comes_to_serve(kB));
    for (const auto& [name, bytes] : sound) EXPECT_TRUE(*disk(kB).files.at(name) == *bytes) << name;
  }
}

TEST_F(DiskStory, ABlobIsNotCalledLostWhileANodeThatMayHaveItIsDown) {
  machine(kC).cut_power();
  const store::BlobHash hash = value_or_fail(cluster_->run(client_->put_blob("a closure")));
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kC));
  machine(kA).kill();
  disk(kB).files.clear();
  EXPECT_FALSE(cluster_->run(client_->is_blob_lost(hash)));
  disk(kA).files.clear();
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->run(client_->is_blob_lost(hash)));
}

TEST_F(DiskStory, ADiskFromAClusterOfOneWaitsForTheOtherSeeds) {
  const Receipt receipt = append(kB);
  cut_all_power();
  cluster_->replace_disk(kA, lone_disk(1));
  for (const size_t node : {kA, kB}) {
    machine(node).start();
    wait(20s);
    EXPECT_FALSE(counts(kA));
  }
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(DiskStory, ALoneDiskThatOnceHadTheSeedsStopsWhenTheirClusterCalls) {
  cluster_->stop_watching_disks();
  cut_all_power();
  cluster_->replace_disk(kA, lone_disk(3));
  machine(kA).start();
  wait(5s);
  machine(kB).start();
  machine(kC).start();
  wait(5s);
  EXPECT_FALSE(cluster_->append(kA));
  machine(kA).kill();
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_EQ(status(kA)->cluster, status(kB)->cluster);
}

TEST_F(DiskStory, ANodeThatWasLeftAloneStartsThoughItsSeedsAreOutOfDate) {
  for (const bool is_salvaged : {false, true}) {
    begin(3);
    cluster_->stop_watching_disks();
    ASSERT_TRUE(is_salvaged || change({kA}, {kA}));
    machine(kB).cut_power();
    machine(kC).cut_power();
    wait(3s);
    ASSERT_TRUE(!is_salvaged || salvage(kA));
    wait(1s);
    machine(kA).kill();
    machine(kA).start();
    EXPECT_TRUE(comes_to_serve(kA));
  }
}

TEST_F(DiskStory, ACopiedFolderWaitsForThePeerThatKnowsBetter) {
  machine(kC).cut_power();
  FaultyDisk::Contents backup = disk(kB);
  ++backup.place;
  const Receipt receipt = append(kB);
  cut_all_power();
  cluster_->replace_disk(kB, backup);
  machine(kC).start();
  for (int start = 0; start < 2; ++start) {
    machine(kB).kill();
    machine(kB).start();
    wait(20s);
    EXPECT_FALSE(counts(kB) || counts(kC));
  }
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kB));
  EXPECT_TRUE(cluster_->disk_holds(kB, receipt));
}

TEST_F(DiskStory, ACopyThatStartsWithItsClockBehindIsNoFork) {
  cut_all_power();
  FaultyDisk::Contents backup = disk(kB);
  ++backup.place;
  wait(1s);
  for (const size_t node : {kA, kB}) machine(node).start();
  ASSERT_TRUE(comes_to_serve(kB));
  const Receipt receipt = append(kB);
  cut_all_power();
  cluster_->replace_disk(kB, backup);
  machine(kB).step_calendar(-1h);
  for (const size_t node : {kB, kC}) machine(node).start();
  wait(5s);
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kB) && comes_to_serve(kC));
  EXPECT_TRUE(cluster_->disk_holds(kB, receipt) && cluster_->disk_holds(kC, receipt));
  EXPECT_EQ(status(kC)->fork_warning, "");
}

TEST_F(DiskStory, AnOldDiskIsNotBelievedOnTheWordOfARemovedNodeWhoseDiskIsUnsound) {
  constexpr size_t kD = 3;
  begin(3, 1);
  append(kA);
  wait(1s);
  const FaultyDisk::Contents old = disk(kA);
  FaultyDisk::Contents unsound = disk(kC);
  unsound.lost_writes = true;
  machine(kC).kill();
  ASSERT_TRUE(change({kA, kB}, {kA, kB, kD}));
  wait(2s);
  machine(kD).kill();
  const Receipt receipt = append(kB);
  cut_all_power();
  cluster_->stop_watching_disks();
  cluster_->replace_disk(kA, old);
  cluster_->replace_disk(kC, unsound);
  for (const size_t node : {kA, kC}) machine(node).start();
  wait(5s);
  machine(kD).start();
  EXPECT_FALSE(comes_to_serve(kD)) << "only B has the batch";

  machine(kB).start();
  ASSERT_TRUE(comes_to_serve(kA) && comes_to_serve(kB) && comes_to_serve(kD));
  wait(1s);
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt) && cluster_->disk_holds(kD, receipt));
  EXPECT_EQ(status(kB)->fork_warning, "");
}

TEST_F(DiskStory, AnOldDiskHeedsAPeerThatLeavesBeforeTheSurveyEnds) {
  constexpr size_t kD = 3, kE = 4;
  begin(5);
  append(kA);
  wait(1s);
  for (const size_t node : {kD, kE}) machine(node).kill();
  const FaultyDisk::Contents old = disk(kA);
  const Receipt receipt = append(kB);
  wait(1s);
  cut_all_power();
  FaultyDisk::Contents unsound = disk(kC);
  unsound.lost_writes = true;
  cluster_->stop_watching_disks();
  cluster_->replace_disk(kA, old);
  cluster_->replace_disk(kC, unsound);
  for (const size_t node : {kA, kB, kC}) machine(node).start();
  wait(5s);
  cut_all_power();
  for (const size_t node : {kA, kD, kE}) machine(node).start();
  EXPECT_FALSE(comes_to_serve(kA)) << "only B and C have the batch";

  for (const size_t node : {kB, kC}) machine(node).start();
  for (const size_t node : {kA, kB, kC, kD, kE}) ASSERT_TRUE(comes_to_serve(node));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
  EXPECT_EQ(status(kB)->fork_warning, "");
}

// An owner has read from a start of A that is lost, and whose clock was ahead.
TEST_F(DiskStory, ANodeWritesAboveWhatASnapshotCoversOfALostStart) {
  for (const size_t members : {1, 3}) {
    begin(members);
    cluster_->stop_watching_disks();
    cluster_->history().allow_a_fork();
    const Receipt old = append(kA);
    Manifest manifest = seal(1);
    const Receipt lost{old.writer, {old.position.epoch + (uint64_t{1} << 40), 0}};
    for (store::Coverage& coverage : manifest.coverage) coverage.extend(lost);
    ASSERT_TRUE(commit(manifest));
    for (int starts = 0; starts < 2; ++starts) {
      wait(5s);
      EXPECT_GT(append(kA).position, lost.position);
      machine(kA).cut_power();
      machine(kA).start();
    }
  }
}

TEST_F(DiskStory, AForkIsNoticedThoughARebuildWasBegunBeforeIt) {
  fork([&] {
    ASSERT_TRUE(commit(seal(1)));
    append(kB);
    wait(1s);
    FaultyDisk::Contents damaged = disk(kB);
    damaged.lost_writes = true;
    cluster_->replace_disk(kB, damaged);
    machine(kB).start();
    wait(5s);
    ASSERT_FALSE(counts(kB));
    machine(kA).cut_power();
    machine(kA).start();
  });
  machine(kA).start();
  wait(5s);
  EXPECT_NE(status(kA)->fork_warning, "");
  EXPECT_TRUE(status(kA)->left_behind);
}

TEST_F(DiskStory, AForkIsNoticedThoughTheRestoredFolderIsEmptiedAfterIt) {
  fork([&] {
    ASSERT_TRUE(commit(seal(1)));
    append(kB);
  });
  machine(kB).cut_power();
  cluster_->replace_disk(kB, {});
  Network& network = cluster_->world().network();
  network.cut(machine(kA), machine(kC));
  network.cut(machine(kC), machine(kA));
  for (const size_t node : {kB, kA}) machine(node).start();
  wait(10s);
  network.mend(machine(kA), machine(kC));
  network.mend(machine(kC), machine(kA));
  ASSERT_TRUE(comes_to_serve(kA) && comes_to_serve(kB));
  wait(5s);
  EXPECT_TRUE(status(kA)->left_behind);
}

TEST_F(DiskStory, AForkIsNoticedThoughTheLostSideHasTheHigherEpochs) {
  for (const bool is_rebuild : {false, true}) {
    begin(3);
    fork([&] {
      ASSERT_TRUE(commit(seal(1)));
      append(kB);
      wait(1s);
      machine(kB).cut_power();
      disk(kB).lost_writes = is_rebuild;
      machine(kB).step_calendar(24h);
      machine(kB).start();
      wait(5s);
      machine(kB).step_calendar(-24h);
    });
    const Receipt later = append(kB, kSouth);
    Manifest after = seal(2);
    for (store::Coverage& region : after.coverage) region.extend(later);
    ASSERT_TRUE(commit(after));
    machine(kA).start();
    ASSERT_TRUE(comes_to_serve(kA));
    wait(10s);
    EXPECT_THAT(read_on(after.coverage[kNorth]), ElementsAre("0"));
    ASSERT_TRUE(status(kA)->left_behind);
    EXPECT_EQ(status(kA)->left_behind->id, 1);
  }
}

TEST_F(DiskStory, BackupsOfDifferentTimesWaitInWhateverOrderTheyStart) {
  std::array order{kA, kB, kC};
  do {
    SCOPED_TRACE(testing::PrintToString(order));
    begin(3);
    cluster_->stop_watching_disks();
    std::vector<FaultyDisk::Contents> backups;
    for (const size_t node : {kA, kB, kC}) {
      ++backups.emplace_back(disk(node)).place;
      append(kA);
      wait(1s);
    }
    for (const size_t node : order) cluster_->replace_disk(node, backups[node]);
    for (const size_t node : order) {
      machine(node).start();
      wait(5s);
    }
    wait(10s);
    ASSERT_FALSE(counts(kA) || counts(kB) || counts(kC));
    EXPECT_TRUE(salvage(kC));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(DiskStory, BackupsOfOneTimeStartInAnyOrderAndThroughRestarts) {
  std::array order{kA, kB, kC};
  do {
    begin(3);
    const Receipt receipt = append(kA);
    cluster_->stop_watching_disks();
    cut_all_power();
    for (const size_t node : order) {
      for (int copy = 0; copy < 2; ++copy) {
        machine(node).cut_power();
        ++disk(node).place;
        machine(node).start();
        wait(node == order.back() ? 5ms : 3s);
      }
    }
    for (const size_t node : order) ASSERT_TRUE(comes_to_serve(node) && cluster_->disk_holds(node, receipt));
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(DiskStory, AFolderOfAnEarlierReleaseWaitsOnlyIfItIsACopy) {
  const auto placed_at = [](FaultyDisk::Contents contents, int64_t unix_ms) {
    store::pb::Roster roster = roster_on(contents);
    roster.clear_place();
    contents.table[store::keys::make(store::keys::kRoster)] =
        std::make_shared<const std::string>(roster.SerializeAsString());
    contents.placed_unix_ms = unix_ms;
    return contents;
  };
  const int64_t made = machine(kA).unix_ms() - to_ms(1min);
  wait(1s);
  cut_all_power();
  const FaultyDisk::Contents backup = placed_at(disk(kB), machine(kB).unix_ms());
  for (const size_t node : {kA, kB, kC}) disk(node) = placed_at(disk(node), made);
  machine(kA).start();
  machine(kB).start();
  ASSERT_TRUE(comes_to_serve(kB));
  const Receipt receipt = append(kB);

  cut_all_power();
  cluster_->replace_disk(kB, backup);
  machine(kB).start();
  machine(kC).start();
  wait(20s);
  EXPECT_FALSE(counts(kB) || counts(kC));
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kB));
  EXPECT_TRUE(cluster_->disk_holds(kB, receipt));
}

TEST_F(DiskStory, ACopyFromWhenTheNodeWasAloneWaitsThoughItKnowsTheSeeds) {
  cluster_->stop_watching_disks();
  ASSERT_TRUE(change({kA}, {kA}));
  FaultyDisk::Contents backup = disk(kA);
  ++backup.place;
  ASSERT_TRUE(change({kA}, {kA, kB, kC}));
  const Receipt receipt = append(kB);
  wait(1s);
  cut_all_power();
  cluster_->replace_disk(kA, backup);
  machine(kA).start();
  wait(20s);
  EXPECT_FALSE(counts(kA));
  machine(kB).start();
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(DiskStory, CopiesFromBeforeTheClusterGrewWaitForTheNewSeeds) {
  begin(2, 3);
  cluster_->stop_watching_disks();
  std::array backups{disk(kA), disk(kB)};
  ASSERT_TRUE(change({kA}, {kA, kB, kC, 3, 4}));
  const Receipt receipt = append(kC);
  wait(1s);
  cut_all_power();
  for (const size_t node : {kA, kB}) {
    ++backups.at(node).place;
    cluster_->replace_disk(node, backups.at(node));
    cluster_->node(node).seeds = cluster_->all_urls();
    machine(node).start();
  }
  wait(20s);
  EXPECT_FALSE(counts(kA) || counts(kB));
  for (const size_t node : {2, 3, 4}) machine(node).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(DiskStory, ALoneDiskThatLostWritesWaitsForTheSeedsUnlessItIsSalvaged) {
  cluster_->stop_watching_disks();
  ASSERT_TRUE(change({kA}, {kA}));
  FaultyDisk::Contents damaged = disk(kA);
  damaged.lost_writes = true;
  ASSERT_TRUE(change({kA}, {kA, kB, kC}));
  cut_all_power();
  cluster_->replace_disk(kA, damaged);
  machine(kA).start();
  wait(20s);
  EXPECT_FALSE(counts(kA));
  ASSERT_TRUE(salvage(kA));
  EXPECT_TRUE(comes_to_serve(kA));
}

TEST_F(DiskStory, TheOnlyNodeWaitsForAnOperatorIfItsDiskHasLostWrites) {
  begin(1);
  cluster_->stop_watching_disks();
  append(kA);
  cut_all_power();
  disk(kA).lost_writes = true;
  machine(kA).start();
  wait(20s);
  EXPECT_FALSE(counts(kA));
  EXPECT_THAT(status(kA)->state, HasSubstr("members salvage"));
  ASSERT_TRUE(salvage(kA));
  EXPECT_TRUE(comes_to_serve(kA));
}

TEST_F(DiskStory, AnImageFromWhenTheNodeWasAloneWaitsIfItRestartsCautiously) {
  cluster_->stop_watching_disks();
  ASSERT_TRUE(change({kA}, {kA}));
  const FaultyDisk::Contents image = disk(kA);
  ASSERT_TRUE(change({kA}, {kA, kB, kC}));
  const Receipt receipt = append(kB);
  wait(1s);
  cut_all_power();
  cluster_->replace_disk(kA, image);
  cluster_->node(kA).restarts_cautiously = true;
  machine(kA).start();
  wait(20s);
  EXPECT_FALSE(counts(kA));
  machine(kB).start();
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(DiskStory, ASalvageIsRefusedBesideANodeWithLaterSnapshotsWhateverIsKnownAgainstItsDisk) {
  for (const bool is_torn : {true, false}) {
    begin(5);
    cluster_->stop_watching_disks();
    ASSERT_TRUE(commit(seal(1)));
    machine(kA).cut_power();
    append(kB);
    ASSERT_TRUE(commit(seal(2)));
    wait(2s);
    FaultyDisk::Contents kept = disk(kB);
    kept.lost_writes = is_torn;
    append(kB);
    wait(2s);
    cut_all_power();
    // Otherwise C shows that the disk is old, and is then lost too.
    if (!is_torn) machine(kC).start();
    cluster_->replace_disk(kB, kept);
    machine(kB).start();
    wait(5s);
    machine(kC).cut_power();
    machine(kA).start();
    wait(5s);
    const Result<> refused = salvage(kA);
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, HasSubstr(machine(kB).url() + " has later snapshots"));
    ASSERT_TRUE(salvage(kB));
    EXPECT_TRUE(comes_to_serve(kB));
  }
}

TEST_F(DiskStory, ANodeSaysThatItsDiskIsFull) {
  EXPECT_EQ(status(kA)->disk_warning, "");
  cluster_->node(kA).disk.set_capacity(100 << 20);
  wait(1s);
  EXPECT_THAT(status(kA)->disk_warning, HasSubstr("100 MiB free, so it refuses batches"));
}

TEST_F(DiskStory, ANodeSaysThatItsDiskHangs) {
  cluster_->node(kA).disk.stall(30s);
  append(kB);
  wait(12s);
  EXPECT_FALSE(counts(kA));
  EXPECT_THAT(status(kA)->state, HasSubstr("its disk"));
  const Result<Receipt> refused = cluster_->append(kA);
  EXPECT_TRUE(!refused && refused.error().code == Code::kUnavailable);
  ASSERT_TRUE(comes_to_serve(kA, 1min));
  wait(1s);
  append(kA);
}

TEST_F(DiskStory, FoldersThatWereAllMovedStartOnceAllAnswer) {
  const Receipt receipt = append(kA);
  for (const size_t node : {kA, kB, kC}) {
    FaultyDisk::Contents moved = disk(node);
    ++moved.place;
    cluster_->replace_disk(node, moved);
  }
  for (const size_t node : {kA, kB, kC}) machine(node).start();
  for (const size_t node : {kA, kB, kC}) ASSERT_TRUE(comes_to_serve(node));
  cut_all_power();
  machine(kB).start();
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kB));
  EXPECT_TRUE(read().coverage.covers(receipt));
}

TEST_F(DiskStory, ANodeThatIsRebuildingIsNotSalvagedWhileAMajorityIsUp) {
  append(kB, kNorth, 1'000'000);
  cluster_->world().network().set_bytes_per_s(1e6);
  cluster_->replace_disk(kA, {});
  machine(kA).start();
  ASSERT_TRUE(cluster_->world().run_until([&] { return status(kA)->state.starts_with("rebuilding"); }, 5s));
  EXPECT_EQ(salvage(kA).error().code, Code::kFailedPrecondition);
  EXPECT_TRUE(comes_to_serve(kA));
  EXPECT_EQ(status(kB)->voters.size(), 3);
}

TEST_F(DiskStory, ANodeThatWaitsForSoundDisksCanBeSalvaged) {
  cluster_->stop_watching_disks();
  const Receipt receipt = append(kA);
  cut_all_power();
  for (const size_t node : {kB, kC}) cluster_->replace_disk(node, {});
  for (const size_t node : {kA, kB, kC}) machine(node).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(DiskStory, ANodeThatMissedAChangeOfMembersCanBeSalvagedBesideOneThatDidNot) {
  begin(3, 2);
  cluster_->stop_watching_disks();
  machine(kA).cut_power();
  for (int changes = 0; changes < 2; ++changes) ASSERT_TRUE(change({kB}, {kA, kB, kC, 3, 4}));
  for (const size_t node : {kB, kC, size_t{3}}) machine(node).cut_power();
  cluster_->node(kA).seeds = cluster_->all_urls();
  machine(kA).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  wait(5s);
  EXPECT_THAT(status(kA)->voters, ElementsAre(machine(kA).url()));
  EXPECT_TRUE(counts(kA));
}

TEST_F(DiskStory, SnapshotsKeepTheirAgesThroughPowerCuts) {
  size_t most_kept = 0;
  for (SnapshotId id = 1; id <= 60; ++id, wait(1min)) {
    ASSERT_TRUE(commit(seal(id)));
    most_kept = std::max(most_kept, value_or_fail(cluster_->run(client_->committed_ids())).ids.size());
    EXPECT_LE(status(kA)->oldest_snapshot, std::max<SnapshotId>(id, 15) - 14);
    if (id % 10 != 0) continue;
    cut_all_power();
    for (StoreCluster::Node& node : cluster_->nodes()) {
      node.machine->step_calendar(24h);
      node.machine->start();
    }
  }
  EXPECT_LE(most_kept, 16);
}

TEST_F(DiskStory, ASalvageIsRefusedBesideANodeWithLaterSnapshots) {
  begin(5);
  cluster_->stop_watching_disks();
  ASSERT_TRUE(commit(seal(1)));
  machine(kA).cut_power();
  append(kB);
  ASSERT_TRUE(commit(seal(2)));
  wait(2s);
  for (const size_t node : {kC, size_t{3}, size_t{4}}) machine(node).cut_power();
  machine(kA).start();
  wait(5s);
  const Result<> refused = salvage(kA);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr(machine(kB).url() + " has later snapshots"));
  ASSERT_TRUE(salvage(kB));
  EXPECT_EQ(cluster_->node(kB).replica().newest_committed()->id, 2);
}

TEST_F(DiskStory, ASalvageTakesTheBatchesAndBlobsThatOnlyAnotherSurvivorHolds) {
  for (const bool has_restarted : {false, true}) {
    begin(5);
    cluster_->stop_watching_disks();
    const Manifest manifest = seal(1);
    ASSERT_TRUE(commit(manifest));
    wait(2s);
    machine(kB).cut_power();
    append(kC);
    machine(kA).cut_power();
    disk(kA).files.clear();
    cluster_->world().network().cut(machine(kB), machine(kC));
    machine(kB).start();
    ASSERT_TRUE(comes_to_serve(kB));
    append(3);
    for (int batch = 0; batch < 4; ++batch) append(4, kSouth, 1'000'000);
    const Receipt last = append(4);
    wait(1s);
    for (const size_t node : {kC, size_t{3}, size_t{4}}) machine(node).cut_power();
    if (has_restarted) machine(kB).cut_power();
    for (const size_t node : {kA, kB}) machine(node).start();
    wait(5s);

    ASSERT_TRUE(salvage(kA));
    machine(kB).cut_power();
    wait(1s);
    client_.emplace(cluster_->operator_machine(), cluster_->urls({kA}));
    EXPECT_TRUE(cluster_->disk_holds(kA, last));
    EXPECT_THAT(read_on(manifest.coverage[kNorth]), testing::UnorderedElementsAre("0", "1", "6"));
    EXPECT_TRUE(cluster_->run(client_->get_blob(manifest.blobs[0])));
  }
}

TEST_F(DiskStory, ASalvageIsRefusedBesideASurvivorWhoseReleaseCannotBeCopiedFrom) {
  begin(5);
  cluster_->stop_watching_disks();
  append(kB);
  store::pb::HelloReply hello;
  *hello.mutable_roster() = roster_on(disk(kB));
  hello.mutable_roster()->set_url("http://old:1");
  Machine& old = cluster_->world().add_machine(hello.roster().url(), [hello](Machine& machine) {
    machine.router().handle(store::wire::kHello, [hello](const auto& call) { call.reply(hello); });
    return std::make_shared<net::Scope>(machine);
  });
  cut_all_power();
  cluster_->node(kA).seeds.push_back(old.url());
  machine(kA).start();
  wait(5s);
  const Result<> refused = salvage(kA);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("runs 0.6.0 or earlier"));
  old.kill();
  EXPECT_TRUE(salvage(kA));
}

TEST_F(DiskStory, WhatASalvageLostIsRememberedThroughManyStarts) {
  cluster_->stop_watching_disks();
  const Receipt kept = append(kB);
  wait(1s);
  machine(kA).cut_power();
  const Receipt lost = append(kB);
  for (const size_t node : {kB, kC}) cluster_->replace_disk(node, {});
  machine(kA).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  machine(kB).start();
  ASSERT_TRUE(change({kA}, {kA, kB}));
  for (int start = 0; start < 8; ++start) {
    wait(6s);
    machine(kB).kill();
    machine(kB).start();
  }
  wait(6s);
  const auto is_in_gap = [&](const Receipt& receipt) {
    return std::ranges::any_of(status(kA)->gaps, [&](const store::Gap& gap) { return gap.holds(receipt); });
  };
  EXPECT_TRUE(is_in_gap(lost));
  EXPECT_FALSE(is_in_gap(kept) || is_in_gap(append(kB)));
}

TEST_F(DiskStory, ASalvageKnowsWhatItLostOfWritersThatNeverReturnOrThatItNeverMet) {
  constexpr size_t kNew = 3;
  begin(3, 1);
  cluster_->stop_watching_disks();
  const Receipt kept = append(kB);
  ASSERT_TRUE(commit(seal(1)));
  wait(1s);
  machine(kA).cut_power();
  const Receipt of_known = append(kB);
  ASSERT_TRUE(change({kB}, {kB, kC, kNew}));
  const Receipt of_unknown = append(kNew);
  for (const size_t node : {kB, kC, kNew}) cluster_->replace_disk(node, {});
  machine(kA).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  const auto expect_losses = [&](size_t node) {
    wait(6s);
    EXPECT_TRUE(has_lost(node, of_known));
    EXPECT_TRUE(has_lost(node, of_unknown));
    EXPECT_FALSE(has_lost(node, kept));
  };
  expect_losses(kA);

  machine(kNew).start();
  ASSERT_TRUE(change({kA}, {kA, kNew}));
  for (int start = 0; start < 8; ++start) {
    expect_losses(kNew);
    machine(kNew).kill();
    machine(kNew).start();
  }
  expect_losses(kA);
  const Receipt later = append(kNew);
  EXPECT_FALSE(has_lost(kA, later));
}

TEST_F(DiskStory, WhatARestoreOfAllFoldersLostIsRememberedThroughManyStarts) {
  for (const size_t members : {1, 3}) {
    begin(members);
    cluster_->stop_watching_disks();
    cluster_->history().allow_a_fork();
    const Receipt kept = append(kA);
    ASSERT_TRUE(commit(seal(1)));
    const auto start_all = [&] {
      for (size_t node = 0; node < members; ++node) machine(node).start();
      wait(6s);
    };
    cut_all_power();
    std::vector<FaultyDisk::Contents> backups;
    for (size_t node = 0; node < members; ++node) ++backups.emplace_back(disk(node)).place;
    start_all();
    std::vector<Receipt> lost(members);
    for (size_t node = 0; node < members; ++node) lost[node] = append(node);
    for (size_t node = 0; node < members; ++node) cluster_->replace_disk(node, backups[node]);
    for (int start = 0; start < 8; ++start) {
      cut_all_power();
      start_all();
    }
    for (const Receipt& receipt : lost) EXPECT_TRUE(has_lost(kA, receipt)) << members;
    EXPECT_FALSE(has_lost(kA, kept) || has_lost(kA, append(members - 1)));
    // The next snapshot's id then passes those that were lost.
    EXPECT_EQ(value_or_fail(cluster_->run(client_->accepted())).salvaged_after, 1);
  }
}

TEST_F(DiskStory, AfterARestoreANodeThatSleptTakesNoNewMembersBatchForLost) {
  constexpr size_t kNew = 3;
  begin(3, 1);
  cluster_->stop_watching_disks();
  ASSERT_TRUE(commit(seal(1)));
  cut_all_power();
  for (const size_t node : {kA, kB, kC, kNew}) {
    ++disk(node).place;
    machine(node).start();
  }
  wait(6s);
  ASSERT_TRUE(status(kB)->open_logs);
  machine(kB).pause();
  wait(1s);
  ASSERT_TRUE(change({kA}, {kA, kB, kC, kNew}));
  const Receipt receipt = append(kNew);
  machine(kB).resume();
  for (int look = 0; look < 200; ++look, wait(10ms)) ASSERT_FALSE(has_lost(kB, receipt));
}

TEST_F(DiskStory, OneCopiedFolderAmongSoundOnesIsNoRestore) {
  ASSERT_TRUE(commit(seal(1)));
  machine(kA).kill();
  FaultyDisk::Contents moved = disk(kA);
  ++moved.place;
  cluster_->replace_disk(kA, moved);
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kA));
  EXPECT_EQ(value_or_fail(cluster_->run(client_->accepted())).salvaged_after, 0);
}

TEST_F(DiskStory, OfTwoSalvagesAtOnceAtMostOneSucceeds) {
  for (const Duration gap : {0ms, 1ms, 200ms, 500ms, 1000ms, 1500ms, 2000ms, 2100ms}) {
    begin(5);
    cluster_->stop_watching_disks();
    append(kA);
    cut_all_power();
    for (const size_t node : {kC, size_t{3}, size_t{4}}) cluster_->isolate(node);
    for (const size_t node : {kA, kB}) machine(node).start();
    wait(5s);
    int successes = 0;
    const auto attempt = [](net::Scope& scope, std::string url, int& count) -> net::Task<> {
      const Result<> done = co_await store::salvage(scope, std::move(url));
      count += done.has_value();
    };
    cluster_->scope().spawn(attempt(cluster_->scope(), machine(kA).url(), successes));
    wait(gap);
    cluster_->scope().spawn(attempt(cluster_->scope(), machine(kB).url(), successes));
    wait(140s);
    if (successes == 0) successes += salvage(kB).has_value();
    EXPECT_EQ(successes, 1) << to_ms(gap);
    EXPECT_NE(counts(kA), counts(kB)) << to_ms(gap);
  }
}

// Each survivor sees just what it would if the other were gone too, and it must then go on.
TEST_F(DiskStory, OfTwoSalvagesAcrossACutAtMostOneSucceeds) {
  begin(5);
  cluster_->stop_watching_disks();
  append(kA);
  cut_all_power();
  for (const size_t node : {kB, kC, size_t{3}, size_t{4}}) cluster_->isolate(node);
  for (const size_t node : {kA, kB}) machine(node).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  const Result<> second = salvage(kB);
  wait(5s);
  ASSERT_TRUE(counts(kA));
  test::expect_known_bug("store-two-salvages-split-the-store", !second || !counts(kB));
}

// A publisher that has read the store before a salvage is in the place of one that has read a rival store.
TEST_F(DiskStory, NoManifestIsCommittedInAnotherEraThanItWasBuiltIn) {
  begin(3);
  cluster_->stop_watching_disks();
  const store::Era before = cluster_->node(kA).replica().status()->era;
  cut_all_power();
  machine(kA).start();
  wait(5s);
  ASSERT_TRUE(salvage(kA));
  store::StoreClient client{cluster_->operator_machine(), cluster_->urls({kA})};
  EXPECT_FALSE(cluster_->run(client.commit({.id = 7, .built_in = before})));
  EXPECT_TRUE(cluster_->run(client.commit({.id = 7, .built_in = cluster_->node(kA).replica().status()->era})));
}

TEST_F(DiskStory, OfTwoSalvagedStoresOneStopsWhenTheyMeet) {
  begin(5);
  cluster_->stop_watching_disks();
  append(kA);
  cut_all_power();
  cluster_->world().network().block_calls(machine(kA), machine(kB));
  cluster_->world().network().block_calls(machine(kB), machine(kA));
  for (const size_t node : {kA, kB}) {
    machine(node).start();
    wait(5s);
    ASSERT_TRUE(salvage(node));
  }
  const auto confirms = [&](size_t node) { return status(node)->check_whole() && cluster_->append(node); };
  ASSERT_TRUE(confirms(kA) && confirms(kB));

  cluster_->world().network().mend_all();
  wait(10s);
  EXPECT_EQ(std::ranges::count_if(std::array{kA, kB}, confirms), 1);
  EXPECT_NE(status(kA)->era.lane(), status(kB)->era.lane());

  // The store that goes on may restart, and the one that has stopped stays so.
  const size_t working = confirms(kA) ? kA : kB;
  for (const size_t node : {working, kA + kB - working}) {
    machine(node).kill();
    machine(node).start();
    wait(10s);
    EXPECT_TRUE(confirms(working));
    EXPECT_FALSE(confirms(kA + kB - working));
  }
}

TEST_F(DiskStory, ALiveStoreDoesNotYieldToAStaleSalvageThatStartsAgain) {
  for (const size_t stale : {kA, kB}) {
    const size_t live = kA + kB - stale;
    begin(3);
    cluster_->stop_watching_disks();
    append(kA);
    for (const size_t node : {stale, live}) {
      cut_all_power();
      machine(node).start();
      wait(5s);
      ASSERT_TRUE(salvage(node));
    }
    machine(stale).start();
    for (int look = 0; look < 200; ++look) {
      wait(50ms);
      ASSERT_FALSE(counts(stale) && status(stale)->check_whole());
      ASSERT_TRUE(counts(live) && status(live)->check_whole());
    }
    EXPECT_TRUE(status(stale)->has_rival);
  }
}

TEST_F(DiskStory, ABackupsBlobsStayUntilTheFirstSnapshotHoweverLateThatIs) {
  constexpr size_t kNew = 1;
  begin(1, 1);
  found_another({kNew}, 17);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kNew}));
  const Manifest first = seal(1);
  const store::BlobHash unnamed = value_or_fail(cluster_->run(client_->put_blob("replaced")));
  wait(5min);
  ASSERT_TRUE(commit(first));
  wait(10s);
  EXPECT_FALSE(cluster_->run(client_->get_blob(unnamed)));
}

TEST_F(DiskStory, ALongCatalogIsCopiedInPagesThatAreKept) {
  machine(kC).cut_power();
  for (SnapshotId id = 1; id <= 40; ++id) {
    Manifest manifest = seal(id);
    manifest.payload.assign(1'000'000, 'n');
    ASSERT_TRUE(commit(manifest));
  }
  cluster_->world().network().set_bytes_per_s(5e6);  // All of it takes 8 s, which is more than any call may.
  cluster_->replace_disk(kC, {});
  machine(kC).start();
  ASSERT_TRUE(comes_to_serve(kC, 1min));
  EXPECT_EQ(status(kC)->oldest_snapshot, 1);
}

TEST_F(DiskStory, AfterAForkThePeerThatReturnsStoresAgainWhatWasForgotten) {
  Receipt forgotten;
  Manifest before;
  fork([&] {
    before = seal(1);
    ASSERT_TRUE(commit(before));
    forgotten = append(kB);
  });
  const Receipt later = append(kB);
  Manifest after = seal(2);
  for (store::Coverage& region : after.coverage) region.extend(later);
  ASSERT_TRUE(commit(after));
  ASSERT_TRUE(after.covered_everywhere().covers(forgotten));
  const auto is_in_gap = [&](const store::Gap& gap) { return gap.holds(forgotten); };
  EXPECT_TRUE(std::ranges::any_of(status(kC)->gaps, is_in_gap));

  // However often its return is interrupted.
  for (Duration up = 1ms; up < 100ms; up += 3ms) {
    machine(kA).start();
    wait(up);
    machine(kA).cut_power();
  }
  machine(kA).start();
  wait(5s);
  EXPECT_THAT(read_on(after.coverage[kNorth]), ElementsAre("0"));
  ASSERT_TRUE(status(kA)->left_behind);
  EXPECT_EQ(*status(kA)->left_behind, before);
  EXPECT_FALSE(status(kB)->left_behind || status(kC)->left_behind);
}

TEST_F(DiskStory, AfterAForkNoPublisherBuildsOnThePeersManifestBeforeItsBatchesAreBack) {
  Manifest before;
  fork([&] {
    before = seal(1);
    ASSERT_TRUE(commit(before));
    append(kB);
  });
  machine(kA).start();
  for (Result<store::Accepted> accepted; !accepted || accepted->furthest.empty(); wait(10ms))
    accepted = cluster_->run(client_->accepted());
  wait(100ms);
  EXPECT_THAT(read_on(before.coverage[kNorth]), ElementsAre("0"));
}

TEST_F(DiskStory, AfterAForkReadersGetPastWhatOnlyALostSnapshotCovered) {
  fork([&] {
    append(kA);
    ASSERT_TRUE(commit(seal(1)));
  });
  const Manifest after = seal(2);
  ASSERT_TRUE(commit(after));
  machine(kA).start();
  wait(5s);
  append(kA);
  wait(1s);
  EXPECT_THAT(read_on(after.coverage[kNorth]), ElementsAre("1"));
  EXPECT_THAT(status(kA)->fork_warning, HasSubstr(machine(kB).url()));
}

TEST_F(DiskStory, AfterAForkThePeerCatchesUpThoughTheRestoredNodeHasStartedAgainAndNoSnapshotCame) {
  fork([&] {
    append(kB);
    ASSERT_TRUE(commit(seal(1)));
    append(kB);
  });
  const Receipt since = append(kB);
  for (int starts = 0; starts < 3; ++starts, wait(5s)) {
    machine(kB).cut_power();
    machine(kB).start();
  }
  machine(kA).start();
  ASSERT_TRUE(comes_to_serve(kA, 30s)) << status(kA)->state;
  EXPECT_TRUE(cluster_->disk_holds(kA, since));
}

TEST_F(DiskStory, AFailedChangeLeavesTheOtherClusterThatItNamedAlone) {
  begin(3, 3);
  found_another({3, 4, 5});
  const uint64_t other = status(3)->cluster;
  EXPECT_FALSE(change({kA}, {kA, kB, 3}));
  EXPECT_THAT(status(kA)->voters, testing::ElementsAreArray(cluster_->urls({kA, kB, kC})));
  // Its node is still called as a learner while it waits for its own peers.
  for (const size_t node : {3, 4, 5}) machine(node).cut_power();
  machine(3).start();
  wait(20s);
  EXPECT_EQ(status(3)->cluster, other);

  machine(4).start();
  machine(kA).cut_power();
  wait(5s);
  EXPECT_FALSE(change({kA}, {kA, 3}));
  EXPECT_THAT(status(3)->members, testing::ElementsAreArray(cluster_->urls({3, 4, 5})));
}

TEST_F(DiskStory, AClientGoesBackToItsSeedsOnceAllTheMembersThatItKnowsAreGone) {
  begin(1, 1);
  const auto works = [&] { return cluster_->run(client_->accepted()).has_value(); };
  ASSERT_TRUE(works());
  wait(3s);
  ASSERT_TRUE(change({kA}, {kB}));
  machine(kA).cut_power();
  for (int attempt = 0; attempt < 3 && !works(); ++attempt) wait(3s);
  EXPECT_TRUE(works());
}

TEST_F(DiskStory, AFollowerKeepsToItsClusterThoughAnAddressIsReused) {
  begin(3, 1);
  const uint64_t first = status(kA)->cluster;
  const auto running = add_follower({kA, kB, kC});
  ASSERT_TRUE(change({kA}, {kA, kB, 3}));
  wait(3s);
  found_another({kC});
  for (const size_t node : {kA, kB, size_t{3}}) machine(node).cut_power();
  const auto starting = add_follower({kA, kB, kC});
  wait(30s);
  EXPECT_EQ(*running, first);
  EXPECT_EQ(*starting, 0);
  machine(kA).start();
  wait(5s);
  EXPECT_EQ(*starting, first);
}

TEST_F(DiskStory, AFollowerMovesToAClusterThatWasMadeAnew) {
  const auto follower = add_follower({kB});
  wait(3s);
  const uint64_t first = *follower;
  found_another({kA, kB, kC});
  wait(3s);
  EXPECT_NE(*follower, first);
  EXPECT_EQ(*follower, status(kA)->cluster);
}

TEST_F(DiskStory, AClusterThatWasMadeForOneBackupTakesNoOther) {
  found_another({kA, kB, kC}, 1);
  const auto init = [&](uint64_t backup_hash) {
    return cluster_->run(store::init(cluster_->scope(), cluster_->all_urls(), 30s, backup_hash));
  };
  EXPECT_TRUE(init(1));
  const Result<bool> other = init(2);
  ASSERT_FALSE(other);
  EXPECT_THAT(other.error().message, HasSubstr("another backup"));
}

TEST_F(DiskStory, ARestoredClusterCallsTheOldOnesBatchesLostForGood) {
  begin(3, 2);
  const std::vector old{append(kA), append(kB)};
  cut_all_power();
  found_another({kB, 3, 4}, 1);
  for (int start = 0; start < 8; ++start) {
    machine(kB).cut_power();
    machine(kB).start();
    wait(10s);
  }
  for (const Receipt& receipt : old) EXPECT_TRUE(has_lost(3, receipt));
  EXPECT_FALSE(has_lost(3, append(kB)));
}

TEST_F(DiskStory, BlobsThatAreDamagedWhileTheNodeRunsAreMended) {
  ASSERT_TRUE(commit(seal(1)));
  wait(10s);
  std::map<std::string, std::string> sound;
  for (const auto& [name, bytes] : disk(kA).files) sound[name] = *bytes;
  ASSERT_EQ(sound.size(), 2);
  cluster_->stop_watching_disks();
  for (auto& [name, bytes] : disk(kA).files) bytes = std::make_shared<const std::string>("damaged");
  wait(45s);
  for (const auto& [name, bytes] : sound) EXPECT_EQ(*disk(kA).files.at(name), bytes);
}

TEST_F(DiskStory, ANodeThatCannotWriteBlobsSaysSoUntilItCan) {
  cluster_->node(kA).disk.refuse_files(true);
  seal(1);
  wait(5s);
  EXPECT_FALSE(status(kA)->counts);
  EXPECT_THAT(status(kA)->state, HasSubstr("unable to write to its disk: read-only"));
  cluster_->node(kA).disk.refuse_files(false);
  EXPECT_TRUE(comes_to_serve(kA));
}

}  // namespace
}  // namespace kestrel::simulation
