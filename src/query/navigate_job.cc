#include "query/navigate_job.h"

#include <cmath>
#include <limits>
#include <numbers>

#include "base/square.h"
#include "closures/arrival_copies.h"
#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/later_legs.h"

namespace kestrel::query {
namespace {

// Two places on a route are different passes if the way between them is longer than this.
constexpr float kOtherPassM = 2 * kOnRouteWithinM;
// A fix that fits one pass so much better than another may still be a GPS error.
constexpr float kAlikeM = 3;
// A driver is taken off their route for a road beyond its end only if that fits so much better.
constexpr float kClearlyBetterM = 10;
// With no heading, a GPS error more often looks like that.
constexpr float kClearlyNearerM = 18;
constexpr uint32_t kMinSavingMs = 30'000;
constexpr uint32_t kMinSavingShare = 20;

// A point with no heading avoids motorways and tunnels, so a driver who would be put beside the route gets its heading.
v1::Point start_of_best(const map::Map& map, const Placer& placer, v1::Point driver, const map::Path& remainder) {
  if (client::has_heading(driver) || !driver.trail().empty() || remainder.segments.empty()) return driver;
  const map::Position on_route{map.original_of(remainder.segments.front()), remainder.start_offset};
  const map::Snap snap = map::snap(map, placer.pin_of(driver, Role::kStart, map.profile()));
  if (std::ranges::count(snap.positions(), on_route.segment, &map::Position::segment) == 0) {
    driver.set_heading(map::pose_at(map, on_route).heading);
  }
  return driver;
}

std::unique_ptr<v1::RouteRequest> best_route_request(const map::Map& map, const Placer& placer,
                                                     const v1::NavigateRequest& request, const map::Path& remainder) {
  auto route = std::make_unique<v1::RouteRequest>();
  *route->add_points() = start_of_best(map, placer, request.position(), remainder);
  route->mutable_points()->MergeFrom(request.stops());
  *route->add_points() = request.destination();
  route->set_with_steps(request.with_steps());
  route->set_with_positions(true);
  route->set_profile(request.profile());
  return route;
}

// Where a pin may be, likeliest first: where it snaps, and then anywhere close by.
std::vector<map::NearPosition> candidates(const map::Map& map, const map::Pin& pin, float within_m) {
  const map::Snap snap = map::snap(map, pin);
  std::vector<map::NearPosition> found;
  constexpr float kBeforeAllM = -1;
  for (const map::Position position : snap.positions()) found.push_back({position, kBeforeAllM});
  std::ranges::copy(map::positions_near(map, pin, within_m), std::back_inserter(found));
  return found;
}

// How badly a place fits a driver, whatever the kind of its road.
double misfit_m(const map::Map& map, const map::Pin& driver, map::Position position) {
  const map::Pose pose = map::pose_at(map, position);
  const double degrees = driver.heading ? *driver.heading - pose.heading : 0;
  return distance_m(driver.place, pose.place) + map::kCrosswiseM * (1 - std::cos(degrees * std::numbers::pi / 180));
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
                    std::span<const map::NearPosition> places, std::span<const map::Path> possible) {
  if (!driver.heading && driver.rule->version < 4) return false;
  if (driver.road.segment.valid()) {
    const auto has_more = [&](const map::Path& ahead) {
      return map.original_of(ahead.segments.front()) == driver.road.segment && ahead.length_cm(map) > 0;
    };
    return std::ranges::none_of(possible, has_more) && is_just_beyond(map, route, driver.road);
  }
  const float margin_m = driver.heading ? kClearlyBetterM : kClearlyNearerM;
  double most_m = kOnRouteWithinM;
  for (const map::Path& ahead : possible) {
    const double on_route_m = misfit_m(map, driver, {ahead.segments.front(), ahead.start_offset});
    if (ahead.length_cm(map) > 0) most_m = std::min(most_m, on_route_m - margin_m);
  }
  return std::ranges::any_of(places, [&](const map::NearPosition& one) {
    return misfit_m(map, driver, one.position) < most_m && is_just_beyond(map, route, one.position);
  });
}

}  // namespace

NavigateJob::NavigateJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule)
    : map_(costs.map().of(profile_in(request))),
      costs_(costs),
      request_(request),
      rule_(rule),
      all_segments_(closures::all_on_map(map_, request.segments())),
      problem_(find_remainder()),
      best_request_(best_route_request(map_, {costs, rule}, request, remainder_)) {
  best_.emplace(costs, *best_request_, rule,
                RouteJob::EditStart{.snapped = std::bind_front(&NavigateJob::keep_to_route, this),
                                    .cleared = std::bind_front(&NavigateJob::bind, this)});
}

