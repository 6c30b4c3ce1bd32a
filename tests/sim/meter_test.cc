#include "tools/sim/meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace kestrel::sim {
namespace {

TEST(Histogram, RoundsUpByLittle) {
  for (Duration time = 100ns; time < 1000s; time = time * 11 / 10) {
    Histogram histogram;
    histogram.add(time);
    EXPECT_GE(histogram.percentile_ms(0.5), to_seconds(time) * 1000);
    EXPECT_LE(histogram.percentile_ms(0.5), to_seconds(time) * 1016);
  }
}

TEST(Histogram, FailuresRankAboveEverything) {
  Histogram histogram;
  for (int ms = 1; ms <= 98; ++ms) histogram.add(ms * 1ms);
  histogram.add_failure({Code::kUnavailable, "first"});
  histogram.add_failure({Code::kUnavailable, "second"});
  const pb::Timing timing = histogram.timing("calls", 2);
  EXPECT_NEAR(timing.p50_ms(), 50, 1);
  EXPECT_TRUE(std::isinf(timing.p99_ms()));
  EXPECT_EQ(timing.per_second(), 49);
  EXPECT_EQ(timing.errors(0), "2 x unavailable: first");
}

TEST(Meter, TheSummaryKeepsTheWorstWindowAndItsOwnLateness) {
  Meter meter{5ms};
  Gauge& calls = meter.add_gauge("calls");
  meter.start();
  calls.add(200ms);
  meter.lateness().add(50ms);
  EXPECT_TRUE(meter.close_window().tool_is_limit());
  for (int i = 0; i < 1000; ++i) calls.add(1ms);
  EXPECT_FALSE(meter.close_window().tool_is_limit());
  const pb::Report summary = meter.summary(1s);
  EXPECT_NEAR(summary.timings(0).p99_ms(), 1, 0.02);
  EXPECT_NEAR(summary.timings(0).worst_window_p99_ms(), 200, 4);
  EXPECT_TRUE(summary.tool_is_limit());
  EXPECT_FALSE(has_failures(summary));
}

}  // namespace
}  // namespace kestrel::sim
