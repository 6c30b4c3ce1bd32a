// A source's `via`. Its twin is a route through the same points, which the checker recomputes with Dijkstra's search.
#include <gmock/gmock.h>

#include "base/random.h"
#include "query/closures.h"
#include "query/limits.h"
#include "support/maps.h"
#include "support/town.h"

namespace kestrel::query {
namespace {

using testing::HasSubstr;

TEST(Via, ARowEqualsTheRoutesThroughItsPointsWhateverIsClosed) {
  int compared = 0;
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(0.04 * (seed % 4))) closed.push_back(id);
    }
    Closures closures{map, closed};
    if (seed % 3 == 0) closures.add_labels();
    const auto any_point = [&] {
      const auto offset = static_cast<uint16_t>(random.chance(0.2) ? 0 : random.below(65536));
      return point_on(map, {SegmentId{random.below(map.segments().size())}, offset}, random.chance(0.3));
    };
    v1::MatrixRequest request;
    request.set_with_distances(true);
    for (int row = 0; row < 8; ++row) {
      v1::Point& source = *request.add_sources() = any_point();
      for (size_t left = random.below(5); left > 0; --left) *source.add_via() = any_point();
    }
    for (size_t left = 1 + random.below(3); left > 0; --left) *request.add_targets() = any_point();
    const v1::MatrixResponse times = closures.matrix(request);
    ASSERT_EQ(times.durations_ms_size(), 8 * request.targets_size());
    for (int pair = 0; pair < times.durations_ms_size(); ++pair) {
      const v1::Point& source = request.sources(pair / request.targets_size());
      std::vector<v1::Point> points{source};
      points.front().clear_via();
      points.insert(points.end(), source.via().begin(), source.via().end());
      points.push_back(request.targets(pair % request.targets_size()));
      const Result<v1::RouteResponse> route = closures.route(points, 0, true);
      ASSERT_EQ(times.durations_ms(pair), route ? static_cast<int>(route->duration_ms()) : -1) << "pair " << pair;
      ASSERT_EQ(times.distances_m(pair), route ? route->distance_m() : -1) << "pair " << pair;
      compared += route && !source.via().empty() ? 1 : 0;
    }
  }
  EXPECT_GT(compared, 200);
}

// One drop-off and one pickup take the short cut of Search::best_stop. With the pickup named twice they do not.
TEST(Via, ARowIsTheSameForOnePickupAsAmongSeveral) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, map.original_of(id).value}.chance(0.03 * (seed % 3))) closed.push_back(id);
    }
    Closures closures{map, closed};
    if (seed % 5 != 0) closures.add_labels();
    const auto any_point = [&] {
      const auto offset = static_cast<uint16_t>(random.chance(0.4) ? 0 : random.below(65536));
      return point_on(map, {SegmentId{random.below(map.segments().size())}, offset}, random.chance(0.3));
    };
    v1::MatrixRequest request;
    request.set_with_distances(seed % 4 != 0);
    for (int row = 0; row < 30; ++row) {
      v1::Point& source = *request.add_sources() = any_point();
      if (row % 5 != 0) *source.add_via() = any_point();
    }
    *request.add_targets() = any_point();
    const v1::MatrixResponse one = closures.matrix(request);
    *request.add_targets() = request.targets(0);
    const v1::MatrixResponse two = closures.matrix(request);
    for (int row = 0; row < one.durations_ms_size(); ++row) ASSERT_EQ(one.durations_ms(row), two.durations_ms(2 * row));
    for (int row = 0; row < one.distances_m_size(); ++row) ASSERT_EQ(one.distances_m(row), two.distances_m(2 * row));
    const auto of_via = [](const v1::MatrixResponse& reply) {
      std::string text;
      for (const v1::Moved& point : reply.moved()) text += point.has_via() ? point.DebugString() : "";
      for (const v1::OffRoad& point : reply.off_road()) text += point.has_via() ? point.DebugString() : "";
      for (const v1::Unplaced& point : reply.unreachable()) text += point.side() == "source" ? point.DebugString() : "";
      return text;
    };
    ASSERT_EQ(of_via(one), of_via(two));
  }
}

