#include "overlay/cells/weighing.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"

namespace kestrel::overlay {
namespace {

class Weighing : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

// Half of the lengths lie where the time is about to be rounded the other way.
TEST_P(Weighing, GivesTheWeightsOfTheMapBitForBit) {
  Random random{1};
  for (int round = 0; round < 30'000; ++round) {
    const uint64_t most_ms = uint64_t{1} << random.below(round % 8 == 0 ? 32 : 23);
    const bool has_waits = round % 3 != 0;
    std::vector<map::Segment> segments(random.below(70));
    std::vector<map::Speed> speeds;
    std::vector<map::Wait> waits;
    std::vector<uint32_t> expected;
    for (map::Segment& segment : segments) {
      const map::Speed speed = speeds.emplace_back(map::Speed{static_cast<uint8_t>(random.below(256))});
      const map::Wait wait = waits.emplace_back(map::Wait{static_cast<uint8_t>(random.below(2) * random.below(256))});
      const uint64_t at_a_step = (2 * random.below(most_ms) + 1) * speed.half_kmh() / 144;
      segment.length_cm = at_a_step + random.below(random.below(2) == 0 ? 2 : 100);
      expected.push_back(
          map::weight_of(segment.length_cm, segment.free_flow, speed).with(has_waits ? wait : map::Wait{}).bits);
    }
    std::vector<uint32_t> weights(segments.size());
    kernels::weigh(weights.data(), segments, speeds.data(), has_waits ? waits.data() : nullptr);
    ASSERT_EQ(weights, expected) << "round " << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Overlay, Weighing, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()));

}  // namespace
}  // namespace kestrel::overlay
