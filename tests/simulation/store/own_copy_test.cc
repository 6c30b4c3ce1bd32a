// A reader of probes that runs on an ingest node, as the owner of an adopted region does.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

constexpr size_t kLaggingBatchBytes = 20'000;

class ReaderOnC : public StoreStory {
 protected:
  void SetUp() override {
    begin(3);
    start_reader();
  }
  void start_reader() {
    client_.emplace(machine(kC), cluster_->urls({kC}), machine(kC).url());
    client_->add_nodes(cluster_->all_urls());
  }

  Network& network() { return cluster_->world().network(); }
  uint64_t sent_by_peers() { return network().bytes_from(machine(kA)) + network().bytes_from(machine(kB)); }
  RegionRead read_probes(RegionId region, const store::Coverage& from = {}, size_t turn = 0) {
    return value_or_fail(cluster_->run(client_->read_probes({{region, from}}, turn))).front();
  }

  // C needs about a minute to catch up. The last batch is the only one for the south.
  void let_c_lag() {
    cluster_->isolate(kC);
    for (size_t batch = 0; batch < 1'200; ++batch) append(kA, kNorth, kLaggingBatchBytes);
    append(kA, kSouth);
    wait(5s);
    network().set_bytes_per_s(400'000);
    network().mend_all();
  }

  Duration time_to_read_the_south() {
    const Instant start = cluster_->world().now();
    for (RegionRead got; got.items.empty() && cluster_->world().now() < start + 2min; wait(100ms))
      got = read_probes(kSouth, got.coverage);
    return cluster_->world().now() - start;
  }
};

TEST_F(ReaderOnC, FetchesNothingFromPeersThatIsBeingCopiedToItsNode) {
  let_c_lag();
  store::Coverage cursor;
  size_t batches = 0;
  const uint64_t before = sent_by_peers();
  for (const Instant end = cluster_->world().now() + 20s; cluster_->world().now() < end; wait(400ms)) {
    const auto reads = cluster_->run(client_->read_probes({{kNorth, cursor}}, 1));
    if (!reads || reads->front().items.empty()) continue;
    ASSERT_TRUE(cluster_->disk_holds(kC, reads->front().items.back().receipt));
    cursor = reads->front().coverage;
    batches += reads->front().items.size();
  }
  EXPECT_GT(batches, 100);
  EXPECT_LT(sent_by_peers() - before, 2 * batches * kLaggingBatchBytes);
}

TEST_F(ReaderOnC, FetchesNothingFromPeersThatHaveTrimmedAsMuch) {
  constexpr size_t kBatchBytes = 500'000;
  append(kA);
  ASSERT_TRUE(commit(seal(1)));
  wait(1min);
  append(kA, kNorth, kBatchBytes);
  wait(1s);
  const uint64_t before = sent_by_peers();
  const RegionRead replay = read_probes(kNorth);
  EXPECT_TRUE(replay.skipped);
  EXPECT_EQ(replay.items.size(), 1);
  EXPECT_LT(sent_by_peers() - before, kBatchBytes);
}

TEST_F(ReaderOnC, ReplaysFromPeersWhatItsNodeDroppedAtItsStart) {
  append(kA);
  ASSERT_TRUE(commit(seal(1)));
  wait(1s);
  client_.reset();
  machine(kC).kill();
  machine(kC).start();
  wait(5s);
  start_reader();
  const RegionRead replay = read_probes(kNorth);
  EXPECT_FALSE(replay.skipped);
  EXPECT_EQ(replay.items.size(), 1);
}

TEST_F(ReaderOnC, TurnsToPeersIfItsCopyStandsStill) {
  // Only the reader's calls get through.
  client_.emplace(cluster_->operator_machine(), cluster_->all_urls(), machine(kC).url());
  cluster_->isolate(kC);
  append(kA, kSouth);
  EXPECT_LT(time_to_read_the_south(), 7s);
}

TEST_F(ReaderOnC, TurnsToPeersIfItsDiskHangs) {
  append(kA);
  cluster_->node(kC).disk.stall(1min);
  append(kA, kSouth);
  EXPECT_LT(time_to_read_the_south(), 7s);
}

TEST_F(ReaderOnC, TurnsToPeersIfItsCopyLagsForLong) {
  let_c_lag();
  EXPECT_LT(time_to_read_the_south(), 32s);
}

TEST_F(ReaderOnC, StillReadsTheNewestOrdersAtOnce) {
  let_c_lag();
  RegionRead got = read(kSouth);
  while (got.more) got = read({{kSouth, got.coverage}}).front();
  EXPECT_EQ(got.items.size(), 1);
}

}  // namespace
}  // namespace kestrel::simulation