// Every road takes 10 s.
class FinishingDriver : public testing::Test {
 protected:
  v1::Point at(std::string_view name, bool with_heading = false) const {
    return point_on(town.map(), town.position(name, 0.5), with_heading);
  }
  v1::MatrixRequest by_way_of(const v1::Point& via) const {
    v1::MatrixRequest request;
    *request.add_sources() = *request.add_sources() = at("AB", true);
    *request.mutable_sources(1)->add_via() = via;
    *request.add_targets() = at("BC");
    return request;
  }

  test::Town town{"A-B-C-D-E"};
};

TEST_F(FinishingDriver, DrivesOnPastItsDropOffAndStaysThere) {
  v1::MatrixRequest request = by_way_of(at("CD"));
  const int driving_ms = Closures{town.map(), {}}.matrix(request).durations_ms(1);
  EXPECT_GE(driving_ms, 39'900);
  request.mutable_sources(1)->mutable_via(0)->set_dwell_ms(60'000);
  const v1::MatrixResponse reply = Closures{town.map(), {}}.matrix(request);
  EXPECT_NEAR(reply.durations_ms(0), 10'000, 100);
  EXPECT_EQ(reply.durations_ms(1), driving_ms + 60'000);
}

TEST_F(FinishingDriver, WithADropOffThatIsOffTheMapCostsOnlyItsOwnRow) {
  v1::Point nowhere;
  nowhere.set_lon(500);
  const v1::MatrixResponse reply = Closures{town.map(), {}}.matrix(by_way_of(nowhere));
  EXPECT_GT(reply.durations_ms(0), 0);
  EXPECT_EQ(reply.durations_ms(1), -1);
  ASSERT_EQ(reply.unplaced_size(), 1);
  EXPECT_EQ(reply.unplaced(0).index(), 1);
  EXPECT_THAT(reply.unplaced(0).reason(), HasSubstr("via[0]: lon 500"));
}

TEST_F(FinishingDriver, IsToldThatAClosureHasMovedItsDropOff) {
  const v1::MatrixResponse reply =
      Closures{town.map(), {town.segment("DE"), town.segment("ED")}}.matrix(by_way_of(at("DE")));
  ASSERT_EQ(reply.moved_size(), 1);
  EXPECT_EQ(reply.moved(0).index(), 1);
  EXPECT_TRUE(reply.moved(0).has_via());
}

TEST_F(FinishingDriver, MustKeepToTheLimits) {
  const auto problem = [&](const auto& change) {
    v1::MatrixRequest request = by_way_of(at("CD"));
    change(*request.mutable_sources(1), *request.mutable_targets(0));
    const Result<> checked = check_request(request);
    return checked ? "" : checked.error().message;
  };
  using Point = v1::Point&;
  EXPECT_EQ(problem([](Point source, Point) { source.mutable_via(0)->set_dwell_ms(kMaxDwellMs); }), "");
  EXPECT_THAT(problem([](Point source, Point) { source.mutable_via(0)->set_dwell_ms(kMaxDwellMs + 1); }),
              HasSubstr("exceeds a day"));
  EXPECT_THAT(problem([](Point source, Point) { source.mutable_via(0)->add_via(); }), HasSubstr("sources[1].via"));
  EXPECT_THAT(problem([](Point source, Point) { source.set_dwell_ms(1); }), HasSubstr("dwellMs"));
  EXPECT_THAT(problem([](Point, Point target) { target.add_via(); }), HasSubstr("targets: only a source"));
  EXPECT_THAT(problem([](Point source, Point) {
                for (int more = 0; more < kMaxViaOfSource; ++more) source.add_via();
              }),
              HasSubstr("has 5 points"));
}

}  // namespace
}  // namespace kestrel::query
