// What Navigate's token keeps, what a bad one does, and how a route outlasts its map.
#include <gmock/gmock.h>

#include "base/random.h"
#include "client/fixes.h"
#include "client/journey.h"
#include "closures/arrival_copies.h"
#include "import/read_osm.h"
#include "query/ruled_town.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "support/town.h"
#include "tools/generate/revise.h"

namespace kestrel::query {
namespace {

constexpr int64_t kSetsOffMs = 1'700'000'000'000;

v1::RouteRequest asking_for(const std::vector<v1::Point>& points, bool continue_straight = false) {
  v1::RouteRequest asked;
  asked.mutable_points()->Add(points.begin(), points.end());
  asked.set_with_positions(true);
  asked.set_continue_straight(continue_straight);
  return asked;
}

v1::RouteRequest random_request(const map::Map& map, Random& random, uint64_t most_stops) {
  std::vector<v1::Point> points;
  for (uint64_t left = 2 + random.below(most_stops + 1); left > 0; --left) {
    const map::Position at{SegmentId{random.below(map.segments().size())}, static_cast<uint16_t>(random())};
    points.push_back(point_on(map, at, points.empty() && random.chance(0.5)));
  }
  return asking_for(points, random.chance(0.5));
}

client::Journey journey_on(const map::Map& map, const v1::RouteRequest& asked, const v1::RouteResponse& route) {
  v1::Snapshot snapshot;
  snapshot.set_map(map.id());
  return {asked, route, snapshot};
}

TEST(Progress, ANewRouteIsTimedExactlyLegByLegAndKeptHoweverItWasPlanned) {
  int straight = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const map::Map map = seed % 2 == 0 ? test::random_map(seed) : test::make_map(test::grid_network(6, 6, 15 + seed));
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (seed % 4 < 2 && Random{seed, map.segment(id).road.value}.chance(0.15)) closed.push_back(id);
    }
    Closures town{map, closed};
    for (int call = 0; call < 200; ++call) {
      const v1::RouteRequest asked = random_request(map, random, 3);
      const Result<v1::RouteResponse> route = town.solve<RouteJob>(asked);
      if (!route) continue;
      SCOPED_TRACE(fmt::format("seed {}, call {}", seed, call));
      v1::NavigateRequest request = journey_on(map, asked, *route).request_at(asked.points(0));
      request.set_continue_straight(false);
      straight += asked.continue_straight() && asked.points_size() > 2 ? 1 : 0;
      const v1::NavigateResponse reply = value_or_fail(town.navigate(request));
      ASSERT_EQ(reply.current().problem(), "");
      ASSERT_FALSE(reply.change_route());
      ASSERT_EQ(reply.current().duration_ms(), route->duration_ms());
      ASSERT_EQ(reply.current().legs_size(), route->legs_size());
      for (int leg = 0; leg < route->legs_size(); ++leg) {
        ASSERT_EQ(reply.current().legs(leg).duration_ms(), route->legs(leg).duration_ms());
        ASSERT_EQ(reply.current().legs(leg).distance_m(), route->legs(leg).distance_m());
      }
    }
  }
  EXPECT_GT(straight, 1000);
}

// The only way back from the stop, for a car that cannot turn there, is round the block.
class ProgressRoundABlock : public testing::Test {
 protected:
  v1::Point at(std::string_view name, double share, std::optional<int> second = {}) const {
    v1::Point point = point_on(map, town.position(name, share), false);
    if (second) point.set_unix_ms(kSetsOffMs + int64_t{1000} * *second);
    return point;
  }
  v1::NavigateResponse drive_to(const v1::Point& position) {
    const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
    journey.take(reply);
    return reply;
  }

  const test::Town town{R"(
    A---B---C
        |   |
        |   |
        D---E)"};
  const map::Map& map = town.map();
  Closures open{map, {}};
  const v1::RouteRequest asked =
      asking_for({point_on(map, town.position("AB", 0.5), true), at("BC", 0.5), at("AB", 0.2)}, true);
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  client::Journey journey = journey_on(map, asked, route);
};

