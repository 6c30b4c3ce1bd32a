#include "query/navigate/progress.h"

#include "client/fixes.h"
#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/placing/just_past.h"
#include "query/navigate/later_legs.h"
#include "query/navigate/route_filter.h"

namespace kestrel::query {
namespace {

// A driver who has come so far along the route has left the place where it was asked for.
constexpr double kUnderWayM = 100;
// Earlier fixes of a trail cost time, and hardly change where the last one is put.
constexpr ptrdiff_t kMostFixes = 5;
// A fix with an earlier time than the last is late, unless it puts the driver up to this far on. If such fixes go on
// for this long by their own times, the phone's clock has been put back.
constexpr double kLongestStepM = 200;
constexpr int64_t kLongestLateMs = 30'000;

Coordinate coordinate_of(const pb::Token::Spot& spot) { return {spot.x(), spot.y()}; }

bool is_on_earth(const pb::Token::Spot& spot) {
  return Coordinate::in_range(coordinate_of(spot).lon(), coordinate_of(spot).lat());
}

Result<> check_route(const map::Map& map, const v1::NavigateRequest& request, std::span<const SegmentId> route) {
  const auto goes_on = [&](SegmentId from, SegmentId to) {
    return map::turn_cost_ms(map, from, to) || may_halt_between(map, from, to);
  };
  for (size_t at = 0; at < route.size(); ++at) {
    if (!map.segments().contains(route[at]) || (at > 0 && !goes_on(route[at - 1], route[at]))) {
      return error(Code::kInvalidArgument, "segments[{}]: {} does not continue the route", at,
                   request.segments(static_cast<int>(std::min<size_t>(at, request.segments_size() - 1))));
    }
  }
  if (const Profile of_route = map.profile_of(route.front()); of_route != map.profile())
    return error(Code::kInvalidArgument, "profile: must be that of the route, which is {}", name_of(of_route));
  return {};
}

// A point's trail and then the point. The filter copes with times that fall, so no fix is left out for its time.
std::vector<match::Fix> fixes_as_sent(const v1::Point& point) {
  constexpr int64_t kUsualStepMs = 4000;
  constexpr int64_t kLastMs = int64_t{1} << 60;
  std::vector<match::Fix> fixes;
  for (const v1::Fix& fix : client::last_fixes_of(point)) {
    if (Coordinate::in_range(fix.lon(), fix.lat())) fixes.push_back(client::fix_of(fix));
  }
  fixes.push_back(client::fix_of(point));
  for (match::Fix& fix : fixes) fix.unix_ms = fix.unix_ms > 0 && fix.unix_ms < kLastMs ? match::in_ms(fix.unix_ms) : 0;
  match::mend_times(fixes);
  if (fixes.size() > 1) {
    if (const int64_t before_ms = fixes.end()[-2].unix_ms; fixes.back().unix_ms == 0 && before_ms > 0)
      fixes.back().unix_ms = before_ms + kUsualStepMs;
    match::drop_nil_speeds(fixes);
    match::drop_wild_headings(fixes);
    const auto is_frozen = [](const auto& one, const auto& next) {
      return one.place == next.place && one.heading == next.heading;
    };
    fixes.erase(std::ranges::unique(fixes, is_frozen).begin(), fixes.end());
  }
  return fixes;
}

// Runs the filter for one call. Borrows its arguments.
class Follower {
 public:
  Follower(const Ground& ground, const v1::Point& position, const Course& course, const Remembered* remembered)
      : ground_(ground),
        position_(position),
        course_(course),
        remembered_(remembered),
        fixes_(fixes_as_sent(position)) {}

