#include "ingest/owner/barrier_keeper.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "ingest/overrides/override_change.h"
#include "map/connectivity/main_network.h"
#include "map/connectivity/reach.h"
#include "support/maps.h"

namespace kestrel::ingest {
namespace {

// Two streets side by side, 300 km long, in regions that each know only two neighbours.
class LongRoad : public testing::Test {
 protected:
  void close(double from_km, double to_km) {
    const Plane plane{Coordinate::from_degrees(10, 45)};
    const Coordinate west = plane.to_coordinate({from_km * 1000, -10}), east = plane.to_coordinate({to_km * 1000, 110});
    v1::SetOverrideRequest request;
    request.set_name(fmt::format("from {}", from_km));
    request.set_duration_s(60);
    request.set_close(true);
    v1::Box& box = *request.mutable_roads()->add_boxes();
    box.set_west(west.lon());
    box.set_south(west.lat());
    box.set_east(east.lon());
    box.set_north(east.lat());
    const snapshot::pb::Order change = value_or_fail(plan_override(map, request, 0)).change;
    snapshot::enter_override(table, change.override());
    blobs[change.override().blob()] =
        std::make_shared<OverrideSpeeds::element_type>(value_or_fail(snapshot::decode_override(change.speeds())));
  }

  // Each region is told what a request for its seal would tell it.
  map::MapBarriers update_all() {
    map::MapBarriers all;
    for (const RegionId region : map.regions()) {
      std::vector<OverrideSpeeds> told;
      for (const uint64_t blob : snapshot::overrides_for(table, region)) told.push_back(blobs.at(blob));
      for (const uint64_t blob : snapshot::far_closures_for(table, region)) told.push_back(blobs.at(blob));
      BarrierKeeper& keeper = keepers.try_emplace(region, map, region).first->second;
      keeper.update(told, 0);
      all.set(region, keeper.barriers());
    }
    return all;
  }

  const map::Map map = test::make_map(test::grid_network(3000, 2), {.region_segments = 1500});
  snapshot::pb::OverrideTable table;
  std::map<uint64_t, OverrideSpeeds> blobs;
  std::map<RegionId, BarrierKeeper> keepers;
};

TEST_F(LongRoad, ADriverGetsOutOfClosuresThatSpanManyRegions) {
  for (int km = 40; km < 240; km += 5) close(km, km + 5);
  const map::MapBarriers barriers = update_all();
  const auto allowed = [&](SegmentId from, std::vector<SegmentId>& next) {
    for (const map::Turn& turn : map.turns(from)) {
      if (barriers.allows(map, {turn.to, from}, {})) next.push_back(turn.to);
    }
  };
  map::Reach leaving{map, {.steps = allowed, .enough_size = map::kOwnNetworkSegments}};
  for (const SegmentId id : map.segments()) ASSERT_TRUE(leaving.is_joined(id)) << "segment " << id.value;
}

TEST_F(LongRoad, BarriersThatAreKeptEqualThoseThatArePlannedAnew) {
  Random random{1};
  for (int step = 0; step < 20; ++step) {
    const double km = random.below(290);
    close(km, km + 1 + random.below(9));
    if (step % 3 == 2) table.mutable_overrides()->DeleteSubrange(static_cast<int>(random.below(2)), 1);
    const map::MapBarriers kept = update_all();
    const auto old_keepers = std::exchange(keepers, {});
    update_all();
    for (const RegionId region : map.regions()) {
      ASSERT_EQ(old_keepers.at(region).blob(), keepers.at(region).blob()) << "step " << step;
    }
    keepers = std::map{old_keepers};
    EXPECT_TRUE(kept.any());
  }
}

}  // namespace
}  // namespace kestrel::ingest
