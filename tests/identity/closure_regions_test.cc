// Which regions are told of an override.
#include <gmock/gmock.h>

#include "ingest/overrides/named_roads.h"
#include "support/maps.h"

namespace kestrel::ingest {
namespace {

TEST(OverrideRegions, AClosureReachesTheNeighboursOfItsRegionAndASpeedDoesNot) {
  const map::Map map = test::make_map(test::grid_network(100, 100), {.region_segments = 3000});
  const Coordinate place = map.junction(map.segment(SegmentId{0}).tail);
  v1::Box box;
  box.set_west(place.lon() - 1e-5);
  box.set_east(place.lon() + 1e-5);
  box.set_south(place.lat() - 1e-5);
  box.set_north(place.lat() + 1e-5);
  const auto told_of = [&](std::string_view action) {
    v1::Override about;
    about.set_action(std::string{action});
    const Fitted fitted = value_or_fail(fit_override(map, about, name_roads(map, {}, {&box, 1})));
    return std::vector<uint32_t>{fitted.fit.regions().begin(), fitted.fit.regions().end()};
  };
  const std::vector<uint32_t> closed = told_of(snapshot::kCloseAction);
  for (const SegmentId entry : map.entries(RegionId{0})) {
    ASSERT_THAT(closed, testing::Contains(map.region_of(entry).value));
  }
  EXPECT_LT(closed.size(), map.regions().size());
  EXPECT_LT(told_of(snapshot::kIgnoreLiveAction).size(), closed.size());
}

}  // namespace
}  // namespace kestrel::ingest
