// The rules for a pair of points, on random towns. KESTREL_SEEDS says how many towns each test takes.
#include <gmock/gmock.h>

#include "client/fixes.h"
#include "map/placing/waypoints.h"
#include "query/metrics/mid_trip.h"
#include "query/troubled_town.h"
#include "support/known_bug.h"
#include "support/town.h"
#include "tools/check/placing.h"

namespace kestrel::query {
namespace {

using check::Positions;

void for_each_town(const auto& try_on) {
  const char* const given = std::getenv("KESTREL_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const uint64_t count = given == nullptr ? 100 : std::stoull(given);
  for (uint64_t seed = 1; seed <= count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    TroubledTown town{seed};
    if (!town.map.segments().empty()) try_on(town);
  }
  const auto file = test::real_data("maps/monaco.osm.pbf");
  if (!file) return;
  const map::Map monaco = test::make_map(import::read_osm(*file).network);
  for (uint64_t seed = 1; seed <= count / 50 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("Monaco, seed {}", seed));
    TroubledTown town{seed, monaco};
    try_on(town);
  }
}

v1::MatrixRequest pair_of(const v1::Point& source, const v1::Point& target) {
  v1::MatrixRequest request;
  *request.add_sources() = source;
  *request.add_targets() = target;
  return request;
}

Positions positions_in(const v1::Placement& placement) {
  Positions all;
  for (const v1::Position& at : placement.positions()) all.push_back(client::position_of(at));
  return all;
}

// The documented formula, by Dijkstra's search.
class Formula {
 public:
  explicit Formula(const Closures& closures) : conditions_(closures.conditions()) {}

  int64_t ms(const Positions& from, const Positions& to) {
    return dijkstra_.fastest(conditions_, {&from, 1}, {&to, 1}).front().time_ms;
  }
  // Where a point lies if no barrier moves it.
  map::Snap own_place(const v1::Point& point) const { return map::snap(conditions_.map, client::pin_of(point)); }
  Positions with_copies(Positions all) const {
    std::ranges::copy(closures::on_arrival_copies(conditions_.map, conditions_.barriers, all), std::back_inserter(all));
    return all;
  }

 private:
  const snapshot::Conditions& conditions_;
  check::Arrivals arrivals_{conditions_.map};
  check::Dijkstra dijkstra_{arrivals_};
};

TEST(Pairs, AnAddressIsNoTimeFromItself) {
  for_each_town([](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    if (town.random.chance(0.5)) closures.add_labels();
    for (int trial = 0; trial < 40; ++trial) {
      const v1::Point address = town.any_address();
      const v1::MatrixResponse reply = closures.matrix(pair_of(address, address));
      ASSERT_EQ(reply.durations_ms(0), 0) << address.ShortDebugString() << "\n" << reply.ShortDebugString();
      ASSERT_EQ(value_or_fail(closures.route({address, address})).duration_ms(), 0);
    }
  });
}

TEST(Pairs, APickupStaysForEveryDriverWhoCanGetToIt) {
  int reached = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    if (town.random.chance(0.5)) closures.add_labels();
    Formula formula{closures};
    v1::MatrixRequest request;
    for (int point = 0; point < 20; ++point) {
      *request.add_sources() = town.any_point();
      *request.add_targets() = town.any_point();
    }
    const v1::MatrixResponse reply = closures.matrix(request);
    for (int column = 0; column < 20; ++column) {
      Positions own;
      map::append_arrivals(town.map, formula.own_place(request.targets(column)), own);
      const bool is_moved = std::any_of(reply.moved().begin(), reply.moved().end(), [&](const v1::Moved& moved) {
        return moved.side() == "target" && std::cmp_equal(moved.index(), column);
      });
      for (int row = 0; row < 20; ++row) {
        const int64_t right_ms = formula.ms(positions_in(reply.source_positions(row)), formula.with_copies(own));
        if (right_ms < 0) continue;
        const int32_t ms = reply.durations_ms(20 * row + column);
        ASSERT_TRUE(ms >= 0 && ms <= right_ms) << ms << " for " << right_ms << " from " << row << " to " << column;
        reached += is_moved ? 1 : 0;
      }
    }
  });
  EXPECT_GT(reached, 10);
}

