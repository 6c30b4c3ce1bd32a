// Navigate on the routes that Route has just given.
#include "base/random.h"
#include "client/fixes.h"
#include "import/read_osm.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

v1::Point anywhere(const map::Map& map, Random& random) {
  const auto offset = static_cast<uint16_t>(random.chance(0.3) ? 0 : random.below(65536));
  return point_on(map, {SegmentId{random.below(map.segments().size())}, offset}, random.chance(0.3));
}

std::vector<SegmentId> some_of(const map::Map& map, double share, Random& random) {
  std::vector<SegmentId> chosen;
  const uint64_t seed = random();
  for (const SegmentId id : map.segments()) {
    if (Random{seed, map.segment(id).road.value}.chance(share)) chosen.push_back(id);
  }
  return chosen;
}

v1::NavigateRequest trip_along(const map::Map& map, std::span<const v1::Point> points, const v1::RouteResponse& route) {
  v1::NavigateRequest trip;
  *trip.mutable_position() = points.front();
  trip.mutable_stops()->Add(points.begin() + 1, points.end() - 1);
  *trip.mutable_destination() = points.back();
  *trip.mutable_segments() = route.segments();
  trip.set_map(map.id());
  return trip;
}

TEST(Navigate, KeepsARouteWithStopsAndTimesAllOfIt) {
  const map::Map map = test::make_map(test::grid_network(12, 12));
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Random random{seed};
    Closures town{map, some_of(map, seed % 2 == 0 ? 0.1 : 0, random)};
    for (int call = 0; call < 100; ++call) {
      std::vector<v1::Point> points{point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, true)};
      for (uint64_t left = 2 + random.below(3); left > 0; --left) points.push_back(anywhere(map, random));
      const Result<v1::RouteResponse> route = town.route(points);
      if (!route) continue;
      SCOPED_TRACE(fmt::format("seed {}: {}", seed, route->ShortDebugString()));
      const v1::NavigateResponse reply = value_or_fail(town.navigate(trip_along(map, points, *route)));
      ASSERT_EQ(reply.current().problem(), "");
      ASSERT_NEAR(reply.current().duration_ms(), route->duration_ms(), 10);
      ASSERT_EQ(reply.best().legs_size(), route->legs_size());
      ASSERT_FALSE(reply.change_route());
    }
  }
}

TEST(Navigate, KeepsARouteWithARepeatedStopWhileRoadsAreClosed) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const map::Map map = seed % 2 == 0 ? test::random_map(seed) : test::make_map(test::grid_network(6, 6, 15 + seed));
    if (map.segments().empty()) continue;
    Random random{seed};
    Closures town{map, some_of(map, 0.2, random)};
    for (int call = 0; call < 200; ++call) {
      std::vector<v1::Point> points{point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, true)};
      points.insert(points.end(), 2 + random.below(2), anywhere(map, random));
      points.push_back(anywhere(map, random));
      const Result<v1::RouteResponse> route = town.route(points);
      if (!route) continue;
      EXPECT_NE(value_or_fail(town.navigate(trip_along(map, points, *route))).current().problem(), "closed")
          << "seed " << seed << ", call " << call << ": " << route->ShortDebugString();
    }
  }
}

TEST(Navigate, KeepsTheRouteOfADriverWhoIsFarFromItAndHasNotMoved) {
  const map::Map map = test::make_map(test::grid_network(6, 6, 300));
  Random random{1};
  Closures town{map, {}};
  for (int call = 0; call < 2000; ++call) {
    std::vector points{anywhere(map, random), anywhere(map, random)};
    const Coordinate off =
        Plane{client::place_of(points[0])}.to_coordinate({60 * random.normal(), 60 * random.normal()});
    points[0].set_lon(off.lon());
    points[0].set_lat(off.lat());
    if (random.chance(0.5)) points[0].set_heading(static_cast<double>(random.below(360)));
    const v1::RouteResponse route = value_or_fail(town.route(points));
    ASSERT_FALSE(value_or_fail(town.navigate(trip_along(map, points, route))).change_route()) << call;
  }
}

