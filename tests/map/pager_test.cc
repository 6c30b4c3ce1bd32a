#include "map/paging/pager.h"

#include <gtest/gtest.h>

#include "base/clock.h"
#include "base/random.h"
#include "map/barriers.h"
#include "map/geometry.h"
#include "map/paging/index.h"
#include "map/placing/snap.h"
#include "support/map_in_parts.h"
#include "support/maps.h"
#include "support/network_builder.h"

namespace kestrel::map {
namespace {

using test::in_parts;

// 200 km from south to north.
const Map& strip() {
  static const Map map = test::make_map(test::grid_network(30, 1000, 200), {.region_segments = 16'000});
  return map;
}

void expect_same_roads(const Map& parts, const Map& whole, SegmentId id) {
  const Segment& segment = whole.segment(id);
  const Pin pin{whole.junction(segment.head)};
  ASSERT_TRUE(std::ranges::equal(snap(parts, pin).positions(), snap(whole, pin).positions()));
  ASSERT_TRUE(std::ranges::equal(parts.turns(id), whole.turns(id), {}, &Turn::to, &Turn::to));
  ASSERT_TRUE(std::ranges::equal(parts.points(parts.segment(id).road), whole.points(segment.road)));
}

TEST(Pager, LoadsAllThatARegionNeedsAndLittleElse) {
  const Map map = in_parts(strip());
  const RegionId region{map.regions().size() / 2};
  map.pager()->load(map, region);
  for (const SegmentId id : map.region(region).segments) expect_same_roads(map, strip(), id);
  for (const SegmentId id : map.entries(region)) expect_same_roads(map, strip(), id);
  for (const SegmentId id : map.arrays().borders) EXPECT_EQ(map.crossing(id).head, strip().segment(id).head);
  EXPECT_EQ(map.pager()->file().status().faults, 0);
  EXPECT_LT(map.pager()->file().status().present_bytes, map.file_bytes().size() * 6 / 10);
}

TEST(Pager, HasAllThatPlacingNeedsOnceItSaysSo) {
  const Map map = in_parts(strip());
  for (uint32_t id = 0; id < map.segments().size(); id += 997) {
    const Coordinate place = strip().junction(strip().segment(SegmentId{id}).head);
    while (!map.pager()->ask(map, place)) std::this_thread::sleep_for(1ms);
    expect_same_roads(map, strip(), SegmentId{id});
  }
  EXPECT_EQ(map.pager()->file().status().faults, 0);
}

TEST(Pager, HasAllThatPlacingACarNeedsAtJunctionsOfOneWayRoads) {
  using Flow = test::NetworkBuilder::Flow;
  constexpr uint32_t kColumns = 30;
  const Plane plane{Coordinate::from_degrees(10, 45)};
  test::NetworkBuilder builder;
  for (uint32_t at = 0; at < 1000 * kColumns; ++at) {
    const uint32_t row = at / kColumns;
    const JunctionId id = builder.add_junction(plane.to_coordinate({at % kColumns * 200.0, row * 200.0}));
    if (at % kColumns > 0) builder.add_road(JunctionId{at - 1}, id, row % 2 == 0 ? Flow::kForward : Flow::kBackward);
    if (row > 0) builder.add_road(JunctionId{at - kColumns}, id);
  }
  const Map whole = test::make_map(std::move(builder).finish(), {.region_segments = 16'000});
  const Map map = in_parts(whole);
  const MapBarriers none;
  const IdRange<JunctionId> last = whole.region(RegionId{whole.regions().size() - 1}).junctions;
  for (uint32_t id = last.first.value; id < last.last.value; id += 97) {
    const Pin car{.place = whole.junction(JunctionId{id}), .starts_under = &none};
    while (!map.pager()->ask(map, car.place)) std::this_thread::sleep_for(1ms);
    const std::vector<Pin> cars(50, car);
    std::vector<Snap> snaps(cars.size());
    snap(map, cars, snaps);
    EXPECT_TRUE(std::ranges::equal(snaps[0].positions(), snap(whole, car).positions()));
  }
  EXPECT_EQ(map.pager()->file().status().faults, 0);
}

TEST(Pager, HasAllThatAWideRadiusNeedsOnceItSaysSo) {
  const Map map = in_parts(strip());
  const Coordinate east_edge = std::ranges::max(strip().arrays().points, {}, &Coordinate::x);
  const Coordinate middle = strip().junction(strip().region(RegionId{map.regions().size() / 2}).junctions.first);
  const Pin pin{.place = Coordinate::from_degrees(east_edge.lon() + 0.08, middle.lat()), .radius_m = Pin::kMaxRadiusM};
  while (!map.pager()->ask(map, pin.place, Pager::Reach::kAnyRadius)) std::this_thread::sleep_for(1ms);
  EXPECT_TRUE(snap(map, pin).placed());
  EXPECT_EQ(map.pager()->file().status().faults, 0);
}

TEST(Pager, LetsGoOfARegionThatHasLeftThoughTripsStillEndThere) {
  const Map map = in_parts(strip());
  const RegionId region{map.regions().size() / 2};
  const Coordinate place = strip().junction(map.region(region).junctions.first);
  map.pager()->load(map, region);
  ASSERT_TRUE(map.pager()->has(map, place));
  map.pager()->hold_only(map, {});
  EXPECT_FALSE(map.pager()->has(map, place));
  EXPECT_TRUE(map.pager()->ask(map, place));
}

// The oracle is a pager that has the same regions, and has never been asked.
TEST(Pager, SaysTheSameOfAPlaceWhateverItHasHeldAndBeenAskedBefore) {
  const Map map = in_parts(strip());
  Random random{1};
  std::array<int, 2> answers{};
  for (int round = 0; round < 8; ++round) {
    const Map fresh = in_parts(strip());
    const std::array held{RegionId{random.below(map.regions().size())}, RegionId{random.below(map.regions().size())}};
    const auto for_each_place = [&](const auto& visit) {
      for (size_t point = 0; point < strip().arrays().points.size(); point += 499) {
        for (const Pager::Reach reach : {Pager::Reach::kUsualRadius, Pager::Reach::kMove})
          visit(strip().arrays().points[point], reach);
      }
    };
    map.pager()->hold_only(map, held);
    for (const RegionId region : held) {
      for_each_place([&](Coordinate place, Pager::Reach reach) { map.pager()->has(map, place, reach); });
      map.pager()->load(map, region);
      fresh.pager()->load(fresh, region);
    }
    for_each_place([&](Coordinate place, Pager::Reach reach) {
      const bool has = fresh.pager()->has(fresh, place, reach);
      ASSERT_EQ(map.pager()->has(map, place, reach), has) << "round " << round;
      ++answers[int{has}];
    });
  }
  EXPECT_GT(std::ranges::min(answers), 100);
}

TEST(Pager, HasAllOnlyWhileEveryRegionIsLoaded) {
  const Map map = in_parts(strip());
  for (const RegionId region : map.regions()) {
    EXPECT_FALSE(map.pager()->has_all());
    map.pager()->load(map, region);
  }
  EXPECT_TRUE(map.pager()->has_all());
  map.pager()->hold_only(map, std::array{RegionId{0}});
  EXPECT_FALSE(map.pager()->has_all());
}

TEST(Pager, KnowsTheCopiesWithoutTheirPages) {
  int copies = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Map whole = test::random_map(seed);
    if (whole.segments().empty()) continue;
    const Map map = in_parts(whole);
    map.pager()->file().hold(std::vector<bool>(map.pager()->file().page_count()));
    for (const SegmentId id : whole.segments()) {
      ASSERT_EQ(is_copy(map, id), whole.segment(id).has(Segment::kCopy));
      copies += int{is_copy(map, id)};
    }
  }
  EXPECT_GT(copies, 0);
}

TEST(Pager, FailsToLoadARegionThatNoSourceGivesAndLoadsItLater) {
  const auto is_cut_off = std::make_shared<std::atomic<bool>>(false);
  const Map map = in_parts(strip(), is_cut_off);
  *is_cut_off = true;
  EXPECT_THROW(map.pager()->load(map, RegionId{1}), Failure);
  *is_cut_off = false;
  expect_same_roads(map, strip(), map.region(RegionId{1}).segments.first);
}

TEST(Pager, OpensTheMapsOfEarlierReleases) {
  int opened = 0;
  for (const auto& file : std::filesystem::directory_iterator{KESTREL_MAP_TEST_DATA}) {
    if (file.path().extension() != ".map") continue;
    const Map whole = Map::open(file);
    const Map parts = in_parts(whole);
    EXPECT_EQ(parts.findings().inbound, whole.findings().inbound);
    for (const SegmentId id : whole.segments()) expect_same_roads(parts, whole, id);
    ++opened;
  }
  EXPECT_GT(opened, 0);
}

TEST(Pager, RefusesAnIndexThatIsDamagedOrOfAnotherMap) {
  std::string bytes = to_bytes(index_of(strip()));
  EXPECT_FALSE(index_from_bytes(bytes, "0123456789abcdef"));
  ++bytes[bytes.size() / 2];
  EXPECT_FALSE(index_from_bytes(bytes, strip().id()));
  EXPECT_FALSE(index_from_bytes("", strip().id()));
}

}  // namespace
}  // namespace kestrel::map