// Snapping favours a street over a tunnel, and a ferry over an island, but the route tells where the driver is.
void NavigateJob::keep_to_route(map::Snap& start) const {
  if (remainder_.segments.empty() || !start.placed()) return;
  const map::Pin& driver = driver_.pin;
  const map::Position on_route{map_.original_of(remainder_.segments.front()), remainder_.start_offset};
  const auto is_likelier = [&](map::Position at) {
    return std::ranges::count(segments_, at.segment, [&](SegmentId id) { return map_.original_of(id); }) > 0 ||
           misfit_m(map_, driver, at) < misfit_m(map_, driver, on_route);
  };
  if (std::ranges::any_of(start.positions(), is_likelier)) return;
  const Coordinate place = map::pose_at(map_, on_route).place;
  start = {place, static_cast<float>(distance_m(client::place_of(request_.position()), place)), 1, {on_route}};
}

void NavigateJob::bind(map::Snap& start) {
  if (remainder_.segments.empty()) return;
  const SegmentId copy = map::segment_after_stop(map_, remainder_.segments.front());
  const SegmentId original = map_.original_of(copy);
  if (copy == original || map::is_stuck(map_, costs_.barriers, copy)) return;
  is_bound_ = std::ranges::count(start.positions(), original, &map::Position::segment) > 0;
  if (!is_bound_) return;
  // At a junction, the other ways include the one that is banned.
  const map::Snap unbound = start;
  start.count = 0;
  for (const map::Position at : unbound.positions()) {
    if (at.segment == original) start.add({copy, at.offset});
    if (at.segment == map::opposite_of(map_, original)) start.add(at);
  }
}

bool NavigateJob::find_legs() {
  const map::Pin destination = Placer{costs_, rule_}.pin_of(request_.destination(), Role::kEnd, map_.profile());
  std::vector<map::NearPosition> ends = candidates(map_, destination, kOnRouteWithinM);
  if (map::Snap moved = map::snap(map_, destination); costs_.barriers.any()) {
    closures::end_clear_of(map_, costs_.barriers, destination, moved);
    for (const map::Position position : moved.positions()) ends.push_back({position});
  }
  const auto end = std::ranges::find(ends, map_.original_of(all_segments_.back()),
                                     [](const map::NearPosition& one) { return one.position.segment; });
  if (end == ends.end()) return false;
  std::vector<map::Pin> stops;
  for (const v1::Point& stop : request_.stops())
    stops.push_back(Placer{costs_, rule_}.pin_of(stop, Role::kWaypoint, map_.profile()));
  const std::vector<map::Path> legs =
      split_at_stops(map_, costs_.barriers, stops, {all_segments_, 0, end->position.offset});
  if (legs.empty()) return false;
  size_t first = legs.front().segments.size() - 1;
  while (first > 0 && legs.front().turn_ms(map_, first - 1)) --first;
  segments_ = legs.front().segments.subspan(first);
  end_offset_ = legs.front().end_offset;
  later_legs_.assign(legs.begin() + 1, legs.end());
  return true;
}

Result<std::string_view> NavigateJob::find_remainder() {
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
  const map::Path route{segments_, 0, end_offset_};
  const v1::Point& fix = request_.position();
  const map::Position hinted =
      fix.trail().empty() ? Placer{costs_, rule_}.pin_of(fix, Role::kStart, map_.profile()).road : map::Position{};
  driver_ = fit_driver(map_, fix, hinted, route);
  map::Pin driver = driver_.pin;
  // A driver is under way, with a heading or without, and at a place along the route rather than at a junction.
  const map::SnapRule under_way{.moving = map::kSnapRule.moving, .version = std::max(rule_.version, 3U)};
  driver.rule = &under_way;
  driver.starts_under = &costs_.barriers;
  find_driver(route, driver, candidates(map_, driver, driver_.within_m));
  if (remainder_.segments.empty()) find_driver(route, driver, starts_in_closure());
  if (rule_.version >= 4 && fix.trail().empty()) prefer_start(route);
  return remainder_.segments.empty() ? "off_route" : "";
}