TEST(Navigate, TimesADriverBesideAMotorwayFromOnePlace) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file).network);
  Closures open{map, {}};
  for (const std::array<double, 4>& trip : {std::array{-8.64101, 41.16602, -8.6499, 41.14938},
                                            {-8.60533, 41.17304, -8.64187, 41.14163},
                                            {-8.61881, 41.17372, -8.64486, 41.15161},
                                            {-8.58354, 41.16237, -8.60205, 41.17019}}) {
    std::vector<v1::Point> points(2);
    for (const size_t at : {0, 1}) {
      points[at].set_lon(trip[2 * at]);
      points[at].set_lat(trip[2 * at + 1]);
    }
    const v1::RouteResponse route = value_or_fail(open.route(points));
    const v1::NavigateResponse reply = value_or_fail(open.navigate(trip_along(map, points, route)));
    EXPECT_NEAR(reply.current().duration_ms(), route.duration_ms(), 15'000) << trip[0];
    EXPECT_NEAR(reply.best().duration_ms(), route.duration_ms(), 15'000) << trip[0];
  }
}

TEST(Navigate, KeepsStopsThatShareARoadOrAJunction) {
  const map::Map map = test::make_map(test::grid_network(3, 3));
  Random random{1};
  Closures town{map, {}};
  for (int call = 0; call < 2000; ++call) {
    std::vector<v1::Point> points{point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, true)};
    while (points.size() < 7) points.push_back(anywhere(map, random));
    const v1::RouteResponse route = value_or_fail(town.route(points));
    const v1::Remainder left = value_or_fail(town.navigate(trip_along(map, points, route))).current();
    ASSERT_NEAR(left.duration_ms(), route.duration_ms(), 10) << left.problem() << route.ShortDebugString();
  }
}

class NavigateWithAStop : public testing::Test {
 protected:
  const test::Town town{R"(
    A-B-C-D-E
        | |
        F-G)"};
  const map::Map& map = town.map();
  std::vector<v1::Point> points{point_on(map, town.position("AB", 0.5), true),
                                point_on(map, town.position("BC", 0.5), false),
                                point_on(map, town.position("DE", 0.5), false)};
  Closures open{map, {}};
  v1::NavigateRequest trip = trip_along(map, points, *open.route(points));
};

TEST_F(NavigateWithAStop, SeesAClosureBeyondIt) {
  const v1::NavigateResponse reply = *Closures{map, {town.segment("CD")}}.navigate(trip);
  EXPECT_EQ(reply.current().problem(), "closed");
  EXPECT_NEAR(reply.best().legs(1).duration_ms(), 40'000, 50);
}

TEST(Navigate, LetsNoRoutePassThatEntersAClosedRoadAtAStop) {
  const map::Map map = test::make_map(test::grid_network(6, 6));
  Random random{1};
  Closures open{map, {}};
  int checked = 0;
  for (int call = 0; call < 2000; ++call) {
    const std::vector points{point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, true),
                             point_on(map, {SegmentId{random.below(map.segments().size())}, 0}, false),
                             point_on(map, {SegmentId{random.below(map.segments().size())}, 30000}, false)};
    const v1::RouteResponse route = value_or_fail(open.route(points));
    const SegmentId from_stop{route.segments(static_cast<int>(route.legs(0).segment_count()))};
    if (std::ranges::count(route.segments(), from_stop.value) > 1 ||
        distance_m(map.junction(map.segment(from_stop).tail), client::place_of(points[1])) > 1)
      continue;
    const Result<v1::NavigateResponse> reply = Closures{map, {from_stop}}.navigate(trip_along(map, points, route));
    if (!reply) continue;
    ++checked;
    ASSERT_NE(reply->current().problem(), "") << route.ShortDebugString();
  }
  EXPECT_GT(checked, 50);
}

TEST(Navigate, TakesASpareTurnAtTheDriverForAStopThatWasMade) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file).network);
  std::vector<v1::Point> points;
  for (const auto& [lon, lat] : {std::pair{-8.601271, 41.150876}, {-8.616602, 41.151117}, {-8.634648, 41.156012}}) {
    points.emplace_back().set_lon(lon);
    points.back().set_lat(lat);
  }
  Closures open{map, {}};
  const v1::RouteResponse route = value_or_fail(open.route(points));
  const int at = static_cast<int>(route.legs(0).segment_count());
  const std::vector rest{point_on(map, {map.original_of(SegmentId{route.segments(at)}), 1000}, false), points[2]};
  v1::NavigateRequest trip = trip_along(map, rest, route);
  trip.mutable_segments()->erase(trip.segments().begin(), trip.segments().begin() + at - 1);
  EXPECT_EQ(value_or_fail(open.navigate(trip)).current().problem(), "");
}

v1::Point point(double lon, double lat) {
  v1::Point made;
  made.set_lon(lon);
  made.set_lat(lat);
  return made;
}