TEST_F(ProgressRoundABlock, TheTokenOrTheFieldKeepsTheBestRouteGoingStraightOn) {
  for (const auto& [has_token, has_field] : {std::pair{true, false}, {false, true}, {false, false}}) {
    v1::NavigateRequest request = journey.request_at(asked.points(0));
    request.set_continue_straight(has_field);
    request.set_min_saving_ms(1);
    if (!has_token) request.clear_progress();
    EXPECT_EQ(value_or_fail(open.navigate(request)).change_route(), !has_token && !has_field);
  }
}

TEST_F(ProgressRoundABlock, AJourneyThatBeganBeforeTheUpgradeSendsNoFieldThatAnOldNodeRefuses) {
  v1::RouteRequest with_range = asked;
  with_range.set_with_range(true);
  v1::RouteResponse given = route;
  for (const bool has_token : {true, false}) {
    if (!has_token) given.clear_progress();
    const v1::NavigateRequest request = journey_on(map, with_range, given).request_at(asked.points(0));
    EXPECT_EQ(request.continue_straight(), has_token);
    EXPECT_EQ(request.with_range(), has_token);
    EXPECT_EQ(request.progress().empty(), !has_token);
  }
}

TEST_F(ProgressRoundABlock, AnOldTokenStillSaysHowTheRouteWasPlanned) {
  v1::NavigateRequest request = journey.request_at(at("BC", 0.2));
  request.set_continue_straight(false);
  request.set_min_saving_ms(1);
  request.mutable_segments()->erase(request.segments().begin());
  const v1::NavigateResponse reply = value_or_fail(open.navigate(request));
  EXPECT_FALSE(reply.change_route());
  EXPECT_NEAR(reply.current().distance_m(), route.distance_m() - 140, 1);
}

TEST_F(ProgressRoundABlock, AStrayFixMovesNobodyAndAWrongTurnShows) {
  drive_to(at("AB", 0.6, 0));
  const double left_m = drive_to(at("AB", 0.8, 4)).current().distance_m();
  const v1::NavigateResponse stray = drive_to(at("DE", 0.5, 8));
  EXPECT_EQ(stray.current().problem(), "");
  EXPECT_EQ(stray.current().distance_m(), left_m);
  EXPECT_FALSE(stray.change_route());
  EXPECT_NEAR(drive_to(at("AB", 0.95, 12)).current().distance_m(), left_m - 30, 1);
  drive_to(at("BD", 0.1, 16));
  drive_to(at("BD", 0.25, 20));
  EXPECT_EQ(drive_to(at("BD", 0.4, 24)).current().problem(), "off_route");
}

// The way from a stray back to the road may point anywhere, so it must not be taken for the car's heading.
TEST(Progress, TheFixAfterAStrayIsOnTheRouteWhereverThatLay) {
  const test::Town town{"A---------B---------------------------------------C"};
  Closures open{town.map(), {}};
  const auto past_b = [&](double metres) { return point_on(town.map(), town.position("BC", metres / 2000), false); };
  const v1::RouteRequest asked = asking_for({point_on(town.map(), town.position("AB", 0.1), false), past_b(1900)});
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Random random{seed};
    const int step_s = 1 + static_cast<int>(random.below(8));
    const double speed_m_s = random.chance(0.3) ? 0 : random.uniform(1, 10);
    const Metres stray{random.uniform(-300, 300), random.uniform(100, 300)};
    const bool has_token = seed % 2 == 0;
    client::Journey journey = journey_on(town.map(), asked, route);
    v1::Point with_trail;
    v1::NavigateResponse reply;
    constexpr int kStray = 4;
    for (int fix = 0; fix <= kStray + 1; ++fix) {
      const Plane plane{client::place_of(past_b(500 + fix * step_s * speed_m_s))};
      // A phone that repeats its place exactly counts as frozen.
      const Metres off = fix == kStray ? stray : Metres{0, random.uniform(-3, 3)};
      const match::Fix now{kSetsOffMs + int64_t{1000} * fix * step_s, plane.to_coordinate(off)};
      client::write_fix(now, with_trail);
      v1::NavigateRequest request = journey.request_at(with_trail);
      has_token ? request.mutable_position()->clear_trail() : request.clear_progress();
      reply = value_or_fail(open.navigate(request));
      if (has_token) journey.take(reply);
      client::write_fix(now, *with_trail.add_trail());
    }
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ASSERT_EQ(reply.current().problem(), "");
    EXPECT_NEAR(reply.current().distance_m(), 1400 - (kStray + 1) * step_s * speed_m_s, 2);
  }
}

