// Where points go at barriers, bans and closures, from an OSM file to a call's reply.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "base/random.h"
#include "client/fixes.h"
#include "closures/nearest_open.h"
#include "closures/planner.h"
#include "directions/leg.h"
#include "import/read_osm.h"
#include "ingest/overrides/road_choice.h"
#include "ingest/overrides/speed_file.h"
#include "ingest/owner/barrier_keeper.h"
#include "map/geometry.h"
#include "map/identity/same_road.h"
#include "overlay/all_costs.h"
#include "query/isochrone/isochrone_job.h"
#include "query/match/match_job.h"
#include "query/matrix/matrix_job.h"
#include "query/navigate/navigate_job.h"
#include "query/polygons.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "support/temp_dir.h"
#include "tools/check/answers.h"

namespace kestrel::query {
namespace {

// Metres east and north.
using Spot = std::pair<int, int>;
constexpr double kEast = 90;
constexpr double kWest = 270;

v1::Point point_at(Coordinate place, std::optional<double> heading = {}) {
  v1::Point point;
  point.set_lon(place.lon());
  point.set_lat(place.lat());
  if (heading) point.set_heading(*heading);
  return point;
}

v1::Point at(double east_m, double north_m, std::optional<double> heading = {}) {
  return point_at(Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({east_m, north_m}), heading);
}

// A snapshot at free flow. The checker recomputes each route.
class Traffic {
 public:
  explicit Traffic(const map::Map& map, const std::vector<SegmentId>& closed = {},
                   const std::vector<map::TurnKey>& ruled_out = {})
      : conditions{map} {
    for (const RegionId region : map.regions()) {
      if (closed.empty() && ruled_out.empty()) break;
      conditions.barriers.set(
          region, std::make_shared<map::Barriers>(closures::plan_barriers(map, region, {closed, ruled_out}).barriers));
    }
    customize(closed);
  }
  // With the map's timed rules, as the regions' owners would seal it.
  Traffic(const map::Map& map, const std::vector<SegmentId>& closed, int64_t unix_ms) : conditions{map} {
    const auto speeds = std::make_shared<std::vector<snapshot::SetSpeed>>();
    for (const SegmentId id : closed) speeds->push_back({id, map::Speed::closed()});
    for (const RegionId region : map.regions()) {
      ingest::BarrierKeeper keeper{map, region};
      keeper.update({speeds}, unix_ms);
      conditions.barriers.set(region, keeper.barriers());
    }
    customize(closed);
  }
  Traffic(const map::Map& map, std::vector<SegmentId> closed, Avoid avoid) : conditions{map} {
    conditions.barriers.set_avoided(avoid);
    for (const RegionId region : map.regions()) {
      const auto plan = closures::plan_barriers(map, region, {.closed = closed, .avoid = avoid});
      conditions.barriers.set(region, std::make_shared<map::Barriers>(plan.barriers));
    }
    for (const SegmentId id : map.segments()) {
      if (is_avoided(map.segment(id), avoid)) closed.push_back(id);
    }
    std::ranges::sort(closed);
    customize(closed);
  }

  v1::MatchResponse match(const v1::MatchRequest& trace) const {
    return value_or_fail(MatchJob{costs_, trace}.reply());
  }
  template <Job J>
  Result<typename J::Response> ask(const typename J::Request& request, const map::SnapRule& rule = map::kSnapRule) {
    J job{costs_, request, rule};
    EXPECT_TRUE(job.solve_here(costs_, search_));
    return job.reply();
  }
  sim::pb::RecordLine record(const std::vector<v1::Point>& points, const map::SnapRule& rule = map::kSnapRule) {
    sim::pb::RecordLine call;
    v1::RouteRequest& request = *call.mutable_route()->mutable_request();
    request.mutable_points()->Add(points.begin(), points.end());
    request.set_with_positions(true);
    request.set_continue_straight(goes_straight);
    if (const auto answer = ask<RouteJob>(request, rule)) *call.mutable_route()->mutable_answer() = *answer;
    return call;
  }
  Result<check::Coverage> verify(const sim::pb::RecordLine& call, const map::SnapRule& rule = map::kSnapRule) const {
    const check::Arrivals arrivals{conditions.map};
    check::Dijkstra dijkstra{arrivals};
    return check::check_answer(conditions.map, conditions, dijkstra, call, rule);
  }
  // Empty if there is none.
  v1::RouteResponse route(const std::vector<v1::Point>& points) {
    const sim::pb::RecordLine call = record(points);
    const auto checked = verify(call);
    EXPECT_TRUE(checked) << checked.error().message;
    return call.route().answer();
  }
  double metres(const std::vector<v1::Point>& points) { return route(points).distance_m(); }
  v1::NavigateResponse navigate(const v1::RouteResponse& route, const v1::Point& driver, const v1::Point& goal) {
    v1::NavigateRequest request;
    *request.mutable_segments() = route.segments();
    *request.mutable_position() = driver;
    *request.mutable_destination() = goal;
    request.set_map(conditions.map.id());
    return value_or_fail(ask<NavigateJob>(request));
  }

  snapshot::Conditions conditions;
  bool goes_straight = false;

 private:
  void customize(const std::vector<SegmentId>& closed) {
    const map::Map& map = conditions.map;
    test::Weights weights;
    for (const SegmentId id : map.segments()) {
      conditions.speeds.add(std::ranges::binary_search(closed, id) ? map::Speed::closed() : map.segment(id).free_flow);
      weights.add(conditions.weight(id));
    }
    costs_ = test::all_costs(map, weights, overlay::RegionLayout::kLeafSegments, conditions.barriers);
  }

  overlay::Costs costs_;
  overlay::Search search_;
};

class Placing : public testing::Test {
 protected:
  static std::string tag(std::string_view key, std::string_view value) {
    return fmt::format(R"(<tag k="{}" v="{}"/>)", key, value);
  }
  int node(Spot spot) { return nodes_.try_emplace(spot, nodes_.size() + 1).first->second; }
  int way(const std::vector<Spot>& spots, const std::string& tags = "", std::string_view highway = "residential") {
    objects_ += fmt::format(R"(<way id="{}">)", ++ways_);
    for (const Spot& spot : spots) objects_ += fmt::format(R"(<nd ref="{}"/>)", node(spot));
    objects_ += tag("highway", highway) + tags + "</way>\n";
    return ways_;
  }
  void grid(Spot corner, int columns, int rows, const std::string& tags = "") {
    for (int x = corner.first; x < corner.first + 100 * columns; x += 100) {
      for (int y = corner.second; y < corner.second + 100 * rows; y += 100) {
        if (x > corner.first) way({{x - 100, y}, {x, y}}, tags);
        if (y > corner.second) way({{x, y - 100}, {x, y}}, tags);
      }
    }
  }
  void ban(int from, std::string_view via_type, int via, int to, std::string_view hours = "") {
    objects_ +=
        fmt::format(R"(<relation id="{}"><member type="way" ref="{}" role="from"/>)"
                    R"(<member type="{}" ref="{}" role="via"/><member type="way" ref="{}" role="to"/>{}</relation>)",
                    ++ways_, from, via_type, via, to,
                    tag("type", "restriction") +
                        (hours.empty() ? tag("restriction", "no_straight_on")
                                       : tag("restriction:conditional", fmt::format("no_straight_on @ {}", hours))));
  }
  void ban_path(const std::vector<int>& ways) {
    objects_ += fmt::format(R"(<relation id="{}">)", ++ways_);
    for (const int& id : ways) {
      const char* role = &id == &ways.front() ? "from" : &id == &ways.back() ? "to" : "via";
      objects_ += fmt::format(R"(<member type="way" ref="{}" role="{}"/>)", id, role);
    }
    objects_ += tag("type", "restriction") + tag("restriction", "no_straight_on") + "</relation>";
  }
  // They end at (0, 0) and (1000, 0). With no bridge there, the way from one to the other is over 5 km.
  void two_banks() {
    grid({-400, 0}, 5, 5);
    grid({1000, 0}, 5, 5);
    way({{0, 400}, {0, 2400}, {1000, 2400}, {1000, 400}});
  }

  map::Map build() const {
    const test::TempDir folder;
    std::ofstream file{folder / "roads.osm"};
    file << R"(<osm version="0.6">)";
    for (const auto& [spot, id] : nodes_) {
      const v1::Point place = at(spot.first, spot.second);
      file << fmt::format(R"(<node id="{}" lon="{:.7f}" lat="{:.7f}">{}</node>)", id, place.lon(), place.lat(),
                          spot == bollard         ? tag("barrier", "bollard")
                          : booths.contains(spot) ? tag("barrier", "toll_booth")
                          : gates.contains(spot)  ? tag("barrier", "gate") + tag("access", "private")
                          : gate_hours.contains(spot)
                              ? tag("barrier", "gate") + tag("opening_hours", gate_hours.at(spot))
                              : "");
    }
    file << objects_ << "</osm>" << std::flush;
    return test::make_map(import::read_osm(folder / "roads.osm").network);
  }
  Traffic closing(std::initializer_list<int> ways, Avoid avoid = {}) const {
    const map::Map map = build();
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (std::ranges::count(ways, map.road(map.segment(id).road).osm_way) > 0) closed.push_back(id);
    }
    return avoid.any() ? Traffic{map, closed, avoid} : Traffic{map, closed, kJuly2019Ms};
  }

  const std::string one_way = tag("oneway", "yes");
  const v1::Point west_bank = at(-150, 0, kEast);
  const v1::Point east_bank = at(1150, 0);
  static constexpr int64_t kJuly2019Ms = 1'562'000'000'000;
  static constexpr double kRoundM = 5000;
  std::optional<Spot> bollard;
  std::set<Spot> booths;
  std::set<Spot> gates;
  std::map<Spot, std::string> gate_hours;

