// Cars that drive random routes and call Navigate on the way. The oracle is the simulated car's true place.
//
// KESTREL_DRIVES gives another number of drives for each scene, and has each wrong answer printed. KESTREL_FIRST_DRIVE
// gives other seeds, KESTREL_DRIVES_MAP another real map, and KESTREL_SCENES has a bit for each scene to be driven.
#include "support/drives.h"

#include <ctime>

#include "client/fixes.h"
#include "closures/arrival_copies.h"
#include "import/read_osm.h"
#include "query/closures.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::query {
namespace {

constexpr double kWrongByM = 120;
constexpr size_t kFixEveryS = 4;
constexpr size_t kTrailFixes = 15;

enum class Scene : uint8_t {
  kClean,
  // A twentieth of the ways were closed before the route was planned, or afterwards.
  kClosedBefore,
  kClosedAfter,
  kWrongTurn,
  // A fifth of the replies do not arrive.
  kLostReplies,
  // The app calls every 32 s.
  kRareCalls,
  kNoTimes,
  // Now and then one or two fixes are 300 to 1,000 m off, or a heading is random, or the place sticks for 20 s.
  kStrays,
  kWrongHeadings,
  kFrozen,
  // Now and then the phone's clock steps by up to a minute, either way.
  kClockSteps,
  // The app takes a stop for made when the car is 50 m short of it.
  kEarlyStops,
  // Under closures, the driver often asks for a route to somewhere else, and about that before moving.
  kNewRoutes,
};
constexpr std::array kSceneNames{"clean",       "closed before", "closed after", "wrong turn",     "lost replies",
                                 "rare calls",  "no times",      "strays",       "wrong headings", "frozen",
                                 "clock steps", "early stops",   "new routes"};

uint64_t number_in(const char* variable, uint64_t otherwise) {
  const char* const text = std::getenv(variable);
  return text == nullptr ? otherwise : std::stoull(text);
}

// What a phone reports, and what its app sends.
struct Caller {
  enum class Trims : uint8_t { kNothing, kPassed, kPassedAndLegs };

  Caller(Random& random, bool token)
      : error_m(5.0 * static_cast<double>(random.below(3))),
        has_heading(random.chance(0.5)),
        has_trail(random.chance(0.5)),
        trims(static_cast<Trims>(random.below(3))),
        has_token(token) {}

  std::string kind() const { return has_token ? "token" : has_trail ? "trail" : "bare"; }

  double error_m;
  bool has_heading;
  bool has_trail;
  Trims trims;
  bool has_token;
};

struct Score {
  int wrong() const { return calls - (answers.contains("right") ? answers.at("right") : 0); }

  int calls = 0;
  std::map<std::string, int> answers;
  // The answers that are marked `ambiguous`, and the wrong ones among them.
  int marked = 0;
  int marked_wrong = 0;
  double cpu_s = 0;
  // How long after a wrong turn it was first reported.
  std::vector<size_t> delays_s;
};

// The fixes of one car, with the faults of its scene.
class Phone {
 public:
  Phone(Scene scene, const Caller& caller, Random& random)
      : scene_(scene),
        has_trail_(caller.has_trail),
        gps_(caller.error_m, caller.has_heading ? test::Gps::Gives::kHeading : test::Gps::Gives::kPlace, random),
        random_(random()) {}

  // Whether the last fix repeats an old place, so that no answer can be right.
  bool is_frozen() const { return scene_ == Scene::kFrozen && is_faulty_; }

  v1::Point read(const map::Pose& pose, double speed_m_s, size_t second) {
    match::Fix fix = gps_.read(pose, speed_m_s, 1'700'000'000'000 + 1000 * static_cast<int64_t>(second));
    if (!is_faulty_ && fixes_.size() > 1 && random_.chance(0.03)) begin_fault();
    is_faulty_ = faults_left_ > 0;
    if (is_faulty_) spoil(fix);
    fix.unix_ms = scene_ == Scene::kNoTimes ? 0 : fix.unix_ms + clock_error_ms_;
    v1::Point point;
    for (const match::Fix& old : std::span{fixes_}.last(has_trail_ ? std::min(fixes_.size(), kTrailFixes) : 0))
      client::write_fix(old, *point.add_trail());
    client::write_fix(fixes_.emplace_back(fix), point);
    return point;
  }