// The route turns round at C. The driver does so well before that, and drives or stands on the way back.
TEST(Progress, FixesThatAgreeFindADriverWhoHasTakenAShortCut) {
  const test::Town town{"A-------------------B---------------------------------------C"};
  Closures open{town.map(), {}};
  const auto at = [&](const char* name, double metres) {
    return point_on(town.map(), town.position(name, metres / 2000), true);
  };
  const v1::RouteRequest asked =
      asking_for({at("BC", 10), at("BC", 1990), point_on(town.map(), town.position("BA", 0.9), true)}, true);
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Random random{seed};
    const int step_s = 1 + static_cast<int>(random.below(30));
    const double turns_m = random.uniform(900, 1200), speed_m_s = seed % 4 == 0 ? 0 : random.uniform(6, 10);
    client::Journey journey = journey_on(town.map(), asked, route);
    journey.make_stop();
    int64_t unix_ms = kSetsOffMs;
    const auto left_m = [&](v1::Point position, int after_s) {
      position.set_unix_ms(unix_ms += int64_t{1000} * after_s);
      const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
      journey.take(reply);
      return reply.current().distance_m();
    };
    left_m(at("BC", 10), 0);
    ASSERT_NEAR(left_m(at("BC", turns_m), 120), 4900 - turns_m, 2);
    // The first fix on the way back lies beyond any error of the last on the way out.
    double back_m = 2100 - turns_m, told_m = 0;
    for (int fix = 0; fix < 3; ++fix) told_m = left_m(at("CB", back_m += speed_m_s * step_s), step_s);
    EXPECT_NEAR(told_m, 2900 - back_m, 2) << "seed " << seed;
  }
}

TEST(Progress, ThreeFixesThatAgreeTakeADriverOffTheRouteHoweverFarAway) {
  const test::Town town{"A---------------------------------------B"};
  Closures open{town.map(), {}};
  const v1::Point start = point_on(town.map(), town.position("AB", 0.2), true);
  const v1::RouteRequest asked = asking_for(
      {point_on(town.map(), town.position("AB", 0.1), true), point_on(town.map(), town.position("AB", 0.9), true)});
  for (const int step_s : {2, 4, 10}) {
    client::Journey journey = journey_on(town.map(), asked, value_or_fail(open.solve<RouteJob>(asked)));
    for (int fix = 0; fix <= 3; ++fix) {
      v1::Point position;
      const Coordinate place = Plane{client::place_of(start)}.to_coordinate({10.0 * fix, fix == 0 ? 0.0 : 900});
      client::write_fix({kSetsOffMs + int64_t{1000} * fix * step_s, place}, position);
      const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
      journey.take(reply);
      // Two may be enough, if they come in quick succession or a car could have made them.
      if (fix == 2) continue;
      EXPECT_EQ(reply.current().problem(), fix == 3 ? "off_route" : "") << fix << " at " << step_s << " s";
    }
  }
}

// A phone that reports often repeats its place until it has a new one.
TEST(Progress, AStrayThatIsSentTwiceInQuickSuccessionIsOneFix) {
  const test::Town town{"A---------------------------------------B"};
  Closures open{town.map(), {}};
  const v1::Point start = point_on(town.map(), town.position("AB", 0.1), true);
  const v1::RouteRequest asked = asking_for({start, point_on(town.map(), town.position("AB", 0.9), true)});
  for (const int step_s : {2, 3, 4}) {
    client::Journey journey = journey_on(town.map(), asked, value_or_fail(open.solve<RouteJob>(asked)));
    for (int fix = 1; fix <= 15; ++fix) {
      const Metres at = fix == 10 || fix == 11 ? Metres{100.0 * step_s, 500} : Metres{10.0 * step_s * fix, 0};
      v1::Point position = start;
      client::write_fix({kSetsOffMs + int64_t{1000} * fix * step_s, Plane{client::place_of(start)}.to_coordinate(at)},
                        position);
      position.set_heading(90);
      position.set_speed(10);
      position.set_accuracy(6);
      const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
      journey.take(reply);
      EXPECT_EQ(reply.current().problem(), "") << fix << " at " << step_s << " s";
    }
  }
}