// At a junction or a closure a trip may start on another road than the driver's nearest, and come by that one later.
void NavigateJob::prefer_start(const map::Path& route) {
  if (remainder_.segments.size() + 1 >= segments_.size() && !remainder_.segments.empty()) return;
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  map::Snap start = map::snap(map_, pin);
  if (costs_.barriers.any()) closures::start_clear_of(map_, costs_.barriers, pin, start);
  const auto first = std::ranges::find(start.positions(), map_.original_of(segments_.front()), &map::Position::segment);
  if (first == start.positions().end() || 100 * start.distance_m > map::kOneJunctionCm) return;
  const std::optional<map::Path> whole = ahead_of(map_, route, 0, *first);
  if (!whole ||
      (!remainder_.segments.empty() && whole->length_cm(map_) <= remainder_.length_cm(map_) + 100 * kOtherPassM))
    return;
  remainder_ = least_remainder_ = *whole;
  passed_ = 0;
}

std::vector<map::NearPosition> NavigateJob::starts_in_closure() const {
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

void NavigateJob::find_driver(const map::Path& route, const map::Pin& driver,
                              std::span<const map::NearPosition> places) {
  std::vector<SegmentId> originals(segments_.size());
  std::ranges::transform(segments_, originals.begin(), [&](SegmentId id) { return map_.original_of(id); });
  float nearest_m = std::numeric_limits<float>::max();
  passed_ = segments_.size();
  std::vector<map::Path> possible;
  for (const auto& [position, distance_m] : places) {
    bool is_first = true;
    for (size_t at = 0; at < originals.size(); ++at) {
      if (originals[at] != position.segment) continue;
      const std::optional<map::Path> ahead = ahead_of(map_, route, at, position);
      if (!ahead) continue;
      if (std::exchange(is_first, false)) possible.push_back(*ahead);
      passed_ = std::min(passed_, at);
      if (distance_m > nearest_m) continue;
      if (remainder_.segments.empty() || ahead->segments.size() < least_remainder_.segments.size())
        least_remainder_ = *ahead;
      if (ahead->segments.size() > remainder_.segments.size()) remainder_ = *ahead;
      nearest_m = distance_m;
    }
  }
  if (rule_.version >= 3 && has_passed_end(map_, route, driver, places, possible)) {
    remainder_ = least_remainder_ = {route.segments.last(1), route.end_offset, route.end_offset};
    passed_ = std::min(passed_, segments_.size() - 1);
  } else if (!possible.empty()) {
    if (!driver_.is_followed()) prefer_earlier_pass(driver, possible);
    if (rule_.version >= 4) skip_mouth_of_way_out(driver, possible);
  }
}

// Snapping favours a street over a tunnel or a ferry, and would let the driver skip all that lies between the two.
void NavigateJob::prefer_earlier_pass(const map::Pin& driver, std::span<const map::Path> possible) {
  const auto misfit_of = [&](const map::Path& ahead) {
    return misfit_m(map_, driver, {ahead.segments.front(), ahead.start_offset});
  };
  const double most_m = misfit_of(remainder_) + kAlikeM;
  std::optional<map::Path> earliest;
  for (const map::Path& ahead : possible) {
    if (ahead.segments.size() > earliest.value_or(remainder_).segments.size() && misfit_of(ahead) <= most_m)
      earliest = ahead;
  }
  if (earliest && earliest->length_cm(map_) > remainder_.length_cm(map_) + 100 * kOtherPassM) remainder_ = *earliest;
}

// A route that starts on a closed road starts beyond its mouth. One that leads onto it keeps the segment before, until
// the driver is past the mouth. So a driver who seems to be there has come round to a later part, if one fits as well.
void NavigateJob::skip_mouth_of_way_out(const map::Pin& driver, std::span<const map::Path> possible) {
  const map::Position first{map_.original_of(segments_.front()), remainder_.start_offset};
  if (remainder_.segments.size() < segments_.size() || !map::is_closed(map_, costs_.barriers, first.segment) ||
      map::part_cm(map_.segment(first.segment), first.offset) > closures::kMouthCm || is_sent_on_from(first)) {
    return;
  }
  const double most_m = misfit_m(map_, driver, first) + kAlikeM;
  const auto later = std::ranges::find_if(possible, [&](const map::Path& ahead) {
    return ahead.segments.size() < segments_.size() &&
           misfit_m(map_, driver, {ahead.segments.front(), ahead.start_offset}) <= most_m;
  });
  if (later != possible.end()) remainder_ = least_remainder_ = *later;
}

bool NavigateJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  std::optional<std::vector<map::Weight>> weights = held_weights(costs, segments_left());
  if (!weights) return false;
  weights_ = std::move(*weights);
  do {
    if (!best_->solve_here(costs, search)) return false;
  } while (needs_freer_start());
  return !needs_confirming() || from_route_->solve_here(costs, search);
}