 private:
  void begin_fault() {
    faults_left_ = scene_ == Scene::kFrozen ? 5 : scene_ == Scene::kStrays ? 1 + random_.below(2) : 1;
    const double off_m = random_.uniform(300, 1000), angle = random_.uniform(0, 2 * std::numbers::pi);
    stray_ = {off_m * std::cos(angle), off_m * std::sin(angle)};
  }
  void spoil(match::Fix& fix) {
    --faults_left_;
    if (scene_ == Scene::kStrays) fix.place = Plane{fix.place}.to_coordinate(stray_);
    if (scene_ == Scene::kWrongHeadings && fix.heading >= 0) fix.heading = static_cast<float>(random_.uniform(0, 360));
    if (scene_ == Scene::kClockSteps) clock_error_ms_ += static_cast<int64_t>(random_.uniform(-60'000, 60'000));
    if (scene_ == Scene::kFrozen) fix = {fix.unix_ms, fixes_.back().place, fixes_.back().heading};
  }

  const Scene scene_;
  const bool has_trail_;
  test::Gps gps_;
  Random random_;
  std::vector<match::Fix> fixes_;
  uint64_t faults_left_ = 0;
  bool is_faulty_ = false;
  Metres stray_;
  int64_t clock_error_ms_ = 0;
};

std::vector<SegmentId> a_twentieth_of_the_ways(const map::Map& map) {
  std::vector<SegmentId> chosen;
  for (const SegmentId id : map.segments()) {
    if (Random{1, static_cast<uint64_t>(map.road(map.segment(id).road).osm_way)}.chance(0.05)) chosen.push_back(id);
  }
  return chosen;
}

struct World {
  const map::Map& map;
  Closures open{map, {}};
  Closures closed{map, a_twentieth_of_the_ways(map)};
};

class Drive {
 public:
  Drive(World& world, Scene scene, uint64_t seed, bool has_token)
      : map_(world.map),
        planned_(scene == Scene::kClosedBefore || scene == Scene::kNewRoutes ? world.closed : world.open),
        driven_(scene == Scene::kClosedAfter ? world.closed : planned_),
        scene_(scene),
        seed_(seed),
        random_(seed, static_cast<uint64_t>(scene)),
        caller_(random_, has_token) {}

  void run(std::map<std::string, Score>& scores) {
    if (!plan()) return;
    Score& score = scores[caller_.kind()];
    ask("at the start", 0, score);
    const std::vector<test::Moment> moments = test::drive(map_, paths_, random_);
    Phone phone{scene_, caller_, random_};
    std::optional<size_t> left_route_s;
    for (size_t second = 0; second < moments.size(); second += kFixEveryS) {
      const test::Moment& now = moments[second];
      const map::Pose pose = map::pose_at(map_, now.position);
      *call_.mutable_position() = phone.read(pose, now.speed_m_s, second);
      if (scene_ == Scene::kRareCalls && second % 32 != 0) continue;
      if (scene_ == Scene::kNewRoutes) {
        if (random_.chance(0.3)) ask_about_new_route(score);
        continue;
      }
      if (now.driven_m <= fork_m_) {
        drop_stops_made(now.driven_m);
        phone.is_frozen() ? void(call(score)) : ask("under way", now.driven_m, score);
        continue;
      }
      if (!left_route_s) left_route_s = second;
      const Result<v1::NavigateResponse> reply = call(score);
      if (reply && reply->current().problem() == "off_route") {
        ++score.answers["right"], ++score.calls;
        return score.delays_s.push_back(second - *left_route_s);
      }
      if (is_far_from_route(pose.place)) return count("missed a wrong turn", "under way", reply, now.driven_m, score);
    }
  }

