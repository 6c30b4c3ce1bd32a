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

}  // namespace
}  // namespace kestrel::simulation
