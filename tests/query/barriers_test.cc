// Closures and banned turns, from their plan to a call's reply.
#include <gmock/gmock.h>

#include "base/random.h"
#include "closures/reference.h"
#include "map/open_turns.h"
#include "query/closures.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

// B-P-Q-C is the high street, with two dead ends off it. Every short road takes 10 s.
class HighStreet : public testing::TestWithParam<uint32_t> {
 protected:
  Closures closing(std::initializer_list<std::string_view> names) const {
    std::vector<SegmentId> closed;
    for (const std::string_view name : names) closed.push_back(town.segment(name));
    return {town.map(), closed};
  }
  Closures all_closed() const { return closing({"BP", "PB", "PQ", "QP", "QC", "CQ"}); }
  v1::Point at(std::string_view name, double share, bool with_heading = false) const {
    return point_on(town.map(), town.position(name, share), with_heading);
  }
  double seconds(Closures closures, const v1::Point& from, const v1::Point& to) const {
    return std::round(value_or_fail(closures.route({from, to})).duration_ms() / 1000.0);
  }

  test::Town town{R"(
    W-X-----Y-Z
    | |     | |
    A-B-P-Q-C-D
        | |
        S T)",
                  {.build = {.region_segments = GetParam(), .leaf_junctions = 2}}};
};

TEST_P(HighStreet, ADriverInsideLeavesByTheNearestWayWhateverTheTarget) {
  EXPECT_EQ(seconds(all_closed(), at("PQ", 0.3), at("AB", 0.5)), 3 + 10 + 5);
  EXPECT_EQ(seconds(all_closed(), at("PQ", 0.3, true), at("CD", 0.5)), 3 + 10 + 10 + 30 + 10 + 5);
  EXPECT_EQ(seconds(all_closed(), at("PQ", 0.7), at("CD", 0.5)), 3 + 10 + 5);
}

TEST_P(HighStreet, ADriverAtTheMouthGoesRound) {
  EXPECT_EQ(seconds(all_closed(), at("BP", 0), at("CD", 0.5)), 10 + 30 + 10 + 5);
  EXPECT_EQ(seconds(all_closed(), at("BP", 0.1, true), at("CD", 0.5)), 1 + 10 + 30 + 10 + 5);
}

TEST_P(HighStreet, NobodyDrivesThrough) {
  EXPECT_EQ(seconds(all_closed(), at("AB", 0.5, true), at("CD", 0.5)), 5 + 10 + 30 + 10 + 5);
}

TEST_P(HighStreet, APickupInsideIsMetAtTheCornerAndTheReplySaysSo) {
  v1::MatrixRequest request;
  *request.add_sources() = at("AB", 0.5, true);
  *request.add_targets() = at("CD", 0.5);
  *request.add_targets() = at("BP", 0.3);
  const v1::MatrixResponse reply = all_closed().matrix(request);
  EXPECT_NEAR(reply.durations_ms(1), 5000, 100);
  ASSERT_EQ(reply.moved_size(), 1);
  EXPECT_EQ(reply.moved(0).side(), "target");
  EXPECT_EQ(reply.moved(0).index(), 1);
  EXPECT_NEAR(reply.moved(0).distance_m(), 30, 1);
  EXPECT_NEAR(reply.moved(0).lon(), town.place('B').lon(), 1e-6);
  EXPECT_EQ(all_closed().route({request.sources(0), request.targets(1)})->moved_size(), 1);
}

TEST_P(HighStreet, APickupOnAStreetClosedOneWayIsReachedFromTheOtherEnd) {
  const auto route = closing({"PQ"}).route({at("AB", 0.5, true), at("PQ", 0.5, true)});
  EXPECT_NEAR(value_or_fail(route).duration_ms(), 1000 * (5 + 10 + 30 + 10 + 10 + 5), 100);
  EXPECT_EQ(route->moved_size(), 0);
}