 private:
  bool plan() {
    const v1::RouteRequest trip = random_trip();
    Result<v1::RouteResponse> route = planned_.solve<RouteJob>(trip);
    if (!route || route->distance_m() > 8000) return false;
    route_ = std::move(*route);
    segments_ = closures::all_on_map(map_, route_.segments());
    for (size_t first = 0; const v1::Leg& leg : route_.legs()) {
      paths_.push_back({std::span{segments_}.subspan(first, leg.segment_count()),
                        client::position_of(leg.start()).offset, client::position_of(leg.end()).offset});
      first += leg.segment_count();
    }
    take_route(trip);
    if (scene_ == Scene::kWrongTurn) return plan_wrong_turn(trip);
    paths_.push_back(overshoot(paths_.back()));
    return true;
  }

  void take_route(const v1::RouteRequest& trip) {
    call_.Clear();
    *call_.mutable_position() = trip.points(0);
    call_.mutable_stops()->Add(trip.points().begin() + 1, trip.points().end() - 1);
    *call_.mutable_destination() = *trip.points().rbegin();
    *call_.mutable_segments() = route_.segments();
    call_.set_map(map_.id());
    call_.set_profile(trip.profile());
    call_.set_continue_straight(trip.continue_straight() && !caller_.has_token);
    if (caller_.has_token) call_.set_progress(route_.progress());
  }

  void ask_about_new_route(Score& score) {
    v1::RouteRequest trip;
    trip.set_with_positions(true);
    trip.set_profile(call_.profile());
    *trip.add_points() = call_.position();
    const Metres away{300 * random_.normal(), 300 * random_.normal()};
    client::write_fix({0, Plane{client::place_of(call_.position())}.to_coordinate(away)}, *trip.add_points());
    const Result<v1::RouteResponse> route = planned_.solve<RouteJob>(trip);
    if (!route) return;
    route_ = *route;
    take_route(trip);
    ask("at a new start", 0, score);
  }

  v1::RouteRequest random_trip() {
    const SegmentId first{random_.below(map_.segments().size())};
    v1::RouteRequest trip;
    trip.set_with_positions(true);
    trip.set_continue_straight(random_.chance(0.2));
    trip.set_profile(std::string{name_of(map_.profile_of(first))});
    const auto add_near = [&](v1::Point point, double spread_m) {
      const Coordinate place =
          Plane{client::place_of(point)}.to_coordinate({spread_m * random_.normal(), spread_m * random_.normal()});
      point.set_lon(place.lon());
      point.set_lat(place.lat());
      if (!trip.points().empty()) point.clear_heading();
      *trip.add_points() = point;
    };
    // Some wait in a yard.
    add_near(point_on(map_, {first, static_cast<uint16_t>(random_())}, caller_.has_heading),
             random_.chance(0.2) ? 40 : caller_.error_m);
    for (uint64_t left = 1 + random_.below(3); left > 0; --left)
      add_near(*trip.points().rbegin(), random_.chance(0.25) ? 50 : random_.chance(0.2) ? 2000 : 500);
    return trip;
  }

  // The car leaves the first leg at a junction, for a place of its own.
  bool plan_wrong_turn(v1::RouteRequest trip) {
    const map::Path leg = paths_.front();
    if (leg.segments.size() < 3) return false;
    const size_t fork = 1 + random_.below(leg.segments.size() - 2);
    trip.clear_points();
    *trip.add_points() = point_on(map_, {leg.segments[fork], map::Position::kEnd / 2}, true);
    *trip.add_points() = point_on(map_, {SegmentId{random_.below(map_.segments().size())}, 0}, false);
    const Result<v1::RouteResponse> other = planned_.solve<RouteJob>(trip);
    if (!other || other->segments_size() < 3 || other->segments(0) != leg.segments[fork].value ||
        other->segments(1) == leg.segments[fork + 1].value) {
      return false;
    }
    astray_ = closures::all_on_map(map_, other->segments());
    astray_.resize(std::min<size_t>(astray_.size(), 30));
    astray_.insert(astray_.begin(), leg.segments.begin(), leg.segments.begin() + static_cast<ptrdiff_t>(fork));
    paths_ = {{astray_, leg.start_offset, map::Position::kEnd}};
    const map::Path shared{leg.segments.first(fork + 1), leg.start_offset, map::Position::kEnd};
    fork_m_ = static_cast<double>(shared.length_cm(map_)) / 100;
    return true;
  }