  Progress follow() && {
    choose_fixes();
    if (fixes_.size() > kMostFixes) fixes_.erase(fixes_.begin(), fixes_.end() - kMostFixes);
    const double accuracy_m = std::max<double>(std::ranges::max(fixes_, {}, &match::Fix::accuracy_m).accuracy_m,
                                               last_fix_ ? remembered_->token.accuracy_dm() / 10.0 : 0);
    const RouteLine line{ground_.map, course_.legs_under_way(), fixes_, furthest_from_route_m(accuracy_m)};
    RouteFilter::State state = restored(line);
    state.is_followed |= fixes_.size() > 1;
    const bool knows_place = !state.on_route.empty() || state.off_route;
    const bool repeats_stray = has_level_4() && repeats_last_fix_ && !state.on_route.empty() &&
                               state.on_route.front().held_s > 0 && fixes_.back().unix_ms > last_fix_->unix_ms;
    const bool may_stand = repeats_stray && count_repeat();
    is_late_ = knows_place && note_if_late(line, state);
    const bool has_news =
        !is_late_ && (!knows_place || !repeats_last_fix_ || !course_.signs.empty() || has_lost_places_ || may_stand);
    const bool may_be_early = !knows_place || (fixes_.size() > 1 && state.last_fix->unix_ms == 0);
    RouteFilter filter{line, course_, std::move(state), may_be_early, has_level_4()};
    if (has_news) {
      for (const match::Fix& fix : std::span{fixes_}.first(fixes_.size() - 1)) filter.step(fix);
      filter.step(fixes_.back(), starts(line, knows_place));
    }
    if (has_news || is_late_) filter.weigh_signs();
    progress_.is_remembered = knows_place;
    report(filter);
    remember(line, filter, has_news);
    return std::move(progress_);
  }

 private:
  bool has_level_4() const { return ground_.rule.version >= 7; }

  // Returns whether the position is from before the token's fix, and so says nothing of where the driver is now.
  bool note_if_late(const RouteLine& line, const RouteFilter::State& state) {
    const int64_t fix_ms = fixes_.back().unix_ms, noted_ms = remembered_->token.late_unix_ms();
    if (!has_level_4() || fixes_.size() > 1 || position_.unix_ms() <= 0 || fix_ms == 0 ||
        fix_ms >= last_fix_->unix_ms || repeats_last_fix_)
      return false;
    const int64_t first_ms = noted_ms > 0 ? std::min(noted_ms, fix_ms) : fix_ms;
    if (fix_ms - first_ms >= kLongestLateMs) return false;
    RouteFilter trial{line, course_, state, false, true};
    const Hypothesis* const before = trial.driver();
    const double from_m = before != nullptr ? before->spot.along_m : INFINITY;
    trial.step(fixes_.back());
    const Hypothesis* const after = trial.driver();
    if (after != nullptr && after->spot.along_m > from_m && after->spot.along_m <= from_m + kLongestStepM) return false;
    progress_.token.set_late_unix_ms(first_ms);
    return true;
  }

  // A phone that has no new place repeats a stray too. But a stray does not come again and again, so a car may stand
  // there. The first repeat is therefore only noted, and counts together with the second. Returns whether this counts.
  bool count_repeat() {
    const int64_t noted_ms = remembered_->token.repeated_unix_ms(), now_ms = fixes_.back().unix_ms;
    progress_.token.set_repeated_unix_ms(noted_ms == 0 ? now_ms : noted_ms);
    if (noted_ms == 0 || now_ms <= noted_ms) return false;
    if (fixes_.size() == 1 && noted_ms > last_fix_->unix_ms) {
      fixes_.push_back(match::Fix{fixes_.back()});
      fixes_.front().unix_ms = noted_ms;
    }
    return true;
  }

  // Whether the car can have got to a place since the token's fix. The new fix may be a stray, so only its time counts.
  bool may_have_reached(const RouteLine& line, const Spot& spot) const {
    const int64_t elapsed_ms = fixes_.front().unix_ms - last_fix_->unix_ms;
    return last_fix_->unix_ms == 0 || elapsed_ms <= 0 ||
           distance_between(line.to_metres(last_fix_->place), spot.at) <=
               kFastestCarMS * static_cast<double>(elapsed_ms) / 1000 + kFurthestFromRouteM;
  }

