// Routes with dwells on random towns, through a node's Engine: against the same route with no dwells, against the
// checker, and under Navigate. KESTREL_SEEDS says how many towns each test takes.
#include <google/protobuf/util/message_differencer.h>

#include "client/journey.h"
#include "closures/arrival_copies.h"
#include "map/open_turns.h"
#include "net/echo_server.h"
#include "query/engine/engine.h"
#include "query/metrics/metric_keeper.h"
#include "query/ruled_town.h"
#include "snapshot/format.h"
#include "snapshot/weights/metric_recipe.h"
#include "tools/check/snapshot_checker.h"

namespace kestrel::query {
namespace {

// A time of the day after tomorrow, as a departure must be near the present.
int64_t at_hour(double hour) {
  static const int64_t kMidnight = (unix_now_ms() / to_ms(24h) + 2) * to_ms(24h);
  return kMidnight + static_cast<int64_t>(hour * 3'600'000);
}

// A node that holds all of a town. Traffic flows freely at all hours, so only the timed rules tell slots apart.
class TownNode {
 public:
  explicit TownNode(const map::Map& map, FeatureLevel level = kOwnFeatureLevel) : live_{{map}} {
    const auto snapshot = std::make_shared<snapshot::Snapshot>();
    snapshot->manifest.set_id(7);
    snapshot->manifest.set_map(map.id());
    snapshot->manifest.set_version(snapshot::manifest_version(level));
    Staged staged{snapshot, Closures{map, {}}.costs()};
    for (const RegionId region : map.regions()) {
      snapshot::RegionSpeeds speeds{.waits = std::vector<map::Wait>(map.region(region).segments.size())};
      for (const SegmentId id : map.region(region).segments)
        speeds.speeds.push_back(live_.speeds.emplace_back(map.segment(id).free_flow));
      staged.speeds.add(std::make_shared<const snapshot::RegionSpeeds>(std::move(speeds)));
      snapshot->freshness.add({BootClock::now(), BootClock::now()});
      snapshot->manifest.add_seals();
    }
    snapshot->index_places();
    live_.snapshot = snapshot;
    shelf_.put(std::make_shared<const Staged>(std::move(staged)));
    shelf_.set_in_service(7);
    ingest_.start(no_methods_);
  }
  ~TownNode() {
    thread_.stop();
    ingest_.stop();
  }

  Result<v1::RouteResponse> route(const v1::RouteRequest& request) { return ask<v1::RouteResponse>(request); }
  Result<v1::NavigateResponse> navigate(const v1::NavigateRequest& call) { return ask<v1::NavigateResponse>(call); }

  std::shared_ptr<const snapshot::WholeSnapshot> under(const MetricId& metric) {
    auto& known = under_[metric];
    if (!known) known = std::make_shared<const snapshot::WholeSnapshot>(value_or_fail(live_.under(metric)));
    return known;
  }
  Result<check::Coverage> verify(const v1::RouteRequest& request, const v1::RouteResponse& answer) {
    sim::pb::RecordLine call;
    *call.mutable_route()->mutable_request() = request;
    *call.mutable_route()->mutable_answer() = answer;
    return checker_.check(std::bind_front(&TownNode::under, this), call);
  }

 private:
  template <typename Response>
  Result<Response> ask(const auto& request) {
    const auto answer = std::make_shared<std::promise<Result<Response>>>();
    thread_.run([&] {
      engine_.answer(request, Context{{0, {}, BootClock::now() + 10min}},
                     Done<Response>{[answer](auto got) { answer->set_value(std::move(got)); }});
    });
    return answer->get_future().get();
  }

