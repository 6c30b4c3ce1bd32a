// The stories that the protocol was designed against, each told once.
#include "simulation/store/story.h"
#include "store/admin.h"
#include "store/replica/vouching.h"
#include "support/known_bug.h"

namespace kestrel::simulation {
namespace {

TEST_F(StoreStory, AFrozenPeerHoldsUpNothing) {
  machine(kB).pause();
  const Instant started = cluster_->world().now();
  for (int batch = 0; batch < 200; ++batch) append(kA);
  EXPECT_LE(cluster_->world().now() - started, 200 * 20ms);
}

TEST_F(StoreStory, AWriterWhoseOwnDiskStallsIsCarriedByTheOthers) {
  cluster_->node(kA).disk.stall(1min);
  EXPECT_FALSE(cluster_->disk_holds(kA, append(kA)));
}

TEST_F(StoreStory, ThreeOfFiveSufficeAndTwoRefuse) {
  begin(5);
  machine(3).cut_power();
  machine(4).cut_power();
  append(kA);
  const Manifest manifest = seal(1);
  ASSERT_TRUE(commit(manifest));

  machine(kC).cut_power();
  wait(2s);
  EXPECT_THAT(cluster_->append(kA).error().message, HasSubstr("cannot reach a majority of the 5"));
  EXPECT_EQ(*value_or_fail(cluster_->run(client_->committed(0))), manifest);
  EXPECT_TRUE(cluster_->run(client_->get_blob(manifest.blobs[0])));
  EXPECT_LT(read().complete_as_of, cluster_->operator_machine().now() - 2s);
}

TEST_F(StoreStory, ALoneNodeWorksAndGrowsToThree) {
  begin(1, 2);
  const Receipt receipt = append(kA);
  cluster_->begin_change({kA, kB, kC}, 1min);
  while (cluster_->is_changing()) append(kA);
  machine(kA).kill();
  wait(2s);
  EXPECT_TRUE(read().coverage.covers(receipt));
}

TEST_F(StoreStory, AReaderFindsABatchThatItsNodeMissed) {
  cluster_->isolate(kC);
  const Receipt receipt = append(kA);
  machine(kA).cut_power();
  cluster_->world().network().mend_all();
  wait(3s);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kC}));
  EXPECT_THAT(read().items, testing::ElementsAre(testing::Field(&RegionRead::Item::receipt, receipt)));
}

TEST_F(StoreStory, ABatchThatNoMajorityHoldsIsNotRead) {
  cluster_->isolate(kA);
  EXPECT_EQ(cluster_->append(kA).error().code, Code::kDeadlineExceeded);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kA}));
  EXPECT_THAT(read().items, testing::IsEmpty());
}

TEST_F(StoreStory, AWipedNodeWaitsForEveryMajorityItWasIn) { expect_b_waits_for_a({}); }

TEST_F(StoreStory, SoDoesOneWithAnOldDisk) {
  const FaultyDisk::Contents old = cluster_->node(kB).disk.contents();
  append(kA);
  wait(1s);
  expect_b_waits_for_a(old);
}

// B vouches to A, forgets, and rebuilds itself from three nodes that lack the batch. C then vouches too.
TEST_F(StoreStory, AVoteIsVoidOnceItsDiskIsLost) {
  begin(5);
  Network& network = cluster_->world().network();
  for (const size_t other : {2, 3, 4}) {
    machine(other).pause();
    network.cut(machine(other), machine(kA));
    network.cut(machine(kA), machine(other));
  }
  const size_t batch = cluster_->send_batch(kA, {kNorth});
  wait(20ms);
  cluster_->isolate(kA);
  cluster_->replace_disk(kB, {});
  wait(20ms);
  for (const size_t other : {2, 3, 4}) machine(other).resume();
  machine(kB).start();
  ASSERT_TRUE(cluster_->world().run_until([&] { return !cluster_->node(kB).lost; }, 2700ms));
  for (const size_t other : {1, 3, 4}) cluster_->isolate(other);
  network.mend(machine(kA), machine(kC));
  network.mend(machine(kC), machine(kA));
  wait(5s);
  EXPECT_EQ(cluster_->history().batches()[batch].outcome, History::Outcome::kUnknown);
}