 private:
  std::map<Spot, int> nodes_;
  int ways_ = 0;
  std::string objects_;
};

TEST_F(Placing, AWaypointOnAClosedBridgeLeadsNobodyOverIt) {
  two_banks();
  Traffic traffic = closing({way({{0, 0}, {1000, 0}}, one_way)});
  const v1::RouteResponse route = traffic.route({west_bank, at(300, 0), east_bank});
  EXPECT_GT(route.distance_m(), kRoundM);
  EXPECT_EQ(route.moved_size(), 1);
}

TEST_F(Placing, AWaypointLeadsNobodyIntoAZoneWhoseWayOutIsClosed) {
  two_banks();
  const std::string zone = one_way + tag("access", "destination");
  way({{0, 0}, {300, 0}}, zone);
  way({{300, 0}, {600, 0}}, zone);
  Traffic traffic = closing({way({{600, 0}, {1000, 0}}, one_way)});
  EXPECT_GT(traffic.metres({west_bank, at(400, 0), east_bank}), kRoundM);
}

TEST_F(Placing, AClosureOfAFewMetresStopsDriversAndWaypoints) {
  two_banks();
  way({{0, 0}, {500, 0}});
  way({{504, 0}, {1000, 0}});
  way({{500, 0}, {500, 100}, {0, 100}});
  way({{504, 0}, {504, -100}, {1000, -100}, {1000, 0}});
  Traffic traffic = closing({way({{500, 0}, {504, 0}})});
  for (const std::optional<double> heading : {std::optional{kEast}, {}}) {
    EXPECT_GT(traffic.metres({at(497, 0, heading), east_bank}), kRoundM);
    EXPECT_GT(traffic.metres({west_bank, at(497, 0, heading), east_bank}), kRoundM);
  }
}

TEST_F(Placing, ABollardStopsDriversAndWaypointsButNoRider) {
  two_banks();
  bollard = {500, 0};
  way({{0, 0}, *bollard, {1000, 0}});
  Traffic traffic = closing({});
  for (const std::optional<double> heading : {std::optional{kEast}, {}}) {
    EXPECT_GT(traffic.metres({at(496, 0, heading), east_bank}), kRoundM);
    EXPECT_GT(traffic.metres({at(504, 0, heading), west_bank}), kRoundM);
    EXPECT_GT(traffic.metres({west_bank, at(496, 0, heading), east_bank}), kRoundM);
  }
  EXPECT_NEAR(traffic.metres({east_bank, at(496, 0)}), 650, 1);
}

TEST_F(Placing, NoRouteGoesOnFromAWaypointAtABollardOnAOneWayStreet) {
  two_banks();
  bollard = {500, 0};
  way({{0, 0}, *bollard, {1000, 0}}, one_way);
  Traffic traffic = closing({});
  v1::Point stop = at(503, 0);
  stop.set_radius_m(10);
  // A rider is met on the near side, and a car that stands there is on the far side.
  EXPECT_NEAR(traffic.metres({west_bank, stop}), 650, 1);
  EXPECT_NEAR(traffic.metres({stop, east_bank}), 650, 1);
  EXPECT_EQ(traffic.route({west_bank, stop, east_bank}).legs_size(), 0);
}

TEST_F(Placing, AWaypointAtAPrivateGateLeadsNobodyThroughTheEstate) {
  two_banks();
  gates = {{200, 0}, {800, 0}};
  way({{0, 0}, {200, 0}, {800, 0}, {1000, 0}});
  Traffic traffic = closing({});
  for (const bool goes_straight : {false, true}) {
    traffic.goes_straight = goes_straight;
    for (const std::optional<double> heading : {std::optional{kEast}, {kWest}, {}}) {
      EXPECT_GT(traffic.metres({west_bank, at(196, 0, heading), east_bank}), kRoundM);
      EXPECT_GT(traffic.metres({east_bank, at(196, 0, heading), west_bank}), kRoundM);
    }
    EXPECT_NEAR(traffic.metres({west_bank, at(196, 0), at(500, 0)}), 650, 1);
    EXPECT_NEAR(traffic.metres({west_bank, at(500, 0), east_bank}), 1300, 1);
  }
}

TEST_F(Placing, ADriverExactlyAtABollardIsOnOneSideOfIt) {
  two_banks();
  bollard = {500, 0};
  way({{0, 0}, *bollard, {1000, 0}});
  Traffic traffic = closing({});
  EXPECT_GT(traffic.metres({at(500, 0, kEast), east_bank}), kRoundM);
  EXPECT_GT(traffic.metres({at(500, 0, kWest), west_bank}), kRoundM);
  for (const double north_m : {0, 3}) {
    const auto [nearer, further] =
        std::minmax({traffic.metres({at(500, north_m), east_bank}), traffic.metres({at(500, north_m), west_bank})});
    EXPECT_LT(nearer, 1000);
    EXPECT_GT(further, kRoundM);
  }
}

TEST_F(Placing, ADriverAtTheStopLineObeysABanWhetherItIsFixedOrTimed) {
  grid({-400, 0}, 5, 5);
  const int from = way({{0, 0}, {500, 0}}), to = way({{500, 0}, {1000, 0}});
  way({{500, 0}, {500, 400}, {0, 400}});
  way({{1000, 0}, {1000, 2400}, {0, 2400}, {0, 400}});
  const map::Map map = build();
  Traffic free{map};
  const auto segments = free.route({at(400, 0, kEast), at(600, 0)}).segments();
  Traffic timed{map, {}, {{SegmentId{segments[1]}, SegmentId{segments[0]}}}};
  ban(from, "node", node({500, 0}), to);
  Traffic fixed = closing({});
  for (const std::optional<double> heading : {std::optional{kEast}, {}}) {
    EXPECT_NEAR(free.metres({at(496, 0, heading), at(600, 0)}), 100, 1);
    for (Traffic* traffic : {&timed, &fixed}) {
      EXPECT_GT(traffic->metres({at(496, 0, heading), at(600, 0)}), 1000);
      EXPECT_NEAR(traffic->metres({at(496, 0, heading), at(500, 100)}), 100, 1);
    }
  }
  EXPECT_NEAR(free.metres({at(503, 0, kEast), at(500, 100)}), 100, 1);
  EXPECT_GT(fixed.metres({at(500, 0, kEast), at(600, 0)}), 1000);
  for (Traffic* traffic : {&timed, &fixed}) {
    EXPECT_GT(traffic->metres({at(499, 0), at(600, 0)}), 1000);
    EXPECT_NEAR(traffic->metres({at(499, 0), at(500, 100)}), 100, 1);
  }
}

TEST_F(Placing, ADriverWithNoHeadingAtTheStopLineObeysABanOnAHairpin) {
  grid({-400, 0}, 5, 5);
  const int from = way({{0, 0}, {500, 0}}), to = way({{500, 0}, {100, -100}}, one_way);
  way({{500, 0}, {500, 400}, {0, 400}});
  way({{500, 0}, {1000, 0}});
  way({{100, -100}, {0, -100}, {0, 0}});
  ban(from, "node", node({500, 0}), to);
  Traffic traffic = closing({});
  EXPECT_GT(traffic.metres({at(496, 0), at(400, -25)}), 500);
  EXPECT_GT(traffic.metres({at(499, 0), at(400, -25)}), 500);
}

TEST_F(Placing, ADriverWithNoHeadingObeysABanOnAHairpinThatHasHoursOrGoesViaAWay) {
  grid({-400, 0}, 5, 5);
  const int from = way({{0, 0}, {500, 0}}), hairpin = way({{500, 0}, {300, -50}}, one_way);
  const int beyond = way({{300, -50}, {100, -100}}, one_way);
  way({{300, -50}, {300, -900}, {0, -900}, {0, -100}});
  way({{500, 0}, {500, 400}, {0, 400}});
  way({{500, 0}, {1000, 0}});
  way({{100, -100}, {0, -100}, {0, 0}});
  const std::vector trip{at(499, 0), at(200, -75)};
  ban(from, "node", node({500, 0}), hairpin, "2018");
  EXPECT_NEAR(closing({}).metres(trip), 309, 1);
  ban(from, "way", hairpin, beyond);
  EXPECT_GT(closing({}).metres(trip), 500);
  ban(from, "node", node({500, 0}), hairpin, "2019");
  EXPECT_GT(closing({}).metres({at(499, 0), at(400, -25)}), 500);
}

TEST_F(Placing, ADriverAtTheEndOfAClosedRoadMayTakeAnyTurn) {
  two_banks();
  Traffic traffic = closing({way({{0, 0}, {1000, 0}}, one_way)});
  EXPECT_NEAR(traffic.metres({at(997, 0, kEast), at(1000, 50)}), 50, 1);
}

// The side road is too near the bank for a U-turn.
TEST_F(Placing, ADriverInAClosureTurnsRoundAtASideRoadThatLeadsNowhere) {
  two_banks();
  way({{28, 0}, {28, -200}}, one_way);
  Traffic traffic = closing({way({{0, 0}, {28, 0}}), way({{28, 0}, {1000, 0}})});
  EXPECT_GT(traffic.metres({at(15, 0, kEast), east_bank}), kRoundM);
  EXPECT_GT(traffic.metres({at(25, 0, kEast), east_bank}), kRoundM);
}

// A two-way link parts into the carriageways of a motorway, which end at the map's edge.
TEST_F(Placing, ADriverOnAClosedRoadIsNotTurnedTowardsTheEdgeOfTheMap) {
  grid({-400, 0}, 5, 5);
  const int link = way({{0, 0}, {1000, 0}}, tag("oneway", "no"), "motorway_link");
  way({{1000, 0}, {3000, -100}}, "", "motorway");
  way({{3000, 100}, {1000, 0}}, "", "motorway");
  Traffic traffic = closing({link});
  for (const std::optional<double> heading : {std::optional{kWest}, {}}) {
    EXPECT_NEAR(traffic.metres({at(900, 0, heading), at(-50, 0)}), 950, 1);
  }
}

TEST_F(Placing, ADriverWhoComesToAJunctionByAPrivateRoadOrALoopMayTakeAnyTurn) {
  grid({-400, 0}, 5, 5);
  way({{0, 200}, {100, 200}}, tag("access", "private"));
  way({{0, 300}, {50, 300}, {50, 350}, {-50, 350}, {-50, 302}, {0, 300}}, one_way);
  Traffic traffic = closing({});
  EXPECT_NEAR(traffic.metres({at(3, 200, kWest), at(0, 250)}), 50, 1);
  EXPECT_NEAR(traffic.metres({at(-4, 300.16, kEast + 2), at(0, 250)}), 50, 1);
}

TEST_F(Placing, ADriverJustInsideAClosedRampStartsOnTheMotorway) {
  grid({-500, 60}, 11, 4);
  way({{-3000, 0}, {0, 0}, {3000, 0}}, "", "motorway");
  const int mouth = way({{0, 0}, {10, -2}}, one_way, "motorway_link");
  const int ramp = way({{10, -2}, {100, -20}, {400, -300}}, one_way, "motorway_link");
  way({{400, -300}, {3000, -300}, {3000, 0}, {3000, 360}, {500, 360}});
  way({{-500, 360}, {-3000, 360}, {-3000, 0}});
  for (const int first : {mouth, ramp}) {
    Traffic traffic = closing({first, ramp});
    const v1::RouteResponse route = traffic.route({at(20, -4, 101), at(50, 160)});
    EXPECT_NEAR(route.distance_m(), traffic.metres({at(-10, 0, kEast), at(50, 160)}) - 10, 1);
    ASSERT_EQ(route.moved_size(), 1);
    EXPECT_NEAR(route.moved(0).distance_m(), 20.4, 0.1);
  }
}

TEST_F(Placing, APickupIsReachedByAShutEntranceWhenTheOpenOneIsClosed) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {500, 0}}, tag("access:conditional", "destination @ 2019"));
  const int open = way({{0, 400}, {500, 400}, {500, 0}}, tag("access:conditional", "destination @ 2018"));
  way({{500, 0}, {1000, 0}});
  EXPECT_NEAR(closing({}).metres({at(-50, 0, kEast), at(800, 0)}), 1650, 1);
  Traffic traffic = closing({open});
  EXPECT_TRUE(traffic.route({west_bank, at(800, 0)}).moved().empty());
  EXPECT_NEAR(traffic.metres({west_bank, at(800, 0)}), 950, 1);
  EXPECT_NEAR(traffic.metres({at(800, 0, kWest), at(-50, 400)}), 1250, 1);
}

TEST_F(Placing, APickupIsReachedByAShutEntranceWhenTheOneWithoutHoursIsClosed) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {500, 0}}, tag("access:conditional", "destination @ 2019"));
  const int open = way({{0, 400}, {500, 400}, {500, 0}});
  way({{500, 0}, {1000, 0}});
  Traffic traffic = closing({open});
  EXPECT_NEAR(traffic.metres({west_bank, at(800, 0)}), 950, 1);
  EXPECT_NEAR(traffic.metres({at(800, 0, kWest), at(-50, 400)}), 1250, 1);
}

// Two shut gates in a row, at 100 m and 500 m, and a way round the second. The driver is between them.
class PlacingBehindTwoGates : public Placing {
 protected:
  PlacingBehindTwoGates() {
    grid({-400, 0}, 5, 5);
    gate_hours = {{{100, 0}, "2017"}, {{500, 0}, "2018"}};
    way({{0, 0}, {100, 0}, {400, 0}, {500, 0}, {600, 0}, {800, 0}});
    EXPECT_NEAR(closing({}).metres(trip), 1050, 1);
  }

  const int way_round = way({{400, 0}, {400, 300}, {500, 300}, {600, 300}, {600, 0}});
  const std::vector<v1::Point> trip{at(250, 0, kEast), at(700, 0)};
};

TEST_F(PlacingBehindTwoGates, ADriverGoesRoundByAGateThatIsOpen) {
  gate_hours[{500, 300}] = "2019";
  EXPECT_NEAR(closing({}).metres(trip), 1050, 1);
}

TEST_F(PlacingBehindTwoGates, ADriverDoesNotGoRoundByAGateOrARoadThatIsShutToo) {
  way({{400, 0}, {400, -300}, {600, -300}, {600, 0}}, tag("access:conditional", "destination @ 2019"));
  gate_hours[{500, 300}] = "2016";
  EXPECT_NEAR(closing({}).metres(trip), 450, 1);
}

TEST_F(PlacingBehindTwoGates, ADriverGoesStraightOnWhileTheWayRoundIsClosed) {
  EXPECT_NEAR(closing({way_round}).metres(trip), 450, 1);
}

TEST_F(PlacingBehindTwoGates, ADriverTakesASecondWayRoundWhileTheFirstIsClosed) {
  way({{400, 0}, {400, -400}, {600, -400}, {600, 0}});
  EXPECT_NEAR(closing({way_round}).metres(trip), 1250, 1);
}