TEST_P(HighStreet, ASideStreetThatIsShutInIsNeitherLeftNorEntered) {
  v1::MatrixRequest request;
  for (const bool with_heading : {false, true}) {
    for (const double share : {0.5, 0.97}) *request.add_sources() = at("SP", share, with_heading);
    *request.add_sources() = at("QP", 0.97, with_heading);
  }
  *request.add_targets() = at("AB", 0.5);
  const v1::MatrixResponse reply = all_closed().matrix(request);
  EXPECT_THAT(reply.durations_ms(), testing::ElementsAre(-1, -1, testing::Gt(0), -1, -1, testing::Gt(0)));
  ASSERT_EQ(reply.unreachable_size(), 4);
  EXPECT_THAT(reply.unreachable(0).reason(), testing::HasSubstr("closures shut it in"));
  EXPECT_EQ(all_closed().route({at("AB", 0.5), at("SP", 0.5)})->moved_size(), 1);
}

TEST_P(HighStreet, ADriverWhoIsShutInGetsToAPickupInTheSameStreet) {
  v1::MatrixRequest request;
  *request.add_sources() = at("SP", 0.2, true);
  *request.add_targets() = at("SP", 0.7);
  EXPECT_NEAR(closing({}).matrix(request).durations_ms(0), 5000, 100);
  *request.add_sources() = at("AB", 0.5, true);
  *request.add_sources() = at("TQ", 0.5, true);
  const v1::MatrixResponse reply = all_closed().matrix(request);
  EXPECT_NEAR(reply.durations_ms(0), 5000, 100);
  EXPECT_NEAR(reply.durations_ms(1), 5000, 100);
  EXPECT_EQ(reply.durations_ms(2), -1);
  ASSERT_EQ(reply.moved_size(), 1);
  EXPECT_EQ(map::pose_at(town.map(), client::position_of(reply.target_positions(0).positions(0))).place,
            town.place('B'));

  const v1::RouteResponse within = value_or_fail(all_closed().route({request.sources(0), request.targets(0)}));
  EXPECT_EQ(within.duration_ms(), reply.durations_ms(0));
  EXPECT_EQ(within.moved_size() + within.off_road_size(), 0);
}

TEST_P(HighStreet, AWaypointThatIsShutInStaysIfTheRouteCanGoOnFromThere) {
  Closures closures = closing({"PB", "QC"});
  for (const auto& [start, seconds] : {std::pair{at("BP", 0.5, true), 5 + 5}, {at("AB", 0.5, true), 5 + 10 + 5}}) {
    const auto within = closures.route({start, at("PS", 0.5), at("QT", 0.5)});
    ASSERT_TRUE(within);
    EXPECT_NEAR(within->duration_ms(), 1000 * (seconds + 5 + 10 + 5), 100);
    EXPECT_EQ(within->moved_size(), 0);
  }
  const auto out_again = closures.route({at("WX", 0.5), at("PS", 0.5), at("WA", 0.5), at("PS", 0.5), at("QT", 0.5)});
  ASSERT_EQ(value_or_fail(out_again).moved_size(), 1);
  EXPECT_EQ(out_again->moved(0).index(), 1);
}

TEST_P(HighStreet, ABannedTurnIsNotMade) {
  const map::TurnKey turn{town.segment("BP"), town.segment("AB")};
  EXPECT_EQ(seconds(closing({}), at("AB", 0.5, true), at("CD", 0.5)), 5 + 30 + 5);
  EXPECT_EQ(seconds({town.map(), {}, {turn}}, at("AB", 0.5, true), at("CD", 0.5)), 5 + 10 + 30 + 10 + 5);
}

INSTANTIATE_TEST_SUITE_P(RegionsOfUpTo, HighStreet, testing::Values(1000, 8));

