#include "query/navigate_job.h"

namespace kestrel::query {
namespace {

constexpr float kOnRouteWithinM = 35;
constexpr uint32_t kMinSavingMs = 30'000;
constexpr uint32_t kMinSavingShare = 20;

std::unique_ptr<v1::RouteRequest> best_route_request(const v1::NavigateRequest& request) {
  auto route = std::make_unique<v1::RouteRequest>();
  *route->add_points() = request.position();
  *route->add_points() = request.destination();
  route->set_with_positions(true);
  return route;
}

// Where a pin may be, likeliest first: where it snaps, and then on any road close by that fits its heading.
std::vector<map::Position> candidates(const map::Map& map, const map::Pin& pin) {
  const map::Snap snap = map::snap(map, pin);
  std::vector<map::Position> positions(snap.positions().begin(), snap.positions().end());
  std::array<map::NearRoad, 16> roads;
  for (const map::NearRoad& road : map::roads_near(map, pin.place, kOnRouteWithinM, roads)) {
    const double heading = pin.heading.value_or(0) * kRadiansPerDegree;
    const double along = pin.heading ? std::sin(heading) * road.east + std::cos(heading) * road.north : 0;
    if (road.forward.valid() && along >= 0) positions.push_back(road.forward_position());
    if (road.backward.valid() && along <= 0) positions.push_back(road.backward_position());
  }
  return positions;
}

}  // namespace

NavigateJob::NavigateJob(const map::Map& map, const Request& request)
    : map_(map),
      request_(request),
      best_request_(best_route_request(request)),
      best_(map, *best_request_),
      segments_(request.segments().begin(), request.segments().end()),
      problem_(find_remainder()) {}

Result<std::string_view> NavigateJob::find_remainder() {
  if (request_.map() != map_.id()) return "other_map";
  for (size_t at = 0; at < segments_.size(); ++at) {
    if (!map_.segments().contains(segments_[at]) || (at > 0 && !map::Path{segments_}.turn_ms(map_, at - 1))) {
      return error(Code::kInvalidArgument, "segments[{}]: {} does not continue the route", at, segments_[at]);
    }
  }
  const std::vector<map::Position> ends = candidates(map_, client::pin_of(request_.destination()));
  const auto end = std::ranges::find(ends, map_.original_of(segments_.back()), &map::Position::segment);
  if (end == ends.end()) return "other_destination";

  for (const map::Position start : candidates(map_, client::pin_of(request_.position()))) {
    const auto on = std::ranges::find(segments_, start.segment, [&](SegmentId id) { return map_.original_of(id); });
    if (on == segments_.end() || (on + 1 == segments_.end() && start.offset > end->offset)) continue;
    remainder_ = {{on, segments_.end()}, start.offset, end->offset};
    return "";
  }
  return "off_route";
}

bool NavigateJob::solve_here(const overlay::Costs& costs, overlay::Search& search) {
  std::optional<std::vector<map::Weight>> weights = held_weights(costs, remainder_.segments);
  if (!weights) return false;
  weights_ = std::move(*weights);
  return best_.solve_here(costs, search);
}

net::Task<Result<>> NavigateJob::solve(AcrossRegions& regions) {
  Result<std::vector<map::Weight>> weights = co_await regions.weights(remainder_.segments);
  if (!weights) co_return error_of(weights);
  weights_ = std::move(*weights);
  co_return co_await best_.solve(regions);
}

void NavigateJob::measure(v1::Remainder& remainder) {
  uint64_t time_ms = 0;
  uint64_t length_cm = 0;
  for (size_t at = 0; at < weights_.size(); ++at) {
    const RegionId region = map_.region_of(remainder_.segments[at]);
    if (regions_.back() != region) regions_.push_back(region);
    if (at > 0 && weights_[at].closed()) return remainder.set_problem("closed");
    time_ms += remainder_.driving_ms(at, weights_[at]) + *remainder_.turn_ms(map_, at);
    length_cm += remainder_.length_cm(map_, at);
  }
  remainder.set_duration_ms(std::min<uint64_t>(time_ms, overlay::kNoPath));
  remainder.set_distance_m(static_cast<double>(length_cm) / 100);
  remainder.set_segments_passed(segments_.size() - remainder_.segments.size());
}

Result<v1::NavigateResponse> NavigateJob::reply() {
  if (!problem_) return error_of(problem_);
  Result<v1::RouteResponse> best = best_.reply();
  if (!best) return error_of(best);
  regions_.assign(best_.regions_used().begin(), best_.regions_used().end());

  Response response;
  v1::Remainder& current = *response.mutable_current();
  current.set_problem(std::string{*problem_});
  if (problem_->empty()) measure(current);
  const uint32_t min_saving_ms = request_.has_min_saving_ms()
                                     ? request_.min_saving_ms()
                                     : std::max(kMinSavingMs, current.duration_ms() / kMinSavingShare);
  response.set_change_route(!current.problem().empty() ||
                            int64_t{current.duration_ms()} - best->duration_ms() >= std::max(1U, min_saving_ms));
  *response.mutable_best() = std::move(*best);
  return response;
}

}  // namespace kestrel::query