TEST_F(Placing, AnOwnerPlansDetoursAtEveryLevelThatItSealsFor) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {500, 0}}, tag("access:conditional", "no @ 2019"));
  way({{0, 400}, {500, 400}, {500, 0}}, tag("access", "destination"));
  way({{500, 0}, {1000, 0}});
  ingest::BarrierKeeper keeper{build(), RegionId{0}};
  for (const FeatureLevel level : {FeatureLevel{2}, kOwnFeatureLevel}) {
    keeper.update({}, kJuly2019Ms, level);
    EXPECT_FALSE(keeper.barriers()->approaches.empty()) << "level " << level;
  }
}

// A street from the town ends at an estate of 1,520 segments, which has an entrance of its own. Hours give it copies.
TEST_F(Placing, AStreetWithHoursIsNotTakenForReachedFromALargeZone) {
  const std::string zone = tag("access", "destination");
  grid({-2000, 0}, 21, 20);
  grid({1000, 0}, 20, 20, zone);
  const int entrance = way({{0, 0}, {1000, 0}}, zone);
  const int way_in = way({{0, 400}, {200, 400}}, one_way);
  way({{200, 400}, {400, 400}, {600, 400}, {800, 400}});
  way({{200, 400}, {0, 500}}, one_way);
  way({{800, 400}, {1000, 400}}, zone);
  for (const char* hours : {"2019", "2018"}) {
    gate_hours[{400, 400}] = hours;
    Traffic traffic = closing({way_in});
    for (const double x : {300, 700}) EXPECT_GT(traffic.metres({west_bank, at(x, 400)}), 0) << hours << ", " << x;
    // With no detour left to take.
    EXPECT_EQ(closing({way_in, entrance}).route({west_bank, at(300, 400)}).moved_size(), 1) << hours;
  }
}

// A hamlet lies behind an estate, and has a shut gate. The closure leaves its west end only a way in by an open gate.
class PlacingBehindAnEstate : public Placing {
 protected:
  v1::RouteResponse route_to_west_end(int side) {
    const std::string zone = tag("access", "destination");
    grid({-2000, -2000}, 31, 21);
    grid({1000, 200}, side, side, zone);
    way({{1000, 0}, {1000, 200}}, zone);
    way({{1000, 300}, {600, 200}}, zone);
    way({{1000, 600}, {600, 600}}, zone);
    const std::vector<Spot> ring{{200, 200}, {400, 200}, {600, 200}, {600, 400}, {600, 600},
                                 {400, 600}, {200, 600}, {200, 400}, {200, 200}};
    for (size_t at = 2; at < ring.size(); ++at) way({ring[at - 1], ring[at]});
    way({{200, 200}, {300, 200}, {400, 200}});
    const int west = way({{200, 200}, {0, 200}});
    way({{0, 200}, {0, 400}});
    way({{0, 400}, {100, 400}, {200, 400}});
    gate_hours = {{{100, 400}, "2019"}, {{300, 200}, "2018"}};
    const map::Map map = build();
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      const map::Segment& segment = map.segment(id);
      if (map.road(segment.road).osm_way == west && !segment.has(map::Segment::kReversed)) closed.push_back(id);
    }
    return Traffic{map, closed, kJuly2019Ms}.route({at(-150, 0, kEast), at(0, 300)});
  }
};

TEST_F(PlacingBehindAnEstate, APickupIsReachedByTheOpenGate) {
  const v1::RouteResponse route = route_to_west_end(20);
  EXPECT_GT(route.distance_m(), 0);
  EXPECT_EQ(route.moved_size(), 0);
}

TEST_F(PlacingBehindAnEstate, APickupIsReachedHoweverLargeTheEstateIs) {
  const v1::RouteResponse route = route_to_west_end(72);
  EXPECT_GT(route.distance_m(), 0);
  EXPECT_EQ(route.moved_size(), 0);
}

// The hamlet's other way out has hours, which give its streets copies.
TEST_F(Placing, AHamletThatIsLeftByALargeZoneIsEnteredByItToo) {
  const std::string zone = tag("access", "destination");
  grid({-2000, -2000}, 31, 21);
  grid({1000, 200}, 20, 20, zone);
  way({{1000, 0}, {1000, 200}}, zone);
  way({{1000, 300}, {600, 200}}, zone);
  way({{600, 200}, {600, 0}}, one_way + tag("access:conditional", "destination @ 2019"));
  way({{400, 200}, {600, 200}}, "", "service");
  way({{400, 200}, {400, 400}});
  way({{600, 200}, {600, 400}});
  Traffic traffic = closing({way({{400, 0}, {400, 200}})});
  for (const double x : {400, 600}) EXPECT_GT(traffic.metres({at(-150, 0, kEast), at(x, 300)}), 0) << x;
}

TEST_F(Placing, ATownThatHoursMakeAZoneKeepsItsOwnTripsWhileItsWayInIsClosed) {
  const std::string hours = tag("access:conditional", "destination @ 2019");
  grid({-2000, 0}, 21, 20);
  grid({500, 0}, 18, 18, hours);
  way({{500, 400}, {0, 400}}, hours + one_way);
  const v1::RouteResponse route =
      closing({way({{0, 0}, {500, 0}}, hours + one_way)}).route({at(650, 500, kEast), at(1050, 500)});
  EXPECT_NEAR(route.distance_m(), 400, 1);
  EXPECT_EQ(route.moved_size(), 0);
}

// The public streets have 80 segments, and the zone 360 or 1,520.
class PlacingBesideALargerZone : public Placing, public testing::WithParamInterface<int> {
 protected:
  void draw(const std::string& zone) {
    grid({-400, 0}, 5, 5);
    grid({500, 0}, GetParam(), GetParam(), zone);
    for (const int y : {0, 400}) way({{0, y}, {500, y}}, zone);
  }
};
INSTANTIATE_TEST_SUITE_P(Sides, PlacingBesideALargerZone, testing::Values(10, 20));

TEST_P(PlacingBesideALargerZone, ItsHoursMoveNoPickupOnThePublicStreets) {
  draw(tag("access:conditional", "destination @ 2019"));
  Traffic traffic = closing({});
  const v1::Point street = at(-350, 400), in_zone = at(1050, 400);
  for (const auto& [from, to] : {std::pair{west_bank, street}, {west_bank, in_zone}, {in_zone, street}}) {
    const v1::RouteResponse route = traffic.route({from, to});
    EXPECT_GT(route.distance_m(), 0);
    EXPECT_EQ(route.moved_size(), 0);
  }
}

TEST_P(PlacingBesideALargerZone, OnlyADriverWhoIsOnTheClosedStreetIsLetOut) {
  draw(tag("access", "destination"));
  way({{-400, 0}, {-600, 0}}, one_way);
  Traffic traffic = closing({way({{-600, 0}, {-600, 400}, {-400, 400}}, one_way)});
  EXPECT_EQ(traffic.route({at(-500, 0, kWest), at(-350, 400)}).legs_size(), 0);
  EXPECT_NEAR(traffic.metres({at(-600, 100, 0), at(-350, 400)}), 550, 1);
}

TEST_F(Placing, NoClosureLiftsATimedBanOnATurn) {
  grid({-400, 0}, 5, 5);
  const int near = way({{0, 0}, {500, 0}}), far = way({{500, 0}, {700, 0}});
  const int open = way({{0, 400}, {700, 400}, {700, 0}});
  way({{700, 0}, {1000, 0}});
  ban(near, "node", node({500, 0}), far, "2019");
  EXPECT_EQ(closing({open}).route({west_bank, at(800, 0)}).moved_size(), 1);
}

TEST_F(Placing, APickupThatIsMovedOntoABridgeStaysOnIt) {
  two_banks();
  way({{0, 0}, {1000, 0}}, tag("bridge", "yes"));
  way({{0, 100}, {400, 10}, {600, 10}});
  Traffic traffic = closing({way({{0, 0}, {300, -200}, {700, -200}})});
  const v1::RouteResponse route = traffic.route({west_bank, at(500, -200)});
  EXPECT_NEAR(route.distance_m(), 650, 1);
}

TEST_F(Placing, ARoadThatOnlyLeadsInTakesDriversButNoPickups) {
  grid({-400, 0}, 5, 5);
  way({{3000, 0}, {1500, 0}}, "", "motorway");
  way({{1500, 0}, {0, 0}}, "", "motorway");
  way({{0, -60}, {3000, -60}}, "", "motorway");
  way({{0, 0}, {0, -60}});
  way({{0, 100}, {3000, 100}});
  Traffic traffic = closing({});
  EXPECT_NEAR(traffic.metres({at(2000, 0, kWest), at(-50, 0)}), 2050, 1);
  EXPECT_NEAR(traffic.metres({at(-50, 100), at(2000, 0, kEast)}), 2050, 1);
  const std::vector leaving{at(2000, -60, kEast), at(-50, 100)};
  EXPECT_EQ(traffic.route(leaving).legs_size(), 0) << "its road only leads out";
  EXPECT_NEAR(traffic.record(leaving, map::kThirdSnapRule).route().answer().distance_m(), 2150, 1);
}

TEST_F(Placing, ARoadInShortPiecesIsNotOneJunction) {
  two_banks();
  for (int x = 0; x < 1000; x += 5) way({{x, 0}, {x + 5, 0}});
  Traffic traffic = closing({});
  EXPECT_NEAR(traffic.metres({at(50, 0), at(450, 0)}), 380, 1);
  v1::Point from = at(50, 0), to = at(450, 0);
  from.set_radius_m(3);
  to.set_radius_m(3);
  EXPECT_NEAR(traffic.metres({from, to}), 400, 1);
}

TEST_F(Placing, NavigateTurnsBackADriverAtTheMouthOfAClosureButNotOneDeepInIt) {
  two_banks();
  const int one = way({{0, 0}, {1000, 0}}, one_way), both = way({{0, 200}, {1000, 200}});
  Traffic open = closing({}), closed = closing({one, both});
  for (const double y : {0, 200}) {
    const v1::RouteResponse route = open.route({at(-150, y, kEast), at(1150, y)});
    for (const double x : {-10, 3, 10, 24, 600, 997}) {
      const v1::NavigateResponse reply = closed.navigate(route, at(x, y, kEast), at(1150, y));
      EXPECT_EQ(reply.current().problem(), x < 500 ? "closed" : "") << x << ", " << y;
      EXPECT_EQ(reply.change_route(), x < 500) << x << ", " << y;
    }
  }
}

// Each of its ends is as near as the other. The bend gives all points beside it that very place.
TEST_F(Placing, APickupInTheMiddleOfAShortClosedTwoWayStreetIsMovedToTheNearestOpenRoad) {
  two_banks();
  way({{0, 100}, {10, 25}, {60, 25}, {60, 200}, {0, 200}});
  way({{40, 0}, {60, 0}, {60, 25}});
  way({{40, 0}, {40, -50}, {100, -50}, {100, 300}, {0, 300}});
  const int street = way({{0, 0}, {20, 5}, {40, 0}});
  const v1::RouteResponse route = closing({street}).route({at(-150, 0), at(20, 12)});
  ASSERT_EQ(route.moved_size(), 1);
  EXPECT_NEAR(route.moved(0).distance_m(), 13, 0.5);
}

// The only way out of a one-way street is the closed side of a two-way one, whose other side leads to open roads.
TEST_F(Placing, NavigateLeavesADriverOnTheWayOutThatItGave) {
  two_banks();
  const int first = way({{0, 0}, {300, 0}}, one_way);
  way({{300, 0}, {400, 0}});
  way({{400, 0}, {1000, 0}});
  ban(first, "node", node({300, 0}), way({{300, 0}, {300, 100}, {0, 100}}, one_way));
  const map::Map map = build();
  std::vector<SegmentId> closed;
  for (const SegmentId id : map.segments()) {
    const int64_t osm_way = map.road(map.segment(id).road).osm_way;
    if (osm_way == first || (osm_way == first + 1 && !map.segment(id).has(map::Segment::kReversed)))
      closed.push_back(id);
  }
  Traffic traffic{map, closed};
  v1::RouteResponse route = traffic.route({at(200, 0, kEast), east_bank});
  for (const double x : {250, 303, 320, 350, 390, 500}) {
    const v1::NavigateResponse reply = traffic.navigate(route, at(x, 0, kEast), east_bank);
    EXPECT_EQ(reply.current().problem(), "") << x;
    EXPECT_FALSE(reply.change_route()) << x;
    route.mutable_segments()->erase(route.segments().begin(),
                                    route.segments().begin() + reply.current().segments_passed());
  }
  EXPECT_EQ(route.segments_size(), traffic.route({at(500, 0, kEast), east_bank}).segments_size());
}

