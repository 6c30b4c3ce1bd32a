// Cars that follow random routes on real maps, and call Navigate with each fix. KESTREL_DRIVES gives another number of
// them, and has each wrong answer printed.
#include "support/drives.h"

#include "client/fixes.h"
#include "import/read_osm.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::query {
namespace {

constexpr double kWrongByM = 120;
constexpr size_t kFixEveryS = 4;
constexpr size_t kTrailFixes = 15;

// What a phone reports, and what its app sends.
struct Caller {
  explicit Caller(Random& random)
      : error_m(5.0 * static_cast<double>(random.below(3))),
        has_heading(random.chance(0.5)),
        has_trail(random.chance(0.5)),
        trims(random.chance(0.5)) {}

  double error_m;
  bool has_heading;
  bool has_trail;
  // It leaves out the segments that are passed.
  bool trims;
};

class Fleet {
 public:
  Fleet(const map::Map& map, bool prints) : map_(map), prints_(prints) {}

  void drive(uint64_t seed) {
    Random random{seed_ = seed};
    const Caller caller{random};
    const v1::RouteRequest trip = random_trip(caller, random);
    const Result<v1::RouteResponse> route = open_.solve<RouteJob>(trip);
    if (!route || route->distance_m() > 8000) return;
    const std::vector<SegmentId> segments(route->segments().begin(), route->segments().end());
    std::vector<map::Path> legs;
    for (size_t first = 0; const v1::Leg& leg : route->legs()) {
      legs.push_back({std::span{segments}.subspan(first, leg.segment_count()), client::position_of(leg.start()).offset,
                      client::position_of(leg.end()).offset});
      first += leg.segment_count();
    }
    v1::NavigateRequest call;
    *call.mutable_position() = trip.points(0);
    call.mutable_stops()->Add(trip.points().begin() + 1, trip.points().end() - 1);
    *call.mutable_destination() = *trip.points().rbegin();
    *call.mutable_segments() = route->segments();
    call.set_map(map_.id());
    call.set_profile(trip.profile());
    ask(caller, "at the start", route->distance_m(), call);

    legs.push_back(overshoot(legs.back()));
    const std::vector<test::Moment> moments = test::drive(map_, legs, random);
    test::Gps gps{caller.error_m, caller.has_heading ? test::Gps::Gives::kHeading : test::Gps::Gives::kPlace, random};
    std::vector<match::Fix> fixes;
    double next_stop_m = route->legs(0).distance_m();
    for (size_t second = 0; second < moments.size(); second += kFixEveryS) {
      const test::Moment& now = moments[second];
      while (!call.stops().empty() && now.driven_m > next_stop_m + 0.01) {
        call.mutable_stops()->erase(call.stops().begin());
        next_stop_m += route->legs(route->legs_size() - 1 - call.stops_size()).distance_m();
      }
      call.clear_position();
      for (const match::Fix& fix : std::span{fixes}.last(caller.has_trail ? std::min(fixes.size(), kTrailFixes) : 0))
        client::write_fix(fix, *call.mutable_position()->add_trail());
      const int64_t unix_ms = 1'700'000'000'000 + 1000 * static_cast<int64_t>(second);
      client::write_fix(fixes.emplace_back(gps.read(map::pose_at(map_, now.position), now.speed_m_s, unix_ms)),
                        *call.mutable_position());
      const double left_m = route->distance_m() - now.driven_m;
      ask(caller, left_m < 0 ? "past the end" : "under way", std::max(0.0, left_m), call);
    }
  }

  // By kind.
  std::map<std::string, int> answers;

 private:
  v1::RouteRequest random_trip(const Caller& caller, Random& random) const {
    const SegmentId first{random.below(map_.segments().size())};
    v1::RouteRequest trip;
    trip.set_with_positions(true);
    trip.set_profile(std::string{name_of(map_.profile_of(first))});
    const auto add_near = [&](v1::Point point, double spread_m) {
      const Coordinate place =
          Plane{client::place_of(point)}.to_coordinate({spread_m * random.normal(), spread_m * random.normal()});
      point.set_lon(place.lon());
      point.set_lat(place.lat());
      if (!trip.points().empty()) point.clear_heading();
      *trip.add_points() = point;
    };
    // Some wait in a yard.
    add_near(point_on(map_, {first, static_cast<uint16_t>(random())}, caller.has_heading),
             random.chance(0.2) ? 40 : caller.error_m);
    for (uint64_t left = 1 + random.below(3); left > 0; --left)
      add_near(*trip.points().rbegin(), random.chance(0.25) ? 50 : random.chance(0.2) ? 2000 : 500);
    return trip;
  }

  map::Path overshoot(const map::Path& leg) const {
    constexpr uint64_t kBeyondCm = 20'00;
    const uint64_t onward = kBeyondCm * map::Position::kEnd / (map_.segment(leg.segments.back()).length_cm + 1);
    return {leg.segments.last(1), leg.end_offset,
            static_cast<uint16_t>(std::min<uint64_t>(leg.end_offset + onward, map::Position::kEnd))};
  }

  static std::string kind_of(const Result<v1::NavigateResponse>& reply, double left_m) {
    if (!reply) return "failed";
    if (!reply->current().problem().empty()) return reply->current().problem();
    if (reply->current().distance_m() > left_m + kWrongByM) return "too long";
    if (reply->current().distance_m() < left_m - kWrongByM) return "too short";
    return reply->change_route() ? "changed" : "right";
  }

  void ask(const Caller& caller, std::string_view when, double left_m, v1::NavigateRequest& call) {
    const Result<v1::NavigateResponse> reply = open_.navigate(call);
    const std::string kind = kind_of(reply, left_m);
    ++answers[kind];
    if (prints_ && kind != "right") {
      fmt::print("{}|{}|heading {:d}|trail {:d}|trims {:d}|error {}|seed {}|left {:.0f}|told {:.0f}|stops {}|{}\n",
                 kind, when, caller.has_heading, caller.has_trail, caller.trims, caller.error_m, seed_, left_m,
                 reply ? reply->current().distance_m() : 0, call.stops_size(), call.profile());
    }
    if (reply && caller.trims)
      call.mutable_segments()->erase(call.segments().begin(),
                                     call.segments().begin() + reply->current().segments_passed());
  }

  const map::Map& map_;
  const bool prints_;
  Closures open_{map_, {}};
  uint64_t seed_ = 0;
};

class Drives : public testing::TestWithParam<const char*> {};

TEST_P(Drives, NavigateFollowsADriverWhoKeepsToTheRoute) {
  const auto file = test::real_data(fmt::format("maps/{}.osm.pbf", GetParam()));
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file, {}, {}, {kProfiles.begin(), kProfiles.end()}).network);
  const char* const asked = std::getenv("KESTREL_DRIVES");
  Fleet fleet{map, asked != nullptr};
  for (uint64_t seed = asked == nullptr ? 500 : std::stoull(asked); seed > 0; --seed) fleet.drive(seed);
  for (const auto& [kind, count] : fleet.answers) fmt::print("{}: {}\n", kind, count);
  for (const char* kind : {"failed", "closed", "other_destination"}) EXPECT_EQ(fleet.answers[kind], 0) << kind;
  for (const char* kind : {"too long", "too short", "off_route", "changed"})
    EXPECT_LT(fleet.answers[kind], fleet.answers["right"] / 125) << kind;
}

INSTANTIATE_TEST_SUITE_P(RealMaps, Drives, testing::Values("porto", "malta"),
                         [](const auto& map) { return map.param; });

}  // namespace
}  // namespace kestrel::query
