// Drivers whose next fix lies where no road could have taken them.
#include <gtest/gtest.h>

#include "map/geometry.h"
#include "support/maps.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {
namespace {

// Returns how many of the far fixes fit no road. Each of those has cost a search that failed.
uint64_t unmatched_after_jump(int jumping, int driving) {
  constexpr int64_t kStartMs = 1'800'000'000'000;
  static const map::Map map = test::make_map(test::grid_network(40, 40), {.region_segments = 100'000});
  Coordinate corner = map.junction(JunctionId{0});
  for (const JunctionId id : map.junctions())
    corner = {std::min(corner.x, map.junction(id).x), std::min(corner.y, map.junction(id).y)};
  RegionTraffic traffic{map, RegionId{0}, {}};
  for (const int second : {0, 4, 8, 28}) {
    std::vector<Fix> fixes;
    for (int car = 0; car < jumping + driving; ++car) {
      // The two kinds take turns while there are both.
      const bool jumps = car < 2 * std::min(jumping, driving) ? car % 2 == 0 : jumping > driving;
      const double east_m = 20 + 10 * second + (jumps && second == 28 ? 3000 : 0);
      fixes.push_back({static_cast<DriverHash>(car + 1), kStartMs + 1000 * second,
                       Plane{corner}.to_coordinate({east_m, 0}), 90, 10, 5});
    }
    traffic.add(fixes, kStartMs + 1000 * second);
    traffic.advance(kStartMs + 1000 * second);
  }
  return traffic.counts().unmatched;
}

TEST(FleetJump, AFewFarFixesAreTakenForStrays) { EXPECT_EQ(unmatched_after_jump(20, 2000), 20); }

TEST(FleetJump, AWholeFleetIsFoundAnewWithoutASearchForEachDriver) { EXPECT_LT(unmatched_after_jump(2000, 0), 50); }

}  // namespace
}  // namespace kestrel::traffic
