// A reader of a region that few batches have, as that of orders is.
#include "simulation/store/story.h"

namespace kestrel::simulation {
namespace {

class RareRegion : public StoreStory {
 protected:
  static constexpr RegionId kRare{2};

  // These fill several pages.
  void append_others(size_t node) {
    for (int batch = 0; batch < 20; ++batch) append(node, kSouth, 1'000'000);
    wait(1s);
  }
};

TEST_F(RareRegion, OneReadPassesAnyAmountOfOtherBatches) {
  append_others(kA);
  const Receipt last = append(kA);
  wait(1s);
  const RegionRead got = read(kRare);
  EXPECT_THAT(got.items, testing::IsEmpty());
  EXPECT_FALSE(got.more);
  EXPECT_TRUE(got.coverage.covers(last));
}

TEST_F(RareRegion, EachOfItsBatchesTakesAtMostOneReadWhoeverSharesIt) {
  std::vector<Receipt> sent;
  for (const size_t node : {kA, kA, kB, kA}) {
    append_others(node);
    sent.push_back(append(node, kRare));
  }
  wait(1s);
  std::vector<Receipt> found;
  store::Cursor rare{kRare, {}};
  for (size_t reads = 0; reads < sent.size(); ++reads) {
    const RegionRead got = read({rare, {kSouth, {}}}).front();
    EXPECT_FALSE(got.skipped);
    for (const RegionRead::Item& item : got.items) found.push_back(item.receipt);
    rare.from = got.coverage;
  }
  EXPECT_THAT(found, testing::UnorderedElementsAreArray(sent));
}

}  // namespace
}  // namespace kestrel::simulation
