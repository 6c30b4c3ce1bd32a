#include "query/navigate/navigate_job.h"

#include "base/square.h"
#include "client/fixes.h"
#include "client/methods.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/navigate/barriers_ahead.h"
#include "query/navigate/route_filter.h"
#include "query/request_traits.h"
#include "snapshot/format.h"

namespace kestrel::query {
namespace {

constexpr uint32_t kMinSavingMs = 30'000;
constexpr uint32_t kMinSavingShare = 20;

map::Position driver_on_route(const map::Map& map, const Progress& progress) {
  return {map.original_of(progress.remainder.segments.front()), progress.remainder.start_offset};
}

// How badly a place fits a driver, whatever the kind of its road.
double misfit_m(const map::Map& map, const match::Fix& driver, map::Position position) {
  const map::Pose pose = map::pose_at(map, position);
  const double degrees = driver.heading < 0 || is_too_slow_for_heading(driver) ? 0 : driver.heading - pose.heading;
  return distance_m(driver.place, pose.place) + map::kCrosswiseM * (1 - std::cos(degrees * kRadiansPerDegree));
}

// A point with no heading may set off either way, and avoids motorways and tunnels. So it gets the route's heading if
// earlier fixes show that, or if it would be put beside the route.
v1::Point start_of_best(const map::Map& map, const Placer& placer, v1::Point driver, const Progress& progress) {
  if (progress.remainder.segments.empty()) return driver;
  const map::Position on_route = driver_on_route(map, progress);
  const map::Pose pose = map::pose_at(map, on_route);
  if (progress.is_fix_a_stray) {
    driver.Clear();
    client::write_fix({0, pose.place, static_cast<float>(pose.heading)}, driver);
  }
  if (client::has_heading(driver) || !driver.trail().empty()) return driver;
  const auto is_put_on_route = [&] {
    const map::Snap snap = placer.snap(driver, Role::kStart, map.profile());
    return std::ranges::count(snap.positions(), on_route.segment, &map::Position::segment) > 0;
  };
  if (progress.is_followed || !is_put_on_route()) driver.set_heading(pose.heading);
  return driver;
}

// Several steps place the driver. With the hint, they need not each follow the trail again.
std::unique_ptr<v1::NavigateRequest> with_hint_for_trail(const Placer& placer, const v1::NavigateRequest& request) {
  if (!has_trails(request.position())) return nullptr;
  auto hinted = std::make_unique<v1::NavigateRequest>(request);
  v1::RouteRequest alone;
  alone.mutable_points()->AddAllocated(hinted->release_position());
  alone.set_with_positions(true);
  alone.set_profile(request.profile());
  alone.mutable_points(0)->set_hint(placer.snap_all(alone).hints.front());
  hinted->set_allocated_position(alone.mutable_points()->ReleaseLast());
  return hinted;
}

std::unique_ptr<v1::RouteRequest> best_route_request(const map::Map& map, const Placer& placer,
                                                     const v1::NavigateRequest& request, const Trip& trip) {
  auto route = std::make_unique<v1::RouteRequest>();
  *route->add_points() = start_of_best(map, placer, request.position(), trip.progress);
  route->set_continue_straight(trip.continue_straight);
  route->mutable_points()->MergeFrom(request.stops());
  *route->add_points() = request.destination();
  if (client::has_dwells(request)) {
    route->mutable_points()->DeleteSubrange(2, request.stops_size());
    RouteJob::set_goes_on(*route, !request.stops().empty());
  }
  route->set_with_steps(request.with_steps());
  route->set_with_positions(true);
  route->set_profile(request.profile());
  return route;
}

}  // namespace

uint32_t min_saving_ms(const v1::NavigateRequest& request, uint32_t left_ms) {
  return std::max(
      1U, request.has_min_saving_ms() ? request.min_saving_ms() : std::max(kMinSavingMs, left_ms / kMinSavingShare));
}

NavigateJob::NavigateJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule,
                         const map::Library* maps)
    : map_(costs.map().of(profile_in(request))),
      costs_(costs),
      hinted_(with_hint_for_trail({costs, rule}, request)),
      request_(hinted_ ? *hinted_ : request),
      rule_(rule),
      trip_(find_trip(costs, request_, rule, has_level_3() ? maps : nullptr)),
      best_request_(best_route_request(map_, {costs, rule}, request_, trip_)) {
  if (std::vector<map::Path>& later = trip_.progress.later_legs; client::has_dwells(request) && !later.empty()) {
    untimed_legs_.assign(later.begin() + static_cast<ptrdiff_t>(progress().dropped_stops), later.end());
    later.resize(progress().dropped_stops);
  }
  make_best({.snapped = std::bind_front(&NavigateJob::keep_to_route, this),
             .cleared = std::bind_front(&NavigateJob::bind, this)});
}

