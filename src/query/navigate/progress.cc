#include "query/navigate/progress.h"

#include <limits>

#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/navigate/later_legs.h"
#include "query/navigate/stops_made.h"
#include "query/points.h"

namespace kestrel::query {
namespace {

// Two places on a route are different passes if the way between them is longer than this.
constexpr float kOtherPassM = 2 * kOnRouteWithinM;
// A fix that fits one pass so much better than another may still be a GPS error.
constexpr float kAlikeM = 3;
// With no heading, a GPS error more often passes kClearlyBetterM.
constexpr float kClearlyNearerM = 18;
// So many times the fix's accuracy are enough too. A fix errs that far in one direction once in 800.
constexpr float kClearAccuracies = 2;
// Cars do not keep to the line that the map draws.
constexpr float kBestAccuracyM = 3;

// Where a pin may be, likeliest first: where it snaps, and then anywhere close by.
std::vector<map::NearPosition> candidates(const map::Map& map, const map::Pin& pin, float within_m) {
  const map::Snap snap = map::snap(map, pin);
  std::vector<map::NearPosition> found;
  constexpr float kBeforeAllM = -1;
  for (const map::Position position : snap.positions()) found.push_back({position, kBeforeAllM});
  std::ranges::copy(map::positions_near(map, pin, within_m), std::back_inserter(found));
  return found;
}

// The part of a route that lies ahead of a driver on its segment `at`. One who has just passed its end has arrived.
std::optional<map::Path> ahead_of(const map::Map& map, const map::Path& route, size_t at, map::Position driver) {
  const std::span<const SegmentId> segments = route.segments.subspan(at);
  if (segments.size() > 1 || driver.offset <= route.end_offset) return {{segments, driver.offset, route.end_offset}};
  const uint32_t beyond_cm = map::Path{segments, route.end_offset, driver.offset}.length_cm(map, 0);
  if (static_cast<float>(beyond_cm) > 100 * kOnRouteWithinM) return std::nullopt;
  return {{segments, route.end_offset, route.end_offset}};
}

// Whether a driver is on a road just beyond the route's end, and clearly not at any place that has more of it ahead.
bool has_passed_end(const map::Map& map, const map::Path& route, const map::Pin& driver,
                    std::optional<float> accuracy_m, std::span<const map::NearPosition> places,
                    std::span<const map::Path> possible) {
  if (!driver.heading && driver.rule->version < 4) return false;
  if (driver.road.segment.valid()) {
    const auto has_more = [&](const map::Path& ahead) {
      return map.original_of(ahead.segments.front()) == driver.road.segment && ahead.length_cm(map) > 0;
    };
    return std::ranges::none_of(possible, has_more) && is_just_beyond(map, route, driver.road);
  }
  float margin_m = driver.heading ? kClearlyBetterM : kClearlyNearerM;
  if (accuracy_m) margin_m = std::min(margin_m, kClearAccuracies * std::max(*accuracy_m, kBestAccuracyM));
  double most_m = kOnRouteWithinM;
  for (const map::Path& ahead : possible) {
    const double on_route_m = misfit_m(map, driver, {ahead.segments.front(), ahead.start_offset});
    if (ahead.length_cm(map) > 0) most_m = std::min(most_m, on_route_m - margin_m);
  }
  return std::ranges::any_of(places, [&](const map::NearPosition& one) {
    return misfit_m(map, driver, one.position) < most_m && is_just_beyond(map, route, one.position);
  });
}

bool shuns_nearer_road(const map::Map& map, const map::Pin& pin, const map::Snap& placed) {
  std::array<map::NearRoad, 1> nearest;
  return !map::roads_near(map, pin.place, placed.distance_m - kAlikeM, nearest).empty();
}

class Finder {
 public:
  Finder(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
         std::span<const SegmentId> route)
      : map_(costs.map().of(profile_in(request))),
        costs_(costs),
        request_(request),
        rule_(rule),
        all_segments_(route) {}