  // Leaves those that the token has not seen.
  void choose_fixes() {
    const Coordinate now = fixes_.back().place;
    if (remembered_ == nullptr || !is_on_earth(remembered_->token.fix())) return use_hint();
    const pb::Token& token = remembered_->token;
    // Another caller's segments may end as this one's do, so only the whole route vouches for the time.
    const bool is_whole = remembered_->known_segments >= course_.segments.size();
    last_fix_ = {is_whole ? token.unix_ms() : 0, coordinate_of(token.fix()),
                 token.has_heading() ? token.heading() : match::Fix::kUnknown};
    // A phone that is frozen repeats its place with new times, and so does a caller who asks again.
    repeats_last_fix_ = is_whole && now == last_fix_->place && fixes_.back().heading == last_fix_->heading;
    const auto trail_end = fixes_.end() - 1;
    auto first_new = std::find_if(std::reverse_iterator{trail_end}, fixes_.rend(), [&](const match::Fix& fix) {
                       return fix.place == last_fix_->place;
                     }).base();
    if (first_new != fixes_.begin()) {
      // A trail without times is given some that hold only within one call.
      if (position_.unix_ms() == 0) last_fix_->unix_ms = (first_new - 1)->unix_ms;
    } else if (position_.unix_ms() == 0) {
      last_fix_->unix_ms = 0;
    } else {
      first_new =
          std::find_if(fixes_.begin(), trail_end, [&](const auto& fix) { return fix.unix_ms > last_fix_->unix_ms; });
    }
    fixes_.erase(fixes_.begin(), first_new);
  }

  // A hint stands for a trail, of which it has kept the road and the direction.
  void use_hint() {
    if (position_.hint().empty() || !position_.trail().empty()) return;
    const map::Position road = ground_.pin_of(position_, Role::kStart).road;
    const auto original_of = [&](SegmentId id) { return ground_.map.original_of(id); };
    if (!road.segment.valid() || std::ranges::count(course_.segments, original_of(road.segment), original_of) == 0)
      return;
    const map::Pose pose = map::pose_at(ground_.map, road);
    if (distance_m(pose.place, fixes_.back().place) <= kFurthestFromRouteM)
      fixes_.back() = {fixes_.back().unix_ms, pose.place, static_cast<float>(pose.heading)};
  }

  RouteFilter::State restored(const RouteLine& line) {
    RouteFilter::State state;
    if (!last_fix_) return state;
    const pb::Token& token = remembered_->token;
    const size_t size = course_.segments.size();
    for (const pb::Token::Place& place : token.places() | std::views::take(RouteFilter::kMostHypotheses + 1)) {
      // A caller who leaves out the leg to a stop has come to the end of it, unless that stop was cancelled.
      const bool is_left_out = place.segments() > size;
      const size_t index = is_left_out ? 0 : size - place.segments();
      const bool is_known = std::min<size_t>(place.segments(), size) <= remembered_->known_segments;
      has_lost_places_ |= is_left_out || !is_known || index >= line.size();
      if (!is_known || index >= line.size()) continue;
      const Spot spot = line.spot_at(index, is_left_out ? 0 : static_cast<uint16_t>(place.offset()));
      if (is_left_out && has_level_4() && !may_have_reached(line, spot)) continue;
      const double ahead_m =
          is_left_out ? 0 : std::clamp<double>(place.reached_dm() / 10.0, -kFurthestFromRouteM, kFurthestFromRouteM);
      const Hypothesis one{spot, spot.along_m + ahead_m, place.cost() / 100.0, place.held_ms() / 1000.0};
      place.is_off_route() ? void(state.off_route = one) : state.on_route.push_back(one);
    }
    if (state.on_route.empty() && !state.off_route) return state;
    std::ranges::stable_sort(state.on_route, {}, &Hypothesis::cost);
    state.last_fix = last_fix_;
    if (token.accuracy_dm() > 0) state.accuracy_m = token.accuracy_dm() / 10.0;
    state.is_followed = token.is_followed();
    state.last_agreed = token.fix_agreed();
    return state;
  }

  bool has_origin() const {
    return last_fix_ && remembered_->token.has_origin() && is_on_earth(remembered_->token.origin()) &&
           remembered_->token.legs(0).tail().segments() == course_.segments.size();
  }

  // Placing may put a driver in a tunnel or on a bridge back at the route's start, fix after fix. That start no longer
  // counts once the fixes have left the origin and have followed the route about as well.
  bool has_set_off(const RouteFilter::State& state) const {
    constexpr double kRivalCost = 2;
    const auto is_under_way = [](const Hypothesis& one) {
      return one.spot.along_m >= kUnderWayM && one.held_s == 0 && one.cost < kRivalCost;
    };
    return has_level_4() && std::ranges::any_of(state.on_route, is_under_way) &&
           distance_m(coordinate_of(remembered_->token.origin()), state.last_fix->place) >= kUnderWayM;
  }

