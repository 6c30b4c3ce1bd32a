// Phones that upload every two minutes, newest fix first and one a second. The road takes 133 s in free flow.
#include <gtest/gtest.h>

#include "traffic/street.h"

namespace kestrel::traffic {
namespace {

// The parameter is the seconds between two fixes.
class BackwardUploads : public testing::TestWithParam<double> {
 protected:
  void drive(const Speeds& speeds) {
    constexpr double kEveryS = 120;
    street_.drive_every(7, speeds, 0, 900, {.every_s = GetParam()});
    for (const auto& [at_s, fix] : std::exchange(street_.uploads(), {})) {
      const auto phase_s = static_cast<double>(mix64(fix.driver) % 120);
      const double upload_s = std::ceil((at_s - phase_s) / kEveryS) * kEveryS + phase_s;
      street_.upload(fix, upload_s + (upload_s - at_s) / GetParam());
    }
  }
  int64_t newest_s() { return (to_ms(street_.traffic().places().times().newest) - Scene::kStartUnixMs) / 1000; }

  Street street_{kMain};
};

TEST_P(BackwardUploads, DateAFreeRoadAndLeaveItFree) {
  drive(street_.free_flow());
  EXPECT_LT(street_.delays(5, 900).most_s, 15);
  EXPECT_GT(newest_s(), 750);
}

TEST_P(BackwardUploads, DateSlowTrafficAndShowIt) {
  const Speeds slow = [](double, double) { return 7.0; };
  drive(slow);
  const Street::Range delays = street_.delays(700, 900);
  EXPECT_NEAR(delays.least_s, street_.true_delay_s(slow, 0), 45);
  EXPECT_NEAR(delays.most_s, street_.true_delay_s(slow, 0), 45);
  EXPECT_GT(newest_s(), 750);
}

TEST_P(BackwardUploads, ShowACrawl) {
  const Speeds crawl = street_.queue(800, 400, 1.2);
  drive(crawl);
  EXPECT_GT(street_.delays(700, 900).least_s, street_.true_delay_s(crawl, 0) / 2);
}

INSTANTIATE_TEST_SUITE_P(, BackwardUploads, testing::Values(1, 4, 15, 30, 60));

}  // namespace
}  // namespace kestrel::traffic
