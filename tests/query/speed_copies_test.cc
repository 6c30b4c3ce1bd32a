#include "query/staging/speed_copies.h"

#include <gtest/gtest.h>

namespace kestrel::query {
namespace {

TEST(SpeedCopies, ReuseOnlyMemoryThatNoSnapshotHas) {
  const auto at_kmh = [](int kmh) { return snapshot::RegionSpeeds{std::vector(1000, map::Speed::from_kmh(kmh))}; };
  SpeedCopies copies;
  auto first = copies.copy(at_kmh(10));
  const auto second = copies.copy(at_kmh(20));
  EXPECT_EQ(*first, at_kmh(10));
  const map::Speed* const memory = first->speeds.data();
  first = nullptr;
  const snapshot::RegionSpeeds next = at_kmh(30);
  const auto third = copies.copy(next);
  EXPECT_EQ(third->speeds.data(), memory);
  copies = {};
  EXPECT_EQ(*second, at_kmh(20));
  EXPECT_EQ(*third, next);
}

}  // namespace
}  // namespace kestrel::query
