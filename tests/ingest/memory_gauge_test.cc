#include "ingest/owner/memory_gauge.h"

#include <gtest/gtest.h>

namespace kestrel::ingest {
namespace {

// It has 10 segments of 100 bytes, 20 of which are the map's.
struct SettledGauge : testing::Test {
  SettledGauge() {
    cost_with(0, 0, 0);
    EXPECT_EQ(cost_with(10, 10, 800), 100);
  }

  double cost_with(uint64_t segments, uint64_t grown, uint64_t allocated) {
    constexpr uint64_t kIdleBytes = 5'000;
    return gauge.measure({segments, grown, 20 * segments}, {.allocated = kIdleBytes + allocated}).bytes_per_segment();
  }

  MemoryGauge gauge;
};

TEST_F(SettledGauge, IsNotMisledByRegionsThatAreStarting) {
  EXPECT_EQ(cost_with(20, 10, 800), 100);
  EXPECT_EQ(cost_with(20, 10, 1500), 100);
  EXPECT_EQ(cost_with(20, 10, 2000), 120);
  EXPECT_EQ(cost_with(20, 20, 1800), 110);
}

TEST_F(SettledGauge, GivesARegionThatHasGoneTimeToReleaseItsMemory) {
  int releases = 0;
  for (int second = 0; second < 10; ++second) {
    EXPECT_EQ(cost_with(5, 5, releases == 0 ? 800 : 400), 100);
    releases += gauge.has_memory_to_release() ? 1 : 0;
  }
  EXPECT_EQ(releases, 1);
}

}  // namespace
}  // namespace kestrel::ingest
