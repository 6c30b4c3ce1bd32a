#include "query/route_job.h"

#include <algorithm>

#include "map/geometry.h"
#include "map/path.h"

namespace kestrel::query {
namespace {

void add_leg(const overlay::Route& route, bool with_positions, v1::RouteResponse& response) {
  v1::Leg& leg = *response.add_legs();
  leg.set_duration_ms(route.time_ms);
  leg.set_distance_m(static_cast<double>(route.length_cm) / 100);
  if (!with_positions) return;
  to_wire(route.source, *leg.mutable_start());
  to_wire(route.target, *leg.mutable_end());
  leg.set_segment_count(route.segments.size());
  *response.add_positions() = leg.start();
  *response.add_positions() = leg.end();
  for (const SegmentId segment : route.segments) response.add_segments(segment.value);
}

}  // namespace

RouteJob::RouteJob(const map::Map& map, const Request& request)
    : map_(map), request_(request), snaps_(snap_all(map, request.points())) {
  if (!std::ranges::all_of(snaps_, &map::Snap::placed)) return;
  for (size_t i = 1; i < snaps_.size(); ++i) {
    legs_.push_back({Side{map, {&snaps_[i - 1], 1}, overlay::Direction::kFromSource},
                     Side{map, {&snaps_[i], 1}, overlay::Direction::kToTarget}});
  }
}

bool RouteJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  for (Leg& leg : legs_) {
    if (!leg.source.is_held(costs) || !leg.target.is_held(costs)) return false;
    leg.route.reset();
    for (const Part& from : leg.source.parts()) {
      for (const Part& to : leg.target.parts()) {
        auto route = search.route(costs, leg.source.end(from), leg.target.end(to));
        if (is_faster(route, leg.route)) leg.route = std::move(route);
      }
    }
    if (leg.route && !leg.route->gaps.empty()) return false;
    if (leg.route && request_.with_segment_times()) leg.weights = *held_weights(costs, leg.route->segments);
  }
  return true;
}

net::Task<Result<>> RouteJob::solve(AcrossRegions& regions) {
  for (Leg& leg : legs_) {
    Result<std::optional<overlay::Route>> route = co_await regions.leg(leg.source, leg.target);
    if (!route) co_return error_of(route);
    leg.route = std::move(*route);
    if (!leg.route || !request_.with_segment_times()) continue;
    Result<std::vector<map::Weight>> weights = co_await regions.weights(leg.route->segments);
    if (!weights) co_return error_of(weights);
    leg.weights = std::move(*weights);
  }
  co_return Result<>{};
}

Result<v1::RouteResponse> RouteJob::reply() {
  for (int i = 0; i < request_.points_size(); ++i) {
    if (!snaps_[i].placed()) return error(Code::kNotFound, "points[{}]: {}", i, off_map_reason(request_.points(i)));
  }
  Result<Response> response;
  uint64_t time_ms = 0;
  uint64_t length_cm = 0;
  std::vector<Coordinate> line;
  for (size_t i = 0; i < legs_.size(); ++i) {
    const std::optional<overlay::Route>& route = legs_[i].route;
    if (!route) return error(Code::kNotFound, "no open road leads from points[{}] to points[{}]", i, i + 1);
    time_ms += route->time_ms;
    length_cm += route->length_cm;
    regions_.insert(regions_.end(), route->regions.begin(), route->regions.end());
    map::append_path_points(map_, route->segments, route->source.offset, route->target.offset, line);
    add_leg(*route, request_.with_positions() || request_.with_segment_times(), *response);
    const map::Path path{route->segments, route->source.offset, route->target.offset};
    for (size_t at = 0; at < legs_[i].weights.size(); ++at) {
      response->add_segment_times_ms(path.driving_ms(at, legs_[i].weights[at]) + *path.turn_ms(map_, at));
    }
  }
  if (time_ms >= overlay::kNoPath) return error(Code::kNotFound, "the route takes over 24 days; split it");
  response->set_duration_ms(time_ms);
  response->set_distance_m(static_cast<double>(length_cm) / 100);
  response->set_polyline(map::encode_polyline(line));
  return response;
}

}  // namespace kestrel::query