// P-Q is the bridge. The village Q-R-S can be entered from D, and not left.
TEST(Barriers, ADriverAtTheEndOfAClosedBridgeGetsToTheShutInVillageAhead) {
  const test::Town town{R"(
    T-U-V-W-X
    | | | | |
    A-B-C-E-D
    |       v
    O-P-Q-R-S)"};
  for (const bool can_go_back : {false, true}) {
    std::vector closed{town.segment("PQ"), town.segment("QP")};
    if (!can_go_back) closed.push_back(town.segment("OA"));
    Closures closures{town.map(), closed};
    v1::MatrixRequest request;
    *request.add_sources() = point_on(town.map(), town.position("PQ", 0.98), true);
    for (const char* name : {"QR", "AB"})
      *request.add_targets() = point_on(town.map(), town.position(name, 0.5), false);
    const v1::MatrixResponse reply = closures.matrix(request);
    EXPECT_NEAR(reply.durations_ms(0), 5000, 100);
    EXPECT_EQ(reply.durations_ms(1) > 0, can_go_back);
  }
}

TEST(Barriers, AnswersEqualDijkstraAndEnterNoClosedRoadFromOpenGround) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<SegmentId> closed;
    std::vector<map::TurnKey> ruled_out;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(0.03 * (seed % 10))) closed.push_back(id);
      for (const map::Turn& turn : map.turns(id)) {
        if (random.chance(0.05 * (seed % 3))) ruled_out.push_back({turn.to, id});
      }
    }
    Closures closures{map, closed, ruled_out};
    for (const SegmentId from : map.segments()) {
      if (std::ranges::count(closed, from) > 0) continue;
      for (const map::Turn& turn : map.turns(from)) {
        const bool is_barred =
            std::ranges::count(closed, turn.to) + std::ranges::count(ruled_out, map::TurnKey{turn.to, from}) > 0;
        ASSERT_FALSE(is_barred && closures.conditions().allows({turn.to, from}));
      }
    }
    const auto any_point = [&] {
      return point_on(map, {SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random.below(65536))},
                      random.chance(0.5));
    };
    v1::MatrixRequest request;
    for (int i = 0; i < 12; ++i) {
      *request.add_sources() = any_point();
      *request.add_targets() = any_point();
    }
    const v1::MatrixResponse times = closures.matrix(request);
    for (int i = 0; i < 12; ++i) {
      const auto route = closures.route({request.sources(i), request.targets(i)});
      ASSERT_EQ(route ? static_cast<int>(route->duration_ms()) : -1, times.durations_ms(i * 13));
      std::ignore = closures.route({any_point(), any_point(), any_point()});
    }
  }
}

// A way out must not end on a copy that leads nowhere, or stop at one that leads only into a closure.
TEST(Barriers, EveryRoadLeadsToTheMainNetworkIfItCanWithoutEnteringAClosedOne) {
  for (uint64_t seed = 1; seed <= 150; ++seed) {
    const map::Map map = test::random_map(seed);
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(0.03 * (1 + seed % 10))) closed.push_back(id);
    }
    const auto graph_of = [&](const std::function<bool(map::TurnKey)>& allows) {
      test::Graph graph(map.segments().size());
      for (const SegmentId from : map.segments()) {
        for (const map::Turn& turn : map.turns(from)) {
          if (allows({turn.to, from})) graph[from.value].push_back(turn.to.value);
        }
      }
      return graph;
    };
    // The largest strong components, by their originals.
    const auto core_of = [&](const test::Graph& graph) {
      const std::vector<uint32_t> component = test::components_of(graph);
      std::vector<uint32_t> sizes(graph.size());
      for (const SegmentId id : map.segments()) sizes[component[id.value]] += map.original_of(id) == id ? 1 : 0;
      const uint32_t largest = std::max(std::ranges::max(sizes), 2U);
      test::Flags core;
      for (const uint32_t one : component) core.push_back(sizes[one] == largest);
      return core;
    };
    const test::Graph all = graph_of([](map::TurnKey) { return true; });
    const test::Flags usual_core = core_of(all);
    const test::Flags core =
        core_of(graph_of([&](map::TurnKey turn) { return std::ranges::count(closed, turn.to) == 0; }));
    if (std::ranges::count(core, true) == 0 ||
        !std::equal(core.begin(), core.end(), usual_core.begin(), std::less_equal<bool>{}))
      continue;
    const Closures closures{map, closed};
    const auto enters_none = [&](map::TurnKey turn) {
      return std::ranges::count(closed, turn.to) <= std::ranges::count(closed, turn.from);
    };
    const test::Flags could = test::flood(test::reversed(graph_of(enters_none)), core);
    const test::Flags now = test::flood(
        test::reversed(graph_of([&](map::TurnKey turn) { return closures.conditions().allows(turn); })), core);
    for (const SegmentId id : map.segments()) {
      ASSERT_TRUE(map.original_of(id) != id || !could[id.value] || now[id.value]) << "seed " << seed;
    }
  }
}

