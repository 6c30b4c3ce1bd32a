#include "base/huge_pages.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>

namespace kestrel {
namespace {

TEST(HugeVector, KeepsItsItemsAndItsAlignmentAsItGrowsPastAHugePage) {
  constexpr size_t kHugePage = size_t{2} << 20;
  HugeVector<char> items;
  for (const size_t size : {size_t{1}, kHugePage - 1, kHugePage, kHugePage + 1, 3 * kHugePage}) {
    items.reserve(size);
    items.resize(size, 'x');
    EXPECT_EQ(std::ranges::count(items, 'x'), size);
    EXPECT_EQ(reinterpret_cast<uintptr_t>(items.data()) % (size < kHugePage ? 64 : kHugePage), 0);
  }
}

}  // namespace
}  // namespace kestrel