TEST_F(StoreStory, ABatchThatSpreadsAfterItsWriterWentOnWithoutItReachesNoRegion) {
  leave_a_batch_only_on_c();
  cluster_->isolate(kC);
  machine(kA).start();
  ASSERT_TRUE(cluster_->world().run_until([&] { return counts(kA); }, 10s));
  cluster_->world().network().mend_all();
  cluster_->isolate(kA);  // Before B hears where A's log goes on from. B now takes the batch from C.
  wait(5s);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kB}));
  EXPECT_THAT(read(kNorth).items, testing::IsEmpty());

  // While A stays away, the batch holds up neither reads nor pushes.
  ASSERT_TRUE(commit(seal(1)));
  wait(2min);
  EXPECT_GT(read(kNorth).complete_as_of, cluster_->operator_machine().now() - 1s);
  const Receipt next = append(kB, kSouth);
  cluster_->world().network().mend_all();
  wait(5s);
  EXPECT_THAT(read(kSouth).items, testing::ElementsAre(testing::Field(&RegionRead::Item::receipt, next)));
}

TEST_F(StoreStory, ABatchThatOneRegionHasReadReachesTheOtherThoughItsWriterLostIt) {
  leave_a_batch_only_on_c();
  wait(5s);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kC}));
  EXPECT_EQ(read(kNorth).items.size(), 1);
  cluster_->isolate(kC);
  machine(kA).start();
  wait(5s);
  client_.emplace(cluster_->operator_machine(), cluster_->urls({kA}));
  const RegionRead first = read(kSouth);
  const RegionRead rest = read({{kSouth, first.coverage}}).front();
  EXPECT_EQ(first.items.size() + rest.items.size(), 1);
  EXPECT_FALSE(rest.more);
}

TEST_F(StoreStory, OneIdHasOneMeaningAndCoverageNeverFalls) {
  const Manifest before = seal(5);
  append(kA);
  Manifest manifest = seal(10);
  ASSERT_TRUE(commit(manifest));
  EXPECT_TRUE(commit(manifest));
  manifest.payload = "other speeds";
  EXPECT_EQ(commit(manifest).error().code, Code::kAborted);
  EXPECT_EQ(commit(before).error().code, Code::kAborted);
  EXPECT_THAT(commit({.id = 11, .coverage = before.coverage}).error().message, HasSubstr("coverage"));
}

TEST_F(StoreStory, APublisherThatSleptPastItsBlobsCannotCommit) {
  const Manifest manifest = seal(1);
  wait(70s);
  EXPECT_EQ(commit(manifest).error().code, Code::kNotFound);
  EXPECT_EQ(cluster_->run(client_->committed(1)).error().code, Code::kNotFound);
}

TEST_F(StoreStory, ProbesOutliveTheirTimeUntilASnapshotCoversThem) {
  append(kA, kNorth);
  wait(10min);
  EXPECT_EQ(read().items.size(), 1);
  append(kA, kSouth);

  ASSERT_TRUE(commit(seal(1)));
  wait(3s);
  EXPECT_TRUE(read().skipped);
  EXPECT_THAT(read().items, testing::IsEmpty());
  append(kA, kNorth);
}

