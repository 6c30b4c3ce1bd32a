// What a point's trail and accuracy do to Matrix, Route and Navigate.
#include <future>

#include "client/fixes.h"
#include "match/drawn_drives.h"
#include "overlay/all_costs.h"
#include "query/matrix/matrix_job.h"
#include "query/navigate/navigate_job.h"
#include "support/known_bug.h"
#include "support/maps.h"
#include "tools/check/placing.h"

namespace kestrel::query {
namespace {

v1::Point point_of(std::span<const match::Fix> fixes) {
  v1::Point point;
  client::write_fix(fixes.back(), point);
  for (const match::Fix& fix : fixes.first(fixes.size() - 1)) client::write_fix(fix, *point.add_trail());
  return point;
}

v1::Point alone(v1::Point point) {
  point.clear_trail();
  return point;
}

// Columns are 100 m apart and rows 15 m, so the street from F to E runs 30 m beside the one from B to C.
class Trails : public testing::Test {
 protected:
  template <Job J>
  typename J::Response ask(const typename J::Request& request) {
    J job{costs_, request};
    EXPECT_TRUE(job.solve_here(costs_, search_));
    return value_or_fail(job.reply());
  }
  v1::Point at(char mark) const { return point_of(std::array{match::Fix{0, town_.place(mark)}}); }
  v1::Point driver() const { return point_of(car_.fixes); }
  v1::MatrixResponse matrix(const v1::Point& from, char to) {
    v1::MatrixRequest call;
    *call.add_sources() = from;
    *call.add_targets() = at(to);
    call.set_with_positions(true);
    return ask<MatrixJob>(call);
  }
  double seconds(const v1::Point& from, char to) { return matrix(from, to).durations_ms(0) / 1000.0; }
  v1::Remainder navigate(std::initializer_list<const char*> route, char to, const v1::Point& from) {
    v1::NavigateRequest call;
    for (const char* name : route) call.add_segments(town_.segment(name).value);
    *call.mutable_position() = from;
    *call.mutable_destination() = at(to);
    call.set_map(town_.map().id());
    return ask<NavigateJob>(call).current();
  }
  // The error grows over the last four fixes.
  void drift(Metres by) {
    for (double share = 0; match::Fix & fix : std::span{car_.fixes}.last(4)) {
      share += 0.25;
      test::shift(fix, {by.east * share, by.north * share});
    }
    for (match::Fix& fix : car_.fixes) fix.accuracy_m = 22;
  }