TEST(Progress, LateFixesMoveNobodyAndAClockThatIsPutBackIsFollowed) {
  const test::Town town{"A---------B---------C---------D---------E"};
  Closures open{town.map(), {}};
  const v1::Point start = point_on(town.map(), town.position("AB", 0.1), true);
  const v1::RouteRequest asked = asking_for({start, point_on(town.map(), town.position("DE", 0.9), true)});
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  client::Journey journey = journey_on(town.map(), asked, route);
  // Both arguments count steps of 4 s and 40 m.
  const auto metres_driven = [&](int place, int time) {
    v1::Point position;
    const Coordinate at = Plane{client::place_of(start)}.to_coordinate({40.0 * place, 0});
    client::write_fix({kSetsOffMs + int64_t{4000} * time, at, 90, 10, 5}, position);
    const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
    journey.take(reply);
    EXPECT_FALSE(reply.change_route()) << place;
    EXPECT_NEAR(reply.best().distance_m(), reply.current().distance_m(), 2) << place;
    return route.distance_m() - reply.current().distance_m();
  };
  for (int fix = 1; fix <= 20; ++fix) metres_driven(fix, fix);
  for (const int late : {18, 8, 9, 10, 15}) EXPECT_NEAR(metres_driven(late, late), 800, 2) << late;
  EXPECT_NEAR(metres_driven(21, 21), 840, 2);
  for (int fix = 22; fix <= 25; ++fix) EXPECT_NEAR(metres_driven(fix, fix - 900), 40 * fix, 2);
}

TEST(Progress, ALateFixMovesNobodyOnANewRoute) {
  const test::Town town{"A---------B---------C---------D---------E"};
  Closures open{town.map(), {}};
  const Plane street{client::place_of(point_on(town.map(), town.position("BC", 0.5), true))};
  // The argument counts steps of 4 s and 40 m from where the route is asked for.
  const auto fix = [&](int step) {
    v1::Point position;
    client::write_fix({kSetsOffMs + int64_t{4000} * step, street.to_coordinate({40.0 * step, 0}), 90, 10, 5}, position);
    return position;
  };
  const v1::RouteRequest asked = asking_for({fix(0), point_on(town.map(), town.position("DE", 0.9), true)});
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  client::Journey journey = journey_on(town.map(), asked, route);
  for (const int step : {-5, -4, 1}) {
    const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(fix(step))));
    journey.take(reply);
    EXPECT_EQ(reply.current().problem(), "") << step;
    EXPECT_FALSE(reply.change_route()) << step;
    EXPECT_NEAR(reply.best().distance_m(), route.distance_m() - 40 * std::max(step, 0), 2) << step;
  }
}

TEST(Progress, AStrayThatIsSentThreeTimesIsWhereTheCarStands) {
  const test::Town town{"A---------------------------------------B"};
  Closures open{town.map(), {}};
  const v1::Point start = point_on(town.map(), town.position("AB", 0.2), true);
  const v1::RouteRequest asked = asking_for(
      {point_on(town.map(), town.position("AB", 0.1), true), point_on(town.map(), town.position("AB", 0.9), true)});
  for (const int step_s : {2, 4, 10}) {
    client::Journey journey = journey_on(town.map(), asked, value_or_fail(open.solve<RouteJob>(asked)));
    for (int fix = 0; fix <= 3; ++fix) {
      v1::Point position;
      const Coordinate place = Plane{client::place_of(start)}.to_coordinate({10, fix == 0 ? 0.0 : 900});
      client::write_fix({kSetsOffMs + int64_t{1000} * fix * step_s, place}, position);
      const v1::NavigateResponse reply = value_or_fail(open.navigate(journey.request_at(position)));
      journey.take(reply);
      EXPECT_EQ(reply.current().problem(), fix == 3 ? "off_route" : "") << fix << " at " << step_s << " s";
    }
  }
}