TEST(Pairs, AStopStaysForEveryDriverWhoCanGetToItAndGoOn) {
  int cut_off = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    if (town.random.chance(0.5)) closures.add_labels();
    const map::MapBarriers& barriers = closures.conditions().barriers;
    Formula formula{closures};
    for (int trial = 0; trial < 30; ++trial) {
      const map::Position place = town.any_position();
      v1::Point driver = trial % 2 == 0 ? town.any_point() : point_on(town.map, {place.segment, 20'000}, true);
      driver.set_speed(10);
      const v1::Point stop = point_on(town.map, place, false), pickup = town.any_point();
      v1::MatrixRequest request = pair_of(driver, pickup);
      *request.mutable_sources(0)->add_via() = stop;
      const v1::MatrixResponse reply = closures.matrix(request);
      // A driver who is exactly at the stop comes back to it only if there is no other way on.
      std::pair<bool, int64_t> best{true, INT64_MAX};
      const map::Passes passes = passes_at(town.map, outside_gates(town.map, barriers, formula.own_place(stop)));
      for (const map::Position start : positions_in(reply.source_positions(0))) {
        const auto is_there = [&](const map::Pass& pass) { return std::ranges::count(pass.arrivals(), start) > 0; };
        for (const map::Pass& pass : passes) {
          const int64_t there =
              formula.ms({start}, formula.with_copies({pass.arrival_list.begin(), pass.arrival_list.end()}));
          const int64_t on = formula.ms({pass.departure}, positions_in(reply.target_positions(0)));
          if (std::min(there, on) >= 0)
            best = std::min(best, {!is_there(pass) && std::ranges::any_of(passes, is_there), there + on});
        }
      }
      const int64_t right_ms = best.second;
      const Result<v1::RouteResponse> straight = closures.route({driver, stop, pickup}, 0, true);
      ASSERT_EQ(straight ? static_cast<int>(straight->duration_ms()) : -1, reply.durations_ms(0));
      if (right_ms == INT64_MAX) continue;
      ASSERT_EQ(reply.durations_ms(0), right_ms) << "trial " << trial;
      for (const v1::Moved& moved : reply.moved()) ASSERT_FALSE(moved.has_via());
      const v1::RouteResponse turning = value_or_fail(closures.route({driver, stop, pickup}));
      for (const v1::Moved& moved : turning.moved()) ASSERT_NE(moved.index(), 1);
      cut_off += barriers.is_cut_off(town.map, place.segment) ? 1 : 0;
    }
  });
  EXPECT_GT(cut_off, 10);
}

TEST(Pairs, ADriverWhoStandsJustPastAStopIsAtThatStop) {
  int just_past = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    if (town.random.chance(0.5)) closures.add_labels();
    Formula formula{closures};
    for (int trial = 0; trial < 30; ++trial) {
      const map::Position place = town.any_position();
      const map::Segment& road = town.map.segment(place.segment);
      const uint64_t further = 65535 * town.random.below(1100) / std::max<uint32_t>(road.length_cm, 1);
      v1::Point driver = point_on(
          town.map, {place.segment, static_cast<uint16_t>(std::min<uint64_t>(place.offset + further, 65535))}, true);
      driver.set_speed(0);
      driver.set_accuracy(6);
      const v1::Point stop = point_on(town.map, place, false), pickup = town.any_point();
      const v1::Placement placed = closures.matrix(pair_of(driver, pickup)).source_positions(0);
      const map::Snap own = outside_gates(town.map, closures.conditions().barriers, formula.own_place(stop));

      v1::Point hinted = driver;
      clear_hinted_fields(hinted);
      hinted.set_hint(placed.hint());
      const Result<v1::RouteResponse> route = closures.route({driver, stop, pickup}, 0, true);
      const Result<v1::RouteResponse> to_stop = closures.route({driver, stop});
      for (const v1::Point& source : {driver, hinted}) {
        v1::MatrixRequest request = pair_of(source, pickup);
        *request.mutable_sources(0)->add_via() = stop;
        *request.add_sources() = source;
        *request.add_targets() = stop;
        const v1::MatrixResponse reply = closures.matrix(request);
        ASSERT_EQ(reply.durations_ms(0), route ? static_cast<int>(route->duration_ms()) : -1);
        ASSERT_EQ(reply.durations_ms(3), to_stop ? static_cast<int>(to_stop->duration_ms()) : -1);
      }
      for (const map::Position car :
           check::departures_at(town.map, driver, map::kSnapRule, closures.conditions().barriers)) {
        const auto at = std::ranges::find(own.positions(), car.segment, &map::Position::segment);
        if (at == own.positions().end() || at->offset >= car.offset) continue;
        const map::Segment& on = town.map.segment(car.segment);
        if (part_cm(on, car.offset) - part_cm(on, at->offset) > 1200) continue;
        ++just_past;
        ASSERT_EQ(value_or_fail(to_stop).duration_ms(), 0) << "trial " << trial;
        const Positions pickups = positions_in(closures.matrix(pair_of(driver, pickup)).target_positions(0));
        if (const int64_t on_ms = formula.ms({*at}, pickups); on_ms >= 0) {
          ASSERT_LE(value_or_fail(route).duration_ms(), on_ms) << "trial " << trial;
          // It may be quicker still from another of the driver's positions, which is not at the stop.
          ASSERT_TRUE(route->legs(0).distance_m() <= 24 || route->duration_ms() < on_ms) << "trial " << trial;
        }
      }
    }
  });
  EXPECT_GT(just_past, 100);
}

