#include "query/regions/owed_lengths.h"

#include <gtest/gtest.h>

#include "overlay/all_costs.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

using overlay::Direction;

TEST(OwedLengths, ArePaidForAMarkOfTheLabelAndForNoOther) {
  const test::Town town{"A-B-C-D-E-F-G-H-I-J-K-L", {.build = {.region_segments = 6, .leaf_junctions = 2}}};
  const map::Map& map = town.map();
  IdVector<SegmentId, map::Weight> weights;
  while (weights.size() < map.segments().size()) weights.add(map::Weight{10'000});
  const overlay::Costs costs = test::all_costs(map, weights);
  overlay::Search search;
  const std::array from{town.position("AB", 0.5)}, to{town.position("KL", 0.5)};
  const overlay::End source{from}, target{to};
  const overlay::Matrix whole = search.matrix(costs, {&source, 1}, {&target, 1}, true);

  overlay::Label label = search.label(costs, to, Direction::kToTarget, false);
  owe_lengths(label);
  const overlay::End travelled{.label = &label};
  overlay::Matrix owing = search.matrix(costs, {&source, 1}, {&travelled, 1}, true);
  ASSERT_NE(owing.lengths_cm, whole.lengths_cm);
  const OwedLengths owed{owing, Direction::kToTarget, 0, 1};
  ASSERT_EQ(owed.places().size(), 1);
  EXPECT_FALSE(owed.pay(search.label(costs, to, Direction::kToTarget, false)));
  const overlay::Label measured = search.label(costs, to, Direction::kToTarget, true, owed.places());
  ASSERT_TRUE(owed.pay(measured));
  EXPECT_EQ(owing.lengths_cm, whole.lengths_cm);

  for (const uint64_t beyond : {label.lengths_cm.back() + label.lengths_cm.front(), UINT64_MAX}) {
    owing.lengths_cm = {beyond};
    EXPECT_FALSE(OwedLengths(owing, Direction::kToTarget, 0, 1).pay(measured));
  }
}

}  // namespace
}  // namespace kestrel::query
