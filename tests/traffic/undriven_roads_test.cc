// The pass over roads that nobody has driven, against the same rule for one road at a time in double precision.
#include <gtest/gtest.h>

#include <random>

#include "traffic/estimate/road.h"

namespace kestrel::traffic {
namespace {

TEST(UndrivenRoads, TakeTheirZonesPaceAndWaitOrTheirWeeksOrTheirVendors) {
  constexpr uint32_t kSegments = 300;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random{seed};
    const auto between = [&](float least, float most) { return std::uniform_real_distribution{least, most}(random); };
    Zones::Zone zone{.first_segment = static_cast<uint32_t>(random() % 100)};
    zone.end_segment = zone.first_segment + 1 + random() % 150;
    for (float& pace : zone.pace) pace = between(0.7F, 3);
    for (float& share : zone.wait_share) share = between(0, 0.3F);
    const bool has_week = seed % 5 > 0;
    Expected expected{.is_learned = has_week && seed % 2 == 0};
    std::vector<map::Segment> segments(kSegments);
    std::vector<BareRoad> bare;
    for (map::Segment& segment : segments) {
      segment.length_cm = 500 + random() % 50'000;
      segment.free_flow = map::Speed::from_kmh(between(10, 130));
      segment.road_class = static_cast<map::RoadClass>(random() % 7);
      bare.push_back(BareRoad::of(segment));
      if (has_week) expected.roads.push_back({between(0.7F, 3), between(0, 20)});
      if (seed % 5 > 2) expected.replaced_paces.push_back(random() % 2 == 0 ? 0 : between(1, 2));
    }
    SparseArray<Road> none{kSegments};
    Estimate out{.speeds = std::vector<map::Speed>(kSegments), .waits = std::vector<map::Wait>(kSegments)};
    estimate_zone(zone, bare.data(), expected, none, out);

    for (uint32_t at = 0; at < kSegments; ++at) {
      SCOPED_TRACE(testing::Message{} << "seed " << seed << ", segment " << at);
      if (at < zone.first_segment || at >= zone.end_segment) {
        ASSERT_EQ(out.speeds[at].code + out.waits[at].seconds, 0);
        continue;
      }
      const RoadGroup group = group_of(segments[at].road_class);
      const history::Going usual = has_week ? expected.roads[at] : history::Going{};
      const double length_m = segments[at].length_cm / 100.0;
      const double free_flow_s = 3.6 * length_m / segments[at].free_flow.kmh();
      double pace = usual.pace * (expected.is_vendors(at) ? 1 : zone.pace[group]);
      if (has_week) pace = std::max<double>(pace, std::min(usual.pace, 1.F));
      const double zones_wait_s = expected.is_vendors(at) ? 0 : zone.wait_share[group] * free_flow_s;
      const double wait_s = expected.is_learned ? usual.wait_s : zones_wait_s;
      ASSERT_NEAR(out.waits[at].seconds, wait_s, 0.501);
      const double moving_s = std::max(pace * free_flow_s + wait_s - out.waits[at].seconds, pace * free_flow_s / 2);
      const double kmh = std::min(3.6 * length_m / moving_s, 195.0);
      ASSERT_NEAR(out.speeds[at].kmh(), kmh, kmh < 59.9 ? 0.251 : 0.501);
    }
  }
}

}  // namespace
}  // namespace kestrel::traffic