// Many stops are at junctions, where a later pass would spare the car a turn.
TEST(Pairs, ADriverWhoStartsAtAStopMakesItAtOnce) {
  int at_stop = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    Formula formula{closures};
    for (int trial = 0; trial < 30; ++trial) {
      const map::Position place = trial % 2 == 0 ? town.any_position() : map::Position{town.any_position().segment, 0};
      const uint64_t further =
          65535 * town.random.below(1100) / std::max(town.map.segment(place.segment).length_cm, 1U);
      const auto offset = static_cast<uint16_t>(std::min<uint64_t>(place.offset + further, 65535));
      const v1::Point driver = point_on(town.map, {place.segment, offset}, town.random.chance(0.7));
      const v1::Point stop = point_on(town.map, place, false), end = town.any_point();
      v1::MatrixRequest request = pair_of(driver, end);
      *request.mutable_sources(0)->add_via() = stop;
      const int32_t by_via_ms = closures.matrix(request).durations_ms(0);
      const map::MapBarriers& barriers = closures.conditions().barriers;
      const Positions own = check::departures_at(town.map, driver, map::kSnapRule, barriers);
      for (const bool goes_straight : {false, true}) {
        const Result<v1::RouteResponse> route = closures.route({driver, stop, end}, 0, goes_straight);
        ASSERT_TRUE(!goes_straight || by_via_ms == (route ? static_cast<int>(route->duration_ms()) : -1));
        if (!route || std::ranges::count(own, client::position_of(route->legs(0).start())) > 0) continue;
        ++at_stop;
        // A trip may be unable to go on from there, and then makes the stop later or elsewhere.
        const Positions start{client::position_of(route->legs(0).start())};
        ASSERT_TRUE(route->legs(0).duration_ms() == 0 ||
                    formula.ms(start, check::arrivals_at(town.map, end, map::kSnapRule, barriers)) < 0)
            << "trial " << trial << "\n"
            << route->ShortDebugString();
      }
    }
  });
  EXPECT_GT(at_stop, 500);
}

TEST(Pairs, AMatrixListsAnEndOfEachPairThatPassesAShutWay) {
  int passing = 0, open = 0, open_but_listed = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    const map::RulesClock clock = [](RegionId) { return map::RulesTime{TroubledTown::kMondayMs}; };
    // The roads of one region stand for those that a node lacks, and make passages of the turns near them.
    const RegionId lacking = town.random.chance(0.3) ? RegionId{0} : RegionId{};
    const ShutPlaces shut{town.map, closures.conditions().barriers, clock,
                          [&](RegionId region) { return region != lacking; }};
    v1::MatrixRequest request;
    for (int point = 0; point < 10; ++point) {
      *request.add_sources() = town.any_point();
      *request.add_targets() = town.any_point();
    }
    *request.mutable_sources(0)->add_via() = town.any_point();
    MatrixJob job{closures.costs(), request};
    overlay::Search search;
    ASSERT_TRUE(job.solve_here(closures.costs(), search));
    v1::MatrixResponse reply = value_or_fail(job.reply());
    job.list_by_shut_ways(shut, reply);
    for (int pair = 0; pair < 100; ++pair) {
      std::vector points{request.sources(pair / 10), request.targets(pair % 10)};
      if (pair < 10) points.insert(points.begin() + 1, request.sources(0).via(0));
      points.front().clear_via();
      const Result<v1::RouteResponse> route = closures.route(points, 0, true);
      if (!route) continue;
      const std::vector<SegmentId> path = closures::all_on_map(town.map, route->segments());
      if (std::ranges::count(path, lacking, [&](SegmentId id) { return town.map.region_of(id); }) > 0) continue;
      const bool is_listed = std::ranges::any_of(reply.by_shut_ways(), [&](const v1::Unplaced& point) {
        return std::cmp_equal(point.index(), point.side() == "source" ? pair / 10 : pair % 10);
      });
      const bool passes = !map::shut_ways_on(town.map, path, clock).empty();
      ASSERT_TRUE(is_listed || !passes) << "pair " << pair;
      ++(passes ? passing : open);
      open_but_listed += is_listed && !passes ? 1 : 0;
    }
  });
  EXPECT_GT(passing, 500);
  EXPECT_LT(open_but_listed, open / 2);
  fmt::print("{} pairs pass a shut way. Of the other {}, {} are listed too.\n", passing, open, open_but_listed);
}

