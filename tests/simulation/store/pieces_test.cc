// Batches that need longer to cross a link than any call may take.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

TEST_F(StoreStory, ALargeBatchCrossesASlowLinkAboutOnce) {
  constexpr size_t kBatchBytes = 4'000'000;
  for (const bool is_writer_gone : {false, true}) {
    begin(3);
    Network& network = cluster_->world().network();
    machine(kC).cut_power();
    const Receipt receipt = append(kA, kNorth, kBatchBytes);
    wait(1s);
    if (is_writer_gone) machine(kA).cut_power();
    network.set_weather({.least_delay = 100ms, .most_delay = 140ms});
    network.set_bytes_per_s(200'000);
    const uint64_t before = network.bytes();
    machine(kC).start();
    ASSERT_TRUE(cluster_->world().run_until([&] { return cluster_->disk_holds(kC, receipt) && counts(kC); }, 1min));
    EXPECT_LT(network.bytes() - before, 3 * kBatchBytes);
  }
}

TEST_F(StoreStory, ALargeBatchGoesWholeWhereOnlyTheRoundTripsAreLong) {
  cluster_->world().network().set_weather({.least_delay = 150ms, .most_delay = 160ms});
  for (int batch = 0; batch < 10; ++batch) append(kA);
  const Instant sent = cluster_->world().now();
  append(kA, kNorth, 2'000'000);
  EXPECT_LT(to_seconds(cluster_->world().now() - sent), 1);
}

}  // namespace
}  // namespace kestrel::simulation
