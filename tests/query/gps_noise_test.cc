// A GPS error must neither change a time by much nor change a driver's route. Runs on real maps, whose junctions are
// far nastier than any that are drawn or generated.
#include <gtest/gtest.h>

#include "base/random.h"
#include "import/read_osm.h"
#include "map/geometry.h"
#include "query/navigate/navigate_job.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::query {
namespace {

constexpr int kJunctions = 10'000;
constexpr int kPartners = 4;
constexpr double kMostMovedM = 3;
// With fewer, the error of the sample is a third of the limit, and any change of the map's numbering can fail the test.
constexpr int kManyJunctions = 300'000;
constexpr int64_t kLargeChangeMs = 30'000;
constexpr double kMostLargeChanges = 0.001;

// Standard deviations.
constexpr double kFixErrorM = 4;
constexpr double kHeadingErrorDegrees = 10;

struct Advice {
  int calls = 0;
  std::vector<std::string> changes;
};

overlay::Costs free_flow_costs(const map::Map& map) {
  overlay::Costs costs;
  overlay::Borders borders;
  for (const RegionId region : map.regions()) {
    std::vector<map::Speed> speeds;
    for (const SegmentId id : map.region(region).segments) speeds.push_back(map.segment(id).free_flow);
    const auto held =
        customize(std::make_shared<const overlay::RegionLayout>(map, region), std::span<const map::Speed>{speeds});
    costs.regions.add(held);
    borders.add(std::make_shared<const overlay::BorderCosts>(border_costs(*held)));
  }
  costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
  return costs;
}

class GpsNoise : public testing::TestWithParam<const char*> {
 protected:
  void SetUp() override {
    const auto file = test::real_data(fmt::format("maps/{}.osm.pbf", GetParam()));
    if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
    map_ = test::make_map(import::read_osm(*file).network);
    costs_ = free_flow_costs(map_);
  }

  // The share of times that change by much, to or from random places, when a point on a junction is moved.
  double share_changed(const map::SnapRule& rule, bool with_heading, bool as_source, int junctions = kJunctions) {
    int changed = 0;
    for (int trial = 0; trial < junctions; ++trial) {
      const map::Pose pose = map::pose_at(map_, {random_segment(), random_.chance(0.5) ? uint16_t{0} : kEnd});
      map::Pin exact{.place = pose.place, .rule = &rule};
      if (with_heading) exact.heading = pose.heading;
      if (as_source) exact.starts_under = &costs_.barriers;
      map::Pin moved = exact;
      const double angle = random_.uniform(0, 2 * std::numbers::pi);
      const double away_m = kMostMovedM * std::sqrt(random_.uniform(0, 1));
      moved.place = Plane{pose.place}.to_coordinate({away_m * std::cos(angle), away_m * std::sin(angle)});
      // Most points keep their positions, and so their times. That makes a large sample cheap.
      const std::array snaps{map::snap(map_, exact), map::snap(map_, moved)};
      if (std::ranges::equal(snaps[0].positions(), snaps[1].positions())) continue;
      for (int partner = 0; partner < kPartners; ++partner) {
        const map::Pin other{.place = map::pose_at(map_, {random_segment(), kEnd / 2}).place, .rule = &rule};
        const auto time = [&](const map::Pin& pin) { return as_source ? time_ms(pin, other) : time_ms(other, pin); };
        changed += std::abs(time(exact) - time(moved)) > kLargeChangeMs ? 1 : 0;
      }
    }
    return static_cast<double>(changed) / (junctions * kPartners);
  }