// A caller may leave out the leg to a stop that it has dropped, though the stop was cancelled and not made.
TEST(Progress, ALegThatIsLeftOutTakesNoDriverToItsEnd) {
  const test::Town town{"A-------------------B-------------------C-------D"};
  Closures open{town.map(), {}};
  const auto at = [&](const char* name, double share, int second) {
    v1::Point point = point_on(town.map(), town.position(name, share), true);
    point.set_unix_ms(kSetsOffMs + int64_t{1000} * second);
    return point;
  };
  const v1::RouteRequest asked = asking_for({at("AB", 0.1, 0), at("CD", 0.1, 0), at("CD", 0.9, 0)});
  const v1::RouteResponse route = value_or_fail(open.solve<RouteJob>(asked));
  client::Journey journey = journey_on(town.map(), asked, route);
  journey.make_stop();
  v1::NavigateRequest request = journey.request_at(at("AB", 0.14, 4));
  EXPECT_NEAR(value_or_fail(open.navigate(request)).current().distance_m(), 2220, 2);
  request.mutable_segments()->erase(request.segments().begin(),
                                    request.segments().begin() + route.legs(0).segment_count());
  const v1::NavigateResponse reply = value_or_fail(open.navigate(request));
  EXPECT_EQ(reply.current().problem(), "off_route");
  EXPECT_NEAR(reply.best().distance_m(), 2220, 2);
}

// Roads are closed after the route was planned, and the caller drops any number of its stops.
TEST(Progress, AClosedRoadAheadShowsWhetherItsStopIsKeptOrDropped) {
  int shown = 0, after_stop = 0;
  // In the first three, a leg follows an empty one on a closed road, or starts at the end of one.
  std::set<uint64_t> seeds{60, 240, 403, 157};
  for (uint64_t seed = 1; seed <= ruled_towns(40); ++seed) seeds.insert(seed);
  for (const uint64_t seed : seeds) {
    if (HasFailure()) return;
    RuledTown town{seed};
    const map::Map& map = town.map;
    const auto is_closed = [&](SegmentId id) { return Random{seed, map.segment(id).road.value}.chance(0.04); };
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (is_closed(id)) closed.push_back(id);
    }
    Closures before{map, {}}, after{map, closed};
    for (int call = 0; call < 100; ++call) {
      SCOPED_TRACE(fmt::format("seed {}, call {}", seed, call));
      const v1::RouteRequest asked = town.random_route();
      const Result<v1::RouteResponse> route = before.solve<RouteJob>(asked);
      if (!route) continue;
      // A driver who starts on a closed road may follow its way out.
      const std::vector<SegmentId> segments = closures::all_on_map(map, route->segments());
      bool is_out = false, drives_closed = false;
      for (size_t first = 0; const v1::Leg& leg : route->legs()) {
        const map::Path path{std::span{segments}.subspan(first, leg.segment_count()),
                             client::position_of(leg.start()).offset, client::position_of(leg.end()).offset};
        for (size_t at = 0; at < path.segments.size(); ++at) {
          if (path.length_cm(map, at) == 0) continue;
          after_stop += is_out && !drives_closed && at == 0 && is_closed(path.segments[at]) ? 1 : 0;
          drives_closed |= is_out && is_closed(path.segments[at]);
          is_out |= !is_closed(path.segments[at]);
        }
        first += leg.segment_count();
      }
      client::Journey journey = journey_on(map, asked, *route);
      for (int dropped = 0; dropped + 1 < asked.points_size(); ++dropped, journey.make_stop()) {
        const v1::NavigateRequest request = journey.request_at(asked.points(0));
        const std::string problem = value_or_fail(before.navigate(request)).current().problem();
        if (seed == 157 && call == 89 && dropped > 0) {
          test::expect_known_bug("navigate-dropped-stop-is-off-route", problem.empty());
        } else {
          EXPECT_EQ(problem, "") << dropped;
        }
        const Result<v1::NavigateResponse> reply = after.navigate(request);
        if (!reply || !drives_closed) continue;
        // Where the route comes back to its start, the driver may be taken to have made the stops.
        EXPECT_LT(reply->current().distance_m(), route->distance_m() - 1) << dropped;
        shown += reply->current().problem().empty() ? 0 : 1;
      }
    }
  }
  EXPECT_GT(shown, 1000);
  EXPECT_GT(after_stop, 10);
}

