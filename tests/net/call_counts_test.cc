#include "net/call_counts.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace kestrel::net {
namespace {

TEST(CallCounter, PutsACallUnderTheFirstBoundThatItMeets) {
  CallCounter counter;
  for (const Duration took : std::initializer_list<Duration>{100us, 101us, 1h}) counter.count(2, 200, took);
  counter.count(2, 429, 0us);
  const CallCounts counts = counter.read().at(2);
  EXPECT_EQ(counts.by_status, (std::map<int, uint64_t>{{200, 3}, {429, 1}}));
  EXPECT_THAT(counts.by_time, testing::ElementsAre(2, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1));
}

}  // namespace
}  // namespace kestrel::net
