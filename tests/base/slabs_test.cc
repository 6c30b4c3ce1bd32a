#include "base/slabs.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <mutex>
#include <random>
#include <span>
#include <thread>
#include <vector>

namespace kestrel {
namespace {

constexpr size_t kBytes = size_t{16} << 20;

using Block = std::span<char>;

class Slabs : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    static std::once_flag opened;
    std::call_once(opened, open_slabs, kBytes);
  }
  void SetUp() override { release_all(); }

  static void release_all() {
    release_idle_slabs();
    release_idle_slabs();
  }

  static std::vector<Block> take_all(size_t bytes) {
    const SlabUser user;
    std::vector<Block> blocks;
    while (void* const block = take_from_slabs(bytes)) blocks.emplace_back(static_cast<char*>(block), bytes);
    return blocks;
  }

  static void give_all(const std::vector<Block>& blocks) {
    for (const Block block : blocks) ASSERT_TRUE(give_to_slabs(block.data()));
  }

  static size_t count_room(size_t bytes) {
    const std::vector<Block> blocks = take_all(bytes);
    give_all(blocks);
    return blocks.size();
  }

  static bool is_resident(Block block) {
    unsigned char state = 0;
    EXPECT_EQ(mincore(block.data() - reinterpret_cast<uintptr_t>(block.data()) % getpagesize(), 1, &state), 0);
    return (state & 1) != 0;
  }
};

TEST_F(Slabs, ServeOnlyTheirUsersAndTakeBackOnlyTheirOwn) {
  EXPECT_EQ(take_from_slabs(8), nullptr);
  const SlabUser user;
  EXPECT_EQ(take_from_slabs(0), nullptr);
  EXPECT_EQ(take_from_slabs(kMostSlabBlockBytes + 1), nullptr);
  std::vector<char> other(8);
  EXPECT_FALSE(give_to_slabs(other.data()));
  EXPECT_FALSE(give_to_slabs(nullptr));
  EXPECT_TRUE(give_to_slabs(take_from_slabs(kMostSlabBlockBytes)));
}

TEST_F(Slabs, HoldBlocksOfAnySizeApartAndWithinTheirLimit) {
  for (const size_t bytes : {16, 17, 48, 129, 1000, 1025, 4096, 20'481, 32'768}) {
    std::vector<Block> blocks = take_all(bytes);
    EXPECT_GT(blocks.size() * bytes, kBytes * 2 / 5) << bytes;
    std::ranges::sort(blocks, {}, &Block::data);
    EXPECT_LE(blocks.back().data() + bytes - blocks.front().data(), kBytes);
    const auto overlap = [](Block one, Block next) { return one.data() + one.size() > next.data(); };
    EXPECT_EQ(std::ranges::adjacent_find(blocks, overlap), blocks.end()) << bytes;
    EXPECT_TRUE(
        std::ranges::all_of(blocks, [](Block one) { return reinterpret_cast<uintptr_t>(one.data()) % 16 == 0; }));
    give_all(blocks);
    release_all();
  }
}

TEST_F(Slabs, GoBackToTheSystemOnceIdleButNotWithABlockInUse) {
  std::vector<Block> blocks = take_all(200);
  for (const Block block : blocks) std::ranges::fill(block, 1);
  const Block kept = blocks.back();
  blocks.pop_back();
  give_all(blocks);
  release_idle_slabs();
  EXPECT_TRUE(is_resident(blocks.front()));
  release_idle_slabs();
  EXPECT_LT(std::ranges::count_if(blocks, is_resident), blocks.size() / 100);
  EXPECT_EQ(std::ranges::count(kept, 1), kept.size());
  give_all({kept});
}

TEST_F(Slabs, LoseAndShareNoBlockWhileThreadsFreeEachOthersAndSlabsAreReleased) {
  const size_t room = count_room(64);
  std::mutex mutex;
  std::vector<Block> handed_over;
  const auto mark_of = [](Block block) { return static_cast<char>(1 + block.size() % 127); };
  const auto check_and_give = [&](Block block) {
    ASSERT_EQ(std::ranges::count(block, mark_of(block)), block.size());
    std::ranges::fill(block, 0);
    ASSERT_TRUE(give_to_slabs(block.data()));
  };
  const auto work = [&](unsigned seed) {
    std::mt19937 random{seed};
    for (int burst = 0; burst < 300; ++burst) {
      std::vector<Block> own;
      {
        const SlabUser user;
        for (size_t most = size_t{16} << random() % 12, left = 1 + random() % (200'000 / (most + 200)); left-- > 0;) {
          const size_t bytes = 1 + random() % most;
          if (void* const block = take_from_slabs(bytes)) {
            own.emplace_back(static_cast<char*>(block), bytes);
            std::ranges::fill(own.back(), mark_of(own.back()));
          }
          if (own.empty() || random() % 3 != 0) continue;
          std::swap(own[random() % own.size()], own.back());
          check_and_give(own.back());
          own.pop_back();
        }
      }
      std::unique_lock lock{mutex};
      own.swap(handed_over);
      lock.unlock();
      const auto user = burst % 2 == 0 ? std::make_unique<SlabUser>() : nullptr;
      std::ranges::for_each(own, check_and_give);
    }
  };
  {
    const std::jthread releaser{[](const std::stop_token& stop) {
      while (!stop.stop_requested()) release_idle_slabs();
    }};
    std::vector<std::jthread> threads;
    for (const unsigned seed : {1, 2, 3, 4}) threads.emplace_back(work, seed);
  }
  std::ranges::for_each(handed_over, check_and_give);
  release_all();
  EXPECT_EQ(count_room(64), room);
}

TEST(SlabsDeathTest, LeaveMostOfALimitedAddressSpaceToOthers) {
  size_t pages = 0;
  std::ifstream{"/proc/self/statm"} >> pages;
  constexpr size_t kLimit = size_t{1} << 30;
  if (pages * getpagesize() > kLimit * 16) GTEST_SKIP() << "a sanitizer's own addresses exceed any useful limit";
  // The child starts afresh, as slabs can be opened only once.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto has_room = [] {
    const rlimit limit{kLimit, kLimit};
    setrlimit(RLIMIT_AS, &limit);
    open_slabs();
    const SlabUser user;
    return take_from_slabs(64) != nullptr &&
           mmap(nullptr, kLimit / 2, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED;
  };
  EXPECT_EXIT(_exit(has_room() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace kestrel
