#include "query/navigate/navigate_job.h"

#include "base/square.h"
#include "closures/arrival_copies.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/navigate/barriers_ahead.h"

namespace kestrel::query {
namespace {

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

}  // namespace

NavigateJob::NavigateJob(const overlay::Costs& costs, const Request& request, const map::SnapRule& rule)
    : map_(costs.map().of(profile_in(request))),
      costs_(costs),
      request_(request),
      rule_(rule),
      all_segments_(closures::all_on_map(map_, request.segments())),
      progress_(find_progress(costs, request, rule, all_segments_)),
      best_request_(best_route_request(map_, {costs, rule}, request, progress_.remainder)) {
  best_.emplace(costs, *best_request_, rule,
                RouteJob::EditStart{.snapped = std::bind_front(&NavigateJob::keep_to_route, this),
                                    .cleared = std::bind_front(&NavigateJob::bind, this)});
}

// Snapping favours a street over a tunnel, and a ferry over an island, but the route tells where the driver is.
void NavigateJob::keep_to_route(map::Snap& start) const {
  if (progress_.remainder.segments.empty() || !start.placed()) return;
  const map::Pin& driver = progress_.driver.pin;
  const map::Position on_route{map_.original_of(progress_.remainder.segments.front()),
                               progress_.remainder.start_offset};
  // The way off an avoided road may begin by turning round. To start from there would lose the trail's restriction.
  if (rule_.version >= 5 && map::is_avoided(map_.segment(on_route.segment), costs_.barriers.avoided()) &&
      start.count == 1 && turns_round(map_, start.slots[0].segment, on_route.segment) &&
      map::is_closed(map_, costs_.barriers, start.slots[0].segment))
    return;
  // A heading that start_of_best has lent may fit a third road, which is neither the driver's nor Route's.
  const bool is_lent = client::has_heading(best_request_->points(0)) && !client::has_heading(request_.position());
  const map::Snap as_route =
      is_lent ? Placer{costs_, rule_}.snap(request_.position(), Role::kStart, map_.profile()) : start;
  const auto is_likelier = [&](map::Position at) {
    if (at.segment != on_route.segment &&
        std::ranges::count(as_route.positions(), at.segment, &map::Position::segment) == 0)
      return false;
    return std::ranges::count(progress_.segments, at.segment, [&](SegmentId id) { return map_.original_of(id); }) > 0 ||
           misfit_m(map_, driver, at) < misfit_m(map_, driver, on_route);
  };
  if (std::ranges::any_of(start.positions(), is_likelier)) return;
  const auto is_just_behind = [&](map::Position at) {
    const size_t driven = progress_.segments.size() - progress_.remainder.segments.size() + 1;
    return at.segment == map_.original_of(progress_.segments.front()) && (driven > 1 || at.offset <= on_route.offset) &&
           static_cast<float>(map::Path{progress_.segments.first(driven), at.offset, on_route.offset}.length_cm(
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
  return rule_.version >= 5 && costs_.barriers.avoided().any() &&
         map::has_way_on(map_, costs_.barriers, map::segment_after_stop(map_, progress_.remainder.segments.front()));
}

void NavigateJob::bind(map::Snap& start) {
  if (progress_.remainder.segments.empty()) return;
  const SegmentId copy = map::segment_after_stop(map_, progress_.remainder.segments.front());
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
  std::optional<std::vector<map::Weight>> weights = held_weights(costs, progress_.segments_left());
  if (!weights) return false;
  weights_ = std::move(*weights);
  do {
    if (!best_->solve_here(costs, search)) return false;
  } while (needs_freer_start());
  return !needs_confirming() || from_route_->solve_here(costs, search);
}

net::Task<Result<>> NavigateJob::solve(AcrossRegions& regions) {
  const std::vector<SegmentId> left = progress_.segments_left();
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
  if (best_route_ || (is_bound_ && stays_bound())) return false;
  if (std::exchange(is_bound_, false) && costs_.barriers.any()) {
    best_.emplace(costs_, *best_request_, rule_,
                  RouteJob::EditStart{.snapped = std::bind_front(&NavigateJob::keep_to_route, this)});
    return true;
  }
  if (rule_.version < 4 || progress_.remainder.segments.empty() || std::exchange(starts_as_route_, true)) return false;
  *best_request_->mutable_points(0) = request_.position();
  best_.emplace(costs_, *best_request_, rule_);
  return true;
}

bool NavigateJob::needs_confirming() {
  from_route_.reset();
  if (!best_route_ || progress_.remainder.segments.empty() || !saves_enough(*best_route_)) return false;
  map::Snap start{.place = client::place_of(request_.position())};
  for (const map::Path& tail : {progress_.remainder, progress_.least_remainder})
    start.add({tail.segments.front(), tail.start_offset});
  from_route_.emplace(costs_, *best_request_, rule_,
                      RouteJob::EditStart{.cleared = [&](map::Snap& placed) { placed = start; }});
  return true;
}

bool NavigateJob::saves_enough(const v1::RouteResponse& route) const {
  const uint32_t min_saving_ms = request_.has_min_saving_ms()
                                     ? request_.min_saving_ms()
                                     : std::max(kMinSavingMs, time_ms(progress_.remainder) / kMinSavingShare);
  // The best route may set off either way, so it would always beat the way out of a driver who may be on the way back.
  return int64_t{time_ms(progress_.least_remainder)} - route.duration_ms() >= std::max(1U, min_saving_ms);
}

uint32_t NavigateJob::time_ms(const map::Path& tail) const {
  const map::Weight* weight = &weights_[progress_.remainder.segments.size() - tail.segments.size()];
  uint64_t sum = 0;
  const auto add = [&](const map::Path& leg) {
    for (size_t at = 0; at < leg.segments.size(); ++at) sum += leg.driving_ms(at, *weight++) + *leg.turn_ms(map_, at);
  };
  add(tail);
  std::ranges::for_each(progress_.later_legs, add);
  return std::min<uint64_t>(sum, overlay::kNoPath);
}

void NavigateJob::measure(v1::Remainder& remainder) {
  const BarriersAhead barriers{costs_, request_, rule_, progress_};
  const std::optional<size_t> way_out = barriers.start_of_way_out();
  if ((!way_out && barriers.must_go_back(*best_route_)) || !barriers.allow_turns(weights_))
    return remainder.set_problem("closed");
  std::vector<Coordinate> line;
  uint64_t length_cm = 0;
  const auto add = [&](const map::Path& leg) {
    for (const SegmentId id : leg.segments) {
      if (const RegionId region = map_.region_of(id); regions_.back() != region) regions_.push_back(region);
    }
    map::append_path_points(map_, leg.segments, leg.start_offset, leg.end_offset, line);
    length_cm += leg.length_cm(map_);
  };
  add(progress_.remainder);
  std::ranges::for_each(progress_.later_legs, add);
  std::ranges::unique_copy(line, std::back_inserter(places_passed_), {}, &Square::at);
  remainder.set_duration_ms(time_ms(progress_.remainder));
  remainder.set_distance_m(static_cast<double>(length_cm) / 100);
  // The next call needs that start too.
  remainder.set_segments_passed(progress_.segments.data() - all_segments_.data() +
                                std::min(progress_.passed, way_out.value_or(progress_.passed)));
}

Result<v1::NavigateResponse> NavigateJob::reply() {
  if (!progress_.problem) return error_of(progress_.problem);
  if (!best_route_) return error_of(best_route_);
  regions_.assign(best_->regions_used().begin(), best_->regions_used().end());
  places_passed_.assign(best_->places_passed().begin(), best_->places_passed().end());

  Response response;
  v1::Remainder& current = *response.mutable_current();
  current.set_problem(std::string{*progress_.problem});
  if (progress_.problem->empty()) measure(current);
  const auto is_confirmed = [&] {
    const Result<v1::RouteResponse> route = from_route_->reply();
    return route && saves_enough(*route);
  };
  response.set_change_route(!current.problem().empty() || (from_route_ && is_confirmed()));
  *response.mutable_best() = std::move(*best_route_);
  return response;
}

}  // namespace kestrel::query