  // Drives the fastest route between two random places, under unchanging traffic, and asks once on each segment.
  void drive(bool with_heading, Advice& advice) {
    v1::RouteRequest trip;
    trip.set_with_positions(true);
    const map::Pose start = map::pose_at(map_, {random_segment(), kEnd / 2});
    *trip.add_points() = fix_at(start, with_heading, 0);
    *trip.add_points() = fix_at(map::pose_at(map_, {random_segment(), kEnd / 2}), false, 0);
    const Result<v1::RouteResponse> route = answer<RouteJob>(trip);
    if (!route) return;
    const std::vector<SegmentId> segments(route->segments().begin(), route->segments().end());
    const map::Path path{segments, client::position_of(route->positions(0)).offset,
                         client::position_of(route->positions(1)).offset};
    v1::NavigateRequest call;
    *call.mutable_destination() = trip.points(1);
    *call.mutable_segments() = route->segments();
    call.set_map(map_.id());
    for (size_t at = 0; at < segments.size(); ++at) {
      const auto offset = static_cast<uint16_t>(random_.uniform(path.from(at), path.to(at)));
      *call.mutable_position() = fix_at(map::pose_at(map_, {segments[at], offset}), with_heading, kFixErrorM);
      const Result<v1::NavigateResponse> reply = answer<NavigateJob>(call);
      ++advice.calls;
      if (!reply || reply->change_route()) {
        advice.changes.push_back(fmt::format("{} of {} left {} {}", at, segments.size(), call.segments_size(),
                                             reply ? reply->current().ShortDebugString() : reply.error().message));
        return;
      }
      call.mutable_segments()->erase(call.segments().begin(),
                                     call.segments().begin() + reply->current().segments_passed());
    }
  }

 private:
  v1::Point fix_at(const map::Pose& pose, bool with_heading, double error_m) {
    const Coordinate place = Plane{pose.place}.to_coordinate({error_m * random_.normal(), error_m * random_.normal()});
    v1::Point point;
    point.set_lon(place.lon());
    point.set_lat(place.lat());
    if (with_heading) point.set_heading(std::fmod(pose.heading + 360 + kHeadingErrorDegrees * random_.normal(), 360));
    return point;
  }

  template <typename Job>
  Result<typename Job::Response> answer(const typename Job::Request& request) {
    Job job{costs_, request};
    EXPECT_TRUE(job.solve_here(costs_, search_));
    return job.reply();
  }

  static constexpr uint16_t kEnd = map::Position::kEnd;

  SegmentId random_segment() { return SegmentId{random_.below(map_.segments().size())}; }

  int64_t time_ms(const map::Pin& from, const map::Pin& to) {
    const std::array snaps{map::snap(map_, from), map::snap(map_, to)};
    const Side source{map_, std::span{snaps}.first(1), overlay::Direction::kFromSource};
    const Side target{map_, std::span{snaps}.last(1), overlay::Direction::kToTarget};
    return std::ranges::min(search_.matrix(costs_, span_of(source.ends()), span_of(target.ends()), false).times_ms);
  }

  map::Map map_;
  overlay::Costs costs_;
  overlay::Search search_;
  Random random_{16};
};

TEST_P(GpsNoise, MovingAPointByThreeMetresRarelyChangesATimeByHalfAMinute) {
  for (const bool with_heading : {false, true}) {
    for (const bool as_source : {false, true}) {
      const double share = share_changed(map::kSnapRule, with_heading, as_source, kManyJunctions);
      const double plain_share = share_changed(map::kFirstSnapRule, with_heading, as_source);
      fmt::print("{}, {} {} a heading: {:.3f}% changed, and {:.3f}% by the first rule\n", GetParam(),
                 as_source ? "sources" : "targets", with_heading ? "with" : "without", 100 * share, 100 * plain_share);
      // Nothing in such a fix tells the side of a barrier, and docs/measurements.md gives this rate.
      const bool has_no_side = as_source && !with_heading;
      EXPECT_LT(share, kMostLargeChanges * (has_no_side ? 1.5 : 1));
      EXPECT_GT(plain_share, kMostLargeChanges) << "the test would miss a rule that knows no junctions";
    }
  }
}

TEST_P(GpsNoise, ADriverOnTheFastestRouteIsNeverToldToChangeIt) {
  for (const bool with_heading : {false, true}) {
    Advice advice;
    while (advice.calls < 96'000) drive(with_heading, advice);
    EXPECT_EQ(advice.changes.size(), 0) << (with_heading ? "with" : "without") << " a heading:\n"
                                        << fmt::to_string(fmt::join(advice.changes, "\n"));
  }
}

INSTANTIATE_TEST_SUITE_P(RealMaps, GpsNoise, testing::Values("porto", "malta"),
                         [](const auto& map) { return map.param; });

}  // namespace
}  // namespace kestrel::query