  map::Path overshoot(const map::Path& leg) const {
    constexpr uint64_t kBeyondCm = 20'00;
    const uint64_t onward = kBeyondCm * map::Position::kEnd / (map_.segment(leg.segments.back()).length_cm + 1);
    return {leg.segments.last(1), leg.end_offset,
            static_cast<uint16_t>(std::min<uint64_t>(leg.end_offset + onward, map::Position::kEnd))};
  }

  void drop_stops_made(double driven_m) {
    const double early_m = scene_ == Scene::kEarlyStops ? 50 : -0.01;
    while (!call_.stops().empty() && driven_m + early_m > made_m_ + route_.legs(legs_made_).distance_m()) {
      call_.mutable_stops()->erase(call_.stops().begin());
      made_m_ += route_.legs(legs_made_).distance_m();
      segments_made_ += static_cast<int>(route_.legs(legs_made_++).segment_count());
      if (caller_.trims == Caller::Trims::kPassedAndLegs && scene_ != Scene::kEarlyStops)
        leave_out(std::max(0, call_.segments_size() - (route_.segments_size() - segments_made_)));
    }
  }
  void leave_out(int count) {
    call_.mutable_segments()->erase(call_.segments().begin(), call_.segments().begin() + count);
  }

  bool is_far_from_route(Coordinate place) const {
    const map::Map& own = map_.of(segments_.front());
    return std::ranges::none_of(map::positions_near(own, {.place = place}, kWrongByM), [&](const auto& near) {
      return std::ranges::count(segments_, near.position.segment, [&](SegmentId id) { return map_.original_of(id); }) >
             0;
    });
  }

  // Whether the route leads from an open road onto a closed one, well ahead of the car.
  bool enters_closure_after(double driven_m) const {
    const auto is_closed = [&](SegmentId id) { return driven_.conditions().speeds[id].is_closed(); };
    double along_m = 0;
    for (const map::Path& leg : paths_) {
      for (size_t at = 0; at + 1 < leg.segments.size(); ++at) {
        along_m += leg.length_cm(map_, at) / 100.0;
        if (along_m > driven_m + kWrongByM && !is_closed(leg.segments[at]) && is_closed(leg.segments[at + 1]))
          return true;
      }
      along_m += leg.length_cm(map_, leg.segments.size() - 1) / 100.0;
    }
    return false;
  }

  std::string kind_of(const Result<v1::NavigateResponse>& reply, double driven_m) const {
    const bool is_overtaken = scene_ == Scene::kClosedAfter;
    if (!reply) return is_overtaken && reply.error().code == Code::kNotFound ? "right" : "failed";
    const std::string& problem = reply->current().problem();
    if (is_overtaken && (problem == "closed" || problem == "other_destination")) return "right";
    if (!problem.empty()) return problem;
    if (is_overtaken && enters_closure_after(driven_m)) return "missed a closure";
    const double left_m = std::max(0.0, route_.distance_m() - driven_m);
    if (reply->current().distance_m() > left_m + kWrongByM) return "too long";
    if (reply->current().distance_m() < left_m - kWrongByM) return "too short";
    // A new closure may open a faster way, and so may dropping a stop that is still ahead.
    return reply->change_route() && !is_overtaken && driven_m >= made_m_ ? "changed" : "right";
  }

  Result<v1::NavigateResponse> call(Score& score) {
    const std::clock_t before = std::clock();
    Result<v1::NavigateResponse> reply = driven_.navigate(call_);
    score.cpu_s += static_cast<double>(std::clock() - before) / CLOCKS_PER_SEC;
    if (!reply || (scene_ == Scene::kLostReplies && random_.chance(0.2))) return reply;
    if (caller_.trims != Caller::Trims::kNothing) leave_out(static_cast<int>(reply->current().segments_passed()));
    if (caller_.has_token) call_.set_progress(reply->current().progress());
    return reply;
  }

  void ask(std::string_view when, double driven_m, Score& score) {
    const Result<v1::NavigateResponse> reply = call(score);
    count(kind_of(reply, driven_m), when, reply, driven_m, score);
  }