TEST(Progress, TheTokenRemembersTheRoadsThatItsRouteAvoids) {
  const test::Town town{"A-B-C"};
  const map::Library maps{town.map()};
  overlay::Costs costs = Closures{town.map(), {}}.costs();
  overlay::Search search;
  const v1::RouteRequest asked = asking_for(
      {point_on(town.map(), town.position("AB", 0.5), true), point_on(town.map(), town.position("BC", 0.5), true)});
  costs.barriers.set_avoided({Avoid::kToll | Avoid::kFerry});
  RouteJob plan{costs, asked};
  ASSERT_TRUE(plan.solve_here(costs, search));
  client::Journey journey = journey_on(town.map(), asked, value_or_fail(plan.reply()));
  for (int call = 0; call < 2; ++call) {
    v1::BatchRequest batch;
    v1::NavigateRequest& request = *batch.add_calls()->mutable_navigate() = journey.request_at(asked.points(0));
    (*batch.add_calls()->mutable_navigate() = request).add_avoid("motorway");
    (*batch.add_calls()->mutable_navigate() = request).mutable_segments()->RemoveLast();
    recall_avoid(maps, batch);
    EXPECT_THAT(request.avoid(), testing::ElementsAre("toll", "ferry"));
    EXPECT_THAT(batch.calls(1).navigate().avoid(), testing::ElementsAre("motorway"));
    EXPECT_THAT(batch.calls(2).navigate().avoid(), testing::IsEmpty()) << "it is another route's";
    NavigateJob job{costs, request};
    ASSERT_TRUE(job.solve_here(costs, search));
    journey.take(value_or_fail(job.reply()));
  }
}