TEST_F(Placing, NavigateKeepsToARouteThatTurnsADriverRoundInAClosure) {
  two_banks();
  Traffic traffic = closing({way({{0, 0}, {300, 0}}), way({{300, 0}, {1000, 0}})});
  for (const v1::Point& driver : {at(40, 0, kEast), at(298, 0, kEast), at(320, 0, kEast), at(600, 0, kWest)}) {
    const v1::RouteResponse route = traffic.route({driver, east_bank});
    const v1::NavigateResponse reply = traffic.navigate(route, driver, east_bank);
    EXPECT_EQ(reply.current().problem(), "");
    EXPECT_EQ(reply.current().duration_ms(), route.duration_ms());
    EXPECT_FALSE(reply.change_route());
  }
  // On an open road, the driver has to turn round first.
  const v1::RouteResponse west = traffic.route({at(-50, 0, kWest), east_bank});
  EXPECT_EQ(traffic.navigate(west, at(-50, 0, kEast), east_bank).current().problem(), "off_route");
}

// The driver has got the route at the dead end.
TEST_F(Placing, NavigateLeavesADriverWithNoHeadingOnTheWayOutOfADeadEnd) {
  two_banks();
  Traffic traffic = closing({way({{0, 200}, {205, 200}})});
  const v1::RouteResponse route = traffic.route({at(204, 200, kEast), east_bank});
  EXPECT_EQ(traffic.navigate(route, at(100, 200, kWest), east_bank).current().problem(), "");
  EXPECT_TRUE(traffic.navigate(route, at(100, 200), east_bank).current().problem().empty());
  const v1::RouteResponse earlier = closing({}).route({at(50, 200, kEast), east_bank});
  for (const std::optional<double> heading : {std::optional{kEast}, {}}) {
    EXPECT_EQ(traffic.navigate(earlier, at(100, 200, heading), east_bank).current().problem(), "closed");
  }
}

// A ban makes the route turn round in a dead end, which closes once the driver is in it.
TEST_F(Placing, NavigateTurnsBackADriverWithNoHeadingWhoIsToTurnRoundInAClosure) {
  grid({-400, 0}, 5, 5);
  const int from = way({{0, 0}, {300, 0}}, one_way), dead_end = way({{300, 0}, {600, 0}});
  ban(from, "node", node({300, 0}), way({{300, 0}, {300, 400}, {0, 400}}, one_way));
  way({{300, 0}, {300, -100}, {-100, -100}, {-100, 0}}, one_way);
  const v1::Point driver = at(400, 0), goal = at(150, 400);
  Traffic open = closing({});
  v1::RouteResponse route = open.route({west_bank, goal});
  const uint32_t passed = open.navigate(route, driver, goal).current().segments_passed();
  EXPECT_GT(passed, 0);
  route.mutable_segments()->erase(route.segments().begin(), route.segments().begin() + passed);
  EXPECT_EQ(closing({dead_end}).navigate(route, driver, goal).current().problem(), "closed");
}

TEST_F(Placing, NavigateCountsDownForADriverWithNoHeadingAfterAUTurn) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {600, 0}});
  way({{600, 0}, {700, 0}});
  const v1::Point goal = at(50, 0);
  Traffic traffic = closing({});
  v1::RouteResponse route = traffic.route({at(400, 0, kEast), goal});
  ASSERT_NEAR(route.distance_m(), 950, 1);
  const uint32_t passed = traffic.navigate(route, at(680, 0), goal).current().segments_passed();
  route.mutable_segments()->erase(route.segments().begin(), route.segments().begin() + passed);
  EXPECT_NEAR(traffic.navigate(route, at(300, 0), goal).current().distance_m(), 250, 1);
}

// The way out is a one-way loop, which ends beside its beginning.
TEST_F(Placing, NavigateLeavesADriverWithNoHeadingOnAWayOutThatPassesItsStart) {
  two_banks();
  way({{0, 200}, {100, 200}});
  Traffic traffic = closing({way({{100, 200}, {200, 199}, {200, 300}}, one_way),
                             way({{200, 300}, {110, 300}, {110, 201}, {100, 200}}, one_way)});
  const v1::RouteResponse route = traffic.route({at(200, 250), east_bank});
  EXPECT_EQ(traffic.navigate(route, at(105, 200.5, kWest), east_bank).current().problem(), "");
  EXPECT_TRUE(traffic.navigate(route, at(105, 200.5), east_bank).current().problem().empty());
}

// The route goes up one side of a hairpin and down the other. The destination lies 20 m from the first side.
TEST_F(Placing, NavigateTakesADriverJustPastTheDestinationForArrivedBesideAnEarlierPartOfTheRoute) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {400, 0}, {400, 100}, {100, 100}}, one_way);
  way({{100, 100}, {100, 20}, {300, 20}}, one_way);
  way({{300, 20}, {300, 60}, {200, 60}, {200, 400}, {0, 400}}, one_way);
  way({{300, 20}, {300, -100}, {0, -100}, {0, 0}}, one_way);
  Traffic traffic = closing({});
  const auto left_m = [&](const v1::Point& driver, const v1::Point& goal) {
    const v1::NavigateResponse reply = traffic.navigate(traffic.route({west_bank, goal}), driver, goal);
    EXPECT_FALSE(reply.change_route());
    return reply.current().distance_m();
  };
  EXPECT_EQ(left_m(at(225, 20, kEast), at(200, 20)), 0) << "on the same segment";
  EXPECT_EQ(left_m(at(300, 5, 180), at(290, 20)), 0) << "round a corner";
  EXPECT_EQ(left_m(at(300, 40, 355), at(290, 20)), 0) << "facing away from the route";
  EXPECT_GT(left_m(at(225, 12, kEast), at(200, 20)), 500) << "on the first side, with a GPS error";
  EXPECT_GT(left_m(at(300, 5, kEast), at(290, 20)), 500) << "the same, on top of the road that crosses";
  EXPECT_EQ(left_m(at(225, 20), at(200, 20)), 0) << "with no heading";
  EXPECT_GT(left_m(at(225, 17), at(200, 20)), 500) << "on the first side, with no heading and a large GPS error";
}

// The street beyond the destination runs 12 m from the route's first side.
TEST_F(Placing, NavigateTellsArrivingFromAnEarlierPartBesideItByTheAccuracy) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {400, 0}, {400, 100}, {100, 100}}, one_way);
  way({{100, 100}, {100, 12}, {300, 12}, {300, 60}}, one_way);
  way({{300, 60}, {200, 60}, {200, 400}, {0, 400}}, one_way);
  way({{100, 100}, {0, 100}}, one_way);
  Traffic traffic = closing({});
  const v1::Point goal = at(200, 12);
  const auto left_m = [&](double accuracy_m) {
    v1::Point driver = at(225, 12);
    driver.set_accuracy(accuracy_m);
    return traffic.navigate(traffic.route({west_bank, goal}), driver, goal).current().distance_m();
  };
  EXPECT_EQ(left_m(5), 0);
  EXPECT_GT(left_m(15), 500) << "a driver on the first side often sends this very call";
}

TEST_F(Placing, NavigateTellsAStartBesideAMotorwayFromALaterPass) {
  two_banks();
  way({{0, 0}, {1000, 0}}, one_way, "motorway");
  way({{0, 100}, {200, 50}, {600, 50}});
  Traffic traffic = closing({});
  const v1::RouteResponse route = traffic.route({at(400, 20), east_bank});
  EXPECT_EQ(traffic.navigate(route, at(400, 20), east_bank).current().duration_ms(), route.duration_ms());
  const v1::RouteResponse fresh = traffic.route({at(400, 5), east_bank});
  EXPECT_THAT(fresh.segments(), testing::ElementsAreArray(route.segments()));
  EXPECT_EQ(traffic.navigate(fresh, at(400, 5), east_bank).current().duration_ms(), fresh.duration_ms());
  v1::RouteResponse rest = route;
  rest.mutable_segments()->erase(rest.segments().begin());
  for (const v1::NavigateResponse& reply :
       {traffic.navigate(rest, at(400, 5), east_bank), traffic.navigate(route, at(400, 5, kEast), east_bank)}) {
    EXPECT_NEAR(reply.current().distance_m(), 750, 5);
    EXPECT_FALSE(reply.change_route());
  }
}

// The tunnel is one-way, so a route to the east bank goes through it and one to the west bank does not.
TEST_F(Placing, NavigateFindsADriverAboveATunnelWhereTheRouteStarts) {
  two_banks();
  way({{0, 0}, {1000, 0}}, one_way + tag("tunnel", "yes"));
  way({{0, 100}, {200, 80}, {600, 20}});
  Traffic traffic = closing({});
  for (const v1::Point& goal : {east_bank, west_bank}) {
    for (const v1::Point& driver : {at(250, 0), at(550, 0), at(620, 0)}) {
      const v1::RouteResponse route = traffic.route({driver, goal});
      const v1::NavigateResponse reply = traffic.navigate(route, driver, goal);
      EXPECT_EQ(reply.current().problem(), "");
      EXPECT_EQ(reply.current().duration_ms(), route.duration_ms());
      EXPECT_FALSE(reply.change_route());
    }
  }
  EXPECT_NEAR(
      traffic.navigate(traffic.route({at(250, 0), east_bank}), at(250, 0, kEast), east_bank).current().distance_m(),
      900, 2);
  EXPECT_NEAR(traffic.navigate(traffic.route({at(-50, 0), east_bank}), at(75, -10), east_bank).current().distance_m(),
              1075, 2);
}

TEST_F(Placing, NavigateTurnsBackADriverWhoHasPassedAShortFirstPieceOfAClosure) {
  two_banks();
  const int first = way({{0, 0}, {10, 0}}, one_way), second = way({{10, 0}, {1000, 0}}, one_way);
  v1::RouteResponse route = closing({}).route({at(-50, 0, kEast), east_bank});
  Traffic traffic = closing({first, second});
  for (int left_out = 0; left_out < 3; ++left_out) {
    EXPECT_EQ(traffic.navigate(route, at(20, 0, kEast), east_bank).current().problem(), "closed") << left_out;
    route.mutable_segments()->erase(route.segments().begin());
  }
}

// The route starts in a tunnel, goes round a block, and ends on the street above that tunnel.
TEST_F(Placing, NavigateDoesNotTakeADriverForArrivedWhereTheRoutePassesItsEnd) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {600, 0}}, one_way + tag("tunnel", "yes"));
  const int round = way({{600, 0}, {600, -300}, {200, -300}, {200, 2}}, one_way);
  way({{200, 2}, {500, 2}, {500, 400}, {0, 400}}, one_way);
  way({{600, 0}, {600, 600}, {-100, 600}, {-100, 400}}, one_way);
  const v1::Point goal = at(400, 2);
  Traffic open = closing({});
  v1::RouteResponse route = open.route({west_bank, goal});
  EXPECT_EQ(closing({round}).navigate(route, at(405, 0, kEast), goal).current().problem(), "closed");
  EXPECT_NEAR(open.navigate(route, at(405, 0, kEast), goal).current().distance_m(), 1397, 2);
  const uint32_t passed = open.navigate(route, at(400, -300, kWest), goal).current().segments_passed();
  route.mutable_segments()->erase(route.segments().begin(), route.segments().begin() + passed);
  EXPECT_EQ(open.navigate(route, at(405, 2, kEast), goal).current().distance_m(), 0);
}

TEST_F(Placing, NavigateStartsTheBestRouteInTheTunnelThatFitsTheDriverBest) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {600, 0}}, one_way + tag("tunnel", "yes"));
  way({{0, 100}, {200, 2}, {500, 2}, {500, 400}, {0, 400}}, one_way);
  const int beyond = way({{600, 0}, {600, -300}}, one_way);
  way({{600, -300}, {600, -600}, {0, -600}, {-100, 0}}, one_way);
  way({{600, 0}, {900, 0}, {900, -300}, {600, -300}}, one_way);
  const v1::Point goal = at(600, -400);
  Traffic open = closing({});
  const v1::RouteResponse route = open.route({west_bank, goal});
  EXPECT_NEAR(open.navigate(route, at(400, 0, kEast), goal).best().distance_m(), 600, 2);
  EXPECT_NEAR(closing({beyond}).navigate(route, at(400, 0, kEast), goal).best().distance_m(), 1200, 2);
  EXPECT_GT(open.navigate(route, at(400, 2, kEast), goal).best().distance_m(), 2000) << "on the street above";
}

