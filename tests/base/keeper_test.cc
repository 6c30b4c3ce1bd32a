#include "base/keeper.h"

#include <gtest/gtest.h>

#include <optional>
#include <unordered_set>

namespace kestrel {
namespace {

struct State {
  bool operator==(const State&) const = default;
  void keep(auto& keeper) {
    keeper(time, flags, lists, keys);
    keeper.sparse(counts, [](int count) { return count != 0; });
  }

  std::optional<double> time;
  std::vector<bool> flags;
  std::map<int, std::vector<float>> lists;
  std::unordered_set<uint16_t> keys;
  std::vector<int> counts = std::vector<int>(1000);
};

State some_state() {
  State state{0.1, {true, false, true}, {{1, {}}, {7, {1.5F, -2}}}, {3, 900}};
  state.counts[0] = state.counts[999] = 5;
  return state;
}

Keeper kept(Keeper keeper, State state = some_state()) {
  keeper(state);
  return keeper;
}

TEST(Keeper, LoadsWhatItSaved) {
  State state;
  Keeper keeper = Keeper::loading(kept(Keeper::saving()).bytes());
  keeper(state);
  EXPECT_TRUE(keeper.has_loaded_all());
  EXPECT_EQ(state, some_state());
}

TEST(Keeper, MeasuresWhatItWouldSaveAndLeavesOutUnchangedItems) {
  EXPECT_EQ(kept(Keeper::measuring()).size(), kept(Keeper::saving()).size());
  EXPECT_LT(kept(Keeper::measuring()).size(), 100);
}

TEST(Keeper, RefusesBytesThatAreCutShortOrGoOn) {
  std::vector<uint8_t> bytes = kept(Keeper::saving()).bytes();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(kept(Keeper::loading(std::span{bytes}.first(size)), {}).has_loaded_all()) << size;
  bytes.push_back(0);
  EXPECT_FALSE(kept(Keeper::loading(bytes), {}).has_loaded_all());
}

}  // namespace
}  // namespace kestrel