NavigateJob::NavigateJob(const Staged& staged, const Request& request)
    : NavigateJob(staged.costs, request, snapshot::snap_rule_of(staged.snapshot->manifest), staged.maps) {
  staged_ = &staged;
}

void NavigateJob::make_best(RouteJob::EditStart edit) {
  edit.goes_on = has_level_4() && RouteJob::goes_on(*best_request_);
  best_.emplace(costs_, *best_request_, rule_, edit);
}

// Snapping favours a street over a tunnel, and a ferry over an island, but the route tells where the driver is.
void NavigateJob::keep_to_route(map::Snap& start) const {
  if (progress().remainder.segments.empty() || !start.placed()) return;
  const map::Position on_route = driver_on_route(map_, progress());
  const match::Fix driver = client::fix_of(request_.position());
  // The way off an avoided road may begin by turning round. To start from there would lose the trail's restriction.
  if (map::is_avoided(map_.segment(on_route.segment), costs_.barriers.avoided()) && start.count == 1 &&
      turns_round(map_, start.slots[0].segment, on_route.segment) &&
      map::is_closed(map_, costs_.barriers, start.slots[0].segment))
    return;
  // A heading that start_of_best has supplied may fit a third road, which is neither the driver's nor Route's.
  const bool is_lent = client::has_heading(best_request_->points(0)) && !client::has_heading(request_.position());
  const map::Snap as_route =
      is_lent ? Placer{costs_, rule_}.snap(request_.position(), Role::kStart, map_.profile()) : start;
  const auto is_likelier = [&](map::Position at) {
    if (at.segment != on_route.segment &&
        std::ranges::count(as_route.positions(), at.segment, &map::Position::segment) == 0)
      return false;
    return std::ranges::count(progress().segments, at.segment, [&](SegmentId id) { return map_.original_of(id); }) >
               0 ||
           (!progress().is_followed && misfit_m(map_, driver, at) < misfit_m(map_, driver, on_route));
  };
  if (std::ranges::any_of(start.positions(), is_likelier)) return;
  const auto is_just_behind = [&](map::Position at) {
    const size_t driven = progress().segments_driven() + 1;
    return at.segment == map_.original_of(progress().segments.front()) &&
           (driven > 1 || at.offset <= on_route.offset) &&
           static_cast<float>(map::Path{progress().segments.first(driven), at.offset, on_route.offset}.length_cm(
               map_)) <= 100 * kOnRouteWithinM;
  };
  if (is_lent && std::ranges::any_of(as_route.positions(), is_just_behind)) {
    start = as_route;
    return;
  }
  const Coordinate place = map::pose_at(map_, on_route).place;
  start = {place, static_cast<float>(distance_m(client::place_of(request_.position()), place)), 1, {on_route}};
}

// An avoided road is no reason to break a restriction.
bool NavigateJob::stays_bound() const {
  return costs_.barriers.avoided().any() &&
         map::has_way_on(map_, costs_.barriers, map::segment_after_stop(map_, progress().remainder.segments.front()));
}

void NavigateJob::bind(map::Snap& start) {
  if (progress().remainder.segments.empty()) return;
  const SegmentId copy = map::segment_after_stop(map_, progress().remainder.segments.front());
  const SegmentId original = map_.original_of(copy);
  if (copy == original || (map::is_stuck(map_, costs_.barriers, copy) && !stays_bound())) return;
  const auto original_of = [&](map::Position at) { return map_.original_of(at.segment); };
  is_bound_ = std::ranges::count(start.positions(), original, original_of) > 0;
  if (!is_bound_) return;
  // At a junction, the other ways include the one that is banned.
  const map::Snap unbound = start;
  start.count = 0;
  for (const map::Position at : unbound.positions()) {
    if (original_of(at) == original) start.add({copy, at.offset});
    if (at.segment == map::opposite_of(map_, original)) start.add(at);
  }
}

bool NavigateJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  std::optional<std::vector<map::Weight>> weights = held_weights(costs, progress().segments_left());
  if (!weights) return false;
  weights_ = std::move(*weights);
  do {
    if (!best_->solve_here(costs, search)) return false;
  } while (needs_freer_start() || needs_shut_in_stop());
  return !needs_confirming() || from_route_->solve_here(costs, search);
}