// A driver who is too fast to be at a stop gets no allowance, and so gives the time to compare with.
TEST(Pairs, TheAllowancePastAStopCostsNoTripMoreThanTheWayFromThatStop) {
  int faster = 0, slower = 0;
  for_each_town([&](TroubledTown& town) {
    Closures closures = town.at(TroubledTown::kMondayMs);
    Formula formula{closures};
    for (int trial = 0; trial < 60; ++trial) {
      const map::Position place = town.any_position();
      const uint64_t length_cm = std::max<uint32_t>(town.map.segment(place.segment).length_cm, 1);
      const auto further = [&](map::Position from) {
        const uint64_t offset = from.offset + 65535 * town.random.below(2000) / length_cm;
        return map::Position{from.segment, static_cast<uint16_t>(std::min<uint64_t>(offset, 65535))};
      };
      // Half of the stops lie in the mouth of their street.
      const map::Position at = trial % 2 == 0 ? place : further({place.segment, 0});
      const v1::Point stop = point_on(town.map, at, false);
      v1::Point driver = point_on(town.map, further(at), town.random.chance(0.5));
      v1::MatrixRequest request = pair_of(driver, town.any_point());
      *request.mutable_sources(0)->add_via() = stop;
      const v1::MatrixResponse allowed = closures.matrix(request);
      request.mutable_sources(0)->set_speed(10);
      const v1::MatrixResponse strict = closures.matrix(request);
      if (strict.durations_ms(0) < 0) continue;
      ASSERT_GE(allowed.durations_ms(0), 0) << "trial " << trial;
      // A trip that makes its stop where it was asked for wins, however slow.
      if (allowed.moved_size() < strict.moved_size()) continue;
      // A stop on a later pass lets a car drive through a private road. A driver who has made it has no business there.
      v1::Point passing = driver;
      passing.set_speed(10);
      const v1::Position made =
          value_or_fail(closures.route({passing, stop, request.targets(0)}, 0, true)).legs(0).end();
      if (const SegmentId id{made.segment()};
          !town.map.segments().contains(id) || town.map.segment(id).has(map::Segment::kZoneCopy))
        continue;
      const map::MapBarriers& barriers = closures.conditions().barriers;
      const Positions starts = check::departures_for(town.map, driver, stop, map::kSnapRule, barriers);
      int64_t way_ms = 0;
      for (const map::Position own : check::departures_at(town.map, driver, map::kSnapRule, barriers)) {
        const int64_t ms = formula.ms(starts, {own});
        ASSERT_GE(ms, 0) << "trial " << trial;
        way_ms = std::max(way_ms, ms);
      }
      ASSERT_LE(allowed.durations_ms(0), strict.durations_ms(0) + way_ms) << "trial " << trial;
      faster += allowed.durations_ms(0) < strict.durations_ms(0) ? 1 : 0;
      slower += allowed.durations_ms(0) > strict.durations_ms(0) ? 1 : 0;
    }
  });
  EXPECT_GT(faster, 100);
  test::expect_known_bug("allowance-past-stop-adds-way-from-stop", slower == 0);
}

