// A route's steps and tolls.
#include <gmock/gmock.h>

#include "base/random.h"
#include "client/fixes.h"
#include "match/drawn_drives.h"
#include "query/closures.h"
#include "query/match/match_job.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

TEST(Tolls, RouteAndMatchListEachUnbrokenStretch) {
  const test::Town town{"A---B---C---D---E---F", {.edit = [](std::string_view name, map::Segment& segment) {
                          segment.has_toll = name == "BC" || name == "CD" || name == "EF";
                        }}};
  Closures open{town.map(), {}};
  const auto half_way = [&](const char* name) { return point_on(town.map(), town.position(name, 0.5), true); };
  test::Drive car{town, 0};
  car.along("AB", 0.5).along("BC", 0, 0.6).stand(200).along("BC", 0.6).along("CD").along("DE").along("EF", 0, 0.5);
  v1::MatchRequest trace;
  for (const match::Fix& fix : car.fixes) client::write_fix(fix, *trace.add_fixes());
  for (const auto& tolls :
       {open.route({half_way("AB"), half_way("CD"), half_way("EF")})->tolls(), open.solve<MatchJob>(trace)->tolls()}) {
    ASSERT_EQ(tolls.size(), 2);
    EXPECT_NEAR(tolls[0].start_m(), 100, 5);
    EXPECT_NEAR(tolls[0].distance_m(), 400, 1);
    EXPECT_EQ(tolls[0].ways_size(), 2);
    EXPECT_LT(distance_m(map::decode_polyline(tolls[0].polyline())->back(), town.place('D')), 1);
    EXPECT_NEAR(tolls[1].start_m(), 700, 5);
    EXPECT_NEAR(tolls[1].distance_m(), 100, 5);
  }
}

TEST(Tolls, AreTheSameFromTheLinesThatLabelsKeep) {
  map::RoadNetwork network = test::grid_network(30, 30);
  Random random{1};
  for (map::Segment& segment : network.segments) {
    segment.has_toll = random.chance(0.05);
    segment.free_flow = map::Speed::from_kmh(random.uniform(20, 60));
  }
  for (const SegmentId id : network.segments.ids()) {
    if (network.segments[id].has_toll && id.value % 3 > 0) network.booths.push_back({id, id.value % 3 * 20'000});
  }
  const map::Map map = test::make_map(network);
  Closures town{map, {}};
  town.add_labels();
  int stretches = 0;
  for (int call = 0; call < 1000; ++call) {
    v1::RouteRequest request;
    while (request.points_size() < 2)
      *request.add_points() = point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, true);
    const auto tolls = [&] {
      v1::RouteResponse only;
      *only.mutable_tolls() = town.solve<RouteJob>(request)->tolls();
      stretches += only.tolls_size();
      for (v1::Toll& toll : *only.mutable_tolls()) {
        EXPECT_EQ(toll.polyline().empty() || toll.ways().empty(), !request.with_positions());
        toll.clear_polyline();
        toll.clear_ways();
      }
      return only.ShortDebugString();
    };
    const std::string by_line = tolls();
    request.set_with_positions(true);
    ASSERT_EQ(by_line, tolls());
  }
  EXPECT_GT(stretches, 1000);
}

}  // namespace
}  // namespace kestrel::query