  // Whether the route leads from the end of its first segment straight on to the driver, who is put back there.
  bool has_gone_on(const RouteLine& line, map::Position start, const map::Snap& placed) const {
    if (start.offset != map::Position::kEnd) return false;
    std::vector<Sighting> near;
    line.find_near(fixes_.back(), std::min(kOnRouteWithinM, placed.distance_m), near);
    const double most_m = line.along_m(0, course_.legs.front().to(0)) + 2 * (placed.distance_m + kOnRouteWithinM);
    return !near.empty() && std::ranges::min(near, {}, &Sighting::distance_m).spot.along_m <= most_m;
  }

  // The route's start, if the driver is where it was asked for, or would be given that start now.
  std::vector<RouteFilter::Start> starts(const RouteLine& line, bool knows_place) const {
    std::vector<RouteFilter::Start> found;
    if (knows_place && !has_origin()) return found;
    if (knows_place) {
      const double away_m = distance_m(coordinate_of(remembered_->token.origin()), fixes_.back().place);
      if (away_m <= kOnRouteWithinM) found.push_back({line.spot_at(0, 0), away_m});
    }
    const map::Map& map = ground_.map;
    const map::Pin pin = ground_.pin_of(position_, Role::kStart);
    const map::Snap own = map::snap(map, pin);
    map::Snap start = own;
    if (ground_.barriers.any()) closures::start_clear_of(map, ground_.barriers, pin, start);
    const map::Path& leg = course_.legs.front();
    if (course_.legs.size() > 1 && leg.segments.size() == 1) {
      const map::Position stop{map.original_of(leg.segments.front()), leg.end_offset};
      map::start_at_stop(map, ground_.barriers, pin, {.place = map::place_at(map, stop), .count = 1, .slots = {stop}},
                         start);
    }
    const auto first =
        std::ranges::find(start.positions(), map.original_of(course_.segments.front()), &map::Position::segment);
    if (first == start.positions().end() || (leg.segments.size() == 1 && first->offset > leg.end_offset)) return found;
    // With no heading, placing shuns tunnels, motorways and bridges, so a trip from one starts on a street further off.
    // The start then fits as well as the nearest road does.
    const bool is_near = 100 * own.distance_m <= map::kOneJunctionCm;
    const bool is_shunning = is_near || pin.road.segment.valid() || (!pin.heading && !has_gone_on(line, *first, own));
    std::array<map::NearRoad, 1> nearest;
    const bool has_nearer = is_shunning && !map::roads_near(map, pin.place, own.distance_m, nearest).empty();
    found.push_back({line.spot_at(0, first->offset), has_nearer ? nearest[0].distance_m : own.distance_m});
    if (std::ranges::count(own.positions(), *first) > 0) found.back().heading = map::pose_at(map, *first).heading;
    return found;
  }

  void report(const RouteFilter& filter) {
    const Hypothesis* const driver = filter.driver();
    progress_.problem = driver == nullptr ? "off_route" : "";
    if (driver == nullptr) return;
    const SegmentId* const own = &course_.segments[driver->spot.index];
    const auto ends_before = [](const map::Path& leg, const SegmentId* at) {
      return leg.segments.data() + leg.segments.size() <= at;
    };
    const auto leg = std::lower_bound(course_.legs.begin(), course_.legs.end(), own, ends_before);
    const auto left_at = [&](const Spot& spot) {
      return map::Path{leg->segments.subspan(&course_.segments[spot.index] - leg->segments.data()), spot.offset,
                       leg->end_offset};
    };
    progress_.segments = leg->segments;
    progress_.remainder = left_at(driver->spot);
    const Spot& rival = filter.furthest_rival().spot;
    progress_.least_remainder =
        ends_before(*leg, &course_.segments[rival.index]) ? progress_.remainder : left_at(rival);
    progress_.later_legs.assign(leg + 1, course_.legs.end());
    progress_.dropped_stops = course_.next - (leg - course_.legs.begin());
    progress_.is_fix_a_stray = is_late_ || driver->held_s > 0;
    progress_.is_followed = (progress_.is_remembered || fixes_.size() > 1) &&
                            (driver->spot.index > 0 || driver->reached_m > kOnRouteWithinM);
    progress_.is_on_way_out = course_.is_as_planned && remembered_->token.has_after_way_out() &&
                              course_.segments.size() - driver->spot.index > remembered_->token.after_way_out();
    const size_t passed = filter.first_needed(!progress_.is_remembered);
    progress_.first_needed =
        &course_.segments[course_.is_as_planned ? passed : without_hiding_stops(ground_, course_, passed)];
  }