net::Task<Result<>> NavigateJob::solve(AcrossRegions& regions) {
  Result<std::vector<map::Weight>> weights = co_await regions.weights(progress().segments_left());
  if (!weights) co_return error_of(weights);
  weights_ = std::move(*weights);
  Result<> solved = co_await best_->solve(regions);
  while (solved && (needs_freer_start() || needs_shut_in_stop())) solved = co_await best_->solve(regions);
  if (!solved || !needs_confirming()) co_return solved;
  co_return co_await from_route_->solve(regions);
}

bool NavigateJob::needs_freer_start() {
  if (staged_ != nullptr) best_->tell_shut_ways_of(*staged_);
  best_route_ = best_->reply();
  if (best_route_ && ++starts_found_ <= starts_refused_) best_route_ = error(Code::kNotFound, "no other start is left");
  if (best_route_ || (is_bound_ && stays_bound())) return false;
  if (std::exchange(is_bound_, false) && costs_.barriers.any()) {
    make_best({.snapped = std::bind_front(&NavigateJob::keep_to_route, this)});
    return true;
  }
  const map::Path& left = progress().remainder;
  if (left.segments.empty()) return false;
  if (!std::exchange(starts_as_route_, true)) {
    *best_request_->mutable_points(0) = request_.position();
    make_best({});
    return true;
  }
  // A GPS error, or a few metres past the destination, may put the fix on a road from which nothing leads there.
  const bool is_shut = map::is_closed(map_, costs_.barriers, driver_on_route(map_, progress()).segment);
  if (std::exchange(starts_on_route_, true)) return false;
  // From a closed road, Route knows only the nearest way out. The driver's own may be the one that leads there.
  const bool is_open = has_level_4() ? allows_leg(map_, costs_.barriers, left, weights_)
                                     : BarriersAhead{costs_, request_, rule_, progress()}.allow_turns(weights_);
  if (is_shut && left.length_cm(map_) > 0 && !is_open) return false;
  map::Snap start{.place = client::place_of(request_.position())};
  start.add({left.segments.front(), left.start_offset});
  make_best({.cleared = [&](map::Snap& placed) { placed = start; }});
  return true;
}

bool NavigateJob::needs_shut_in_stop() {
  if (best_route_ || has_level_4() || !RouteJob::goes_on(*best_request_)) return false;
  RouteJob::set_goes_on(*best_request_, false);
  make_best({.snapped = std::bind_front(&NavigateJob::keep_to_route, this)});
  return true;
}

map::Snap NavigateJob::place_on_route() const {
  map::Snap start{.place = client::place_of(request_.position())};
  for (const map::Path& tail : {progress().remainder, progress().least_remainder})
    start.add({tail.segments.front(), tail.start_offset});
  return start;
}

bool NavigateJob::needs_confirming() {
  from_route_.reset();
  // A tour's saving is confirmed as a whole.
  if (has_level_4() && client::has_dwells(request_)) return false;
  if (!best_route_ || progress().remainder.segments.empty() || !saves_enough(*best_route_)) return false;
  from_route_.emplace(costs_, *best_request_, rule_,
                      RouteJob::EditStart{.cleared = [&](map::Snap& placed) { placed = place_on_route(); }});
  return true;
}

bool NavigateJob::saves_enough(const v1::RouteResponse& route) const {
  // The best route may set off either way, so it would always beat the way out of a driver who may be on the way back.
  return int64_t{time_ms(progress().least_remainder)} - route.duration_ms() >=
         min_saving_ms(request_, time_ms(progress().remainder));
}

uint64_t NavigateJob::leg_ms(const map::Path& leg) const {
  return time_of_leg(map_, leg,
                     std::span{weights_}.subspan(leg.segments.data() - progress().remainder.segments.data()));
}

uint32_t NavigateJob::time_ms(const map::Path& tail) const {
  uint64_t sum = leg_ms(tail);
  for (const map::Path& leg : progress().later_legs) sum += leg_ms(leg);
  return std::min<uint64_t>(sum, overlay::kNoPath);
}