TEST(Navigate, TakesASpareTurnFarBehindTheDriverForAStopThatWasMade) {
  const auto file = test::real_data("maps/malta.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file).network);
  Closures open{map, {}};
  // The driver is 71 m past the first trip's stop, and 15 m past the second's.
  for (const auto& [start, stop, driver, end] :
       {std::array{point(14.4987697, 35.8791197), point(14.5001435, 35.8784162), point(14.5000847, 35.8789766),
                   point(14.4974479, 35.8830198)},
        std::array{point(14.5002516, 35.8784323), point(14.4976281, 35.8802095), point(14.4970266, 35.8809145),
                   point(14.4997939, 35.8761405)}}) {
    const v1::RouteResponse route = value_or_fail(open.route(std::vector{start, stop, end}));
    const v1::Remainder left = value_or_fail(open.navigate(trip_along(map, std::vector{driver, end}, route))).current();
    EXPECT_EQ(left.problem(), "");
    EXPECT_NEAR(route.legs(1).distance_m() - left.distance_m(), 45, 35);
  }
}

TEST(Navigate, KeepsTheRouteOfADriverWhoseTrailHasJustTurnedRoundAtAStop) {
  const auto file = test::real_data("maps/malta.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file).network);
  Closures open{map, {}};
  const std::vector points{point(14.487663, 35.866831), point(14.489542, 35.869499), point(14.490127, 35.871832)};
  const v1::RouteResponse route = value_or_fail(open.route(points));
  // The driver has come 15 m back from the stop.
  v1::NavigateRequest trip = trip_along(map, std::vector{point(14.4897453, 35.8695503), points.back()}, route);
  EXPECT_EQ(value_or_fail(open.navigate(trip)).current().problem(), "");
  int64_t unix_ms = 1'700'000'000'000;
  for (const v1::Point& at : {point(14.4900622, 35.8694739), point(14.4899001, 35.8695031),
                              point(14.4897443, 35.8695506), point(14.4895895, 35.8695978)}) {
    v1::Fix& fix = *trip.mutable_position()->add_trail();
    fix.set_lon(at.lon());
    fix.set_lat(at.lat());
    fix.set_unix_ms(unix_ms);
    unix_ms += 2000;
  }
  trip.mutable_position()->set_unix_ms(unix_ms);
  EXPECT_EQ(value_or_fail(open.navigate(trip)).current().problem(), "");
}

TEST_F(NavigateWithAStop, CountsTheLegToItAsPassedOnceItIsLeftOut) {
  trip.clear_stops();
  *trip.mutable_position() = point_on(map, town.position("BC", 0.5), true);
  const v1::Remainder left = open.navigate(trip)->current();
  EXPECT_EQ(left.segments_passed(), 2);
  EXPECT_NEAR(left.duration_ms(), 20'000, 50);
}

TEST_F(NavigateWithAStop, ChangesARouteThatDoesNotMakeIt) {
  *trip.add_stops() = point_on(map, town.position("FG", 0.5), false);
  EXPECT_EQ(open.navigate(trip)->current().problem(), "other_destination");
  EXPECT_EQ(open.navigate(trip)->best().legs_size(), 3);
}

TEST(Navigate, TimesADriverWhoHasComeRoundTheBlockFromTheLastPass) {
  const test::Town town{"A->-B\n|   |\nD---C"};
  const map::Map& map = town.map();
  Closures open{map, {}};
  const std::vector points{point_on(map, town.position("AB", 0.9), true),
                           point_on(map, town.position("AB", 0.5), false)};
  v1::NavigateRequest trip = trip_along(map, points, value_or_fail(open.route(points)));
  ASSERT_EQ(trip.segments_size(), 5);
  *trip.mutable_position() = point_on(map, town.position("AB", 0.2), false);
  const auto left_ms = [&] { return value_or_fail(open.navigate(trip)).current().duration_ms(); };
  EXPECT_NEAR(left_ms(), 6000, 50);
  trip.mutable_segments()->erase(trip.segments().begin(), trip.segments().end() - 1);
  EXPECT_NEAR(left_ms(), 6000, 50);
}

// The stops are in a dead end of 300 m, at whose end the same segments would turn round.
class NavigateAfterTurningRound : public testing::Test {
 protected:
  v1::Point at(std::string_view name, double share, bool with_heading = false) const {
    return point_on(town.map(), town.position(name, share), with_heading);
  }
  v1::Remainder left_at(const v1::Point& driver) {
    *trip.mutable_position() = driver;
    const v1::Remainder left = value_or_fail(open.navigate(trip)).current();
    trip.mutable_segments()->erase(trip.segments().begin(), trip.segments().begin() + left.segments_passed());
    if (has_token) trip.set_progress(left.progress());
    return left;
  }
  void plan(const std::vector<v1::Point>& points) {
    const v1::RouteResponse route = value_or_fail(open.route(points));
    trip = trip_along(town.map(), points, route);
    if (has_token) trip.set_progress(route.progress());
  }

  const test::Town town{R"(
    A
    |
    B---C-----D
    |
    E)"};
  Closures open{town.map(), {}};
  v1::NavigateRequest trip;
  bool has_token = false;
};

TEST_F(NavigateAfterTurningRound, SendsNobodyOnToTheEndOfTheStreet) {
  plan({at("AB", 0.5, true), at("CD", 0.5), at("BE", 0.5)});
  EXPECT_NEAR(left_at(at("CD", 0.4)).distance_m(), 30 + 150 + 200 + 50, 5);
  trip.clear_stops();
  EXPECT_NEAR(left_at(at("CD", 0.4)).distance_m(), 120 + 200 + 50, 5);
  EXPECT_NEAR(left_at(at("BC", 0.5)).distance_m(), 100 + 50, 5);
}

TEST_F(NavigateAfterTurningRound, NorIfTheTripBeganInThatStreet) {
  has_token = true;
  plan({at("CD", 0.1, true), at("CD", 0.5), at("BE", 0.5)});
  EXPECT_NEAR(left_at(at("CD", 0.4)).distance_m(), 30 + 150 + 200 + 50, 5);
  trip.clear_stops();
  const v1::Remainder left = left_at(at("CD", 0.4));
  EXPECT_EQ(left.problem(), "");
  EXPECT_NEAR(left.distance_m(), 120 + 200 + 50, 5);
}

TEST_F(NavigateAfterTurningRound, OnlyTheTokenTellsThatDriverFromOneWhoIsOnTheWayToTheEndOfTheStreet) {
  const auto sent = [&](const std::vector<v1::Point>& points) {
    plan(points);
    trip.clear_stops();
    *trip.mutable_position() = at("CD", 0.4);
    return trip.SerializeAsString();
  };
  const std::vector with_stop{at("CD", 0.1, true), at("CD", 0.5), at("BE", 0.5)};
  const std::vector without{with_stop.front(), with_stop.back()};
  const std::string after_stop = sent(with_stop);
  EXPECT_EQ(sent(without), after_stop);
  EXPECT_NEAR(left_at(at("CD", 0.4)).distance_m(), 180 + 300 + 200 + 50, 5);
  has_token = true;
  EXPECT_NE(sent(without), after_stop);
  EXPECT_NEAR(left_at(at("CD", 0.4)).distance_m(), 180 + 300 + 200 + 50, 5);
}

TEST_F(NavigateAfterTurningRound, KeepsADriverBetweenTwoStopsInOneStreetOnTheRoute) {
  for (const auto& [start, along, back] : {std::array{"AB", "BC", "CB"}, {"DC", "CB", "BC"}}) {
    plan({at(start, 0.1, true), at(along, 0.8), at(along, 0.2), at(along, 0.9)});
    trip.mutable_stops()->erase(trip.stops().begin());
    const v1::Remainder left = left_at(at(back, 0.5, true));
    EXPECT_EQ(left.problem(), "");
    EXPECT_NEAR(left.distance_m(), 60 + 140, 5);
  }
}

TEST(Navigate, NeverCallsANewRouteClosedWhateverTheTrail) {
  int routes = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const map::Map map = seed % 2 == 0 ? test::random_map(seed) : test::make_map(test::grid_network(8, 8, 15 + seed));
    if (map.segments().empty()) continue;
    Random random{seed};
    Closures town{map, some_of(map, 0.2, random)};
    for (int call = 0; call < 300; ++call) {
      std::vector<v1::Point> points{anywhere(map, random), anywhere(map, random)};
      const Plane plane{client::place_of(points[0])};
      const Metres pace{8 * random.normal(), 8 * random.normal()};
      for (int back = 5; back >= 0; --back) {
        const Metres off{back * pace.east + 8 * random.normal(), back * pace.north + 8 * random.normal()};
        const match::Fix fix{1'700'000'000'000 - int64_t{4000} * back, plane.to_coordinate(off)};
        back > 0 ? client::write_fix(fix, *points[0].add_trail()) : client::write_fix(fix, points[0]);
      }
      const Result<v1::RouteResponse> route = town.route(points);
      if (!route) continue;
      ++routes;
      EXPECT_NE(value_or_fail(town.navigate(trip_along(map, points, *route))).current().problem(), "closed")
          << "seed " << seed << ", call " << call;
    }
  }
  EXPECT_GT(routes, 10'000);
}

}  // namespace
}  // namespace kestrel::query