// A car that has come along the first 200 m may not turn south at 400 m.
TEST_F(Placing, OnlyATripThatPassesABoothHasItsToll) {
  two_banks();
  booths = {{150, 0}};
  way({{0, 0}, {150, 0}, {1000, 0}});
  Traffic traffic = closing({});
  for (const int from : {-50, 50, 140, 160, 900, 1050}) {
    for (const int to : {-50, 50, 140, 160, 900, 1050}) {
      EXPECT_EQ(traffic.route({at(from, 0), at(to, 0)}).tolls_size(), int{(from < 150) != (to < 150)})
          << from << " to " << to;
    }
  }
}

TEST_F(Placing, FixesAndStopsDoNotShortenABoothsToll) {
  two_banks();
  booths = {{150, 0}};
  way({{0, 0}, {150, 0}, {1000, 0}});
  Traffic traffic = closing({});
  const auto tolls_up_to = [&](int last_m) {
    v1::MatchRequest trace;
    for (int x = -40; x <= last_m; x += 20)
      client::write_fix({kJuly2019Ms + int64_t{100} * x, client::place_of(at(x, 0))}, *trace.add_fixes());
    return traffic.match(trace).tolls();
  };
  const auto is_whole_road =
      testing::ElementsAre(testing::Property(&v1::Toll::distance_m, testing::DoubleNear(13, 0.05)));
  EXPECT_THAT(tolls_up_to(1060), is_whole_road);
  EXPECT_TRUE(tolls_up_to(140).empty());
  EXPECT_THAT(traffic.route({west_bank, at(500, 0), east_bank}).tolls(), is_whole_road);
  for (int x = 135; x <= 165; ++x)
    EXPECT_THAT(traffic.route({west_bank, at(x, 0), east_bank}).tolls(), is_whole_road) << x;
}

// Each bridge has a booth somewhere, which may be where two ways join or a side road leaves. No way has toll tags.
TEST_F(Placing, AvoidingTollsMovesNoPickupThatAFreeRoadReaches) {
  Random random{1};
  constexpr int kBridges = 24;
  grid({-300, 0}, 4, kBridges);
  grid({1000, 0}, 4, kBridges);
  way({{0, 0}, {0, -500}, {1000, -500}, {1000, 0}});
  std::vector<std::pair<int, bool>> bridges;
  for (int y = 0; y < 100 * kBridges; y += 100) {
    const auto [x, is_one_way] = bridges.emplace_back(100 + random.below(800), random.chance(0.3));
    const std::string tags = is_one_way ? one_way : "";
    const int near_m = random.chance(0.3) ? 1 : 1 + static_cast<int>(random.below(90));
    booths.insert({x, y});
    if (random.chance(0.5)) {
      way({{0, y}, {x - near_m, y}, {x, y}, {1000, y}}, tags);
      continue;
    }
    way({{0, y}, {x - near_m, y}, {x, y}}, tags);
    way({{x, y}, {1000, y}}, tags);
    if (random.chance(0.5)) way({{x, y}, {x, y + 30}});
  }
  Traffic traffic = closing({}, {Avoid::kToll});
  for (int bridge = 0; bridge < kBridges; ++bridge) {
    const auto [x, is_one_way] = bridges[bridge];
    const int y = 100 * bridge;
    for (const int before_m : {7, 20, 90}) {
      SCOPED_TRACE(fmt::format("{} m from the booth of bridge {}", before_m, bridge));
      const v1::RouteResponse route = traffic.route({at(-50, y), at(x - before_m, y)});
      EXPECT_NEAR(route.distance_m(), 50 + x - before_m, 2);
      EXPECT_EQ(route.moved_size() + route.tolls_size(), 0);
      if (is_one_way) continue;
      const v1::RouteResponse round = traffic.route({at(-50, y), at(x + before_m, y)});
      EXPECT_GT(round.distance_m(), 2000);
      EXPECT_EQ(round.moved_size() + round.tolls_size(), 0);
      EXPECT_GT(traffic.metres({at(x - before_m, y, kEast), at(1050, y)}), 2000);
    }
  }
}

// Straight ways with booths at random nodes. Every other one is one-way.
class PlacingAtBooths : public Placing {
 protected:
  PlacingAtBooths() {
    for (int y = 0; std::vector<Spot> & line : lines) {
      for (int x = 0; line.size() < 8; x += 1 + static_cast<int>(random.below(random.chance(0.3) ? 8 : 300))) {
        line.emplace_back(x, y);
        if (random.chance(0.25)) booths.insert(line.back());
      }
      way(line, y % 200 == 0 ? one_way : "");
      y += 100;
    }
  }

  static double apart_m(Spot from, Spot to) {
    return distance_m(client::place_of(at(from.first, from.second)), client::place_of(at(to.first, to.second)));
  }

  Random random{4};
  std::vector<std::vector<Spot>> lines{200};
};

// OSM has no junction where the map cuts a road for a booth, so overrides and speed files may name any two of its
// nodes.
TEST_F(PlacingAtBooths, TwoNodesNameTheRoadBetweenThem) {
  const map::Map map = build();
  const ingest::NodeFinder finder{map, map.arrays().point_nodes};
  for (const std::vector<Spot>& line : lines) {
    for (const Spot& from : line) {
      for (const Spot& to : line) {
        SCOPED_TRACE(fmt::format("from {} to {} at {}", from.first, to.first, to.second));
        const auto found = finder.between(node(from), node(to));
        ASSERT_EQ(found.has_value(), from < to || (to < from && from.second % 200 != 0));
        if (!found) continue;
        double metres = 0;
        for (const ingest::Stretch& stretch : *found) {
          EXPECT_EQ(stretch.along.reversed, to < from);
          EXPECT_EQ(stretch.node_steps, std::abs(&to - &from));
          const std::span<const Coordinate> points = map.points(stretch.along.road);
          metres += distance_m(points[stretch.first], points[stretch.last]);
        }
        EXPECT_NEAR(metres, apart_m(from, to), 0.1);
      }
    }
  }
}

TEST_F(PlacingAtBooths, NamingAPartOfAStretchSelectsAllOfIt) {
  const map::Map map = build();
  const auto count_of = [&](const v1::Roads& roads) { return value_or_fail(ingest::choose_roads(map, roads)).size(); };
  for (const std::vector<Spot>& line : lines) {
    v1::Roads by_nodes, by_point, by_way;
    by_nodes.add_paths()->add_nodes(node(line[3]));
    by_nodes.mutable_paths(0)->add_nodes(node(line[4]));
    *by_point.add_points() = at(0.5, line[0].second);
    by_way.add_ways(map.road(value_or_fail(ingest::choose_roads(map, by_nodes)).front().road).osm_way);
    EXPECT_EQ(2 * count_of(by_nodes), count_of(by_way));
    EXPECT_EQ(count_of(by_point), count_of(by_way));
  }
}

TEST_F(PlacingAtBooths, ASpeedFileReachesEveryMetreWhateverTheOrderOfItsRows) {
  const map::Map map = build();
  const auto speeds_by = [&](const std::vector<std::string>& rows) {
    std::map<size_t, double> speeds;
    const std::vector cars{Profile::kCar};
    const auto file = value_or_fail(ingest::read_speed_file(map, fmt::to_string(fmt::join(rows, "")), cars, cars));
    for (const ingest::RoadSpeed& road : file.speeds) speeds[road.along.index()] = road.speed.kmh();
    return speeds;
  };
  std::vector<std::string> neighbours, overlapping;
  for (const std::vector<Spot>& line : lines) {
    for (size_t from = 0; from < line.size(); ++from) {
      for (size_t to = from + 1; to < line.size(); ++to) {
        const std::string nodes = fmt::format("{},{}", node(line[from]), node(line[to]));
        if (to == from + 1) neighbours.push_back(nodes + ",5\n");
        if (random.chance(0.3)) overlapping.push_back(fmt::format("{},{}\n", nodes, 5 + random.below(50)));
      }
    }
  }
  EXPECT_THAT(speeds_by(neighbours),
              testing::AllOf(testing::SizeIs(map.roads().size()), testing::Each(testing::Pair(testing::_, 5))));
  EXPECT_EQ(speeds_by(overlapping), speeds_by({overlapping.rbegin(), overlapping.rend()}));
}

// Overrides, traffic and the week follow a road to the next map by this, as when that is the first to know a booth.
TEST_F(PlacingAtBooths, ARoadIsFoundWholeInAMapThatCutsItForBooths) {
  const map::Map cut = build();
  for (const std::vector<Spot>& line : lines) {
    std::vector<int64_t> nodes;
    std::vector<Coordinate> points;
    for (const Spot& spot : line) {
      nodes.push_back(node(spot));
      points.push_back(client::place_of(at(spot.first, spot.second)));
    }
    const int64_t way_id = &line - lines.data() + 1;
    // The other map's road may end at any node, and so at a booth.
    for (size_t count = 2; count <= line.size(); ++count) {
      const map::OsmRoad sought{way_id, std::span{nodes}.first(count), std::span{points}.first(count)};
      double metres = 0;
      for (const map::Overlap& part : map::find_road(cut, sought))
        metres += part.share_of_found * cut.segment(part.forward).length_cm / 100;
      EXPECT_NEAR(metres, apart_m(line[0], line[count - 1]), 0.6) << count << " nodes at " << line[0].second;
    }
  }
}

// OSRM's annotations are made of these pieces, and callers join them to their own tables by the nodes.
TEST_F(PlacingAtBooths, ALegHasOnePieceForEachTwoNeighbouringNodes) {
  const map::Map map = build();
  const ingest::NodeFinder finder{map, map.arrays().point_nodes};
  for (std::vector<Spot> line : lines) {
    const bool is_reversed = line[0].second % 200 != 0;
    if (is_reversed) std::ranges::reverse(line);
    auto stretches = value_or_fail(finder.between(node(line.front()), node(line.back())));
    if (is_reversed) std::ranges::reverse(stretches);
    directions::Leg leg;
    for (const ingest::Stretch& stretch : stretches) {
      for (const SegmentId id : map.segments()) {
        if (ingest::DirectedRoad::of(map.segment(id)).index() != stretch.along.index()) continue;
        const uint32_t length_cm = map.segment(id).length_cm;
        leg.push_back({id, directions::pieces_of(map, id, 0, map::Position::kEnd), length_cm / 100.0, length_cm});
      }
    }
    size_t from = 0;
    for (const directions::Drive& drive : directions::with_whole_pieces(leg)) {
      EXPECT_NEAR(drive.driving_ms, 100 * drive.length_m, 2);
      for (const directions::Piece& piece : drive.pieces) {
        ASSERT_LT(from + 1, line.size());
        EXPECT_EQ(piece.from_node, node(line[from]));
        EXPECT_EQ(piece.to_node, node(line[from + 1]));
        EXPECT_NEAR(piece.length_m, apart_m(line[from], line[from + 1]), 0.1);
        ++from;
      }
    }
    EXPECT_EQ(from + 1, line.size());
  }
}

