// The legs of a tour against those of the plain route through the same points. The checker starts a tour's legs by the
// product's own start_after_stop, so only this twin, which never calls it, can find a fault there.
#include <gtest/gtest.h>

#include "base/random.h"
#include "client/points.h"
#include "query/closures.h"
#include "query/staging/shelf.h"
#include "query/tour/leg_calls.h"
#include "snapshot/format.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

// Gives the legs that a tour with a dwell at each stop asks its node for, up to the first that has no route.
std::vector<v1::Leg> legs_with_dwells(const Staged& staged, const std::vector<v1::Point>& points, bool goes_straight) {
  overlay::Search search;
  std::vector<v1::Leg> legs;
  for (size_t to = 1; to < points.size(); ++to) {
    FastestLeg call;
    *call.route.add_points() = points[to - 1];
    *call.route.add_points() = points[to];
    RouteJob::set_goes_on(call.route, to + 1 < points.size());
    call.route.set_with_positions(true);
    call.route.set_continue_straight(goes_straight);
    if (!legs.empty()) call.arrived = client::position_of(legs.back().end());
    RouteJob job = job_for(staged, call);
    EXPECT_TRUE(job.solve_here(staged.costs, search));
    const Result<v1::RouteResponse> route = job.reply();
    if (!route) break;
    legs.push_back(route->legs(0));
  }
  return legs;
}

bool end_alike(const v1::Leg& a, const v1::Leg& b) {
  return client::position_of(a.end()) == client::position_of(b.end());
}

bool is_placed_alike_as_start(const overlay::Costs& costs, const v1::Point& stop) {
  v1::RouteRequest request;
  *request.add_points() = *request.add_points() = stop;
  const Snapped snapped = Placer{costs, map::kSnapRule}.snap_all(request);
  return std::ranges::equal(snapped.snaps[0].positions(), snapped.snaps[1].positions());
}

// A tour arrives at each stop in the fastest way, while the plain route may arrive in a slower one for the sake of its
// next leg. So a leg is compared if both have arrived alike before it. It must then be no slower than the plain
// route's, and just as fast if it ends alike or is the last.
TEST(TourLegs, EqualThoseOfThePlainRouteAfterTheSameArrival) {
  const auto newest = std::make_shared<snapshot::Snapshot>();
  newest->manifest.set_version(snapshot::manifest_version(3));
  int equal = 0;
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    const map::Map map = test::random_map(seed, 60);
    if (map.segments().empty()) continue;
    Closures closures{map, {}};
    const Staged staged{.snapshot = newest, .costs = closures.costs()};
    Random random{seed};
    for (int tour = 0; tour < 40; ++tour) {
      SCOPED_TRACE(fmt::format("seed {}, tour {}", seed, tour));
      std::vector<v1::Point> points(3 + random.below(2));
      for (v1::Point& point : points) {
        // Most lie at junctions, as that is where a stop could dodge a ban.
        const auto offset = static_cast<uint16_t>(random.chance(0.6) ? 0 : random.below(65536));
        point = point_on(map, {SegmentId{random.below(map.segments().size())}, offset}, random.chance(0.2));
      }
      const bool goes_straight = random.chance(0.25);
      const Result<v1::RouteResponse> plain = closures.route(points, 0, goes_straight);
      if (!plain) continue;
      const std::vector<v1::Leg> legs = legs_with_dwells(staged, points, goes_straight);
      for (int leg = 0; leg < plain->legs_size() && leg <= std::ssize(legs); ++leg) {
        if (leg > 0 && !end_alike(legs[leg - 1], plain->legs(leg - 1))) continue;
        // The exception is an open bug, journal/bugs/tour-leaves-stop-as-a-start.md. Such a stop may have fewer ways
        // on than a waypoint, but must have no more. With a heading, it may have either.
        const bool must_equal = leg == 0 || goes_straight || is_placed_alike_as_start(staged.costs, points[leg]);
        if (!must_equal && (points[leg].has_heading() || leg == std::ssize(legs))) continue;
        ASSERT_LT(leg, std::ssize(legs)) << "the tour has no route";
        const uint32_t own_ms = legs[leg].duration_ms(), plain_ms = plain->legs(leg).duration_ms();
        if (must_equal) ASSERT_LE(own_ms, plain_ms) << "leg " << leg;
        if (leg + 1 < plain->legs_size() && !end_alike(legs[leg], plain->legs(leg))) continue;
        ASSERT_GE(own_ms, plain_ms) << "leg " << leg;
        equal += must_equal && leg > 0 ? 1 : 0;
      }
    }
  }
  fmt::print("{} legs after a stop were equal\n", equal);
  EXPECT_GT(equal, 1000);
}

}  // namespace
}  // namespace kestrel::query