// The roads are 100 m long and one-way, so a driver who has to go back takes 40 s.
class JustPast : public testing::Test {
 protected:
  v1::Point at(std::string_view road, double metres, bool with_heading = true) const {
    return point_on(town_.map(), town_.position(road, metres / 100), with_heading);
  }
  int seconds_by(const v1::Point& stop, v1::Point driver, const map::SnapRule& rule = map::kSnapRule) {
    *driver.add_via() = stop;
    const v1::MatrixRequest request = pair_of(driver, at("BC", 50, false));
    MatrixJob job{closures_.costs(), request, rule};
    overlay::Search search;
    EXPECT_TRUE(job.solve_here(closures_.costs(), search));
    return (value_or_fail(job.reply()).durations_ms(0) + 500) / 1000;
  }
  static v1::Point with(v1::Point driver, double speed, double accuracy) {
    driver.set_speed(speed);
    driver.set_accuracy(accuracy);
    return driver;
  }

  const test::Town town_{R"(
    A>B>C
    |   |
    D-E-F)"};
  Closures closures_{town_.map(), {}};
};

TEST_F(JustPast, GoesByTheAccuracyAndTheSpeed) {
  const v1::Point stop = at("AB", 30, false);
  EXPECT_EQ(seconds_by(stop, at("AB", 50)), 12);
  EXPECT_GT(seconds_by(stop, at("AB", 60)), 40);
  EXPECT_GT(seconds_by(stop, with(at("AB", 50), 0, 4)), 40);
  EXPECT_EQ(seconds_by(stop, with(at("AB", 70), 0, 30)), 12);
  EXPECT_GT(seconds_by(stop, with(at("AB", 35), 12, 30)), 40);
  EXPECT_GT(seconds_by(stop, with(at("AB", 35), 0, 6), map::kSixthSnapRule), 40);
}

TEST_F(JustPast, GoesByTheHintWhicheverOfSpeedAndAccuracyComesWithIt) {
  const v1::Point stop = at("AB", 30, false), fix = with(at("AB", 45), 14, 10);
  v1::Point hinted = fix;
  hinted.set_hint(closures_.matrix(pair_of(fix, stop)).source_positions(0).hint());
  hinted.clear_speed();
  EXPECT_GT(seconds_by(stop, fix), 40);
  EXPECT_EQ(seconds_by(stop, hinted), seconds_by(stop, fix));
}

TEST_F(JustPast, HoldsStraightOnOverAJunction) {
  EXPECT_EQ(seconds_by(at("AB", 90, false), at("BC", 10)), 6);
  EXPECT_GT(seconds_by(at("DA", 90, false), at("AB", 10)), 40);
}

TEST(Pairs, ADriverWithNoHeadingJustBeforeAJunctionAndAStopDrivesOn) {
  const test::Town town{R"(
    A-B-C-D
      |
      E)"};
  const auto at = [&](std::string_view road, double share) {
    return point_on(town.map(), town.position(road, share), false);
  };
  v1::Point driver = at("AB", 0.9);
  *driver.add_via() = at("BC", 0.1);
  const Closures open{town.map(), {}};
  const v1::MatrixRequest request = pair_of(driver, at("CD", 0.5));
  const auto time_by = [&](const map::SnapRule& rule) {
    MatrixJob job{open.costs(), request, rule};
    overlay::Search search;
    EXPECT_TRUE(job.solve_here(open.costs(), search));
    return value_or_fail(job.reply()).durations_ms(0);
  };
  EXPECT_EQ(time_by(map::kSnapRule), time_by(map::kSixthSnapRule));
}

TEST_F(JustPast, ShouldHoldForAPickupJustBehindTheDropOff) {
  const int seconds = seconds_by(at("BC", 52, false), at("AB", 50));
  ASSERT_GE(seconds, 10);
  test::expect_known_bug("pickup-behind-drop-off-circles-block", seconds == 10);
}

