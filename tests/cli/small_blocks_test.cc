#include <gtest/gtest.h>
#include <hwy/base.h>
#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "base/large_blocks.h"
#include "base/memory.h"

namespace kestrel {
namespace {

void make_and_free_strings() {
  std::vector<std::string> strings(50'000);
  for (size_t i = 0; i < strings.size(); ++i) strings[i].resize(i % 300);
}

TEST(SmallBlocks, KeepTheirBytesWhileThreadsFreeEachOthers) {
  std::vector<std::vector<char>> blocks(3'000);
  std::mt19937 random{1};
  const auto replace_some = [&] {
    for (int turn = 0; turn < 20'000; ++turn) {
      const size_t at = random() % blocks.size();
      ASSERT_EQ(blocks[at], std::vector(blocks[at].size(), static_cast<char>(at)));
      blocks[at] = std::vector(1 + random() % 320, static_cast<char>(at));
      ASSERT_GE(malloc_usable_size(blocks[at].data()), blocks[at].size());
    }
  };
  for (int thread = 0; thread < 5; ++thread) std::thread{replace_some}.join();
}

TEST(SmallBlocks, AThreadKeepsUnderAMegabyteAndNothingAfterItsEnd) {
  const size_t most = mallinfo2().uordblks + (size_t{1} << 20);
  make_and_free_strings();
  EXPECT_LT(mallinfo2().uordblks, most);
  for (int thread = 0; thread < 10; ++thread) std::thread{make_and_free_strings}.join();
  EXPECT_LT(mallinfo2().uordblks, most);
}

// Sanitizers keep their own `new`.
#if !HWY_IS_ASAN && !HWY_IS_TSAN
int64_t page_faults() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt;
}

TEST(LargeBlocks, AreUsedAgainWithinTheirLimitAndFreedOnceNobodyWantsThem) {
  constexpr size_t kBytes = size_t{4} << 20;
  const auto make_round = [](size_t blocks, char mark) {
    std::vector<std::vector<char>> all;
    all.reserve(blocks);
    for (size_t block = 0; block < blocks; ++block) all.emplace_back(kBytes - 999 * block, mark + block);
    for (size_t block = 0; block < blocks; ++block)
      EXPECT_EQ(std::ranges::count(all[block], mark + block), all[block].size());
  };
  return_large_blocks_at_once();
  const size_t before = mallinfo2().hblkhd;
  keep_large_blocks(4 * kBytes);
  make_round(3, 1);
  const int64_t faults = page_faults();
  for (char round = 0; round < 5; ++round) make_round(3, round);
  EXPECT_LT(page_faults() - faults, 100);
  EXPECT_EQ(kept_large_bytes() / (kBytes - 4096), 3);

  std::thread{make_round, 10, 1}.join();
  EXPECT_LE(mallinfo2().hblkhd, before + 4 * kBytes + 100);
  for (int second = 0; second < 20; ++second) keep_large_blocks(4 * kBytes);
  EXPECT_EQ(mallinfo2().hblkhd, before);
  keep_large_blocks(0);
}
#endif

}  // namespace
}  // namespace kestrel