TEST_F(StoreStory, UncoveredProbesFillTheirBudgetAndNoMore) {
  begin(3, 0, {.probe_bytes = 100'000});
  append(kA, kNorth, 150'000);
  wait(1s);
  EXPECT_EQ(cluster_->append(kB).error().code, Code::kResourceExhausted);
  ASSERT_TRUE(commit(seal(1)));
  wait(3s);
  EXPECT_LE(cluster_->node(kB).replica().status()->probe_bytes, 100'000);
  append(kB);
}

TEST_F(StoreStory, UncoveredProbesTakeNoMoreThanTheDiskStillHasFree) {
  begin(3, 0, {.reserve_bytes = 10'000});
  for (const size_t node : {kA, kB, kC}) cluster_->node(node).disk.set_capacity(100'000);
  append(kA, kNorth, 150'000);
  wait(2s);
  const Result<Receipt> refused = cluster_->append(kB);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, Code::kResourceExhausted);
  EXPECT_THAT(refused.error().message, HasSubstr("waiting for a snapshot"));
  ASSERT_TRUE(commit(seal(1)));
  wait(3s);
  append(kB);
}

TEST_F(StoreStory, ARegionIsNotDelayedByAnothersBacklog) {
  for (int batch = 0; batch < 6; ++batch) append(kA, kNorth, 1'000'000);
  const Receipt receipt = append(kA, kSouth);
  wait(200ms);
  const std::vector<RegionRead> reads = read({{kNorth, {}}, {kSouth, {}}});
  EXPECT_TRUE(reads[0].more && !reads[0].complete_as_of);
  EXPECT_GE(reads[0].unread_bytes, 4'000'000);
  EXPECT_TRUE(reads[1].coverage.covers(receipt) && reads[1].complete_as_of);
}

TEST_F(StoreStory, SnapshotsAreKeptForTheirTimeAndEvidenceOnlyBriefly) {
  const Manifest first = seal(1);
  ASSERT_TRUE(commit(first));
  for (SnapshotId id = 2; id <= 4; ++id) ASSERT_TRUE(commit(seal(id)));
  wait(14min);
  EXPECT_TRUE(cluster_->run(client_->committed(1)) && cluster_->run(client_->get_blob(first.blobs[0])));
  EXPECT_FALSE(cluster_->run(client_->get_blob(first.recent_blobs[0])));
  wait(2min);
  EXPECT_FALSE(cluster_->run(client_->committed(1)) || cluster_->run(client_->get_blob(first.blobs[0])));
  EXPECT_TRUE(cluster_->run(client_->committed(4)));
  EXPECT_FALSE(cluster_->node(kA).replica().status()->history_cut_to);
}

TEST_F(StoreStory, AFleetingBlobGoesThoughNoManifestFollowsAndIsNotNeededForTheNext) {
  Manifest first = seal(1);
  const store::BlobHash state = value_or_fail(cluster_->run(client_->put_blob("fixes")));
  first.recent_blobs.push_back(state);
  first.fleeting_blobs = {state};
  ASSERT_TRUE(commit(first));
  wait(70s);
  EXPECT_TRUE(cluster_->run(client_->get_blob(state)));
  wait(20s);
  EXPECT_FALSE(cluster_->run(client_->get_blob(state)));
  EXPECT_TRUE(cluster_->run(client_->get_blob(first.recent_blobs[0])));

  Manifest next = seal(2);
  next.recent_blobs.push_back(state);
  EXPECT_FALSE(commit(next));
  next.fleeting_blobs = {state};
  EXPECT_TRUE(commit(next));
}

TEST_F(StoreStory, SnapshotsKeepToTheirDiskBudget) {
  begin(3, 0, {.snapshot_bytes = 5500});
  for (SnapshotId id = 1; id <= 8; ++id) ASSERT_TRUE(commit(seal(id)));
  wait(3s);
  EXPECT_EQ(cluster_->node(kA).replica().status()->oldest_snapshot, 4);
  EXPECT_THAT(value_or_fail(cluster_->run(client_->committed_ids())).ids, testing::ElementsAre(4, 5, 6, 7, 8));
  EXPECT_LT(cluster_->node(kA).replica().status()->history_cut_to.value(), 10s);
  wait(16min);
  EXPECT_FALSE(cluster_->node(kA).replica().status()->history_cut_to);
}

TEST_F(StoreStory, ASnapshotInUseOutlastsTheBudgets) {
  begin(3, 0, {.snapshot_bytes = 5500});
  const Manifest first = seal(1);
  ASSERT_TRUE(commit(first));
  for (const size_t node : {kA, kB, kC}) cluster_->node(node).replica().keep({1});
  for (SnapshotId id = 2; id <= 8; ++id) ASSERT_TRUE(commit(seal(id)));
  wait(20min);
  EXPECT_THAT(value_or_fail(cluster_->run(client_->committed_ids())).ids, testing::ElementsAre(1, 6, 7, 8));
  EXPECT_TRUE(cluster_->run(client_->get_blob(first.blobs[0])));
  for (const size_t node : {kA, kB, kC}) cluster_->node(node).replica().keep({8});
  wait(3s);
  EXPECT_THAT(value_or_fail(cluster_->run(client_->committed_ids())).ids, testing::ElementsAre(6, 7, 8));
}

TEST_F(StoreStory, ASmallDiskGivesUpOldSnapshotsAndRefusesNoBatch) {
  begin(3, 0, {.reserve_bytes = 10'000});
  for (const size_t node : {kA, kB, kC}) cluster_->node(node).disk.set_capacity(100'000);
  for (SnapshotId id = 1; id <= 240; ++id, wait(5s)) {  // 15 minutes of these take 180,000 bytes.
    append(id % 3);
    ASSERT_TRUE(commit(seal(id)));
  }
  const Duration history = cluster_->node(kA).replica().status()->history_cut_to.value();
  EXPECT_TRUE(history > 4min && history < 7min) << to_seconds(history);
}

TEST_F(StoreStory, OldSnapshotsGiveWayToAMapButOnlyIfThatIsEnough) {
  begin(3, 0, {.reserve_bytes = 10'000});
  auto& node = cluster_->node(kA);
  node.disk.set_capacity(100'000);
  for (SnapshotId id = 1; id <= 120; ++id, wait(5s)) ASSERT_TRUE(commit(seal(id)));
  const auto full = node.replica().status();
  ASSERT_GT(full->blob_bytes, 1'000);

  node.room_wanted = 200'000;
  wait(30s);
  EXPECT_GT(node.replica().status()->blob_bytes, full->blob_bytes * 3 / 4);
  node.room_wanted = full->free_bytes + full->blob_bytes * 3 / 4;
  wait(30s);
  EXPECT_GE(node.replica().status()->free_bytes, node.room_wanted);
}

TEST_F(StoreStory, OnASmallDiskOldSnapshotsGiveWayToTheProbesOfAReplay) {
  begin(3, 0, {.reserve_bytes = 10'000});
  for (const size_t node : {kA, kB, kC}) cluster_->node(node).disk.set_capacity(100'000);
  store::Coverage sealed;
  for (SnapshotId id = 1; id <= 100; ++id) {
    append(kA);
    const Manifest manifest = seal(id);
    ASSERT_TRUE(commit(manifest));
    wait(5s);
    ASSERT_FALSE(read({{kNorth, std::exchange(sealed, manifest.coverage[kNorth])}}).front().skipped) << id;
  }
  EXPECT_TRUE(cluster_->node(kA).replica().status()->history_cut_to);
}

TEST_F(StoreStory, NewMembersCopyTheHistoryBeforeTheOldOnesLeave) {
  begin(3, 3);
  const Manifest first = seal(1);
  ASSERT_TRUE(commit(first));
  for (SnapshotId id = 2; id <= 6; ++id) ASSERT_TRUE(commit(seal(id)));
  cluster_->begin_change({3, 4, 5}, 1min);
  ASSERT_TRUE(cluster_->world().run_until([&] { return !cluster_->is_changing(); }, 2min));
  for (const size_t node : {kA, kB, kC}) machine(node).kill();
  client_->add_nodes(cluster_->urls({3, 4, 5}));
  EXPECT_TRUE(cluster_->run(client_->get_blob(first.blobs[0])));
}

class LongHistory : public StoreStory {
 protected:
  // It takes a minute to copy.
  void SetUp() override {
    begin(3, 2);
    for (SnapshotId id = 1; id <= 60; ++id) {
      Manifest manifest = seal(id);
      manifest.blobs = {value_or_fail(cluster_->run(client_->put_blob(fmt::format("{:200000}", id))))};
      ASSERT_TRUE(commit(manifest));
    }
    cluster_->world().network().set_bytes_per_s(2e5);
  }
  std::vector<std::string> wanted() { return cluster_->urls({kA, 3, 4}); }
};

TEST_F(LongHistory, AChangeOfMembersOutlastsItsTimeoutWhileItCopies) {
  const Instant started = cluster_->world().now();
  const Result<> changed = cluster_->run(store::change_members(cluster_->scope(), cluster_->urls({kA}), wanted(), 15s));
  EXPECT_TRUE(changed) << changed.error().message;
  EXPECT_GT(cluster_->world().now() - started, 45s);
}

TEST_F(LongHistory, AChangeOfMembersThatStopsCopyingEnds) {
  cluster_->scope().after(20s, [this] {
    for (const size_t node : {3, 4}) cluster_->node(node).disk.stall(30min);
  });
  const Instant started = cluster_->world().now();
  const Result<> changed = cluster_->run(store::change_members(cluster_->scope(), cluster_->urls({kA}), wanted(), 15s));
  EXPECT_FALSE(changed);
  EXPECT_LT(cluster_->world().now() - started, 2min);
}

TEST_F(LongHistory, AStepThatRunsOutOfTimeSaysThatTheNodesAreCopying) {
  store::pb::Members request;
  for (const std::string& url : wanted()) request.add_urls(url);
  const auto step = [&]() -> net::Task<Result<store::pb::Nothing>> {
    co_return co_await cluster_->scope().call(machine(kA).url(), store::wire::kChangeMembers, request, 30s);
  };
  const auto first = cluster_->run(step());  // It may end while they are learners.
  ASSERT_FALSE(first);
  EXPECT_THAT(cluster_->run(step()).error().message, HasSubstr("have not finished copying"));
}

TEST_F(StoreStory, ANodeThatIsCutOffSaysThatItsListOfSnapshotsMayLackSome) {
  ASSERT_TRUE(commit(seal(1)));
  for (const size_t other : {kB, kC}) {
    cluster_->world().network().block_calls(machine(kA), machine(other));
    cluster_->world().network().block_calls(machine(other), machine(kA));
  }
  wait(3s);
  ASSERT_TRUE(commit(seal(2)));
  const auto list = [&] {
    store::StoreClient first_asks_a{cluster_->operator_machine(), cluster_->all_urls()};
    return value_or_fail(cluster_->run(first_asks_a.committed_ids()));
  };
  EXPECT_THAT(list().ids, testing::ElementsAre(1, 2));
  EXPECT_FALSE(list().may_lack_some);
  for (const size_t other : {kB, kC}) machine(other).kill();
  EXPECT_THAT(list().ids, testing::ElementsAre(1));
  EXPECT_TRUE(list().may_lack_some);
}

TEST_F(StoreStory, BackupsThatProveEachOtherOldWaitForASalvage) {
  cluster_->stop_watching_disks();
  std::vector<FaultyDisk::Contents> backups;
  for (const size_t node : {kA, kB, kC}) {
    machine(node).kill();
    ++backups.emplace_back(cluster_->node(node).disk.contents()).place;
    machine(node).start();
    wait(5s);
  }
  for (const size_t node : {kA, kB, kC}) cluster_->replace_disk(node, backups[node]);
  // A node learns that it is old only from a peer that answers as it starts.
  for (const size_t node : {kC, kB, kA}) {
    machine(node).start();
    wait(1s);
  }
  wait(30s);
  EXPECT_FALSE(counts(kA) || counts(kB) || counts(kC));
  ASSERT_TRUE(cluster_->run(store::salvage(cluster_->scope(), machine(kC).url())));
  EXPECT_TRUE(counts(kC));
}

TEST_F(StoreStory, AWipedNodeHoldsTheHistoryOnceItSaysServing) {
  const Manifest first = seal(1);
  ASSERT_TRUE(commit(first));
  for (SnapshotId id = 2; id <= 6; ++id) ASSERT_TRUE(commit(seal(id)));
  for (const size_t node : {kA, kB, kC}) {
    cluster_->replace_disk(node, {});
    machine(node).start();
    const auto is_serving = [&] { return cluster_->node(node).replica().status()->state == "serving"; };
    ASSERT_TRUE(cluster_->world().run_until(is_serving, 10s));
  }
  EXPECT_TRUE(cluster_->run(client_->committed(1)) && cluster_->run(client_->get_blob(first.blobs[0])));
}

TEST_F(StoreStory, AFullDiskRefusesAndRecoversByItself) {
  cluster_->node(kA).disk.set_full(true);
  wait(1s);
  EXPECT_GT(cluster_->append(kA).error().retry_after, 0ms);
  const Receipt receipt = append(kB);
  cluster_->node(kA).disk.set_full(false);
  wait(3s);
  append(kA);
  EXPECT_TRUE(cluster_->disk_holds(kA, receipt));
}

TEST_F(StoreStory, PeersBatchesFillNoDiskAndItsNodeServesAgainOnceASnapshotHasThem) {
  for (const std::set<size_t>& small : {std::set{kA}, {kA, kB}}) {
    for (const bool restarts : {false, true}) {
      begin(3, 0, {.reserve_bytes = 1'000'000});
      for (const size_t node : small) {
        cluster_->node(node).disk.set_capacity(1'500'000);
        cluster_->node(node).disk.count_table();
      }
      if (restarts) machine(kA).kill();
      for (int batch = 0; batch < 200; ++batch, wait(20ms)) cluster_->send_batch(kC, {kNorth}, 10'000);
      machine(kA).start();
      wait(10s);
      for (const size_t node : small) {
        ASSERT_GT(cluster_->node(node).disk.free_bytes(), 0);
        EXPECT_THAT(cluster_->node(node).replica().status()->state, HasSubstr("disk is full"));
      }
      store::Coverage covered;
      for (SnapshotId id = 1; id <= 8; ++id, wait(5s)) {
        for (bool more = true; more;) {
          const RegionRead page = read({{kNorth, covered}}).front();
          covered = page.coverage;
          more = page.more;
        }
        const store::BlobHash blob = value_or_fail(cluster_->run(client_->put_blob(std::to_string(id))));
        ASSERT_TRUE(commit({.id = id, .coverage = {covered, covered}, .blobs = {blob}}));
      }
      EXPECT_EQ(cluster_->node(kA).replica().status()->state, "serving");
      append(kA);
      EXPECT_THAT(cluster_->history().violations(), testing::IsEmpty());
    }
  }
}

// No snapshot can cover the probes before A has copied them. With 55 batches, A is below half of its reserve by then.
TEST_F(StoreStory, ANodeThatTheMajorityNeedsCatchesUpWithinItsReserve) {
  for (const int batches : {10, 55, 100}) {
    begin(3, 0, {.reserve_bytes = 1'000'000});
    cluster_->node(kA).disk.set_capacity(720'000);
    cluster_->node(kA).disk.count_table();
    machine(kA).kill();
    for (int batch = 0; batch < batches; ++batch) append(kC, kNorth, 5'000);
    for (const size_t node : {kB, kC}) machine(node).cut_power();
    for (const size_t node : {kA, kC}) machine(node).start();
    wait(10s);
    if (batches == 100) {
      test::expect_known_bug("low-disk-stalls-majority", counts(kA));
      continue;
    }
    ASSERT_TRUE(counts(kA));
    append(kC);
    EXPECT_TRUE(commit(seal(1)));
    EXPECT_THAT(cluster_->history().violations(), testing::IsEmpty());
  }
}

TEST_F(StoreStory, APeerOfAnEarlierReleaseIsNotTakenToHoldNoSnapshot) {
  FaultyDisk disk{cluster_->world()};
  net::Scope scope{cluster_->operator_machine()};
  const store::Budgets budgets;
  store::Storage storage{scope, disk, [](const Error&) {}};
  const store::Roster roster{storage, "http://starting:1"};
  const store::Logs logs{scope, storage, roster, budgets};
  const store::Catalog catalog{scope, storage, budgets};
  store::pb::HelloReply peer;
  peer.mutable_roster()->set_trusted(true);
  const auto holds = [&] { return store::hold_all_named({{.snapshot = 9}}, roster, logs, catalog, {peer}); };
  EXPECT_FALSE(holds());
  peer.mutable_covered();
  EXPECT_TRUE(holds());
  peer.set_newest_snapshot(8);
  EXPECT_FALSE(holds());
}

TEST_F(StoreStory, ADeadNodeIsReplacedWithNoBatchRefused) {
  begin(3, 1);
  machine(kC).cut_power();
  cluster_->begin_change({kA, kB, 3}, 1min);
  while (cluster_->is_changing()) append(kA);
  ASSERT_EQ(cluster_->memberships().size(), 1);
  machine(kA).cut_power();
  append(3);
}

// The link is cut at each moment of the first command in turn, and so at times with its request on the way.
TEST_F(StoreStory, AChangeThatWasGivenUpDoesNotUndoALaterOne) {
  begin(3, 1);
  for (Duration moment = 0ms; moment < 3ms; moment += 100us) {
    {
      net::Scope command{cluster_->operator_machine()};
      const auto change = [](net::Task<Result<>> task) -> net::Task<> { std::ignore = co_await task; };
      command.spawn(change(store::change_members(command, cluster_->urls({kA}), cluster_->urls({kA, kB, 3}), 1min)));
      wait(moment);
      cluster_->world().network().cut(cluster_->operator_machine(), machine(kA));
      wait(100ms);
    }
    wait(3s);
    const std::vector<std::string> wanted = cluster_->urls({kA, kB, kC});
    ASSERT_TRUE(cluster_->run(store::change_members(cluster_->scope(), cluster_->urls({kB}), wanted, 1min)));
    cluster_->world().network().mend_all();
    wait(3s);
    ASSERT_THAT(cluster_->node(kB).replica().status()->members, testing::UnorderedElementsAreArray(wanted))
        << moment.count();
  }
}

TEST_F(StoreStory, AChangeToANodeThatIsNotThereChangesNothing) {
  const std::vector<std::string> wanted{machine(kA).url(), machine(kB).url(), "http://misspelt:1"};
  const Result<> changed = cluster_->run(store::change_members(cluster_->scope(), cluster_->all_urls(), wanted, 10s));
  EXPECT_THAT(changed.error().message, HasSubstr("misspelt"));
  machine(kA).cut_power();
  append(kC);
}

}  // namespace
}  // namespace kestrel::simulation