  void remember(const RouteLine& line, const RouteFilter& filter, bool has_news) {
    pb::Token& token = progress_.token;
    set_legs(course_.legs, token);
    token.set_stops(course_.legs.size() - 1 - course_.next);
    if (course_.is_as_planned && remembered_->token.has_after_way_out())
      token.set_after_way_out(remembered_->token.after_way_out());
    const RouteFilter::State& state = filter.state();
    match::Fix last = *state.last_fix;
    if (position_.unix_ms() == 0) last.unix_ms = 0;
    set_last_fix(last, token);
    token.set_accuracy_dm(std::lround(10 * state.accuracy_m.value_or(0)));
    token.set_is_followed(state.is_followed);
    token.set_fix_agreed(state.last_agreed);
    const auto add = [&](const Hypothesis& one, bool is_off_route) {
      pb::Token::Place& place = *token.add_places();
      place.set_segments(course_.segments.size() - one.spot.index);
      place.set_offset(one.spot.offset);
      place.set_reached_dm(static_cast<int32_t>(10 * (one.reached_m - line.along_m(one.spot.index, one.spot.offset))));
      place.set_cost(static_cast<uint32_t>(std::clamp(100 * one.cost + 0.5, 0.0, 1e4)));
      place.set_held_ms(static_cast<uint32_t>(std::min(1000 * one.held_s + 0.5, 1e9)));
      place.set_is_off_route(is_off_route);
    };
    for (const Hypothesis& one : state.on_route) add(one, false);
    if (state.off_route) add(*state.off_route, true);
    const Hypothesis* const driver = filter.driver();
    if (has_origin() && (driver == nullptr || driver->spot.along_m < kUnderWayM) && !has_set_off(state)) {
      *token.mutable_origin() = remembered_->token.origin();
    } else if (!progress_.is_remembered && has_news && driver != nullptr && driver->spot.index == 0) {
      *token.mutable_origin() = token.fix();
    }
    // Without a new fix there are no sightings to say which segments are still near.
    if (!has_news && driver != nullptr) {
      const size_t kept = std::min<size_t>(remembered_->token.kept().segments(), course_.segments.size());
      progress_.first_needed =
          std::min(progress_.first_needed, course_.segments.last(kept == 0 ? course_.segments.size() : kept).data());
    }
  }

  const Ground& ground_;
  const v1::Point& position_;
  const Course& course_;
  const Remembered* const remembered_;
  // Oldest first. The last is the position itself.
  std::vector<match::Fix> fixes_;
  // The token's.
  std::optional<match::Fix> last_fix_;
  bool repeats_last_fix_ = false;
  bool is_late_ = false;
  bool has_lost_places_ = false;
  Progress progress_;
};

Progress progress_along(const Ground& ground, const v1::NavigateRequest& request, std::span<const SegmentId> route,
                        const Remembered* remembered, bool may_skip_leg) {
  const std::optional<Course> course = read_course(ground, request, route, remembered);
  if (!course) return {.problem = "other_destination"};
  Progress progress = Follower{ground, request.position(), *course, remembered}.follow();
  if (progress.problem != "off_route" || course->is_as_planned || course->legs.size() == 1 || !may_skip_leg)
    return progress;
  // What was taken for the next stop may be one on the same road that has been made.
  Progress later =
      progress_along(ground, request, route.subspan(course->legs[1].segments.data() - route.data()), nullptr, false);
  return later.problem == "" ? later : progress;
}

}  // namespace

std::span<const SegmentId> Progress::segments_left() const {
  if (remainder.segments.empty()) return {};
  const std::span<const SegmentId> last = (later_legs.empty() ? remainder : later_legs.back()).segments;
  return {remainder.segments.data(), last.data() + last.size()};
}

Progress find_progress(const Ground& ground, const v1::NavigateRequest& request, std::span<const SegmentId> route,
                       const Remembered* remembered) {
  if (const Result<> sound = check_route(ground.map, request, route); !sound) return {.problem = error_of(sound)};
  return progress_along(ground, request, route, remembered, true);
}

}  // namespace kestrel::query