TEST(Barriers, OnAGridEveryDriverGetsATimeToEveryPickupUnlessShutIn) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const map::Map map = test::make_map(test::grid_network(24, 24), {.region_segments = seed > 5 ? 100U : 10'000U});
    Random random{seed};
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (random.chance(0.06 * (1 + (seed - 1) % 5))) closed.push_back(id);
    }
    v1::MatrixRequest request;
    for (int i = 0; i < 60; ++i) {
      const map::Position place{closed[random.below(closed.size())], static_cast<uint16_t>(random.below(65536))};
      *request.add_sources() = *request.add_targets() = point_on(map, place, random.chance(0.5));
    }
    Closures closures{map, closed};
    const v1::MatrixResponse reply = closures.matrix(request);
    for (int pair = 0; pair < reply.durations_ms_size(); ++pair) {
      const auto is_shut_in = [&](const v1::Position& at) {
        return map::is_shut_in(map, closures.conditions().barriers, SegmentId{at.segment()});
      };
      ASSERT_TRUE(reply.durations_ms(pair) >= 0 ||
                  std::ranges::all_of(reply.source_positions(pair / 60).positions(), is_shut_in))
          << "seed " << seed;
    }
  }
}

// Only destination-only roads are left between a town and a hamlet: one two-way, or a one-way pair.
class ZoneWay : public testing::TestWithParam<bool> {
 protected:
  static map::Map draw() {
    test::Drawing drawing;
    drawing.grid({-2000, 0}, 21, 20);
    drawing.grid({1000, 0}, 10, 10);
    drawing.road({{0, 0}, {1000, 0}});
    const test::Street zone{GetParam() ? test::Flow::kForward : test::Flow::kBothWays, true};
    drawing.road({{0, 500}, {500, 500}, {1000, 500}}, zone);
    if (GetParam()) drawing.road({{1000, 600}, {500, 600}, {0, 500}}, zone);
    // Without ties, labels find a path's length by walking it.
    Random random{1};
    return std::move(drawing).finish(1'000'000,
                                     [&](const map::Segment&, const map::Segment&) { return random.below(5000); });
  }
  Closures closing_public_road() const {
    return {map, {test::along(map, {{0, 0}, {1000, 0}}).front(), test::along(map, {{1000, 0}, {0, 0}}).front()}};
  }
  static v1::Point at(int east, int north) {
    v1::Point point;
    point.set_lon(test::Drawing::place_of({east, north}).lon());
    point.set_lat(test::Drawing::place_of({east, north}).lat());
    return point;
  }

  const map::Map map = draw();
};

TEST_P(ZoneWay, IsTakenBothWaysWithAndWithoutLabels) {
  Closures closures = closing_public_road();
  for (const bool has_labels : {false, true}) {
    if (has_labels) closures.add_labels();
    for (int step = 0; step < 18; ++step) {
      v1::MatrixRequest request;
      request.set_with_distances(true);
      for (int north = 0; north < 1000; north += 100) {
        *request.add_sources() = at(step % 2 == 0 ? -1450 : 1450, north);
      }
      *request.add_targets() = at((step % 2 == 0 ? 1050 : -950) + step / 2 * 100, 700);
      const v1::MatrixResponse reply = closures.matrix(request);
      EXPECT_EQ(reply.moved_size(), 0);
      EXPECT_THAT(reply.durations_ms(), testing::Each(testing::Gt(0)));
      const v1::RouteResponse route = value_or_fail(closures.route({request.sources(0), request.targets(0)}));
      EXPECT_EQ(route.distance_m(), reply.distances_m(0));
      for (const SegmentId id : closures::all_on_map(map, route.segments()))
        EXPECT_FALSE(closures.conditions().speeds[id].is_closed());
    }
  }
}

