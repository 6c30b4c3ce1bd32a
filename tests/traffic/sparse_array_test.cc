#include "traffic/sparse_array.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "base/serializer.h"

namespace kestrel::traffic {
namespace {

using Items = std::map<uint32_t, uint64_t>;
constexpr uint32_t kSize = 20'000;

Items items_of(const SparseArray<uint64_t>& array) {
  Items items;
  array.for_each([&](uint32_t index, uint64_t item) { items[index] = item; });
  return items;
}

TEST(SparseArray, KeepsEveryEditAsItsBlocksFillAndMove) {
  SparseArray<uint64_t> array{kSize};
  Random random{1};
  for (int round = 0; round < 2; ++round) {
    Items expected;
    for (uint64_t step = 1; step < uint64_t{5} * kSize; ++step) {
      const uint32_t index = random.below(kSize);
      ASSERT_EQ(array.has(index), expected.contains(index));
      ASSERT_EQ(array[index], expected[index]);
      array.edit(index) += step;
      expected[index] += step;
    }
    EXPECT_EQ(items_of(array), expected);
    array.clear();
  }
}

TEST(SparseArray, GivesTheItemsOfPartOfABlock) {
  SparseArray<uint64_t> array{kSize};
  for (const uint32_t index : {127, 64, 72, 70, 73}) array.edit(index) = index;
  const auto [present, items] = array.run(69, 4);
  EXPECT_EQ(present, 0b1010);
  EXPECT_TRUE(std::ranges::equal(items, std::array{70U, 72U}));
  EXPECT_EQ(array.run(64, 64).items.size(), 5);
  EXPECT_TRUE(array.run(0, 64).items.empty());
}

TEST(SparseArray, LoadsWhatItSaved) {
  SparseArray<uint64_t> saved{kSize}, loaded{kSize};
  for (uint32_t index = 1; index < kSize; index += 1 + index % 7) saved.edit(index) = index;
  const auto as_it_is = [](uint32_t, uint64_t&) {};
  Serializer saving = Serializer::saving();
  saved.serialize(saving, as_it_is);
  Serializer loading = Serializer::loading(saving.bytes());
  loaded.serialize(loading, as_it_is);
  EXPECT_EQ(items_of(loaded), items_of(saved));
}

}  // namespace
}  // namespace kestrel::traffic