TEST(Pairs, ATripThroughCloseWaypointsDrivesTheWholeWay) {
  const test::Town town{"A-B-C-D"};
  Closures open{town.map(), {}};
  std::vector<v1::Point> points;
  for (int metres = 10; metres <= 90; metres += 5)
    points.push_back(point_on(town.map(), town.position("BC", metres / 100.0), false));
  // The first leg is left aside, as a driver with no heading may count as just past the first waypoint.
  const v1::RouteResponse direct = value_or_fail(open.route({points[1], points.back()}));
  ASSERT_GT(direct.distance_m(), 70);
  for (const bool goes_straight : {false, true}) {
    const v1::RouteResponse route = value_or_fail(open.route(points, 0, goes_straight));
    EXPECT_NEAR(route.distance_m() - route.legs(0).distance_m(), direct.distance_m(), 1);
    EXPECT_NEAR(route.duration_ms() - route.legs(0).duration_ms(), direct.duration_ms(), 50);
  }
  v1::MatrixRequest there_and_back = pair_of(points.front(), points[13]);
  there_and_back.mutable_sources(0)->mutable_via()->Add(points.rbegin(), points.rbegin() + 3);
  // That is 80 m there and 15 m back.
  there_and_back.set_with_distances(true);
  EXPECT_GT(open.matrix(there_and_back).distances_m(0), 94);
}

TEST(Pairs, ADropOffInALongDeadEndShouldCostOneTurnInTheRoad) {
  const test::Town town{"A-B-------------------C"};
  const auto at = [&](std::string_view road, double share, bool with_heading) {
    return point_on(town.map(), town.position(road, share), with_heading);
  };
  v1::MatrixRequest request = pair_of(at("AB", 0.5, true), at("AB", 0.2, false));
  *request.mutable_sources(0)->add_via() = at("BC", 0.05, false);
  const int ms = Closures{town.map(), {}}.matrix(request).durations_ms(0);
  ASSERT_GT(ms, 20'000);
  test::expect_known_bug("t-clients-via-drives-to-end-of-dead-end", ms < 60'000);
}

// Two snapshots stand for the two slots.
TEST(Pairs, HaveTheirOwnSlotAndPlacesInAnyCall) {
  int placed_otherwise = 0;
  for_each_town([&](TroubledTown& town) {
    std::array slots{town.at(TroubledTown::kMondayMs), town.at(TroubledTown::kTuesdayMs)};
    const TimeSlot later = TimeSlot::at(TroubledTown::kMondayMs);
    const auto ask = [&](v1::MatrixRequest request) {
      request.set_depart_unix_ms(later.start_unix_ms - 20'000);
      request.set_with_positions(true);
      MidTrip<v1::MatrixRequest, v1::MatrixResponse> trip;
      for (std::optional slot = slot_after(request, 0); slot;) {
        v1::MatrixResponse reply = slots[*slot >= later].matrix(request);
        reply.mutable_snapshot()->set_metric(std::to_string(slot->start_unix_ms));
        slot = trip.accept(request, *slot, std::move(reply));
      }
      return value_or_fail(trip.take_answer());
    };
    v1::MatrixRequest request;
    for (int row = 0; row < 8; ++row) *request.add_sources() = town.any_point();
    *request.mutable_sources(0)->add_via() = town.any_point();
    for (int column = 0; column < 4; ++column) *request.add_targets() = town.any_point();
    const v1::MatrixResponse whole = ask(request);
    for (int pair = 0; pair < 32; ++pair) {
      const int row = pair / 4, column = pair % 4;
      const v1::MatrixResponse alone = ask(pair_of(request.sources(row), request.targets(column)));
      const uint32_t metric = whole.metrics().empty() ? 0 : whole.metric_indexes(pair);
      ASSERT_EQ(whole.durations_ms(pair), alone.durations_ms(0)) << "pair " << pair;
      ASSERT_EQ(whole.metrics().empty() ? whole.snapshot().metric() : whole.metrics(metric), alone.snapshot().metric());
      const auto used = [&](const v1::Placement& placement) {
        for (const v1::Placement& other : placement.others()) {
          if (std::count(other.metric_indexes().begin(), other.metric_indexes().end(), metric) == 0) continue;
          ++placed_otherwise;
          return positions_in(other);
        }
        return positions_in(placement);
      };
      ASSERT_EQ(used(whole.source_positions(row)), positions_in(alone.source_positions(0)));
      ASSERT_EQ(used(whole.target_positions(column)), positions_in(alone.target_positions(0)));
      for (v1::Moved moved : alone.moved()) {
        moved.set_index(moved.side() == "source" ? row : column);
        const auto is_it = [&](const v1::Moved& one) { return one.DebugString() == moved.DebugString(); };
        ASSERT_EQ(std::count_if(whole.moved().begin(), whole.moved().end(), is_it), 1);
      }
    }
  });
  EXPECT_GT(placed_otherwise, 20);
}

}  // namespace
}  // namespace kestrel::query