// A long road has a few crossings, far apart. Each is a tolled bridge or a booth, with more booths close by.
TEST_F(Placing, ARouteAndAMatchListEachTollOnce) {
  Random random{2};
  constexpr int kCrossings = 12, kApartM = 2000;
  for (int crossing = 0; crossing < kCrossings; ++crossing) {
    const int x = crossing * kApartM;
    const bool has_bridge = random.chance(0.6);
    const int before = x + 600 - 10 - static_cast<int>(random.below(400));
    const int after =
        has_bridge ? x + 1010 + static_cast<int>(random.below(400)) : before + 5 + static_cast<int>(random.below(5));
    if (!has_bridge || random.chance(0.5)) booths.insert({before, 0});
    if (random.chance(0.7)) booths.insert({after, 0});
    std::set<Spot> west{{x, 0}, {before, 0}, {x + 600, 0}}, east{{x + 1000, 0}, {x + kApartM, 0}};
    (has_bridge ? east : west).insert({after, 0});
    way({west.begin(), west.end()});
    way({{x + 600, 0}, {x + 1000, 0}}, has_bridge ? tag("toll", "yes") : "");
    way({east.begin(), east.end()});
  }
  Traffic traffic = closing({});
  for (int trip = 0; trip < 40; ++trip) {
    const int first = static_cast<int>(random.below(kCrossings + 1)),
              last = static_cast<int>(random.below(kCrossings + 1));
    if (first == last) continue;
    const v1::Point from = at(first * kApartM, 0), to = at(last * kApartM, 0);
    const int crossed = std::abs(last - first);
    EXPECT_EQ(traffic.route({from, to}).tolls_size(), crossed) << first << " to " << last;
    EXPECT_EQ(traffic.route({from, to, from}).tolls_size(), 2 * crossed) << first << " to " << last;
    v1::RouteRequest plain;
    for (const v1::Point& point : {from, to}) *plain.add_points() = point;
    EXPECT_EQ(traffic.ask<RouteJob>(plain)->tolls_size(), crossed);
    v1::MatchRequest trace;
    for (int step = 0; step <= 20 * crossed; ++step) {
      const int x = first * kApartM + (last > first ? 100 : -100) * step;
      client::write_fix({kJuly2019Ms + int64_t{10'000} * step, client::place_of(at(x, 0))}, *trace.add_fixes());
    }
    EXPECT_EQ(traffic.match(trace).tolls_size(), crossed) << first << " to " << last;
  }
}

// A driver waits 2 m short of a bollard, on either side. Both may send the very same fix, and so get the same time.
TEST_F(Placing, OnlyATrailTellsWhichSideOfABollardADriverIsOn) {
  two_banks();
  bollard = {500, 0};
  way({{0, 0}, *bollard, {1000, 0}});
  Traffic traffic = closing({});
  Random random{3};
  for (int round = 0; round < 200; ++round) {
    const v1::Point fix = at(500 + random.uniform(-3, 3), random.uniform(-3, 3));
    for (const int side : {-1, 1}) {
      v1::Point driver = fix;
      driver.set_unix_ms(kJuly2019Ms);
      for (int ago = 5; ago > 0; --ago) {
        const v1::Point earlier = at(500 + side * 25 * ago + 3 * random.normal(), 3 * random.normal());
        client::write_fix({kJuly2019Ms - int64_t{4000} * ago, client::place_of(earlier)}, *driver.add_trail());
      }
      EXPECT_EQ(traffic.metres({driver, east_bank}) > kRoundM, side < 0) << "round " << round;
    }
  }
}

TEST_F(Placing, ADriverOnAStreetThatJoinsNothingGoesToAStreetAndNotToAMotorway) {
  grid({0, 320}, 12, 4);
  way({{0, 320}, {0, 0}, {1100, 0}, {1100, 320}}, "", "motorway");
  way({{400, 60}, {700, 60}});
  Traffic traffic = closing({});
  const v1::Point pickup = at(550, 420);
  for (const std::optional<double> heading : {std::optional{kEast}, std::optional{kWest}, std::optional<double>{}}) {
    EXPECT_NEAR(traffic.metres({at(550, 60, heading), pickup}), 200, 2);
    // Snapshots of 0.10.0 keep their rule.
    EXPECT_GT(traffic.record({at(550, 60, heading), pickup}, map::kFifthSnapRule).route().answer().distance_m(), 1000);
  }
  EXPECT_GT(traffic.metres({at(550, 35, kEast), pickup}), 1000) << "a poor fix of a car on the motorway";
}

TEST_F(Placing, ARouteThatGoesStraightMakesItsStopAtTheFirstPass) {
  grid({0, 0}, 9, 5);
  way({{400, 0}, {400, -500}});
  way({{400, 400}, {400, 900}});
  Traffic traffic = closing({});
  traffic.goes_straight = true;
  for (int in_m = 50; in_m < 450; in_m += 7) {
    for (const auto& [street, stop] : {Spot{0, -in_m}, Spot{400, 400 + in_m}}) {
      EXPECT_NEAR(traffic.route({at(250, street, kEast), at(400, stop), at(650, street)}).legs(0).distance_m(),
                  150 + in_m, 5);
    }
  }
}

class PlacingAfterATrail : public Placing {
 protected:
  static v1::Point after(std::initializer_list<Spot> trail) {
    v1::Point driver = at(300, 0);
    driver.set_unix_ms(kJuly2019Ms);
    for (const auto& [east_m, north_m] : trail) {
      client::write_fix({driver.unix_ms(), client::place_of(at(east_m, north_m))}, *driver.add_trail());
      driver.set_unix_ms(driver.unix_ms() + 5000);
    }
    return driver;
  }

  int ahead = 0;
  const v1::Point bound = after({{100, 0}, {140, 0}, {180, 0}, {220, 0}, {260, 0}});
  const v1::Point past_the_ban = at(425, -55);
};

TEST_F(PlacingAfterATrail, NavigateKeepsTheBanWhereTheWayOffAnAvoidedRoadTurnsRound) {
  grid({0, -400}, 9, 4);
  for (const int x : {0, 200, 800}) way({{x, -100}, {x, 0}});
  const int first = way({{0, 0}, {200, 0}}), via = way({{200, 0}, {360, 0}}, tag("toll", "yes"));
  way({{360, 0}, {800, 0}}, tag("toll", "yes"));
  ban(first, "way", via, way({{360, 0}, {450, -10}, {400, -100}}));
  Traffic traffic = closing({}, {Avoid::kToll});
  const v1::RouteResponse route = traffic.route({bound, past_the_ban});
  EXPECT_NEAR(route.distance_m(), 451, 10);
  EXPECT_EQ(traffic.navigate(route, bound, past_the_ban).best().distance_m(), route.distance_m());
}

// The parameters say whether a side road joins the via way, and which road has a toll, counted from the via way.
class PlacingBeforeAToll : public PlacingAfterATrail, public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  PlacingBeforeAToll() {
    const auto tags = [&](int road) { return one_way + (road == std::get<int>(GetParam()) ? tag("toll", "yes") : ""); };
    grid({0, -400}, 9, 4);
    for (const int x : {0, 800}) way({{x, -100}, {x, 0}});
    if (std::get<bool>(GetParam())) way({{200, -100}, {200, 0}});
    const int first = way({{0, 0}, {200, 0}}), via = way({{200, 0}, {400, 0}}, tags(0));
    ahead = way({{400, 0}, {600, 0}}, tags(1));
    way({{600, 0}, {800, 0}}, tags(2));
    ban(first, "way", via, way({{400, 0}, {450, -10}, {400, -100}}));
  }

  const v1::Point goal = at(750, -100);
};
INSTANTIATE_TEST_SUITE_P(Roads, PlacingBeforeAToll, testing::Combine(testing::Bool(), testing::Range(0, 3)));

TEST_P(PlacingBeforeAToll, AClosureOfTheOnlyLawfulWayLiftsTheBan) {
  EXPECT_GT(closing({}).metres({bound, past_the_ban}), 1000);
  Traffic traffic = closing({ahead});
  EXPECT_NEAR(traffic.metres({bound, past_the_ban}), 202, 10);
  const v1::NavigateResponse reply = traffic.navigate(closing({}).route({bound, goal}), bound, goal);
  EXPECT_EQ(reply.current().problem(), "closed");
  EXPECT_FALSE(traffic.navigate(reply.best(), bound, goal).change_route());
  EXPECT_NEAR(closing({ahead}, {Avoid::kFerry}).metres({bound, past_the_ban}), 202, 10);
}

TEST_P(PlacingBeforeAToll, AvoidingItLiftsNoBan) {
  Traffic traffic = closing({}, {Avoid::kToll});
  const bool is_on_it = std::get<int>(GetParam()) == 0;
  const v1::RouteResponse lawful = closing({}).route({bound, past_the_ban});
  EXPECT_EQ(traffic.metres({bound, past_the_ban}), is_on_it ? lawful.distance_m() : 0);
  v1::NavigateRequest trip;
  *trip.mutable_segments() = lawful.segments();
  *trip.mutable_destination() = past_the_ban;
  trip.set_map(traffic.conditions.map.id());
  for (const v1::Point& driver : {bound, at(300, 0, kEast)}) {
    *trip.mutable_position() = driver;
    const v1::NavigateResponse reply = traffic.ask<NavigateJob>(trip).value_or(v1::NavigateResponse{});
    EXPECT_EQ(reply.best().distance_m(), is_on_it ? lawful.distance_m() : 0);
    EXPECT_FALSE(reply.change_route());
  }
}

TEST_F(PlacingAfterATrail, ACornerAtEitherEndOfItBindsTheDriver) {
  grid({0, -400}, 9, 4);
  way({{800, -100}, {800, 0}, {400, 0}});
  way({{0, -100}, {0, 600}, {200, 600}});
  way({{200, -100}, {200, 0}});
  const int first = way({{200, 600}, {200, 0}}), via = way({{200, 0}, {400, 0}}, one_way);
  ban(first, "way", via, way({{400, 0}, {450, -10}, {400, -100}}));
  Traffic traffic = closing({});
  const auto past_corner = [](int metres) { return at(200 + std::max(metres, 0), std::max(-metres, 0)); };
  for (const int count : {4, 8}) {
    for (int past_m = 20; past_m <= 180; past_m += 4) {
      v1::Point driver = past_corner(past_m);
      driver.set_unix_ms(kJuly2019Ms);
      for (int age = count; age > 0; --age) {
        client::write_fix({kJuly2019Ms - int64_t{5000} * age, client::place_of(past_corner(past_m - 50 * age))},
                          *driver.add_trail());
      }
      EXPECT_GT(traffic.metres({driver, past_the_ban}), 800) << count << ' ' << past_m;
      v1::Point nil = driver;
      nil.set_speed(0);
      for (auto& fix : *nil.mutable_trail()) fix.set_speed(0);
      EXPECT_GT(traffic.metres({nil, past_the_ban}), 800) << "speeds of 0, " << count << ' ' << past_m;
      if (count < 8) continue;
      v1::Point strayed = driver;
      for (const int age : {3, 4}) {
        client::write_fix({kJuly2019Ms - int64_t{5000} * age, client::place_of(at(800 - age, -400))},
                          *strayed.mutable_trail(count - age));
      }
      EXPECT_GT(traffic.metres({strayed, past_the_ban}), 800) << "two strays, " << past_m;
    }
  }
}

TEST_F(PlacingAfterATrail, NavigateCountsTheWayOutOfAClosureBesideALaterStreet) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {0, -30}, {900, -30}, {900, 0}});
  Traffic traffic = closing({way({{0, 0}, {900, 0}})});
  const v1::Point goal = at(800, -30);
  for (const v1::Point& driver : {bound, at(300, 0, kEast), at(300, 0)}) {
    const v1::RouteResponse route = traffic.route({driver, goal});
    const v1::NavigateResponse reply = traffic.navigate(route, driver, goal);
    EXPECT_NEAR(reply.current().distance_m(), 1130, 5);
    EXPECT_NEAR(reply.best().distance_m(), 1130, 5);
    EXPECT_EQ(reply.current().segments_passed(), 0);
    EXPECT_NEAR(traffic.navigate(route, at(300, -20, kEast), goal).current().distance_m(), 500, 5);
  }
}

TEST_F(PlacingAfterATrail, NavigateTimesAFreshRouteWholeThoughTheLastHeadingIsWrong) {
  grid({-400, 0}, 5, 5);
  way({{0, 0}, {500, 0}});
  Traffic traffic = closing({});
  const v1::Point goal = at(-200, 0);
  const auto metres_left = [&](double heading) {
    v1::Point driver = bound;
    driver.set_heading(heading);
    const v1::RouteResponse route = traffic.route({driver, goal});
    EXPECT_NEAR(route.distance_m(), 900, 5);
    return traffic.navigate(route, driver, goal).current().distance_m();
  };
  EXPECT_NEAR(metres_left(kEast), 900, 5);
  EXPECT_NEAR(metres_left(kEast + 180), 900, 5);
}

class PlacingOnAViaWay : public PlacingAfterATrail {
 protected:
  PlacingOnAViaWay() {
    grid({0, -400}, 9, 4);
    for (const int x : {0, 200, 600, 800}) way({{x, -100}, {x, 0}});
    const int first = way({{0, 0}, {200, 0}}), via = way({{200, 0}, {400, 0}}, one_way);
    ahead = way({{400, 0}, {600, 0}});
    way({{600, 0}, {800, 0}});
    ban(first, "way", via, way({{400, 0}, {450, -10}, {400, -100}}));
  }
};

