#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/town.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {
namespace {

TEST(Privacy, AnEstimateNamesNoDriverWhoHasBeenSilentForAMinute) {
  constexpr int64_t kStartMs = 1'800'000'000'000;
  const test::Town town{"A>>>>>B"};
  RegionTraffic traffic{town.map(), RegionId{0}, {}};
  const auto names_a_driver = [&] {
    return std::ranges::any_of(traffic.estimate().spells, [](const Spell& spell) { return spell.driver != 0; });
  };
  double east_m = 0;
  int64_t now_ms = kStartMs;
  for (int fix = 0; fix < 25; ++fix) {
    const float m_s = fix < 5 ? 10 : 0.5;
    const Fix one{17, now_ms += 4000, Plane{town.place('A')}.to_coordinate({east_m += 4 * m_s, 0}), 90, m_s, 4};
    traffic.add({&one, 1}, now_ms, Use::kEvidence);
    traffic.advance(now_ms);
  }
  ASSERT_TRUE(names_a_driver());
  traffic.advance(now_ms + 65'000);
  test::expect_known_bug("traffic-seals-keep-positions", !names_a_driver());
}

}  // namespace
}  // namespace kestrel::traffic