  Progress find() && {
    progress_.problem = find_remainder();
    return std::move(progress_);
  }

 private:
  Result<std::string_view> find_remainder();
  // Returns false unless the route makes the stops and ends at the destination.
  bool find_legs();
  // Where a trip starts for a driver who is shut in, which may be the other way round or at a junction behind.
  std::vector<map::NearPosition> starts_in_closure() const;
  void find_driver(const map::Path& route, const map::Pin& driver, std::span<const map::NearPosition> places);
  void prefer_start(const map::Path& route);
  void prefer_way_out(const map::Path& route);
  // Both count fewer segments as passed.
  void keep_roads_near_fix();
  void keep_spurs();
  // `possible` has what would be left of the route at each place where the driver may be.
  void prefer_earlier_pass(const map::Pin& driver, std::span<const map::Path> possible);
  void skip_way_round_block();
  void skip_mouth_of_way_out(const map::Pin& driver, std::span<const map::Path> possible);

  const map::Map& map_;
  const overlay::Costs& costs_;
  const v1::NavigateRequest& request_;
  const map::SnapRule& rule_;
  const std::span<const SegmentId> all_segments_;
  // Of the leg that is being driven.
  uint16_t end_offset_ = 0;
  bool begins_at_start_ = true;
  // Of the whole route.
  bool may_end_either_way_ = false;
  Progress progress_;
};

bool Finder::find_legs() {
  const map::Pin destination = Placer{costs_, rule_}.pin_of(request_.destination(), Role::kEnd, map_.profile());
  std::vector<map::NearPosition> ends = candidates(map_, destination, kOnRouteWithinM);
  map::Snap moved = map::snap(map_, destination);
  if (costs_.barriers.any()) {
    closures::end_clear_of(map_, costs_.barriers, destination, moved);
    for (const map::Position position : moved.positions()) ends.push_back({position});
  }
  const auto end = std::ranges::find(ends, map_.original_of(all_segments_.back()),
                                     [](const map::NearPosition& one) { return one.position.segment; });
  if (end == ends.end()) return false;
  may_end_either_way_ = std::ranges::count(moved.positions(), map::turned_round(map_, end->position)) > 0;
  std::vector<map::Pin> stops;
  for (const v1::Point& stop : request_.stops())
    stops.push_back(Placer{costs_, rule_}.pin_of(stop, Role::kWaypoint, map_.profile()));
  const std::vector<map::Path> legs =
      split_at_stops(map_, costs_.barriers, stops, {all_segments_, 0, end->position.offset});
  if (legs.empty()) return false;
  const AfterStops after = first_after_stops(map_, costs_.barriers, {costs_, rule_}, request_.position(), legs.front(),
                                             may_end_either_way_ && stops.empty());
  progress_.segments = legs.front().segments.subspan(after.first);
  begins_at_start_ = after.is_start;
  end_offset_ = legs.front().end_offset;
  progress_.later_legs.assign(legs.begin() + 1, legs.end());
  for (size_t at = 0; at < stops.size() && progress_.may_leave_stops; ++at)
    progress_.may_leave_stops = may_go_on(map_, costs_.barriers, stops[at], legs[at], legs[at + 1]);
  return true;
}

Result<std::string_view> Finder::find_remainder() {
  if (!request_.stops().empty() && rule_.version < 4)
    return error(Code::kFailedPrecondition, "stops: need 0.9.0 on every node; finish the upgrade");
  if (request_.map() != map_.id()) return "other_map";
  const auto goes_on = [&](SegmentId from, SegmentId to) {
    return map::turn_cost_ms(map_, from, to) || may_halt_between(map_, from, to);
  };
  for (size_t at = 0; at < all_segments_.size(); ++at) {
    if (!map_.segments().contains(all_segments_[at]) ||
        (at > 0 && !goes_on(all_segments_[at - 1], all_segments_[at]))) {
      return error(Code::kInvalidArgument, "segments[{}]: {} does not continue the route", at,
                   request_.segments(static_cast<int>(at)));
    }
  }
  if (const Profile of_route = map_.profile_of(all_segments_.front()); of_route != map_.profile())
    return error(Code::kInvalidArgument, "profile: must be that of the route, which is {}", name_of(of_route));
  if (!find_legs()) return "other_destination";
  const map::Path route{progress_.segments, 0, end_offset_};
  const v1::Point& fix = request_.position();
  const map::Position hinted =
      fix.trail().empty() ? Placer{costs_, rule_}.pin_of(fix, Role::kStart, map_.profile()).road : map::Position{};
  progress_.driver = fit_driver(map_, fix, hinted, route);
  map::Pin driver = progress_.driver.pin;
  // A driver is under way, with a heading or without, and at a place along the route rather than at a junction.
  const map::SnapRule under_way{.moving = map::kSnapRule.moving, .version = std::max(rule_.version, 3U)};
  driver.rule = &under_way;
  driver.starts_under = &costs_.barriers;
  find_driver(route, driver, candidates(map_, driver, progress_.driver.within_m));
  if (progress_.remainder.segments.empty()) find_driver(route, driver, starts_in_closure());
  if (rule_.version >= 4 && ((begins_at_start_ && fix.trail().empty()) || progress_.remainder.segments.empty()))
    prefer_start(route);
  if (progress_.remainder.segments.empty()) return "off_route";
  if (rule_.version >= 4 && begins_at_start_ && costs_.barriers.any()) prefer_way_out(route);
  skip_way_round_block();
  if (progress_.driver.is_followed()) keep_roads_near_fix();
  keep_spurs();
  return "";
}

// At a junction or a closure a trip may start on another road than the driver's nearest, and come by that one later.
// With no heading it may start far off, as placing then shuns tunnels, motorways and bridges. A driver whose new route
// would start on this one's first segment has not left it, however far away that is.
void Finder::prefer_start(const map::Path& route) {
  if (progress_.remainder.segments.size() + 1 >= progress_.segments.size() && !progress_.remainder.segments.empty())
    return;
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  map::Snap start = map::snap(map_, pin);
  if (costs_.barriers.any()) closures::start_clear_of(map_, costs_.barriers, pin, start);
  const auto first =
      std::ranges::find(start.positions(), map_.original_of(progress_.segments.front()), &map::Position::segment);
  if (first == start.positions().end()) return;
  const std::optional<map::Path> whole = ahead_of(map_, route, 0, *first);
  if (!whole) return;
  if (!progress_.remainder.segments.empty()) {
    const float skipped_m =
        (static_cast<float>(whole->length_cm(map_)) - static_cast<float>(progress_.remainder.length_cm(map_))) / 100;
    if (skipped_m <= kOtherPassM) return;
    // A driver who has gone straight on into such a road is put back at its mouth.
    const bool has_gone_on = first->offset == map::Position::kEnd && skipped_m <= 2 * start.distance_m + kOtherPassM;
    if (100 * start.distance_m > map::kOneJunctionCm &&
        (pin.heading || has_gone_on || !shuns_nearer_road(map_, pin, start)))
      return;
  }
  progress_.remainder = progress_.least_remainder = *whole;
  progress_.passed = 0;
}

// A closure may start a trip the other way round, or at a junction behind. Any later part nearby then fits the driver
// better than that start does, so it is weighed against the road that they are on.
void Finder::prefer_way_out(const map::Path& route) {
  const map::Path& found = progress_.remainder;
  if (progress_.driver.is_followed()) return;
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  const map::Snap own = map::snap(map_, pin);
  map::Snap start = own;
  closures::start_clear_of(map_, costs_.barriers, pin, start);
  const SegmentId front = map_.original_of(route.segments.front());
  const auto first = std::ranges::find(start.positions(), front, &map::Position::segment);
  if (first == start.positions().end() || std::ranges::count(own.positions(), *first) > 0) return;
  const double most_m = misfit_m(map_, progress_.driver.pin, {found.segments.front(), found.start_offset}) +
                        (pin.road.segment.valid() ? kClearlyBetterM : 0);
  const auto fits_better = [&](map::Position at) { return misfit_m(map_, progress_.driver.pin, at) < most_m; };
  if (std::ranges::none_of(own.positions(), fits_better)) return;
  if (const std::optional<map::Path> whole = ahead_of(map_, route, 0, *first)) {
    progress_.remainder = progress_.least_remainder = *whole;
    progress_.passed = 0;
  }
}

// A trail can run ahead of the driver, or lead to a later part beside them.
void Finder::keep_roads_near_fix() {
  for (const map::NearPosition& near : map::positions_near(map_, bare_pin(request_.position()), kOnRouteWithinM)) {
    const std::span<const SegmentId> passed = progress_.segments.first(progress_.passed);
    progress_.passed =
        std::ranges::find(passed, near.position.segment, [&](SegmentId id) { return map_.original_of(id); }) -
        passed.begin();
  }
}

// Once its stop has been made, only the whole of a spur shows that the driver need not go on to turn round.
void Finder::keep_spurs() {
  const std::span<const SegmentId> rest = all_segments_.subspan(progress_.segments.data() - all_segments_.data());
  for (size_t at = progress_.passed + 1; at <= progress_.segments.size(); ++at) {
    if (const auto foot = foot_of_spur(map_, costs_.barriers, rest, at, may_end_either_way_))
      progress_.passed = std::min(progress_.passed, *foot);
  }
}

std::vector<map::NearPosition> Finder::starts_in_closure() const {
  std::vector<map::NearPosition> starts;
  if (!costs_.barriers.any() || rule_.version < 3) return starts;
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  map::Snap start = map::snap(map_, pin);
  const auto is_stuck = [&](map::Position at) { return map::is_stuck(map_, costs_.barriers, at.segment); };
  if (std::ranges::none_of(start.positions(), is_stuck)) return starts;
  closures::start_clear_of(map_, costs_.barriers, pin, start);
  for (const map::Position position : start.positions()) starts.push_back({position});
  return starts;
}

void Finder::find_driver(const map::Path& route, const map::Pin& driver, std::span<const map::NearPosition> places) {
  std::vector<SegmentId> originals(progress_.segments.size());
  std::ranges::transform(progress_.segments, originals.begin(), [&](SegmentId id) { return map_.original_of(id); });
  float nearest_m = std::numeric_limits<float>::max();
  progress_.passed = progress_.segments.size();
  std::vector<map::Path> possible;
  for (const auto& [position, distance_m] : places) {
    bool is_first = true;
    for (size_t at = 0; at < originals.size(); ++at) {
      if (originals[at] != position.segment) continue;
      const std::optional<map::Path> ahead = ahead_of(map_, route, at, position);
      if (!ahead) continue;
      if (std::exchange(is_first, false)) possible.push_back(*ahead);
      progress_.passed = std::min(progress_.passed, at);
      if (distance_m > nearest_m) continue;
      if (progress_.remainder.segments.empty() || ahead->segments.size() < progress_.least_remainder.segments.size())
        progress_.least_remainder = *ahead;
      if (ahead->segments.size() > progress_.remainder.segments.size()) progress_.remainder = *ahead;
      nearest_m = distance_m;
    }
  }
  if (rule_.version >= 3 && has_passed_end(map_, route, driver, progress_.driver.accuracy_m, places, possible)) {
    progress_.remainder = progress_.least_remainder = {route.segments.last(1), route.end_offset, route.end_offset};
    progress_.passed = std::min(progress_.passed, progress_.segments.size() - 1);
  } else if (!possible.empty()) {
    if (!progress_.driver.is_followed()) prefer_earlier_pass(driver, possible);
    if (rule_.version >= 4) skip_mouth_of_way_out(driver, possible);
  }
}

// Snapping favours a street over a tunnel or a ferry, and would let the driver skip all that lies between the two.
void Finder::prefer_earlier_pass(const map::Pin& driver, std::span<const map::Path> possible) {
  const auto misfit_of = [&](const map::Path& ahead) {
    return misfit_m(map_, driver, {ahead.segments.front(), ahead.start_offset});
  };
  const double most_m = misfit_of(progress_.remainder) + kAlikeM;
  std::optional<map::Path> earliest;
  for (const map::Path& ahead : possible) {
    if (ahead.segments.size() > earliest.value_or(progress_.remainder).segments.size() && misfit_of(ahead) <= most_m)
      earliest = ahead;
  }
  if (earliest && earliest->length_cm(map_) > progress_.remainder.length_cm(map_) + 100 * kOtherPassM)
    progress_.remainder = *earliest;
}

// A route that comes back to its first segment starts beyond its end. So a driver who is short of that has come round.
void Finder::skip_way_round_block() {
  const map::Path& left = progress_.remainder;
  const map::Path last{left.segments.last(1), left.start_offset, left.end_offset};
  if (map_.original_of(left.segments.front()) == map_.original_of(left.segments.back()) &&
      last.start_offset < last.end_offset && static_cast<float>(last.length_cm(map_)) > 100 * kAlikeM)
    progress_.remainder = progress_.least_remainder = last;
}

// A route that starts on a closed road starts beyond its mouth. One that leads onto it keeps the segment before, until
// the driver is past the mouth. So a driver who seems to be there has come round to a later part, if one fits as well.
void Finder::skip_mouth_of_way_out(const map::Pin& driver, std::span<const map::Path> possible) {
  const map::Position first{map_.original_of(progress_.segments.front()), progress_.remainder.start_offset};
  if (progress_.remainder.segments.size() < progress_.segments.size() ||
      !map::is_closed(map_, costs_.barriers, first.segment) ||
      map::part_cm(map_.segment(first.segment), first.offset) > closures::kMouthCm ||
      is_sent_on_from(costs_, rule_, first)) {
    return;
  }
  const double most_m = misfit_m(map_, driver, first) + kAlikeM;
  const auto later = std::ranges::find_if(possible, [&](const map::Path& ahead) {
    return ahead.segments.size() < progress_.segments.size() &&
           misfit_m(map_, driver, {ahead.segments.front(), ahead.start_offset}) <= most_m;
  });
  if (later != possible.end()) progress_.remainder = progress_.least_remainder = *later;
}

}  // namespace

std::vector<SegmentId> Progress::segments_left() const {
  std::vector<SegmentId> left{remainder.segments.begin(), remainder.segments.end()};
  for (const map::Path& leg : later_legs) left.insert(left.end(), leg.segments.begin(), leg.segments.end());
  return left;
}

Progress find_progress(const overlay::Costs& costs, const v1::NavigateRequest& request, const map::SnapRule& rule,
                       std::span<const SegmentId> route) {
  Progress progress = Finder{costs, request, rule, route}.find();
  if (progress.problem != "off_route" || progress.later_legs.empty()) return progress;
  // What was taken for the next stop may be one on the same road that has been made.
  Progress later =
      Finder{costs, request, rule, route.subspan(progress.later_legs.front().segments.data() - route.data())}.find();
  return later.problem == "" ? later : progress;
}

bool is_sent_on_from(const overlay::Costs& costs, const map::SnapRule& rule, map::Position at) {
  map::Snap start{.count = 1, .slots = {at}};
  closures::start_clear_of(costs.map().of(at.segment), costs.barriers, {.rule = &rule}, start);
  return std::ranges::count(start.positions(), at) > 0;
}

}  // namespace kestrel::query
