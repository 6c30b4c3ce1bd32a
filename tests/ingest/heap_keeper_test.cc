#include "ingest/heap_keeper.h"

#include <gtest/gtest.h>
#include <hwy/base.h>

#include "base/large_blocks.h"
#include "base/memory.h"
#include "simulation/world/world.h"

namespace kestrel::ingest {
namespace {

struct KeptHeap final : Workers {
  explicit KeptHeap(net::Loop& loop) : keeper(loop, *this, UINT64_MAX) {}
  ~KeptHeap() override { keep_large_blocks(0); }
  int threads() const override { return 1; }
  void start(Callback<void()> job, Pace) override { job(); }

  HeapKeeper keeper;
};

// As when an ingest node drops a backlog's batches, among which lie blocks that last.
TEST(HeapKeeper, GivesBackWhatAFaultNeeded) {
  if (HWY_IS_ASAN || HWY_IS_TSAN) GTEST_SKIP() << "a sanitizer has its own heap";
  constexpr size_t kBatchBytes = 20'000;
  constexpr size_t kBatches = 5000;
  simulation::World world{1};
  world.add_machine("http://a:1", [](simulation::Machine& machine) { return std::make_shared<KeptHeap>(machine); });
  release_free_memory();
  std::vector<std::string> batches(kBatches, std::string(kBatchBytes, 'x'));
  // The backlog lasts for minutes.
  world.run_for(5min);
  const uint64_t in_fault = allocated_bytes();
  for (size_t batch = 0; batch < kBatches; ++batch) {
    if (batch % 50 != 49) std::string{}.swap(batches[batch]);
  }
  world.run_for(HeapKeeper::kReleaseEvery + 1s);
  EXPECT_LT(allocated_bytes() + kBatches * kBatchBytes * 3 / 4, in_fault);
}

}  // namespace
}  // namespace kestrel::ingest
