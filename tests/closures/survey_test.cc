#include "closures/survey.h"

#include <gtest/gtest.h>

#include "closures/random_country.h"

namespace kestrel::test {
namespace {

TEST(Surveys, ThatRegionsAndMetricsShareGiveThePlansThatEachGetsAlone) {
  for (uint64_t seed = 0; seed < 8; seed += 2) {
    const map::Map map = make_map(RandomCountry{seed}.network, {.region_segments = 5000});
    std::array<closures::Barred, 2> metrics;
    for (const SegmentId id : map.segments()) {
      Random random{seed, map.original_of(id).value};
      if (random.chance(0.04 * (seed + 1))) metrics[random.below(2)].closed.push_back(id);
    }
    closures::Surveys shared{map};
    for (const RegionId region : map.regions()) {
      for (const closures::Barred& barred : metrics)
        ASSERT_EQ(plan_barriers(shared, region, barred).barriers, plan_barriers(map, region, barred).barriers) << seed;
    }
  }
}

}  // namespace
}  // namespace kestrel::test