const SegmentId* NavigateJob::measure(v1::Remainder& remainder) {
  const BarriersAhead barriers{costs_, request_, rule_, progress()};
  const std::optional<size_t> way_out = barriers.start_of_way_out();
  if ((!way_out && !progress().is_on_way_out && barriers.must_go_back(*best_route_)) ||
      !barriers.allow_turns(weights_)) {
    remainder.set_problem("closed");
    return trip_.segments.data();
  }
  std::vector<Coordinate> line;
  uint64_t length_cm = 0;
  const auto add = [&](const map::Path& path, v1::Leg& leg) {
    for (const SegmentId id : path.segments) {
      if (const RegionId region = map_.region_of(id); regions_.back() != region) regions_.push_back(region);
    }
    map::append_path_points(map_, path.segments, path.start_offset, path.end_offset, line);
    const uint64_t own_cm = path.length_cm(map_);
    length_cm += own_cm;
    leg.set_distance_m((std::round(100 * leg.distance_m()) + static_cast<double>(own_cm)) / 100);
    leg.set_duration_ms(std::min<uint64_t>(leg.duration_ms() + leg_ms(path), overlay::kNoPath));
  };
  add(progress().remainder, *remainder.add_legs());
  for (size_t at = 0; at < progress().later_legs.size(); ++at)
    add(progress().later_legs[at], at < progress().dropped_stops ? *remainder.mutable_legs(0) : *remainder.add_legs());
  for (uint64_t arrival_ms = 0; v1::Leg & leg : *remainder.mutable_legs())
    leg.set_arrival_ms(std::min<uint64_t>(arrival_ms += leg.duration_ms(), overlay::kNoPath));
  for (const map::Path& path : untimed_legs_) {
    v1::Leg& leg = *remainder.add_legs();
    leg.mutable_start()->set_offset(path.start_offset);
    leg.mutable_end()->set_offset(path.end_offset);
    leg.set_segment_count(path.segments.size());
  }
  std::ranges::unique_copy(line, std::back_inserter(places_passed_), {}, &Square::at);
  remainder.set_ambiguous(has_level_4() && has_rival_places(map_, progress().token, trip_.segments));
  remainder.set_duration_ms(time_ms(progress().remainder));
  remainder.set_distance_m(static_cast<double>(length_cm) / 100);
  // The next call needs the start of a way out too.
  return way_out ? std::min(progress().first_needed, &progress().segments[*way_out]) : progress().first_needed;
}

void NavigateJob::hand_on(const SegmentId* first_needed, v1::Remainder& remainder) const {
  if (progress().token.legs().empty()) return;
  const std::span<const SegmentId> segments = trip_.segments;
  // A caller who knows nothing of `segments` would take the count for one of those that it sent.
  const size_t passed = trip_.is_carried_over ? 0 : first_needed - segments.data();
  remainder.set_segments_passed(passed);
  if (trip_.is_carried_over) {
    for (const SegmentId id : segments) remainder.add_segments(id.value);
  }
  if (!has_level_3()) return client::has_dwells(request_) ? void() : remainder.clear_legs();
  pb::Token token = progress().token;
  token.set_continue_straight(trip_.continue_straight);
  if (has_level_4()) token.set_avoid(costs_.barriers.avoided().kinds);
  *token.mutable_asked_stops() = trip_.asked_stops;
  set_sent(segments, passed, token);
  remainder.set_progress(text_of(map_, token));
}

Result<v1::NavigateResponse> NavigateJob::reply() {
  if (!progress().problem) return error_of(progress().problem);
  if (!best_route_) return error_of(best_route_);
  regions_.assign(best_->regions_used().begin(), best_->regions_used().end());
  places_passed_.assign(best_->places_passed().begin(), best_->places_passed().end());

  Response response;
  v1::Remainder& current = *response.mutable_current();
  current.set_problem(std::string{*progress().problem});
  hand_on(progress().problem->empty() ? measure(current) : trip_.segments.data(), current);
  const auto is_confirmed = [&] {
    const Result<v1::RouteResponse> route = from_route_->reply();
    return route && saves_enough(*route);
  };
  response.set_change_route(!current.problem().empty() || (from_route_ && is_confirmed()));
  *response.mutable_best() = std::move(*best_route_);
  return response;
}

TourAhead NavigateJob::tour_ahead() {
  TourAhead ahead{.ways = best_->ways(), .continue_straight = trip_.continue_straight};
  regions_.insert(regions_.end(), best_->regions_used().begin(), best_->regions_used().end());
  places_passed_.insert(places_passed_.end(), best_->places_passed().begin(), best_->places_passed().end());
  if (progress().remainder.segments.empty()) return ahead;
  const map::Path& to_stop = progress().later_legs.empty() ? progress().remainder : progress().later_legs.back();
  ahead.arrival = {to_stop.segments.back(), to_stop.end_offset};
  ahead.on_route = place_on_route();
  ahead.doubtful_ms = time_ms(progress().remainder) - time_ms(progress().least_remainder);
  return ahead;
}

}  // namespace kestrel::query