  snapshot::WholeSnapshot live_;
  std::map<MetricId, std::shared_ptr<const snapshot::WholeSnapshot>> under_;
  check::SharedArrivals arrivals_;
  check::SnapshotChecker checker_{arrivals_};
  Shelf shelf_;
  const cluster::ViewSource views_;
  net::LoopThread thread_{"calls"};
  net::Router no_methods_;
  net::Server ingest_{{}};
  const snapshot::Feed feed_{thread_.loop(), {.source_urls = {ingest_.url()}}};
  MetricKeeper keeper_{shelf_, views_, feed_, {.budget_bytes = 1 << 30}};
  Engine engine_{thread_.loop(), shelf_, views_, 10min, &keeper_};
};

// Calls visit(town, node, random) so many times for each town.
void for_each_call(uint64_t towns, int calls, const auto& visit) {
  // In these, a gate or the place of a moved stop lies in a region that no search comes to.
  std::set<uint64_t> seeds{145, 668, 838};
  for (uint64_t seed = 1; seed <= ruled_towns(towns); ++seed) seeds.insert(seed);
  for (const uint64_t seed : seeds) {
    if (testing::Test::HasFailure()) return;
    RuledTown town{seed};
    TownNode node{town.map};
    Random random{seed};
    for (int call = 0; call < calls; ++call) {
      SCOPED_TRACE(fmt::format("seed {}, call {}", seed, call));
      visit(town, node, random);
    }
  }
}

v1::RouteRequest leaving_at(double hour, v1::RouteRequest request) {
  request.set_depart_unix_ms(at_hour(hour));
  return request;
}

// The first stop always has a dwell.
v1::RouteRequest with_dwells(v1::RouteRequest request, Random& random, Duration longest) {
  for (int point = 0; point < request.points_size(); ++point) {
    if (point == 1 || random.chance(0.7)) request.mutable_points(point)->set_dwell_ms(1 + random.below(to_ms(longest)));
  }
  return request;
}

// What is left of a route without all that tells when it is driven.
std::string timeless(Result<v1::RouteResponse> route) {
  if (!route) return route.error().message;
  route->clear_snapshot();
  route->clear_depart_unix_ms();
  route->clear_progress();
  for (v1::Leg& leg : *route->mutable_legs()) {
    leg.clear_arrival_ms();
    leg.clear_metric();
  }
  return route->DebugString();
}

v1::NavigateRequest at_start(const v1::RouteRequest& asked, const v1::RouteResponse& route, double hour) {
  v1::NavigateRequest call = client::Journey{asked, route}.request_at(asked.points(0));
  call.set_depart_unix_ms(at_hour(hour));
  return call;
}

// From 9:00 to 12:00, all slots have the same weights.
TEST(Tours, EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights) {
  int found = 0, moved = 0, tolled = 0;
  for_each_call(40, 60, [&](RuledTown& town, TownNode& node, Random& random) {
    v1::RouteRequest plain = leaving_at(9, town.random_route());
    plain.set_with_positions(random.chance(0.8));
    plain.set_with_steps(random.chance(0.2));
    plain.set_with_segment_times(random.chance(0.2));
    if (random.chance(0.1)) plain.add_avoid("toll");
    const v1::RouteRequest tour = with_dwells(plain, random, 20min);
    const Result<v1::RouteResponse> route = node.route(tour);
    ASSERT_EQ(timeless(route), timeless(node.route(plain)));
    if (!route) return;
    ++found, moved += route->moved_size(), tolled += route->tolls_size();
    if (!plain.with_positions()) return;
    const auto verdict = node.verify(tour, *route);
    EXPECT_TRUE(verdict) << verdict.error().message;
  });
  EXPECT_GT(found, 1000);
  EXPECT_GT(moved, 100);
  EXPECT_GT(tolled, 500);
}

// The rules change at 12:00, which falls into most of these tours.
TEST(Tours, PassTheCheckerAndKeepTheirDriversWhenRoadsCloseAndOpenOnTheWay) {
  int found = 0;
  for_each_call(40, 60, [&](RuledTown& town, TownNode& node, Random& random) {
    const double hour = random.uniform(11.8, 12);
    const v1::RouteRequest tour = with_dwells(leaving_at(hour, town.random_route()), random, 6min);
    const Result<v1::RouteResponse> route = node.route(tour);
    if (!route) return;
    const auto verdict = node.verify(tour, *route);
    EXPECT_TRUE(verdict) << verdict.error().message;
    const v1::NavigateResponse advice = value_or_fail(node.navigate(at_start(tour, *route, hour)));
    // A driver who is kept to the route may be quicker at the stop, and so meet the rules of the slot before.
    if (advice.best().legs(0).metric() != route->legs(0).metric()) return;
    ++found;
    EXPECT_EQ(advice.current().problem(), "");
    EXPECT_FALSE(advice.change_route());
    EXPECT_EQ(advice.current().duration_ms(), route->duration_ms());
  });
  EXPECT_GT(found, 1000);
}

// The far end of a one-way street is closed from noon. The van gets to its near part after that, by a leg whose middle
// is before.
TEST(Tours, MoveAStopThatIsShutInByTheTimeOfArrival) {
  const auto at = [](double east, double north) {
    const Coordinate place = Plane{Coordinate::from_degrees(10, 48)}.to_coordinate({east, north});
    v1::Point point;
    point.set_lon(place.lon());
    point.set_lat(place.lat());
    return point;
  };
  std::string osm;
  int id = 0;
  for (const v1::Point& node : {at(0, 0), at(3000, 0), at(3000, 200), at(3000, 400), at(3400, 400), at(3030, 200)})
    osm += fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}"/>)", ++id, node.lon(), node.lat());
  const std::string one_way = R"(<tag k="oneway" v="yes"/>)";
  const std::string closes = one_way + R"x(<tag k="motor_vehicle:conditional" v="no @ (12:00-15:00)"/>)x";
  using Road = std::tuple<int, int, std::string>;
  for (const auto& [from, to, tags] :
       std::vector<Road>{{1, 2, ""}, {2, 3, one_way}, {3, 4, closes}, {4, 5, ""}, {2, 5, ""}, {3, 6, ""}}) {
    osm += fmt::format(R"(<way id="{}"><nd ref="{}"/><nd ref="{}"/><tag k="highway" v="residential"/>{}</way>)", ++id,
                       from, to, tags);
  }
  const test::TempDir folder;
  std::ofstream{folder / "town.osm"} << R"(<osm version="0.6">)" << osm << "</osm>";
  const map::Map map = test::make_map(import::read_osm(folder / "town.osm", {}, {.time_zone = "UTC"}).network);
  TownNode node{map};

