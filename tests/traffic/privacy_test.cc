#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "support/town.h"
#include "traffic/street.h"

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

TEST(Privacy, ASealDoesNotTellWhereADriverWasWhoWasNotHeldUp) {
  const auto drivers = [](const std::string& route) {
    Street street{kMain};
    street.add({.route = route, .phases = {{15, 50}}, .driver = 17});
    street.run_until(130);
    Estimate named = street.estimate();
    EXPECT_EQ(named.drivers.size(), 1);
    EXPECT_TRUE(named.spells.empty() && named.gates.empty() && named.ended.empty());
    return named.drivers;
  };
  EXPECT_EQ(drivers("ABCDEF"), drivers("KJIHGF"));
}

TEST(Privacy, ASealAwaitsOnlyCarsThatHaveLongBeenSilentInATunnel) {
  Street street{kMain, {.has_tunnel = true}};
  // One is last heard far before the tunnel, and one at its mouth.
  street.drive(street.free_flow(), 30, {}, 53);
  street.drive(street.free_flow(), 0, {}, 53);
  street.run_until(120);
  EXPECT_TRUE(street.estimate().awaited.empty());
  street.run_until(135);
  EXPECT_EQ(street.estimate().awaited.size(), 1);
  street.run_until(300);
  EXPECT_EQ(street.estimate().awaited.size(), 1);
}

// Why no seal can keep that promise for those who were. Two pasts differ only in which drivers stood in which of two
// jams. The same fixes after a power cut must end one jam or the other, so what is stored tells who stood where.
TEST(Privacy, TheRightVerdictDependsOnWhereSilentDriversStood) {
  for (const bool are_swapped : {false, true}) {
    Street street{kMain};
    for (int place = 0; place < 4; ++place) {
      for (const bool is_east : {false, true}) {
        const DriverHash driver = 10 + 2 * place + (is_east != are_swapped);
        street.drive(street.queue((is_east ? 1700 : 500) - 8 * place, 99, 0.0), 3 * place, {.driver = driver}, 300);
      }
      street.add({.route = "OEDCBA",
                  .start_s = 390. + place,
                  .phases = {{15}},
                  .driver = static_cast<DriverHash>(10 + 2 * place)});
    }
    street.run_until(385);
    street.take_over();
    street.run_until(540);
    EXPECT_EQ(street.kmh("CD") > 30, !are_swapped) << street.kmh("CD");
    EXPECT_EQ(street.kmh("IJ") > 30, are_swapped) << street.kmh("IJ");
  }
}

}  // namespace
}  // namespace kestrel::traffic
