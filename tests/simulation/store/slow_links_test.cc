// Replication over links that leave it little room.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

TEST_F(StoreStory, ABacklogCrossesASlowLinkAboutOnce) {
  constexpr size_t kBatchBytes = 20'000;
  constexpr size_t kBatches = 200;
  Network& network = cluster_->world().network();
  cluster_->isolate(kC);
  Receipt last;
  for (size_t batch = 0; batch < kBatches; ++batch) last = append(kA, kNorth, kBatchBytes);
  wait(5s);

  network.set_weather({.least_delay = 100ms, .most_delay = 140ms});
  network.set_bytes_per_s(200'000);
  network.mend_all();
  const uint64_t before = network.bytes();
  wait(45s);
  EXPECT_TRUE(cluster_->disk_holds(kC, last));
  EXPECT_LT(network.bytes() - before, 2 * kBatches * kBatchBytes);
}

TEST_F(StoreStory, ANodeThatLagsDoesNotGoOnPullingWhatIsBeingPushedToIt) {
  constexpr size_t kBatchBytes = 20'000;
  constexpr size_t kBatches = 600;
  Network& network = cluster_->world().network();
  cluster_->isolate(kC);
  Receipt last;
  for (size_t batch = 0; batch < kBatches; ++batch) last = append(kA, kNorth, kBatchBytes);
  wait(5s);

  network.set_bytes_per_s(200'000);
  network.mend_all();
  const uint64_t before = network.bytes();
  ASSERT_TRUE(cluster_->world().run_until([&] { return cluster_->disk_holds(kC, last); }, 2min));
  EXPECT_LT(network.bytes() - before, 2 * kBatches * kBatchBytes);
}

TEST_F(StoreStory, AReaderOnANarrowLinkGetsThroughABacklog) {
  constexpr size_t kBatches = 150;
  for (size_t batch = 0; batch < kBatches; ++batch) append(batch % 3, kNorth, 20'000);
  wait(2s);
  cluster_->world().network().narrow_link_to(cluster_->operator_machine(), 250'000);
  size_t got = 0;
  store::Coverage cursor;
  // The backlog itself takes 12 s.
  for (const Instant until = cluster_->world().now() + 90s; got < kBatches && cluster_->world().now() < until;) {
    const auto reads = cluster_->run(client_->read_probes({{kNorth, cursor}}, 0));
    if (!reads) continue;
    got += reads->front().items.size();
    cursor = reads->front().coverage;
  }
  EXPECT_EQ(got, kBatches);
}

// As when a node wakes, and finds the batches that its kernel has taken meanwhile.
TEST_F(StoreStory, ABurstThatSlowLinksCannotCarryIsRefusedAndHoldsUpNoLaterBatch) {
  append(kA);
  cluster_->world().network().set_bytes_per_s(100'000);
  for (size_t batch = 0; batch < 400; ++batch) cluster_->send_batch(kA, {kNorth}, 10'000);
  const Result<Receipt> last = cluster_->append(kA);
  ASSERT_FALSE(last);
  EXPECT_EQ(last.error().code, Code::kResourceExhausted);
  wait(5s);
  EXPECT_TRUE(cluster_->append(kA, {kNorth}, 10'000));
}

TEST_F(StoreStory, ABurstThatTheLinksCanCarryIsStoredWholeAndSoon) {
  for (const size_t members : {3, 5}) {
    begin(members);
    cluster_->world().network().set_weather({.least_delay = 2ms, .most_delay = 10ms});
    wait(5s);
    const Instant start = cluster_->world().now();
    for (size_t batch = 0; batch < 1'000; ++batch) cluster_->send_batch(kA, {kNorth}, 20'000);
    EXPECT_TRUE(cluster_->append(kA));
    EXPECT_LT(cluster_->world().now() - start, 1s);
  }
}

}  // namespace
}  // namespace kestrel::simulation