  for (const std::vector<v1::Point>& stops :
       {std::vector{at(3000, 20)}, {at(3000, 100)}, {at(200, 0), at(3000, 100)}, {at(3000, 50), at(3000, 100)}}) {
    v1::RouteRequest tour;
    tour.set_with_positions(true);
    *tour.add_points() = at(100, 0);
    for (const v1::Point& stop : stops) (*tour.add_points() = stop).set_dwell_ms(10'000);
    *tour.add_points() = at(3300, 400);
    const v1::RouteResponse early = value_or_fail(node.route(leaving_at(9, tour)));
    ASSERT_EQ(early.moved_size(), 0);
    const double hour = 12 - 0.8 * early.legs(early.legs_size() - 2).arrival_ms() / 3'600'000;
    tour = leaving_at(hour, tour);
    const v1::RouteResponse route = value_or_fail(node.route(tour));
    EXPECT_GT(route.moved_size(), 0);
    const auto verdict = node.verify(tour, route);
    EXPECT_TRUE(verdict) << verdict.error().message;
    const v1::NavigateResponse advice = value_or_fail(node.navigate(at_start(tour, route, hour)));
    EXPECT_EQ(advice.current().problem(), "");
    EXPECT_FALSE(advice.change_route());
    EXPECT_EQ(advice.current().duration_ms(), route.duration_ms());
  }
}

// Each route is planned under the rules of one time, and driven under those of another.
TEST(Tours, GetTheAdviceOfTheRouteWithNoDwells) {
  std::map<std::string, int> advised;
  for_each_call(40, 60, [&](RuledTown& town, TownNode& node, Random& random) {
    const auto any_hour = [&] { return 9.0 + 3 * static_cast<double>(random.below(3)); };
    const v1::RouteRequest plain = leaving_at(any_hour(), town.random_route());
    const v1::RouteRequest tour = with_dwells(plain, random, 10min);
    const Result<v1::RouteResponse> plain_route = node.route(plain), route = node.route(tour);
    if (!route) return;
    const double hour = any_hour();
    std::array calls{at_start(plain, plain_route.value(), hour), at_start(tour, *route, hour)};
    const int dropped = random.chance(0.3) ? 1 : 0;
    const uint32_t saving_ms = random.below(30'000);
    for (v1::NavigateRequest& call : calls) {
      call.mutable_stops()->DeleteSubrange(0, dropped);
      call.set_min_saving_ms(saving_ms);
    }
    const Result<v1::NavigateResponse> expected = node.navigate(calls[0]), advice = node.navigate(calls[1]);
    // A driver on a closed road may have a way out only along a route that is known to lead to the next stop.
    if (!expected) return;
    ASSERT_TRUE(advice) << advice.error().message;
    // A route that leads elsewhere lends the best one no heading, but a tour learns that only at the leg concerned.
    if (expected->current().problem() != "other_destination") {
      EXPECT_EQ(timeless(advice->best()), timeless(expected->best()));
    }
    EXPECT_EQ(advice->current().problem().empty(), expected->current().problem().empty())
        << advice->current().problem() << " for " << expected->current().problem();
    EXPECT_EQ(advice->current().duration_ms(), expected->current().duration_ms());
    EXPECT_EQ(advice->change_route(), expected->change_route());
    ++advised[advice->current().problem() + (advice->change_route() ? " change" : "keep")];
  });
  for (const char* kind : {"keep", " change", "closed change", "other_destination change"})
    EXPECT_GT(advised[kind], 20) << kind;
}

// The tours of 0.11.0 join their legs by a rule of their own, which its checker shared.
TEST(Tours, ThatAreJoinedAsByTheLastReleasePassOnlyUnderItsSnapshots) {
  int different = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    RuledTown town{seed};
    TownNode old{town.map, 3}, node{town.map};
    Random random{seed};
    for (int call = 0; call < 60; ++call) {
      SCOPED_TRACE(fmt::format("seed {}, call {}", seed, call));
      const v1::RouteRequest tour = with_dwells(leaving_at(9, town.random_route()), random, 10min);
      const Result<v1::RouteResponse> route = old.route(tour), right = node.route(tour);
      if (!route || !right || route->duration_ms() == right->duration_ms()) continue;
      ++different;
      EXPECT_TRUE(old.verify(tour, *route));
      EXPECT_FALSE(node.verify(tour, *route));
    }
  }
  EXPECT_GT(different, 30);
}

}  // namespace
}  // namespace kestrel::query
