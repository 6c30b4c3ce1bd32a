#include "traffic/by_square.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "traffic/heard_times.h"

namespace kestrel::traffic {
namespace {

TEST(BySquare, HoldsWhatAMapWould) {
  Random random{3};
  const auto any_square = [&] {
    return Square::at({}).moved(static_cast<int>(random.below(40)) - 20, static_cast<int>(random.below(40)) - 20);
  };
  BySquare<int> table;
  std::map<Square, int> twin;
  for (int step = 1; step <= 3000; ++step) {
    const Square square = any_square();
    ASSERT_EQ(table.contains(square), twin.contains(square)) << "step " << step;
    ASSERT_EQ(table[square] += step, twin[square] += step);
    if (step % 500 != 0) continue;
    table.erase_if([](int value) { return value % 2 == 0; });
    std::erase_if(twin, [](const auto& entry) { return entry.second % 2 == 0; });
  }
  EXPECT_EQ((std::map<Square, int>{table.begin(), table.end()}), twin);
}

TEST(HeardTimes, FixesInOneSquareHideNothingOfAnother) {
  HeardTimes heard;
  for (const int32_t north : {1000, 200'000}) {
    for (const int32_t column : {0, 32, 64, 128})
      heard.add({.unix_ms = 1'800'000'000'000, .place = {column << Square::kUnitBits, north}}, true);
  }
  EXPECT_EQ(std::ranges::count_if(heard.memory(), [](const auto& square) { return !square.spread.empty(); }), 4);
}

}  // namespace
}  // namespace kestrel::traffic
