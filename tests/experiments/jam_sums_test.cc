// The rules that stand outside the model of experiments/jam_sums, and that the committed weights still fit its inputs.
#include <gtest/gtest.h>

#include "experiments/jam_sums/estimator.h"
#include "map/geometry.h"
#include "support/town.h"

namespace kestrel::jam_sums {
namespace {

constexpr double kFreeM_S = 10;

// Cars drive up, 10 s apart, and then crawl at 1 m/s. Returns the delay after a minute, which is too soon for the
// floor.
double delay_with_s(int cars) {
  const test::Town town{"A-B-C-D-E-F-G", {.column_m = 100}};
  const Model model{KESTREL_JAM_WEIGHTS};
  traffic::RegionTraffic traffic{town.map(), RegionId{0}, {.jam_estimator = estimator_by(model)}};
  traffic::Estimate estimate;
  for (int second = 1; second <= 130; ++second) {
    const int64_t unix_ms = 1'800'000'000'000 + int64_t{1000} * second;
    for (int car = 0; car < cars; ++car) {
      const double driven_s = second - 10 * car;
      if (driven_s < 0 || (second + car) % 4 != 0) continue;
      const double at_m = std::min(kFreeM_S * driven_s, 550 + (driven_s - 55));
      const traffic::Fix fix{static_cast<traffic::DriverHash>(car + 1),
                             unix_ms,
                             Plane{town.place('A')}.to_coordinate({at_m, 0}),
                             90,
                             driven_s < 55 ? 10.F : 1.F,
                             4};
      traffic.add({&fix, 1}, unix_ms);
    }
    traffic.advance(unix_ms);
    if (second % 5 == 0) estimate = traffic.estimate();
  }
  double delay_s = 0;
  for (const char* name : {"AB", "BC", "CD", "DE", "EF", "FG"})
    delay_s += 200 * 3.6 / estimate.speeds[town.segment(name).value].kmh() - 200 / kFreeM_S;
  return delay_s;
}

TEST(JamSums, FourCarsThatCrawlAreAJamButOneIsNot) {
  EXPECT_GT(delay_with_s(4), 60);
  EXPECT_LT(delay_with_s(1), 30);
}

}  // namespace
}  // namespace kestrel::jam_sums