TEST(Progress, ADamagedOrForeignTokenIsAsGoodAsNone) {
  const map::Map map = test::make_map(test::grid_network(8, 8)), other_map = test::make_map(test::grid_network(8, 9));
  Closures town{map, {}};
  Random random{1};
  std::string foreign;
  for (int call = 0; call < 1000; ++call) {
    const v1::RouteRequest asked = random_request(map, random, 2);
    const v1::RouteResponse route = value_or_fail(town.solve<RouteJob>(asked));
    const SegmentId somewhere{route.segments(static_cast<int>(random.below(route.legs(0).segment_count())))};
    v1::NavigateRequest request = journey_on(map, asked, route).request_at(point_on(map, {somewhere, 30'000}, false));
    request.clear_progress();
    const std::string answer = value_or_fail(town.navigate(request)).SerializeAsString();
    std::string changed = route.progress();
    char& letter = changed[random.below(changed.size() - 4)];
    letter = letter == 'A' ? 'B' : 'A';
    const pb::Token fields = read_token(map, route.progress(), closures::all_on_map(map, route.segments()))->token;
    for (const std::string& token : {changed, route.progress().substr(0, random.below(changed.size() - 4)), foreign,
                                     text_of(other_map, fields), std::string(100'000, 'A'), std::string{"%ü"}}) {
      request.set_progress(token);
      ASSERT_EQ(value_or_fail(town.navigate(request)).SerializeAsString(), answer) << call << ": " << token;
    }
    foreign = route.progress();
  }
}

// A caller can give any fields the right checksum. That may misplace their own driver, but only on their own route.
TEST(Progress, AForgedTokenGetsAnAnswerNoLongerThanTheRoute) {
  const map::Map map = test::make_map(test::grid_network(6, 6));
  Closures town{map, {}};
  Random random{1};
  const auto any = [&] { return static_cast<uint32_t>(random.chance(0.5) ? random.below(20) : random()); };
  for (int call = 0; call < 5000; ++call) {
    const v1::RouteRequest asked = random_request(map, random, 2);
    const v1::RouteResponse route = value_or_fail(town.solve<RouteJob>(asked));
    v1::NavigateRequest request =
        journey_on(map, asked, route).request_at(asked.points(static_cast<int>(random.below(2))));
    request.mutable_position()->set_unix_ms(random.chance(0.5) ? kSetsOffMs : 0);
    pb::Token token = read_token(map, route.progress(), closures::all_on_map(map, route.segments()))->token;
    pb::Token::Leg& leg = *token.mutable_legs(static_cast<int>(random.below(token.legs_size())));
    if (random.chance(0.2)) leg.mutable_tail()->set_segments(any());
    if (random.chance(0.2)) leg.set_start_offset(any());
    if (random.chance(0.2)) leg.set_end_offset(any());
    if (random.chance(0.2)) token.mutable_fix()->set_y(static_cast<int32_t>(any()));
    if (random.chance(0.2)) token.set_heading(std::bit_cast<float>(any()));
    token.set_unix_ms(random.chance(0.5) ? kSetsOffMs - any() : static_cast<int64_t>(random()));
    token.set_stops(any());
    token.set_accuracy_dm(any());
    if (random.chance(0.5)) token.clear_places();
    for (uint64_t left = random.below(12); left > 0; --left) {
      pb::Token::Place& place = *token.add_places();
      place.set_segments(any());
      place.set_offset(any());
      place.set_reached_dm(static_cast<int32_t>(any()));
      place.set_cost(any());
      place.set_held_ms(any());
      place.set_is_off_route(random.chance(0.2));
    }
    request.set_progress(text_of(map, token));
    const v1::Remainder left = value_or_fail(town.navigate(request)).current();
    // It may claim all of the first segment.
    ASSERT_LE(left.distance_m(), route.distance_m() + 101) << call;
    ASSERT_LT(left.segments_passed(), route.segments_size()) << call;
  }
}

// The OSM nodes that a route passes.
std::vector<int64_t> nodes_along(const map::Map& map, const auto& route) {
  std::vector<int64_t> nodes;
  for (const SegmentId id : closures::all_on_map(map, route)) {
    const std::span<const int64_t> own = map.point_nodes(map.segment(id).road);
    map.segment(id).has(map::Segment::kReversed) ? nodes.insert(nodes.end(), own.rbegin(), own.rend())
                                                 : nodes.insert(nodes.end(), own.begin(), own.end());
  }
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

TEST(Progress, ARouteOutlastsAMapUpdateIfItsRoadsDo) {
  const auto file = test::real_data("maps/porto.osm.pbf");
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const test::TempDir folder;
  const map::Map old_map = test::make_map(import::read_osm(*file).network);
  const map::Library maps{old_map};
  Closures before{old_map, {}};
  for (const double share : {0.001, 0.05}) {
    generate::revise_map(*file, {.share = share}, folder / "next.osm.pbf");
    const map::Map new_map = test::make_map(import::read_osm(folder / "next.osm.pbf").network);
    Closures after{new_map, {}};
    overlay::Search search;
    Random random{1};
    int trips = 0, carried = 0, same_line = 0;
    for (int call = 0; call < 500; ++call) {
      const v1::RouteRequest asked = random_request(old_map, random, 1);
      const Result<v1::RouteResponse> route = before.solve<RouteJob>(asked), anew = after.solve<RouteJob>(asked);
      if (!route || !anew) continue;
      SCOPED_TRACE(fmt::format("share {}, call {}", share, call));
      client::Journey journey = journey_on(old_map, asked, *route);
      v1::NavigateRequest request = journey.request_at(asked.points(0));
      if (call % 2 == 0) request.clear_progress();
      NavigateJob job{after.costs(), request, map::kSnapRule, &maps};
      ASSERT_TRUE(job.solve_here(after.costs(), search));
      v1::NavigateResponse reply = value_or_fail(job.reply());
      const bool is_same = nodes_along(old_map, route->segments()) == nodes_along(new_map, anew->segments());
      ++trips;
      same_line += is_same ? 1 : 0;
      if (reply.current().segments().empty()) {
        ASSERT_EQ(reply.current().problem(), "other_map");
        ASSERT_TRUE(reply.change_route());
        EXPECT_FALSE(is_same);
        continue;
      }
      ++carried;
      EXPECT_EQ(reply.current().segments_passed(), 0);
      EXPECT_NEAR(reply.current().distance_m(), route->distance_m(), 40 + route->distance_m() / 100);
      if (is_same) {
        EXPECT_EQ(reply.current().problem(), "");
        EXPECT_FALSE(reply.change_route());
      }
      // From then on the old map is not needed.
      reply.mutable_snapshot()->set_map(new_map.id());
      journey.take(reply);
      const v1::Remainder next = value_or_fail(after.navigate(journey.request_at(asked.points(0)))).current();
      EXPECT_EQ(next.problem(), reply.current().problem());
      EXPECT_EQ(next.duration_ms(), reply.current().duration_ms());
      EXPECT_TRUE(next.segments().empty());
    }
    fmt::print(
        "With {} of the ways changed, {} of {} routes are carried over, and {} are planned anew along the same nodes\n",
        share, carried, trips, same_line);
    EXPECT_GT(carried, share < 0.01 ? trips * 9 / 10 : same_line);
  }
}

}  // namespace
}  // namespace kestrel::query
