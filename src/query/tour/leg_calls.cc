#include "query/tour/leg_calls.h"

#include "closures/arrival_copies.h"
#include "map/geometry.h"
#include "map/placing/waypoints.h"
#include "query/navigate/barriers_ahead.h"
#include "query/regions/region_work.h"
#include "query/staging/shelf.h"
#include "snapshot/format.h"

namespace kestrel::query {

LegWaysJob job_for(const Staged& staged, const LegWays& call) {
  CallPoints points{call.route};
  if (call.after) points.starts = 0;
  RouteJob::EditStart edit{.after = call.after, .goes_on = RouteJob::goes_on(call.route)};
  if (call.start) edit.cleared = [&](map::Snap& placed) { placed = *call.start; };
  const Placer placer{staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest)};
  LegWaysJob job{staged.costs, call.route, placer.snap_all(points), edit};
  job.tell_shut_ways_of(staged);
  return job;
}

NextStopJob job_for(const Staged& staged, const NextStop& next) {
  NextStopJob job{staged, next.call};
  job.refuse_starts(next.starts_refused);
  return job;
}

RouteJob job_for(const Staged& staged, const FastestLeg& call) {
  const map::Map& map = staged.costs.map().of(profile_in(call.route));
  const map::SnapRule& rule = snapshot::snap_rule_of(staged.snapshot->manifest);
  const auto edit = [&](map::Snap& start) {
    if (!call.arrived) return;
    start = map::start_after_stop(map, staged.costs.barriers, rule, closures::on_map(map, *call.arrived),
                                  call.route.continue_straight(), start);
  };
  RouteJob job{staged.costs, call.route, rule, {.snapped = edit}};
  job.tell_shut_ways_of(staged);
  return job;
}

PlannedLegJob job_for(const Staged& staged, const PlannedLeg& call) {
  return {staged.costs, call, snapshot::snap_rule_of(staged.snapshot->manifest)};
}

PlannedLegJob::PlannedLegJob(const overlay::Costs& costs, const PlannedLeg& call, const map::SnapRule& rule)
    : costs_(costs),
      map_(costs.map().of(profile_in(call.route))),
      call_(call),
      rule_(rule),
      segments_(closures::all_on_map(map_, call.numbers)) {
  map::append_path_points(map_, segments_, call.start_offset, call.end_offset, line_);
  for (const SegmentId id : segments_) {
    if (const RegionId region = map_.region_of(id); regions_.empty() || regions_.back() != region)
      regions_.push_back(region);
  }
}

bool PlannedLegJob::solve_here(const overlay::Costs& costs, overlay::Search& /*search*/) {
  std::optional<std::vector<map::Weight>> weights = held_weights(costs, segments_);
  if (weights) weights_ = std::move(*weights);
  return weights.has_value();
}

net::Task<Result<>> PlannedLegJob::solve(AcrossRegions& regions) {
  Result<std::vector<map::Weight>> weights = co_await regions.weights(segments_);
  if (!weights) co_return error_of(weights);
  weights_ = std::move(*weights);
  co_return Result<>{};
}

Result<v1::RouteResponse> PlannedLegJob::reply() {
  Response response;
  response.set_duration_ms(std::min<uint64_t>(time_of_leg(map_, path(), weights_), overlay::kNoPath));
  if (rule_.version >= 7) {
    const Role role = RouteJob::goes_on(call_.route) ? Role::kWaypoint : Role::kEnd;
    const map::Pin pin = Placer{costs_, rule_}.pin_of(call_.route.points(0), role, map_.profile());
    if (!lies_at(map_, costs_.barriers, pin, role, segments_.back())) response.add_moved();
    if (!response.moved().empty() || !allows_leaving(map_, costs_.barriers, rule_, call_.arrived, path()))
      return response;
  }
  if (!allows_leg(map_, costs_.barriers, path(), weights_)) return response;
  v1::Leg& leg = *response.add_legs();
  leg.set_duration_ms(response.duration_ms());
  leg.set_distance_m(static_cast<double>(path().length_cm(map_)) / 100);
  return response;
}

}  // namespace kestrel::query
