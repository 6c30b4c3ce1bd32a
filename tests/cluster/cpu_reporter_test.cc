#include "cluster/cpu_reporter.h"

#include <gtest/gtest.h>

namespace kestrel::cluster {
namespace {

TEST(CpuReporter, ABurstWithEverySnapshotReadsAsASteadyLoad) {
  CpuReporter reporter;
  double used = 0;
  for (int beat = 0; beat < 300; ++beat) {
    used += beat % 25 < 5 ? 0.2 : 0;  // One second in five.
    const double cores = reporter.cores(Instant{1h} + beat * 200ms, used);
    EXPECT_TRUE(beat < 75 || std::abs(cores - 0.2) < 0.01) << cores;
  }
}

}  // namespace
}  // namespace kestrel::cluster
