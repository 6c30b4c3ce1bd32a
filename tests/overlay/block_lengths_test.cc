// The lengths that blocks keep, as weights change.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"
#include "overlay/all_costs.h"
#include "overlay/labels/region_labels.h"
#include "overlay/search.h"
#include "support/maps.h"

namespace kestrel::overlay {
namespace {

uint32_t label_at(const uint8_t* bytes) { return bytes[0] | bytes[1] << 8 | bytes[2] << 16; }

std::vector<uint32_t> lengths_from_gates(const RegionLabels& labels) {
  std::vector<uint32_t> all;
  for (const Block& block : std::span{labels.blocks().blocks, labels.layout().plan().blocks.size()}) {
    const BlockLengths lengths = labels.lengths(block);
    for (uint32_t gate = 0; gate < lengths.shape.gates; ++gate) {
      for (uint32_t exit = 0; exit < lengths.shape.exits; ++exit)
        all.push_back(label_at(lengths.from_gate(gate, exit)));
    }
  }
  return all;
}

class KeptLengths : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

// With segments of up to 20 km, many ways are too long to tell.
TEST_P(KeptLengths, AfterAnyHistoryEqualFreshOnesAndThoseOfRoutes) {
  for (const uint32_t most_cm : {10'000, 2'000'000}) {
    Random random{most_cm};
    map::RoadNetwork network = test::grid_network(30, 30);
    for (map::Segment& segment : network.segments) segment.length_cm = 1 + random.below(most_cm);
    const map::Map map = test::make_map(std::move(network), {});
    test::Weights weights = test::free_flow_weights(map);
    const auto draw = [&](map::Weight& weight) { weight.bits = 1000 * (1 + random.below(300)); };
    std::ranges::for_each(weights, draw);
    Costs cells = test::all_costs(map, weights, 16);
    auto& costs = cells.regions[RegionId{0}];
    const auto blocks = std::make_shared<LabelLayout>(costs->shared_layout(), 1000);
    std::shared_ptr<const RegionLabels> labels;
    Search search;
    for (int step = 0; step < 6; ++step) {
      for (int change = 0; change < 10 * step; ++change) draw(weights[SegmentId{random.below(weights.size())}]);
      costs = customize(costs->shared_layout(), std::span{weights.data(), weights.size()}, costs);
      labels = make_labels(blocks, costs, labels.get());
      const std::vector<uint32_t> lengths = lengths_from_gates(*labels);
      ASSERT_TRUE(lengths == lengths_from_gates(*make_labels(blocks, costs))) << "step " << step;
      const size_t told = lengths.size() - std::ranges::count(lengths, kFar);
      EXPECT_GT(told, lengths.size() / (most_cm < 100'000 ? 2 : 20));

      Costs labelled = cells;
      labelled.labels.assign(1, labels);
      for (int call = 0; call < 200; ++call) {
        const map::Position from{SegmentId{random.below(weights.size())}}, to{SegmentId{random.below(weights.size())}};
        const End source{{&from, 1}}, target{{&to, 1}};
        ASSERT_EQ(search.matrix(labelled, {&source, 1}, {&target, 1}, true).lengths_cm[0],
                  search.route(cells, source, target).value().length_cm)
            << "step " << step << ", call " << call;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Overlay, KeptLengths, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

}  // namespace
}  // namespace kestrel::overlay