  void count(const std::string& kind, std::string_view when, const Result<v1::NavigateResponse>& reply, double driven_m,
             Score& score) const {
    ++score.answers[kind], ++score.calls;
    if (reply && reply->current().ambiguous()) ++score.marked, score.marked_wrong += kind == "right" ? 0 : 1;
    if (kind == "right" || std::getenv("KESTREL_DRIVES") == nullptr) return;
    fmt::print(
        "{}|{}|{}|{}|heading {:d}|trail {:d}|trims {}|error {}|seed {}|driven {:.0f}|left {:.0f}|told {:.0f}|stops "
        "{}|{}\n",
        kSceneNames[static_cast<size_t>(scene_)], caller_.kind(), kind, when, caller_.has_heading, caller_.has_trail,
        static_cast<int>(caller_.trims), caller_.error_m, seed_, driven_m, route_.distance_m() - driven_m,
        reply ? reply->current().distance_m() : 0, call_.stops_size(), call_.profile());
  }

  const map::Map& map_;
  Closures& planned_;
  Closures& driven_;
  const Scene scene_;
  const uint64_t seed_;
  Random random_;
  const Caller caller_;
  v1::RouteResponse route_;
  std::vector<SegmentId> segments_;
  std::vector<SegmentId> astray_;
  // What the car drives.
  std::vector<map::Path> paths_;
  double fork_m_ = INFINITY;
  v1::NavigateRequest call_;
  // Up to the last stop that the app has taken for made.
  int legs_made_ = 0;
  int segments_made_ = 0;
  double made_m_ = 0;
};

// By scene and kind of caller.
using Scores = std::map<Scene, std::map<std::string, Score>>;

Scores drive_in_every_scene(World& world) {
  const uint64_t first = number_in("KESTREL_FIRST_DRIVE", 1);
  Scores scores;
  for (size_t index = 0; index < kSceneNames.size(); ++index) {
    if ((number_in("KESTREL_SCENES", UINT64_MAX) >> index & 1) == 0) continue;
    const auto scene = static_cast<Scene>(index);
    const uint64_t drives = number_in("KESTREL_DRIVES", scene == Scene::kClean ? 500 : 150);
    for (uint64_t seed = first; seed < first + drives; ++seed) {
      for (const bool has_token : {true, false}) Drive{world, scene, seed, has_token}.run(scores[scene]);
    }
    for (auto& [caller, score] : scores[scene]) {
      fmt::print("= {}|{}|{} calls|{} wrong|{:.0f} us|", kSceneNames[index], caller, score.calls, score.wrong(),
                 1e6 * score.cpu_s / score.calls);
      for (const auto& [kind, count] : score.answers)
        fmt::print("{}", kind == "right" ? "" : fmt::format(" {} {}", count, kind));
      fmt::print(", {} marked with {} wrong", score.marked, score.marked_wrong);
      std::vector<size_t>& delays = score.delays_s;
      std::ranges::sort(delays);
      if (!delays.empty())
        fmt::print(" noticed in {} s, nine in ten in {} s", delays[delays.size() / 2], delays[delays.size() * 9 / 10]);
      fmt::print("\n");
    }
  }
  return scores;
}

// The most wrong answers in 10,000 calls, which leaves room for one unlucky drive. journal/navigate.md has the rates.
int most_wrong(Scene scene, const std::string& caller) {
  if (caller == "token") return scene == Scene::kStrays || scene == Scene::kRareCalls ? 40 : 10;
  if (scene == Scene::kStrays) return 900;
  if (caller == "trail") return 80;
  return scene == Scene::kClean ? 125 : 400;
}

// Of the calls without a token, taken together, each kind of wrong answer is under 0.8% of the right ones.
void expect_each_kind_is_rare(std::map<std::string, Score>& by_caller) {
  std::map<std::string, int> answers = by_caller["bare"].answers;
  for (const auto& [kind, count] : by_caller["trail"].answers) answers[kind] += count;
  for (const char* kind : {"too long", "too short", "off_route", "changed"})
    EXPECT_LT(answers[kind], answers["right"] / 125) << kind;
  // Most wrong answers to a lone fix are marked, and few others are.
  EXPECT_GT(by_caller["bare"].marked_wrong, by_caller["bare"].wrong() * 3 / 4);
  for (const auto& [caller, score] : by_caller) EXPECT_LT(score.marked, score.calls / 40) << caller;
}

void expect_few_wrong(Scores scores) {
  for (auto& [scene, by_caller] : scores) {
    if (scene == Scene::kClean) expect_each_kind_is_rare(by_caller);
    for (auto& [caller, score] : by_caller) {
      SCOPED_TRACE(fmt::format("{}, {}", kSceneNames[static_cast<size_t>(scene)], caller));
      EXPECT_GT(score.calls, 100);
      EXPECT_LE(score.wrong() * 10'000, most_wrong(scene, caller) * score.calls);
      EXPECT_EQ(score.answers["other_destination"], 0);
      EXPECT_EQ(score.answers["missed a wrong turn"], 0);
      if (scene != Scene::kClean && caller != "token") continue;
      for (const char* kind : {"failed", "closed", "missed a closure"}) EXPECT_EQ(score.answers[kind], 0) << kind;
    }
  }
}

// A drive that shows a fault which is too rare for the few that each scene has.
struct HardDrive {
  std::string_view map;
  Scene scene;
  uint64_t seed;
  bool has_token;
  const char* never;
};
constexpr std::array kHardDrives{
    // The driver starts on a closed road, whose nearest way out does not lead to the next point.
    HardDrive{"porto", Scene::kClosedBefore, 100664, true, "failed"},
    HardDrive{"porto", Scene::kClosedBefore, 101977, false, "failed"},
    HardDrive{"malta", Scene::kClosedBefore, 100965, true, "failed"},
    // The first fixes are a little nearer to a later pass, which lies beyond a closure.
    HardDrive{"porto", Scene::kClosedAfter, 100072, false, "missed a closure"},
    // The route sets off against the car's heading.
    HardDrive{"porto", Scene::kNewRoutes, 101613, false, "off_route"},
    HardDrive{"malta", Scene::kNewRoutes, 100813, false, "off_route"},
    // The route turns round at the stop that is dropped.
    HardDrive{"porto", Scene::kEarlyStops, 100008, false, "too long"},
    HardDrive{"porto", Scene::kEarlyStops, 100254, false, "closed"},
    // Placing puts the driver back at the route's start for its first 300 m.
    HardDrive{"malta", Scene::kEarlyStops, 900392, true, "too long"},
    // Only the heading at a walking pace tells the way back from the way out.
    HardDrive{"malta", Scene::kClean, 503317, false, "too long"},
    HardDrive{"porto", Scene::kClean, 502697, false, "too long"},
    // The spur to a stop that has been made passes junctions at which a route without it would have turned round.
    HardDrive{"malta", Scene::kClean, 500790, false, "too long"},
    HardDrive{"porto", Scene::kClean, 501899, false, "too long"},
};

void expect_hard_drives_right(World& world, std::string_view map) {
  for (const HardDrive& hard : kHardDrives) {
    if (hard.map != map) continue;
    std::map<std::string, Score> scores;
    Drive{world, hard.scene, hard.seed, hard.has_token}.run(scores);
    ASSERT_EQ(scores.size(), 1) << hard.seed;
    EXPECT_EQ(scores.begin()->second.answers[hard.never], 0) << hard.never << " in drive " << hard.seed;
  }
}

class Drives : public testing::TestWithParam<const char*> {};

TEST_P(Drives, NavigateFollowsTheDriver) {
  const char* const other = std::getenv("KESTREL_DRIVES_MAP");
  const auto file = test::real_data(fmt::format("maps/{}.osm.pbf", other != nullptr ? other : GetParam()));
  if (!file) GTEST_SKIP() << "KESTREL_REAL_DATA is not set";
  const map::Map map = test::make_map(import::read_osm(*file, {}, {}, {kProfiles.begin(), kProfiles.end()}).network);
  World world{map};
  expect_few_wrong(drive_in_every_scene(world));
  if (other == nullptr) expect_hard_drives_right(world, GetParam());
}

INSTANTIATE_TEST_SUITE_P(RealMaps, Drives, testing::Values("porto", "malta"),
                         [](const auto& map) { return map.param; });

}  // namespace
}  // namespace kestrel::query
