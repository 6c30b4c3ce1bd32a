#include <gtest/gtest.h>
#include <malloc.h>

#include <random>
#include <string>
#include <thread>
#include <vector>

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

}  // namespace
}  // namespace kestrel