TEST_P(ZoneWay, MayBeFollowedOnlyWhileTheClosureLasts) {
  Closures closures = closing_public_road();
  v1::NavigateRequest request;
  *request.mutable_position() = at(-450, 500);
  *request.mutable_destination() = at(1450, 500);
  request.set_map(map.id());
  *request.mutable_segments() = value_or_fail(closures.route({request.position(), request.destination()})).segments();
  EXPECT_EQ(value_or_fail(closures.navigate(request)).current().problem(), "");
  EXPECT_EQ(value_or_fail(Closures{map, {}}.navigate(request)).current().problem(), "closed");
}

INSTANTIATE_TEST_SUITE_P(IsOneWay, ZoneWay, testing::Bool());

// A grid is parted into a town of 1,500 segments and a city, but for bridges in the southernmost street and perhaps the
// northernmost, which is 1.9 km away. Works in the city make the way through the town the shorter between them.
class Bridges : public testing::TestWithParam<uint32_t> {
 protected:
  struct Open {
    bool way_out = false;
    bool way_in = false;
  };

  Metres at(SegmentId id, uint16_t offset) const { return plane.to_metres(map::pose_at(map, {id, offset}).place); }
  v1::Point point(double east_m, double north_m = 1000) const {
    const Coordinate place = plane.to_coordinate({east_m, north_m});
    v1::Point made;
    made.set_lon(place.lon());
    made.set_lat(place.lat());
    return made;
  }
  Closures with(Open south, bool north_way_in = false) const {
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      const Metres from = at(id, 0), to = at(id, map::Position::kEnd);
      const bool leaves = from.east < 2050;
      const bool is_open =
          from.north < 50 ? (leaves ? south.way_out : south.way_in) : !leaves && north_way_in && from.north > 1850;
      const bool is_works = !leaves && from.east < 4050 && (from.north < 950) != (to.north < 950);
      if (is_works || (leaves != (to.east < 2050) && !is_open)) closed.push_back(id);
    }
    return {map, closed};
  }
  // Out of the town, and into it.
  std::pair<bool, bool> has_routes(Closures&& closures) const {
    EXPECT_TRUE(closures.route({point(150), point(1550)}));
    return {closures.route({point(150), point(5050)}).has_value(),
            closures.route({point(5050), point(150)}).has_value()};
  }

  const map::Map map = test::make_map(test::grid_network(60, 20), {.region_segments = GetParam()});
  const Plane plane{Coordinate::from_degrees(10, 45)};
};

TEST_P(Bridges, OneThatIsClosedOneWayIsCrossedOnlyTheOther) {
  EXPECT_EQ(has_routes(with({.way_in = true})), std::pair(false, true));
  EXPECT_EQ(has_routes(with({.way_out = true})), std::pair(true, false));
  EXPECT_EQ(has_routes(with({})), std::pair(false, false));
}

TEST_P(Bridges, NobodyCutsThroughATownToLeaveOverAClosedOne) {
  for (const bool south_way_in : {false, true}) {
    Closures closures = with({.way_in = south_way_in}, true);
    for (const auto& [from_m, to_m] : {std::pair{1900, 0}, std::pair{0, 1900}}) {
      const v1::RouteResponse route = value_or_fail(closures.route({point(2150, from_m), point(2150, to_m)}));
      for (const uint32_t id : route.segments()) ASSERT_FALSE(closures.conditions().speeds[SegmentId{id}].is_closed());
    }
    EXPECT_EQ(has_routes(std::move(closures)), std::pair(false, true));
  }
}

INSTANTIATE_TEST_SUITE_P(RegionsOfUpTo, Bridges, testing::Values(100'000, 3000));

}  // namespace
}  // namespace kestrel::query
