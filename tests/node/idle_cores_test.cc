#include "node/idle_cores.h"

#include <gtest/gtest.h>

#include <sstream>

namespace kestrel::node {
namespace {

TEST(IdleTicks, AreThoseOfTheGivenCoresWithTheirWaitsForDisks) {
  std::istringstream stat{
      "cpu  9 9 9 7000 700 9\ncpu0 1 2 3 1000 100 6\ncpu1 1 2 3 2000 200 6\ncpu12 1 2 3 4000 400 6\nintr 5\n"};
  cpu_set_t cores{};
  CPU_SET(0, &cores);
  CPU_SET(12, &cores);
  EXPECT_EQ(idle_ticks(stat, cores), 5500);
}

}  // namespace
}  // namespace kestrel::node