net::Task<Result<>> NavigateJob::solve(AcrossRegions& regions) {
  const std::vector<SegmentId> left = segments_left();
  Result<std::vector<map::Weight>> weights = co_await regions.weights(left);
  if (!weights) co_return error_of(weights);
  weights_ = std::move(*weights);
  Result<> solved = co_await best_->solve(regions);
  while (solved && needs_freer_start()) solved = co_await best_->solve(regions);
  if (!solved || !needs_confirming()) co_return solved;
  co_return co_await from_route_->solve(regions);
}

bool NavigateJob::needs_freer_start() {
  best_route_ = best_->reply();
  if (best_route_) return false;
  if (std::exchange(is_bound_, false) && costs_.barriers.any()) {
    best_.emplace(costs_, *best_request_, rule_,
                  RouteJob::EditStart{.snapped = std::bind_front(&NavigateJob::keep_to_route, this)});
    return true;
  }
  if (rule_.version < 4 || remainder_.segments.empty() || std::exchange(starts_as_route_, true)) return false;
  *best_request_->mutable_points(0) = request_.position();
  best_.emplace(costs_, *best_request_, rule_);
  return true;
}

bool NavigateJob::needs_confirming() {
  from_route_.reset();
  if (!best_route_ || remainder_.segments.empty() || !saves_enough(*best_route_)) return false;
  map::Snap start{.place = client::place_of(request_.position())};
  for (const map::Path& tail : {remainder_, least_remainder_}) start.add({tail.segments.front(), tail.start_offset});
  from_route_.emplace(costs_, *best_request_, rule_,
                      RouteJob::EditStart{.cleared = [&](map::Snap& placed) { placed = start; }});
  return true;
}

bool NavigateJob::saves_enough(const v1::RouteResponse& route) const {
  const uint32_t min_saving_ms = request_.has_min_saving_ms()
                                     ? request_.min_saving_ms()
                                     : std::max(kMinSavingMs, time_ms(remainder_) / kMinSavingShare);
  // The best route may set off either way, so it would always beat the way out of a driver who may be on the way back.
  return int64_t{time_ms(least_remainder_)} - route.duration_ms() >= std::max(1U, min_saving_ms);
}

std::vector<SegmentId> NavigateJob::segments_left() const {
  std::vector<SegmentId> left{remainder_.segments.begin(), remainder_.segments.end()};
  for (const map::Path& leg : later_legs_) left.insert(left.end(), leg.segments.begin(), leg.segments.end());
  return left;
}

uint32_t NavigateJob::time_ms(const map::Path& tail) const {
  const map::Weight* weight = &weights_[remainder_.segments.size() - tail.segments.size()];
  uint64_t sum = 0;
  const auto add = [&](const map::Path& leg) {
    for (size_t at = 0; at < leg.segments.size(); ++at) sum += leg.driving_ms(at, *weight++) + *leg.turn_ms(map_, at);
  };
  add(tail);
  std::ranges::for_each(later_legs_, add);
  return std::min<uint64_t>(sum, overlay::kNoPath);
}

bool NavigateJob::is_sent_on_from(map::Position at) const {
  map::Snap start{.count = 1, .slots = {at}};
  closures::start_clear_of(map_, costs_.barriers, {.rule = &rule_}, start);
  return std::ranges::count(start.positions(), at) > 0;
}

std::optional<size_t> NavigateJob::start_of_way_out() const {
  if (!map::is_closed(map_, costs_.barriers, map_.original_of(remainder_.segments.front()))) return std::nullopt;
  for (size_t at = segments_.size() - remainder_.segments.size(); at-- > 0;) {
    if (std::ranges::count(map::open_turns(map_, costs_.barriers, segments_[at]), segments_[at + 1]) == 0) break;
    if (is_sent_on_from({map_.original_of(segments_[at]), map::Position::kEnd})) return at;
  }
  return std::nullopt;
}