  const test::Town town_{R"(
    A-1-B----->C-2-D
        |      |
        | E<-3-F
        | |
        | |
        | |
        | |
        | |
        | |
        | |
        G-H)",
                         {.column_m = 100, .row_m = 15}};
  const overlay::Costs costs_ = test::all_costs(town_.map(), test::free_flow_weights(town_.map()));
  overlay::Search search_;
  test::Drive car_{town_, 0};
};

TEST_F(Trails, ATrailShowsThatADriverWithNoHeadingHasPassedThePickup) {
  car_.along("AB", 0, 0.7);
  EXPECT_NEAR(seconds(alone(driver()), '1'), 8, 1);
  EXPECT_NEAR(seconds(driver(), '1'), 12 + 20 + 20, 1);
}

TEST_F(Trails, ACarThatHasWaitedForMinutesFacesAsItCame) {
  car_.along("AB", 0, 0.7).stand(200);
  EXPECT_NEAR(seconds(driver(), '1'), 12 + 20 + 20, 1);
}

TEST_F(Trails, ATrailKeepsADriverOffANearerStreet) {
  car_.along("BC", 0, 0.6);
  drift({0, -22});
  EXPECT_GT(seconds(alone(driver()), '2'), 100);
  EXPECT_NEAR(seconds(driver(), '2'), 48, 2);
}

TEST_F(Trails, ADriverJustPastAJunctionCannotTurnThere) {
  car_.along("AB").along("BC", 0, 0.4 / 7);
  for (match::Fix& fix : car_.fixes) test::shift(fix, {-35, 0});
  EXPECT_THAT(check::departures_at(town_.map(), driver()),
              testing::ElementsAre(testing::Field(&map::Position::segment, town_.segment("BC"))));
}

TEST_F(Trails, ACarThatHasNotMovedFacesEitherWayOrAsItsHeadingSays) {
  car_.add({town_.place('1')});
  car_.stand(40);
  EXPECT_NEAR(seconds(driver(), 'A'), 20, 1);
  EXPECT_NEAR(seconds(driver(), 'B'), 20, 1);
  car_.fixes.back().heading = 270;
  EXPECT_NEAR(seconds(driver(), 'A'), 20, 1);
  EXPECT_GT(seconds(driver(), 'B'), 60);
}

TEST_F(Trails, RouteTheCheckerAndAHintPlaceATrailAsMatrixDoes) {
  car_.along("AB", 0, 0.7);
  const v1::MatrixResponse reply = matrix(driver(), '1');
  v1::RouteRequest route;
  *route.add_points() = driver();
  *route.add_points() = at('1');
  EXPECT_EQ(ask<RouteJob>(route).duration_ms(), reply.durations_ms(0));
  EXPECT_THAT(check::departures_at(town_.map(), driver()),
              testing::ElementsAre(client::position_of(reply.source_positions(0).positions(0))));
  v1::Point hinted = alone(driver());
  hinted.set_hint(reply.source_positions(0).hint());
  EXPECT_EQ(matrix(hinted, '1').durations_ms(0), reply.durations_ms(0));
}

TEST_F(Trails, NonsenseInATrailIsLeftOutAndThePointNeedsNoTime) {
  car_.along("AB", 0, 0.7);
  v1::Point odd = driver();
  odd.mutable_trail(0)->set_unix_ms(INT64_MAX);
  odd.mutable_trail(1)->set_lat(NAN);
  odd.mutable_trail(3)->set_unix_ms(INT64_MIN);
  odd.mutable_trail(4)->set_speed(INFINITY);
  odd.mutable_trail(5)->set_accuracy(NAN);
  odd.clear_unix_ms();
  EXPECT_NEAR(seconds(odd, '1'), seconds(driver(), '1'), 1);
}

TEST_F(Trails, ATrailCountsWithNoTimesOrWithTimesInOtherUnits) {
  car_.along("AB", 0, 0.7);
  const int64_t first_ms = car_.fixes.front().unix_ms;
  const std::vector<std::function<int64_t(int64_t)>> clocks{
      [](int64_t) { return 0; }, [](int64_t ms) { return ms / 1000; }, [](int64_t ms) { return ms * 1000; },
      [](int64_t ms) { return ms * 1'000'000; }, [&](int64_t ms) { return (ms - first_ms) / 1000; }};
  for (const auto& clock : clocks) {
    v1::Point odd = driver();
    for (v1::Fix& fix : *odd.mutable_trail()) fix.set_unix_ms(clock(fix.unix_ms()));
    EXPECT_NEAR(seconds(odd, '1'), seconds(driver(), '1'), 1) << clock(first_ms + 4000);
    odd.set_unix_ms(clock(odd.unix_ms()));
    EXPECT_NEAR(seconds(odd, '1'), seconds(driver(), '1'), 1) << clock(first_ms + 4000);
  }
}

TEST_F(Trails, AnOldTrailCountsForNothing) {
  car_.along("AB", 0, 0.7).fixes.back().unix_ms += 600'000;
  EXPECT_EQ(seconds(driver(), '1'), seconds(alone(driver()), '1'));
}

TEST_F(Trails, NavigateKeepsADriverWithPoorFixesOnTheRoute) {
  car_.along("AB").along("BC", 0, 0.5);
  drift({0, -50});
  v1::Point bare = alone(driver());
  EXPECT_NEAR(navigate({"AB", "BC", "CD"}, '2', driver()).distance_m(), 550, 15);
  EXPECT_NEAR(navigate({"AB", "BC", "CD"}, '2', bare).distance_m(), 550, 15);
  bare.clear_accuracy();
  EXPECT_EQ(navigate({"AB", "BC", "CD"}, '2', bare).problem(), "off_route");
}

TEST_F(Trails, NavigateNoticesAWrongTurnByTheSecondFix) {
  car_.along("AB").along("BG", 0, 0.5);
  drift({});
  EXPECT_EQ(navigate({"AB", "BC", "CD"}, '2', driver()).problem(), "off_route");
}

TEST_F(Trails, NavigateTellsArrivingFromAnEarlierPartBesideItByTheTrail) {
  car_.along("BC", 0, 4.8 / 7);
  drift({0, -15});
  const v1::Point on_the_way = driver();
  car_.along("BC", 4.8 / 7).along("CF").along("FE", 0, 0.44);
  drift({0, 15});
  ASSERT_LT(distance_m(client::place_of(on_the_way), client::place_of(driver())), 1);
  EXPECT_NEAR(navigate({"BC", "CF", "FE"}, '3', on_the_way).distance_m(), 450, 15);
  const v1::Remainder left = navigate({"BC", "CF", "FE"}, '3', driver());
  EXPECT_EQ(left.problem(), "");
  EXPECT_EQ(left.distance_m(), 0);
}

TEST_F(Trails, NavigateTakesADriverJustPastTheDestinationForArrivedWithNoTrail) {
  car_.along("BC").along("CF").along("FE", 0, 0.44);
  EXPECT_EQ(navigate({"BC", "CF", "FE"}, '3', alone(driver())).distance_m(), 0);
  drift({0, 15});
  EXPECT_TRUE(navigate({"BC", "CF", "FE"}, '3', alone(driver())).ambiguous());
  test::expect_known_bug("exact-navigate-misses-arrival",
                         navigate({"BC", "CF", "FE"}, '3', alone(driver())).distance_m() < 40);
}

TEST(RandomTrails, SpeedsOfZeroPlaceLikeNoneFromVersionSixOn) {
  int moved_by_version_five = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    for (int driver = 0; driver < 50; ++driver) {
      std::vector<match::Fix> fixes{{1, map.junction(JunctionId{random.below(map.junctions().size())})}};
      for (const size_t count = 2 + random.below(14); fixes.size() < count;) {
        const Metres step{30 * random.normal(), 30 * random.normal()};
        fixes.push_back({fixes.back().unix_ms + 4000, Plane{fixes.back().place}.to_coordinate(step),
                         static_cast<float>(random.uniform(-360, 360))});
      }
      const auto placed_by = [&](const map::SnapRule& rule) {
        const v1::Point point = point_of(fixes);
        map::Pin pin = client::pin_of(point);
        pin.rule = &rule;
        client::follow_trail(map, point, pin);
        return std::pair{pin.road, pin.heading};
      };
      const auto with_none = placed_by(map::kSnapRule), old_with_none = placed_by(map::kFifthSnapRule);
      for (match::Fix& fix : fixes) fix.speed_m_s = 0;
      ASSERT_TRUE(placed_by(map::kSnapRule) == with_none) << seed;
      moved_by_version_five += placed_by(map::kFifthSnapRule) == old_with_none ? 0 : 1;
    }
  }
  EXPECT_GT(moved_by_version_five, 100);
}

TEST(RandomTrails, WhatAThreadHasPlacedBeforeChangesNothing) {
  size_t places = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    for (int driver = 0; driver < 50; ++driver) {
      std::vector<match::Fix> fixes{{1, map.junction(JunctionId{random.below(map.junctions().size())})}};
      while (fixes.size() < 8) {
        const Metres step{30 * random.normal(), 30 * random.normal()};
        fixes.push_back({.unix_ms = fixes.back().unix_ms + 8000,
                         .place = Plane{fixes.back().place}.to_coordinate(step),
                         .accuracy_m = 45});
      }
      const std::vector<match::Whereabouts> here = match::follow_trail(map, fixes);
      const auto fresh = std::async(std::launch::async, [&] { return match::follow_trail(map, fixes); }).get();
      ASSERT_TRUE(std::ranges::equal(here, fresh, {}, &match::Whereabouts::position, &match::Whereabouts::position))
          << seed;
      places += here.size();
    }
  }
  EXPECT_GT(places, 1000);
}

}  // namespace
}  // namespace kestrel::query
