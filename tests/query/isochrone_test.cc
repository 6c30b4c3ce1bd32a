#include "base/random.h"
#include "client/fixes.h"
#include "import/read_osm.h"
#include "map/open_turns.h"
#include "query/closures.h"
#include "query/isochrone/isochrone_job.h"
#include "query/polygons.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

test::Polygons area_of(Closures& town, const v1::Point& point, uint32_t seconds, bool inbound) {
  v1::IsochroneRequest request;
  *request.mutable_point() = point;
  request.add_seconds(seconds);
  request.set_inbound(inbound);
  return test::Polygons{value_or_fail(town.solve<IsochroneJob>(request)).geojson()};
}

TEST(Isochrone, ItsSearchGivesEverySegmentTheTimeThatAMatrixDoes) {
  overlay::Search search;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    const Closures town{map, {map.original_of(SegmentId{random.below(map.segments().size())})}};
    const map::Position point{SegmentId{random.below(map.segments().size())}, 20000};
    const overlay::End one{{&point, 1}};
    const bool inbound = seed % 2 == 0;
    const auto limit_ms = static_cast<uint32_t>(random.below(600'000));
    for (const RegionId region : map.regions()) {
      overlay::Spread spread{region, inbound ? overlay::Direction::kToTarget : overlay::Direction::kFromSource,
                             limit_ms};
      search.spread(town.costs(), std::array{overlay::TimedEnd{one}}, spread);
      for (const SegmentId id : map.region(region).segments) {
        const map::Position at{id, inbound ? map::Position::kEnd : uint16_t{0}};
        const overlay::End other{{&at, 1}};
        const overlay::Matrix trip =
            search.matrix(town.costs(), {inbound ? &other : &one, 1}, {inbound ? &one : &other, 1}, false);
        ASSERT_EQ(std::min(spread.times_ms[map.region(region).segments.index_of(id)], limit_ms),
                  std::min(trip.times_ms[0], limit_ms))
            << "seed " << seed;
      }
    }
  }
}

TEST(Isochrone, HoldsTheRoadPointsThatMatrixReachesInTime) {
  map::RoadNetwork network = test::grid_network(30, 30);
  Random random{1};
  for (map::Segment& segment : network.segments) segment.free_flow = map::Speed::from_kmh(random.uniform(5, 50));
  const map::Map map = test::make_map(network, {.region_segments = 1000});
  Closures town{map, {}};
  const auto anywhere = [&] {
    return point_on(map, {SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random.below(65536))},
                    false);
  };
  int wrong = 0;
  int inside = 0;
  for (int call = 0; call < 20; ++call) {
    const bool inbound = call % 2 == 0;
    const v1::Point point = anywhere();
    v1::MatrixRequest request;
    auto& others = inbound ? *request.mutable_sources() : *request.mutable_targets();
    *(inbound ? request.add_targets() : request.add_sources()) = point;
    while (others.size() < 500) *others.Add() = anywhere();
    const v1::MatrixResponse times = town.matrix(request);
    const test::Polygons area = area_of(town, point, 180, inbound);
    for (int i = 0; i < others.size(); ++i) {
      inside += int{times.durations_ms(i) <= 180'000};
      wrong += int{(times.durations_ms(i) <= 180'000) != area.contain(client::place_of(others[i]))};
    }
  }
  EXPECT_GT(inside, 1500);
  EXPECT_LT(wrong, inside / 50);
}

TEST(Isochrone, FollowsAOneWayRoadFromThePointOrTowardsIt) {
  const test::Town town{"A-1-2-3-4-5->B\n|            |\nC------------D", {.column_m = 500, .row_m = 2000}};
  Closures open{town.map(), {}};
  v1::Point point;
  point.set_lon(town.place('3').lon());
  point.set_lat(town.place('3').lat());
  for (const bool inbound : {false, true}) {
    const test::Polygons area = area_of(open, point, 150, inbound);
    std::string marks = "12345";
    std::erase_if(marks, [&](char mark) { return !area.contain(town.place(mark)); });
    EXPECT_EQ(marks, inbound ? "23" : "34");
  }
}

TEST(Isochrone, AnInboundOneHoldsNoRoadFromWhichAMatrixTakesMuchLonger) {
  const map::Map map = test::make_map(test::grid_network(8, 8, 400));
  Random random{6};
  std::vector<bool> is_closed;
  while (is_closed.size() < map.segments().size()) is_closed.push_back(random.chance(0.35));
  std::vector<SegmentId> closed;
  std::vector<SegmentId> open;
  for (const SegmentId id : map.segments()) (is_closed[map.segment(id).road.value] ? closed : open).push_back(id);
  Closures town{map, closed};
  const v1::Point pickup = point_on(map, {open[open.size() / 2], 30000}, false);
  const test::Polygons area = area_of(town, pickup, 180, true);
  const auto is_wrongly_held = [&](SegmentId id) {
    v1::MatrixRequest request;
    *request.add_sources() = point_on(map, {id, 32000}, false);
    *request.add_targets() = pickup;
    return town.matrix(request).durations_ms(0) > 240'000 && area.contain(client::place_of(request.sources(0)));
  };
  EXPECT_TRUE(std::ranges::none_of(open, is_wrongly_held));
  EXPECT_TRUE(std::ranges::none_of(closed, is_wrongly_held));
}

// Holds areas of 180 s against Matrix, at random places on the roads round their points.
class AreaJudge {
 public:
  AreaJudge(const map::Map& map, double closed_share, uint64_t seed)
      : map_(map), random_(seed), town_(map, ways(closed_share)) {}

  void judge(bool inbound) {
    const v1::Point centre = point_on(map_, {SegmentId{random_.below(map_.segments().size())}, 30'000}, false);
    const test::Polygons area = area_of(town_, centre, 180, inbound);
    const auto time_ms = [&](Coordinate place) {
      v1::MatrixRequest request;
      *(inbound ? request.add_targets() : request.add_sources()) = centre;
      client::write_fix({0, place}, *(inbound ? request.add_sources() : request.add_targets()));
      return static_cast<uint32_t>(value_or_fail(town_.solve<MatrixJob>(request)).durations_ms(0));
    };
    const Plane plane{client::place_of(centre)};
    for (const SegmentId id :
         map::segments_in_box(map_, plane.to_coordinate({-3000, -3000}), plane.to_coordinate({3000, 3000}))) {
      const Coordinate place = map::pose_at(map_, {id, static_cast<uint16_t>(random_())}).place;
      if (!area.contain(place)) continue;
      ++counts["held"];
      if (time_ms(place) <= 240'000) continue;
      // An area is drawn in squares of 4 m, so it cannot part two roads that cross or lie side by side.
      bool is_beside_reached_road = false;
      for (const map::NearPosition& near : map::positions_near(map_, {.place = place}, 10))
        is_beside_reached_road |= time_ms(map::pose_at(map_, near.position).place) <= 180'000;
      for (const Metres step : {Metres{8, 0}, {-8, 0}, {0, 8}, {0, -8}, {6, 6}, {-6, 6}, {6, -6}, {-6, -6}})
        is_beside_reached_road |= time_ms(Plane{place}.to_coordinate(step)) <= 190'000;
      ++counts[is_beside_reached_road ? "within 10 m of a place in time" : kind_of(id, place)];
    }
  }

  // How many places were held, and how many of those take over 240 s, by kind.
  std::map<std::string, int> counts;

 private:
  std::vector<SegmentId> ways(double share) {
    const uint64_t seed = random_();
    std::vector<SegmentId> chosen;
    for (const SegmentId id : map_.segments()) {
      if (Random{seed, static_cast<uint64_t>(map_.road(map_.segment(id).road).osm_way)}.chance(share))
        chosen.push_back(id);
    }
    return chosen;
  }

  std::string kind_of(SegmentId id, Coordinate place) const {
    const map::MapBarriers& barriers = town_.costs().barriers;
    const map::Snap snap = map::snap(map_, {.place = place});
    const auto is_on_own_road = [&](map::Position at) {
      return map_.segment(at.segment).road == map_.segment(id).road;
    };
    if (std::ranges::none_of(snap.positions(), is_on_own_road)) return "placed on another road";
    if (town_.conditions().speeds[id].is_closed()) return "closed";
    if (barriers.is_cut_off(map_, id)) return "cut off";
    return map::is_stuck(map_, barriers, id) ? "shut in" : "open";
  }

  const map::Map& map_;
  Random random_;
  Closures town_;
};

TEST(Isochrone, UnderRandomClosuresHoldsAlmostNoRoadForWhichAMatrixTakesMuchLonger) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file).network);
  for (const double share : {0.0, 0.05, 0.2}) {
    for (const bool inbound : {true, false}) {
      AreaJudge judge{map, share, 1};
      for (int area = 0; area < 25; ++area) judge.judge(inbound);
      fmt::print("{} closed, {}:", share, inbound ? "inbound" : "outbound");
      for (const auto& [kind, count] : judge.counts) fmt::print(" {} {};", count, kind);
      fmt::print("\n");
      SCOPED_TRACE(fmt::format("{} closed, inbound {}", share, inbound));
      std::map<std::string, int>& counts = judge.counts;
      EXPECT_GT(counts["held"], 5000);
      EXPECT_LE(counts["closed"] + counts["cut off"] + counts["shut in"] + counts["open"], counts["held"] / 300);
    }
  }
}

TEST(Isochrone, ManyEndsAtOnceGiveTheLeastOfTheirOwnTimes) {
  overlay::Search search;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    const Closures town{map, {}};
    std::vector<map::Position> points(seed % 3 == 0 ? 300 : 5);
    std::vector<overlay::TimedEnd> ends;
    for (map::Position& point : points) {
      point = {SegmentId{random.below(map.segments().size())}, 20000};
      ends.push_back({{{&point, 1}}, static_cast<uint32_t>(random.below(400'000))});
    }
    for (const RegionId region : map.regions()) {
      overlay::Spread together{region, seed % 2 == 0 ? overlay::Direction::kToTarget : overlay::Direction::kFromSource,
                               300'000};
      overlay::Spread singly = together;
      search.spread(town.costs(), ends, together);
      for (const overlay::TimedEnd& end : ends) search.spread(town.costs(), {&end, 1}, singly);
      for (overlay::Spread* spread : {&together, &singly}) {
        for (uint32_t& time_ms : spread->times_ms) time_ms = std::min(time_ms, spread->limit_ms);
      }
      ASSERT_EQ(together.times_ms, singly.times_ms) << "seed " << seed;
      ASSERT_EQ(together.regions, singly.regions) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace kestrel::query