// Of a trail's places Route takes the likeliest, and this job the likeliest on the route, which may lie further on.
bool NavigateJob::is_led_here() const {
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  map::Snap start = map::snap(map_, pin);
  closures::start_clear_of(map_, costs_.barriers, pin, start);
  for (size_t at = segments_.size() - remainder_.segments.size();; --at) {
    if (std::ranges::count(start.positions(), map_.original_of(segments_[at]), &map::Position::segment) > 0)
      return true;
    if (at == 0 || std::ranges::count(map::open_turns(map_, costs_.barriers, segments_[at - 1]), segments_[at]) == 0)
      return false;
  }
}

bool NavigateJob::must_go_back() const {
  const map::Position driver{map_.original_of(remainder_.segments.front()), remainder_.start_offset};
  const auto is_drivers = [&](uint32_t id) { return map_.original_of(SegmentId{id}) == driver.segment; };
  if (!map::is_closed(map_, costs_.barriers, driver.segment) || remainder_.length_cm(map_) == 0 ||
      std::ranges::any_of(std::span{best_route_->segments().data(), best_route_->legs(0).segment_count()},
                          is_drivers)) {
    return false;
  }
  // The best route may also lack the segment because the driver is at its end, or by a GPS error.
  const map::Segment& segment = map_.segment(driver.segment);
  const auto is_within_junction = [&](uint32_t length_cm) { return length_cm < 100 * rule_.junction_m; };
  const SegmentId first_of_best{best_route_->segments(0)};
  if (is_within_junction(segment.length_cm) && std::ranges::count(remainder_.segments, first_of_best) > 0) return false;
  const bool is_at_mouth =
      driver.offset <= map::Position::kEnd / 2 && is_within_junction(map::part_cm(segment, driver.offset));
  return (is_at_mouth || !is_sent_on_from(driver)) && !is_led_here();
}

// Once it has passed a gate, a leg may take only approaches.
bool NavigateJob::is_allowed() const {
  const map::MapBarriers& barriers = costs_.barriers;
  const auto allows = [&](const map::Path& leg) {
    const map::Weight* const weights = &weights_[leg.segments.data() - remainder_.segments.data()];
    bool is_past_gate = false;
    for (size_t at = 1; at < leg.segments.size(); ++at) {
      const map::TurnKey turn{leg.segments[at], leg.segments[at - 1]};
      is_past_gate = is_past_gate || !barriers.has_turn(map_, turn) || !barriers.allows(map_, turn, weights[at]);
      if (is_past_gate && !barriers.is_approach(map_, turn)) return false;
    }
    return true;
  };
  return allows(remainder_) && std::ranges::all_of(later_legs_, allows);
}

void NavigateJob::measure(v1::Remainder& remainder) {
  const std::optional<size_t> way_out = start_of_way_out();
  if ((!way_out && must_go_back()) || !is_allowed()) return remainder.set_problem("closed");
  std::vector<Coordinate> line;
  uint64_t length_cm = 0;
  const auto add = [&](const map::Path& leg) {
    for (const SegmentId id : leg.segments) {
      if (const RegionId region = map_.region_of(id); regions_.back() != region) regions_.push_back(region);
    }
    map::append_path_points(map_, leg.segments, leg.start_offset, leg.end_offset, line);
    length_cm += leg.length_cm(map_);
  };
  add(remainder_);
  std::ranges::for_each(later_legs_, add);
  std::ranges::unique_copy(line, std::back_inserter(places_passed_), {}, &Square::at);
  remainder.set_duration_ms(time_ms(remainder_));
  remainder.set_distance_m(static_cast<double>(length_cm) / 100);
  // The next call needs that start too.
  remainder.set_segments_passed(segments_.data() - all_segments_.data() + std::min(passed_, way_out.value_or(passed_)));
}

Result<v1::NavigateResponse> NavigateJob::reply() {
  if (!problem_) return error_of(problem_);
  if (!best_route_) return error_of(best_route_);
  regions_.assign(best_->regions_used().begin(), best_->regions_used().end());
  places_passed_.assign(best_->places_passed().begin(), best_->places_passed().end());

  Response response;
  v1::Remainder& current = *response.mutable_current();
  current.set_problem(std::string{*problem_});
  if (problem_->empty()) measure(current);
  const auto is_confirmed = [&] {
    const Result<v1::RouteResponse> route = from_route_->reply();
    return route && saves_enough(*route);
  };
  response.set_change_route(!current.problem().empty() || (from_route_ && is_confirmed()));
  *response.mutable_best() = std::move(*best_route_);
  return response;
}

}  // namespace kestrel::query
