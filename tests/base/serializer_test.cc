#include "base/serializer.h"

#include <gtest/gtest.h>

#include <optional>
#include <unordered_set>

namespace kestrel {
namespace {

struct State {
  bool operator==(const State&) const = default;
  void serialize(auto& serializer) {
    serializer(time, flags, lists, keys);
    serializer.sparse(counts, [](int count) { return count != 0; });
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

Serializer kept(Serializer serializer, State state = some_state()) {
  serializer(state);
  return serializer;
}

TEST(Serializer, LoadsWhatItSaved) {
  State state;
  Serializer serializer = Serializer::loading(kept(Serializer::saving()).bytes());
  serializer(state);
  EXPECT_TRUE(serializer.has_loaded_all());
  EXPECT_EQ(state, some_state());
}

TEST(Serializer, MeasuresWhatItWouldSaveAndLeavesOutUnchangedItems) {
  EXPECT_EQ(kept(Serializer::measuring()).size(), kept(Serializer::saving()).size());
  EXPECT_LT(kept(Serializer::measuring()).size(), 100);
}

TEST(Serializer, RefusesBytesThatAreCutShortOrGoOn) {
  std::vector<uint8_t> bytes = kept(Serializer::saving()).bytes();
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(kept(Serializer::loading(std::span{bytes}.first(size)), {}).has_loaded_all()) << size;
  bytes.push_back(0);
  EXPECT_FALSE(kept(Serializer::loading(bytes), {}).has_loaded_all());
}

}  // namespace
}  // namespace kestrel