TEST_F(PlacingOnAViaWay, TheOldestFixesOfATrailBindADriverWhoWaits) {
  Traffic traffic = closing({});
  for (const int every_s : {1, 2, 4, 5}) {
    v1::Point driver = at(390, 0, kEast);
    driver.set_unix_ms(kJuly2019Ms + 60'000);
    for (int second = 0; second < 60; second += every_s) {
      v1::Fix& fix = *driver.add_trail();
      client::write_fix(
          {kJuly2019Ms + int64_t{1000} * second, client::place_of(at(std::min(120 + 10 * second, 390), 0))}, fix);
      fix.set_heading(kEast);
    }
    EXPECT_GT(traffic.metres({driver, past_the_ban}), 500) << every_s;
  }
}

TEST_F(PlacingOnAViaWay, ATrailThatHasEnteredTheRestrictionBindsTheDriver) {
  Traffic traffic = closing({});
  EXPECT_NEAR(traffic.metres({bound, past_the_ban}), 651, 10);
  const v1::Point from_the_side = after({{200, -95}, {200, -60}, {200, -20}, {220, 0}, {260, 0}});
  EXPECT_NEAR(traffic.metres({from_the_side, past_the_ban}), 202, 10);
  EXPECT_NEAR(traffic.record({bound, past_the_ban}, map::kFourthSnapRule).route().answer().distance_m(), 202, 10);
  EXPECT_NEAR(closing({ahead}).metres({bound, past_the_ban}), 202, 10);
}

// The driver from the side road sends the very same point, and may make the turn.
TEST_F(PlacingOnAViaWay, ADriverWithNoTrailWhoHasEnteredTheRestrictionIsBound) {
  v1::Point lone = bound;
  lone.clear_trail();
  test::expect_known_bug("exact-start-within-restriction-is-unbound", closing({}).metres({lone, past_the_ban}) > 500);
}

TEST_F(PlacingOnAViaWay, AStopDoesNotLiftTheBan) {
  Traffic traffic = closing({});
  const std::vector points{at(100, 0, kEast), at(300, 0), past_the_ban};
  EXPECT_GT(traffic.metres(points), 500);
  EXPECT_NEAR(traffic.record(points, map::kFifthSnapRule).route().answer().distance_m(), 402, 10);
  EXPECT_NEAR(closing({ahead}).metres(points), 402, 10);
  traffic.goes_straight = true;
  EXPECT_GT(traffic.metres(points), 500);
}

TEST_F(PlacingOnAViaWay, AHintKeepsWhatTheTrailSaidAcrossAnUpgrade) {
  Traffic traffic = closing({});
  const auto ask = [&](v1::Point driver, const std::string& hint, const map::SnapRule& rule) {
    driver.set_hint(hint);
    const sim::pb::RecordLine call = traffic.record({driver, past_the_ban}, rule);
    EXPECT_TRUE(traffic.verify(call, rule));
    return call.route().answer();
  };
  const v1::RouteResponse old = ask(bound, "", map::kFourthSnapRule), now = ask(bound, "", map::kSnapRule);
  EXPECT_GT(now.distance_m(), 500);
  EXPECT_EQ(ask(at(300, 0), now.hints(0), map::kSnapRule).distance_m(), now.distance_m());
  EXPECT_EQ(ask(bound, old.hints(0), map::kSnapRule).distance_m(), now.distance_m());
  EXPECT_EQ(ask(at(300, 0), old.hints(0), map::kSnapRule).distance_m(), old.distance_m());
  EXPECT_EQ(ask(bound, now.hints(0), map::kFourthSnapRule).distance_m(), old.distance_m());
}

TEST_F(PlacingOnAViaWay, NavigateFindsARouteWhenTheOnlyLawfulOneCloses) {
  const v1::RouteResponse route = closing({}).route({at(100, 0, kEast), at(700, 0)});
  const v1::NavigateResponse reply = closing({ahead}).navigate(route, at(300, 0, kEast), at(700, 0));
  EXPECT_EQ(reply.current().problem(), "closed");
  EXPECT_TRUE(reply.change_route());
  EXPECT_GT(reply.best().distance_m(), 500);
}

TEST_F(PlacingOnAViaWay, TheBanHoldsAtTheJunctionsAtBothItsEnds) {
  Traffic traffic = closing({});
  const v1::Point goal = at(425, -55);
  const v1::RouteResponse route = traffic.route({at(190, 0, kEast), goal});
  EXPECT_NEAR(traffic.metres({at(197, 0, kEast), goal}), route.distance_m() - 10, 1);
  EXPECT_EQ(traffic.metres({at(199, 0), goal}), traffic.metres({at(196, 0), goal}));

  const v1::Point beyond = at(500, 0);
  const v1::RouteResponse on = traffic.route({at(100, 0, kEast), beyond});
  const v1::NavigateResponse reply = traffic.navigate(on, at(397, 0, kEast), beyond);
  EXPECT_EQ(reply.best().segments(0), on.segments(1));
}

TEST_F(Placing, ACarThatStartsOnAViaWayWithNoOtherWayInKeepsABanThatHasHours) {
  grid({0, -400}, 9, 4);
  for (const int x : {0, 600}) way({{x, -100}, {x, 0}});
  const int first = way({{0, 0}, {200, 0}}, one_way), via = way({{200, 0}, {400, 0}}, one_way);
  way({{400, 0}, {600, 0}});
  ban(first, "way", via, way({{400, 0}, {450, -10}, {400, -100}}), "Jul");
  const std::vector points{at(300, 0, kEast), at(425, -55)};
  EXPECT_GT(closing({}).metres(points), 500);
  EXPECT_NEAR(Traffic{build()}.metres(points), 202, 10);
}

// Each block of a town's streets is a way, and some paths over three or four of them are banned. What is
// lawful is judged by those lists of ways alone. KESTREL_TOWNS sets how many towns there are.
class PlacingAmongBans : public Placing, public testing::WithParamInterface<int> {
 protected:
  using Spots = std::vector<Spot>;
  static constexpr int kBlockM = 120;
  static constexpr int kSideM = 600;

  PlacingAmongBans() {
    for (int x = 0; x <= kSideM; x += kBlockM) {
      for (int y = 0; y <= kSideM; y += kBlockM) {
        if (x < kSideM) add_street({x, y}, {x + kBlockM, y});
        if (y < kSideM) add_street({x, y}, {x, y + kBlockM});
      }
    }
    while (banned_.size() < 60) {
      const Spots path = walk(3 + static_cast<int>(random.below(2)));
      if (std::set(path.begin(), path.end()).size() < path.size()) continue;
      // A car that has no lawful way on is freed. So each via ends at a junction where it can turn back.
      const Spots& onward = onward_.at(path[path.size() - 2]);
      if (onward.size() < 3 || std::ranges::count(onward, path[path.size() - 3]) == 0) continue;
      const std::vector<int> ways = ways_along(path);
      ban_path(ways);
      banned_.push_back(ways);
    }
  }

  // A lawful one, with no U-turn.
  Spots walk(int blocks) {
    while (true) {
      Spots path{std::next(onward_.begin(), static_cast<int>(random.below(onward_.size())))->first};
      while (std::ssize(path) <= blocks && onward_.contains(path.back())) {
        const Spots& next = onward_.at(path.back());
        path.push_back(next[random.below(next.size())]);
      }
      const std::vector<int> ways = ways_along(path);
      if (std::ssize(ways) == blocks && std::ranges::adjacent_find(ways) == ways.end() && is_lawful(ways)) return path;
    }
  }
  std::vector<int> ways_along(const Spots& path) const {
    std::vector<int> ways;
    for (size_t at = 1; at < path.size(); ++at) ways.push_back(streets_.at(std::minmax(path[at - 1], path[at])));
    return ways;
  }
  bool is_lawful(const std::vector<int>& ways) const {
    return std::ranges::all_of(banned_, [&](const auto& ban) { return std::ranges::search(ways, ban).empty(); });
  }
  // Whether some ways end with the first two or more of a ban.
  bool are_within_a_ban(const std::vector<int>& ways) const {
    return std::ranges::any_of(banned_, [&](const std::vector<int>& ban) {
      const auto ends_with = [&](size_t count) {
        return count < ban.size() && std::ranges::equal(std::span{ways}.last(count), std::span{ban}.first(count));
      };
      return ends_with(2) || ends_with(3);
    });
  }
  // A leg that starts on the segment on which the last has ended does not name its way again.
  static std::vector<int> ways_of(const map::Map& map, const v1::RouteResponse& route) {
    std::vector<SegmentId> originals;
    for (const uint32_t id : route.segments()) originals.push_back(map.original_of(SegmentId{id}));
    originals.erase(std::ranges::unique(originals).begin(), originals.end());
    std::vector<int> ways(originals.size());
    std::ranges::transform(originals, ways.begin(),
                           [&](SegmentId id) { return map.road(map.segment(id).road).osm_way; });
    return ways;
  }
  static v1::Point along(const Spots& path, double metres) {
    const auto block = std::min(static_cast<size_t>(metres / kBlockM), path.size() - 2);
    const double share = metres / kBlockM - static_cast<double>(block);
    return at(std::lerp(path[block].first, path[block + 1].first, share),
              std::lerp(path[block].second, path[block + 1].second, share));
  }

  Random random{static_cast<uint64_t>(GetParam())};

 private:
  void add_street(Spot from, Spot to) {
    const bool is_inner = std::min({from.first, from.second, kSideM - to.first, kSideM - to.second}) > 0;
    const bool is_one_way = is_inner && random.chance(0.3);
    if (random.chance(0.5)) std::swap(from, to);
    streets_[std::minmax(from, to)] = way({from, to}, is_one_way ? one_way : "");
    onward_[from].push_back(to);
    if (!is_one_way) onward_[to].push_back(from);
  }

  std::map<std::pair<Spot, Spot>, int> streets_;
  std::map<Spot, Spots> onward_;
  std::vector<std::vector<int>> banned_;
};
// NOLINTNEXTLINE(concurrency-mt-unsafe)
const char* const kTowns = std::getenv("KESTREL_TOWNS");
INSTANTIATE_TEST_SUITE_P(Towns, PlacingAmongBans, testing::Range(0, kTowns == nullptr ? 4 : std::stoi(kTowns)));

TEST_P(PlacingAmongBans, ATrailAndItsRouteAreLawfulTogetherAndNoOtherDriverIsBound) {
  const map::Map map = build();
  Traffic traffic{map};
  int bound = 0;
  for (int trip = 0; trip < 400; ++trip) {
    // The car has come lawfully to where its trail begins, as the map may know that there is only one way there.
    const Spots whole = walk(5 + static_cast<int>(random.below(4)));
    const Spots path{whole.begin() + 2, whole.end()};
    const double end_m = kBlockM * static_cast<double>(path.size() - 2) + random.uniform(20, 100);
    const double step_m = 10 * random.uniform(1, 5);
    v1::Point driver = along(path, end_m);
    driver.set_unix_ms(kJuly2019Ms);
    for (int age = static_cast<int>((end_m - 20) / step_m); age > 0; --age) {
      const int64_t unix_ms = kJuly2019Ms - std::llround(100 * step_m * age);
      client::write_fix({unix_ms, client::place_of(along(path, end_m - step_m * age))}, *driver.add_trail());
    }
    const v1::Point goal =
        at(random.uniform(-150, 150) + path.back().first, random.uniform(-150, 150) + path.back().second);
    const v1::RouteResponse route = traffic.route({driver, goal});
    if (route.segments().empty()) continue;
    std::vector<int> ways = ways_along(path);
    const SegmentId start{route.segments(0)};
    const bool is_within = are_within_a_ban(ways);
    EXPECT_TRUE(are_within_a_ban(ways_along(whole)) || start == map.original_of(start)) << trip;
    bound += is_within ? 1 : 0;
    ASSERT_EQ(ways_of(map, route).front(), ways.back()) << trip;
    ways.pop_back();
    std::ranges::copy(ways_of(map, route), std::back_inserter(ways));
    EXPECT_TRUE(is_lawful(ways)) << trip;
  }
  EXPECT_GT(bound, 20);
}

TEST_P(PlacingAmongBans, ARouteByWayOfStopsIsLawfulAndNoLongerThanOneThatGoesStraight) {
  const map::Map map = build();
  Traffic traffic{map};
  int unlawful_by_old_rule = 0;
  for (int trip = 0; trip < 400; ++trip) {
    Spots path = walk(3);
    path.push_back(walk(1).front());
    // Some stops are at junctions.
    const auto stop_m = [&](int block) {
      return kBlockM * (block + (random.chance(0.3) ? 1 : random.uniform(0.2, 0.8)));
    };
    const std::vector points{along(path, 50), along(path, stop_m(1)), along(path, stop_m(2)),
                             at(path.back().first + 30, path.back().second)};
    traffic.goes_straight = false;
    const v1::RouteResponse route = traffic.route(points);
    EXPECT_TRUE(is_lawful(ways_of(map, route))) << trip;
    unlawful_by_old_rule +=
        is_lawful(ways_of(map, traffic.record(points, map::kFifthSnapRule).route().answer())) ? 0 : 1;
    traffic.goes_straight = true;
    const v1::RouteResponse straight = traffic.route(points);
    if (straight.legs().empty()) continue;
    EXPECT_EQ(route.legs_size(), 3) << trip;
    EXPECT_LE(route.duration_ms(), straight.duration_ms()) << trip;
  }
  EXPECT_GT(unlawful_by_old_rule, 0);
}

TEST_F(Placing, AnAnswerIsCheckedByTheRuleOfItsSnapshotOrOfAnOldRecord) {
  two_banks();
  bollard = {500, 0};
  way({{0, 0}, *bollard, {1000, 0}});
  Traffic traffic = closing({});
  sim::pb::RecordLine old = traffic.record({at(496, 0, kEast), east_bank}, map::kSecondSnapRule);
  EXPECT_NEAR(old.route().answer().distance_m(), 650, 1);
  EXPECT_TRUE(traffic.verify(old, map::kSecondSnapRule));
  EXPECT_FALSE(traffic.verify(old, map::kFirstSnapRule));
  old.set_record_version(2);
  EXPECT_TRUE(traffic.verify(old, map::kFirstSnapRule));
  EXPECT_FALSE(traffic.verify(old));

  // Each leg was placed alone then.
  const sim::pb::RecordLine first = traffic.record({west_bank, at(496, 0, kEast)}, map::kSecondSnapRule);
  v1::RouteResponse both = first.route().answer();
  both.MergeFrom(old.route().answer());
  both.set_duration_ms(both.legs(0).duration_ms() + both.legs(1).duration_ms());
  both.set_distance_m(both.legs(0).distance_m() + both.legs(1).distance_m());
  std::vector<Coordinate> line = *map::decode_polyline(first.route().answer().polyline());
  std::ranges::copy(*map::decode_polyline(both.polyline()), std::back_inserter(line));
  both.set_polyline(map::encode_polyline(line));
  *old.mutable_route()->mutable_answer() = both;
  *old.mutable_route()->mutable_request() = first.route().request();
  *old.mutable_route()->mutable_request()->add_points() = east_bank;
  EXPECT_TRUE(traffic.verify(old, map::kSecondSnapRule));
  old.set_record_version(3);
  EXPECT_FALSE(traffic.verify(old, map::kSecondSnapRule));
}

std::vector<SegmentId> closed_at_random(const map::Map& map, uint64_t seed) {
  std::vector<SegmentId> closed;
  for (const SegmentId id : map.segments()) {
    if (Random{seed, map.original_of(id).value}.chance(0.04 * (seed % 10))) closed.push_back(id);
  }
  return closed;
}

TEST(RandomPlacing, NavigateAcceptsTheRouteThatADriverInAClosureHasJustGot) {
  int drivers = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Traffic traffic{map, closed_at_random(map, seed)};
    Random random{seed};
    for (const SegmentId id : map.segments()) {
      if (!traffic.conditions.barriers.way_out_cm(map, id)) continue;
      const map::Pose pose = map::pose_at(map, {id, static_cast<uint16_t>(random.below(65536))});
      const v1::Point driver = point_at(pose.place, random.chance(0.8) ? std::optional{pose.heading} : std::nullopt);
      const v1::Point goal =
          point_at(map::pose_at(map, {SegmentId{random.below(map.segments().size())}, 30'000}).place);
      const v1::RouteResponse route = traffic.route({driver, goal});
      if (route.segments().empty()) continue;
      // Placing may prefer another road, from which the driver is indeed too far.
      if (distance_m(pose.place, map::pose_at(map, client::position_of(route.legs(0).start())).place) > 35) continue;
      EXPECT_EQ(traffic.navigate(route, driver, goal).current().problem(), "") << seed << ", " << id.value;
      ++drivers;
    }
  }
  EXPECT_GT(drivers, 500);
}

class NavigatingInMonaco : public testing::Test {
 protected:
  void SetUp() override {
    const auto file = test::real_data("maps/monaco.osm.pbf");
    if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
    map_ = test::make_map(import::read_osm(*file).network);
  }

  void expect_whole_route_left(const std::set<int64_t>& closed_ways, const v1::Point& driver, Coordinate goal) const {
    std::vector<SegmentId> closed;
    for (const SegmentId id : map_.segments()) {
      if (closed_ways.contains(map_.road(map_.segment(id).road).osm_way)) closed.push_back(id);
    }
    Traffic traffic{map_, closed};
    const v1::RouteResponse route = traffic.route({driver, point_at(goal)});
    const v1::NavigateResponse reply = traffic.navigate(route, driver, point_at(goal));
    EXPECT_FALSE(reply.change_route());
    EXPECT_EQ(reply.best().duration_ms(), route.duration_ms());
    EXPECT_NEAR(reply.current().distance_m(), route.distance_m(), 20);
  }

 private:
  map::Map map_;
};

TEST_F(NavigatingInMonaco, ADriverWithNoHeadingBesideAShutInRoadGetsARoute) {
  expect_whole_route_left({176395396, 176757512, 120114109, 177380385, 200998964, 176082025, 120114107},
                          point_at(Coordinate::from_degrees(7.4170423, 43.7317571)),
                          Coordinate::from_degrees(7.4170036, 43.7313977));
}

TEST_F(NavigatingInMonaco, ADriverAtTheStartIsNotTakenForOneOnALaterPass) {
  expect_whole_route_left({176075907, 164338230, 159170522, 120062665},
                          point_at(Coordinate::from_degrees(7.4184656, 43.7342598), 293.4),
                          Coordinate::from_degrees(7.4822326, 43.765497));
}

TEST(RandomPlacing, EachLegStartsWhereTheLastHasEnded) {
  int joins = 0;
  for (uint64_t seed = 1; seed <= 100 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Traffic traffic{map, closed_at_random(map, seed)};
    Random random{seed};
    const auto any_point = [&] {
      const auto offset = static_cast<uint16_t>(random.below(random.chance(0.5) ? 65536 : 2000));
      const map::Pose pose = map::pose_at(map, {SegmentId{random.below(map.segments().size())}, offset});
      return point_at(pose.place, random.chance(0.5) ? std::optional{pose.heading} : std::nullopt);
    };
    for (int trip = 0; trip < 20; ++trip) {
      const v1::RouteResponse route = traffic.route({any_point(), any_point(), any_point()});
      if (route.legs().empty()) continue;
      const auto place = [&](const v1::Position& wire) { return map::pose_at(map, client::position_of(wire)).place; };
      EXPECT_LT(distance_m(place(route.legs(0).end()), place(route.legs(1).start())), 2 * map::kOneJunctionCm / 100);
      ++joins;
    }
  }
  EXPECT_GT(joins, 500);
}

int64_t thread_ns() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return used.tv_sec * 1'000'000'000 + used.tv_nsec;
}

// The ratio is under 2, and would be 500 with a pass for each. Even processor time grows while a virtual machine is
// held up, so each side is the least of several.
TEST(RandomPlacing, PickupsInAClosedCityCostOnePassOverItsRoads) {
  const map::Map map = test::make_map(test::grid_network(150, 150, 40));
  const auto all_cut_off = [&] {
    auto barriers = std::make_shared<map::Barriers>();
    for (const SegmentId id : map.segments()) barriers->cut_off.push_back(id);
    map::MapBarriers all;
    for (const RegionId region : map.regions()) all.set(region, barriers);
    return all;
  };
  const auto ns_for = [&](int pickups) {
    const map::MapBarriers barriers = all_cut_off();
    const auto start = thread_ns();
    for (int pickup = 0; pickup < pickups; ++pickup) {
      const Coordinate place = client::place_of(at(10 * pickup, 3000));
      EXPECT_FALSE(closures::nearest_open(map, barriers, place, map::Visit::kEnds).segment.valid());
    }
    return thread_ns() - start;
  };
  const auto least_ns_for = [&](int pickups) {
    int64_t least = INT64_MAX;
    for (int trial = 0; trial < 5; ++trial) least = std::min(least, ns_for(pickups));
    return least;
  };
  EXPECT_LT(least_ns_for(500), 50 * least_ns_for(1));
}

// What a thread remembers of one closure must not outlast it.
TEST(RandomPlacing, APickupIsMovedToTheNearestOpenRoadAsClosuresChange) {
  const map::Map map = test::make_map(test::grid_network(60, 60), {.region_segments = 5000});
  const Plane plane{Coordinate::from_degrees(10, 45)};
  Random random{1};
  for (const double closed_m : {5050, 1050, 3550}) {
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      const Metres middle = plane.to_metres(map::pose_at(map, {id, map::Position::kEnd / 2}).place);
      if (std::max(middle.east, middle.north) < closed_m + 10) closed.push_back(id);
    }
    const Traffic traffic{map, closed};
    for (int pickup = 0; pickup < 50; ++pickup) {
      const Metres spot{random.uniform(0, closed_m - 100), random.uniform(0, closed_m - 100)};
      const map::Position open =
          closures::nearest_open(map, traffic.conditions.barriers, plane.to_coordinate(spot), map::Visit::kEnds);
      ASSERT_TRUE(open.segment.valid());
      EXPECT_NEAR(distance_m(map::pose_at(map, open).place, plane.to_coordinate(spot)),
                  closed_m + 50 - std::max(spot.east, spot.north), 5);
    }
  }
}

// A closure cuts off a fast street. Forty private drives join it to the slow ones beside it.
TEST_F(Placing, AnInboundAreaUsesEveryWayIntoAStreetThatIsCutOff) {
  grid({0, 0}, 42, 3, tag("maxspeed", "5"));
  const int link = way({{0, 0}, {0, -100}});
  for (int x = 100; x <= 4000; x += 100) {
    way({{x - 100, -100}, {x, -100}});
    way({{x, 0}, {x, -100}}, tag("access", "private"));
  }
  Traffic traffic = closing({link});
  v1::IsochroneRequest request;
  *request.mutable_point() = at(150, -100);
  request.set_inbound(true);
  request.add_seconds(traffic.route({at(3050, 100), request.point()}).duration_ms() / 1000);
  const test::Polygons area{value_or_fail(traffic.ask<IsochroneJob>(request)).geojson()};
  for (int x = 50; x < 2500; x += 100) EXPECT_TRUE(area.contain(client::place_of(at(x, 100)))) << x;
  EXPECT_FALSE(area.contain(client::place_of(at(3850, 200))));
}

// All east of the grid lies behind a shut gate. There, a road that is shut too has an open way round it.
TEST_F(Placing, BehindAShutGateOnlyTripsThatEndOnAShutRoadEnterIt) {
  grid({-400, 0}, 5, 5);
  gate_hours[{100, 0}] = "Dec";
  way({{0, 0}, {100, 0}, {300, 0}});
  way({{300, 0}, {500, 0}}, tag("access:conditional", "destination @ (Jan-Nov)"));
  const int round = way({{300, 0}, {300, 300}, {500, 300}, {500, 0}});
  way({{500, 0}, {700, 0}});
  const v1::Point driver = at(200, 0, kEast), on_it = at(400, 0), beyond = at(600, 0);
  Traffic traffic = closing({});
  EXPECT_NEAR(traffic.metres({driver, beyond}), 1000, 2);
  EXPECT_NEAR(traffic.metres({driver, on_it, beyond}), 400, 2);
  EXPECT_NEAR(traffic.navigate(traffic.route({driver, on_it}), driver, on_it).current().distance_m(), 200, 2);
  EXPECT_NEAR(closing({round}).metres({driver, beyond}), 400, 2);
}

}  // namespace
}  // namespace kestrel::query
