#include <set>

#include "base/random.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

class TwoWays : public testing::Test {
 protected:
  // The way by G and H takes 80 s, and so does that by E and F. The way by I and J takes 140 s.
  const test::Town town{R"(
      E-------F
      |       |
    A-B       C-D
      |       |
      G-------H
      |       |
      |       |
      |       |
      |       |
      |       |
      I-------J)"};
  const std::vector<v1::Point> ends{point_on(town.map(), town.position("AB", 0), true),
                                    point_on(town.map(), town.position("CD", 1), true)};
};

TEST_F(TwoWays, AnEquallyFastOneIsAnAlternativeAndAFarSlowerOneIsNot) {
  const v1::RouteResponse route = *Closures{town.map(), {}}.route(ends, 3);
  ASSERT_EQ(route.alternatives_size(), 1);
  EXPECT_NEAR(route.alternatives(0).duration_ms(), 80'000, 100);
  EXPECT_NE(route.alternatives(0).polyline(), route.polyline());
}

TEST_F(TwoWays, AClosedOneIsNoAlternative) {
  EXPECT_EQ(Closures(town.map(), {town.segment("EF")}).route(ends, 3)->alternatives_size(), 0);
}

TEST_F(TwoWays, VerifyCatchesAnAlternativeWithAWrongTime) {
  Closures open{town.map(), {}};
  sim::pb::RecordLine call;
  call.mutable_route()->mutable_request()->mutable_points()->Add(ends.begin(), ends.end());
  v1::RouteResponse& other = *(*call.mutable_route()->mutable_answer() = *open.route(ends, 1)).mutable_alternatives(0);
  other.set_duration_ms(other.duration_ms() + 1);
  other.mutable_legs(0)->set_duration_ms(other.duration_ms());
  const check::Arrivals arrivals{town.map()};
  check::Dijkstra dijkstra{arrivals};
  EXPECT_FALSE(check::check_answer(town.map(), open.conditions(), dijkstra, call));
}

// The time of the shortest stretch that is not the fastest way between its ends.
int64_t shortest_detour_ms(const Closures& town, const v1::RouteResponse& route, check::Dijkstra& dijkstra) {
  const map::Map& map = town.conditions().map;
  const std::vector<SegmentId> segments = closures::all_on_map(map, route.segments());
  int64_t shortest_ms = INT64_MAX;
  for (size_t first = 1; first < segments.size(); ++first) {
    int64_t time_ms = 0;
    for (size_t last = first + 1; last < segments.size() && 4 * time_ms < route.duration_ms(); ++last) {
      time_ms += town.conditions().weight(segments[last - 1]).ms() +
                 *map::turn_cost_ms(map, segments[last - 1], segments[last]);
      if (dijkstra.time_ms(town.conditions(), {{segments[first], 0}}, {{segments[last], 0}}) < time_ms)
        shortest_ms = std::min(shortest_ms, time_ms);
    }
  }
  return shortest_ms;
}

TEST(Alternatives, AreExactFastDifferentAndFreeOfDetours) {
  map::RoadNetwork network = test::grid_network(40, 40);
  Random random{1};
  for (map::Segment& segment : network.segments) segment.free_flow = map::Speed::from_kmh(random.uniform(10, 60));
  const map::Map map = test::make_map(network, {.region_segments = 2000});
  Closures town{map, {}};
  const check::Arrivals arrivals{map};
  check::Dijkstra dijkstra{arrivals};
  const auto anywhere = [&] { return point_on(map, {SegmentId{random.below(map.segments().size())}, 0}, false); };
  int with_one = 0;
  for (int call = 0; call < 100; ++call) {
    const v1::RouteResponse route = *town.route({anywhere(), anywhere()}, 3);
    with_one += int{!route.alternatives().empty()};
    std::vector<const v1::RouteResponse*> before{&route};
    for (const v1::RouteResponse& other : route.alternatives()) {
      EXPECT_GE(other.duration_ms(), before.back()->duration_ms());
      EXPECT_LE(other.duration_ms(), 1.3 * route.duration_ms());
      EXPECT_GE(shortest_detour_ms(town, other, dijkstra), route.duration_ms() / 4);
      const std::set<uint32_t> whole{other.segments().begin() + 1, other.segments().end() - 1};
      for (const v1::RouteResponse* earlier : before) {
        const auto shared = std::ranges::count_if(earlier->segments(), [&](uint32_t id) { return whole.contains(id); });
        EXPECT_LE(99 * shared, 0.7 * std::min(earlier->distance_m(), other.distance_m()));
      }
      before.push_back(&other);
    }
  }
  EXPECT_GE(with_one, 80);
}

TEST(Alternatives, AreExactAmongClosuresAndCopies) {
  int found = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.segment(id).road.value}.chance(0.05)) closed.push_back(id);
    }
    Closures town{map, closed};
    const auto anywhere = [&] {
      return point_on(map, {SegmentId{random.below(map.segments().size())}, 9000}, random.chance(0.5));
    };
    for (int call = 0; call < 100; ++call)
      found += town.route({anywhere(), anywhere()}, 3).value_or(v1::RouteResponse{}).alternatives_size();
  }
  EXPECT_GT(found, 500);
}

}  // namespace
}  // namespace kestrel::query
