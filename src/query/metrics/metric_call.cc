#include "query/metrics/metric_call.h"

#include "client/error_details.h"
#include "overlay/search/region_set.h"
#include "query/engine/jobs.h"
#include "query/limits.h"
#include "query/metrics/metric_keeper.h"
#include "query/regions/far_points.h"
#include "query/tour/leg_calls.h"
#include "snapshot/format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::query {
namespace {

// What MidTrip keeps: a slot, a duration, a distance, a range and the index of a metric.
constexpr size_t kBytesOfPair = sizeof(TimeSlot) + 5 * sizeof(int32_t);

// Dispatch asks for a fixed time ahead, so its departures move through the slots with the clock. Its pickups begin to
// need the following slot some minutes before that starts.
bool is_near_end(TimeSlot slot, const v1::MatrixRequest& request) {
  return request.targets_size() == 1 && slot_after(request, 0) == slot && slot_after(request, to_ms(12min)) > slot;
}
bool is_near_end(TimeSlot /*slot*/, const auto& /*request*/) { return false; }

// A point that is in no trip has come to no region by a search, but its place rests on its region's barriers all the
// same. So does the verdict that there is no trip. These give the regions of all points of a reply that may have one.
void add_regions_of(const Staged& staged, const CallPoints& points, std::vector<RegionId>& regions) {
  const map::Map& map = staged.costs.map();
  if (!map.has(points.profile)) return;
  const Snapped snapped = Placer{staged.costs, snapshot::snap_rule_of(staged.snapshot->manifest)}.snap_all(points);
  for (const map::Snap& snap : snapped.snaps) {
    for (const map::Position at : snap.positions()) overlay::add_region(regions, map.region_of(at.segment));
  }
}

std::vector<RegionId> regions_of_lone_points(const Staged& staged, const v1::MatrixRequest& request,
                                             const Result<v1::MatrixResponse>& reply) {
  std::vector<RegionId> regions;
  if (!reply || reply->unplaced().empty()) return regions;
  ByProfile<bool> has_sources{}, has_times{};
  for (int row = 0; row < request.sources_size(); ++row) {
    const Profile profile = profile_in(request.sources(row), profile_in(request));
    const auto times = reply->durations_ms().begin() + int64_t{row} * request.targets_size();
    has_sources[profile] = true;
    has_times[profile] |= std::any_of(times, times + request.targets_size(), [](int32_t ms) { return ms >= 0; });
  }
  for (const Profile profile : kProfiles) {
    if (!has_sources[profile] || has_times[profile]) continue;
    v1::MatrixRequest own;
    own.set_profile(std::string{name_of(profile)});
    *own.mutable_targets() = request.targets();
    for (const v1::Point& source : request.sources()) {
      if (profile_in(source, profile_in(request)) == profile) *own.add_sources() = source;
    }
    add_regions_of(staged, own, regions);
  }
  return regions;
}

// A leg of a tour counts as a route.
template <typename In>
std::vector<RegionId> regions_of_lone_points(const Staged& staged, const In& request, const auto& reply) {
  std::vector<RegionId> regions;
  if constexpr (std::is_convertible_v<In, const v1::RouteRequest&>) {
    const v1::RouteRequest& route = request;
    if (!reply && reply.error().code == Code::kNotFound) add_regions_of(staged, route, regions);
  }
  return regions;
}

// A job names only its profile.
void complete_name(std::string& name, MetricId metric) {
  metric.profile = parse_profile(name).value();
  name = metric.name();
}

template <typename Out>
void complete_names(Result<Out>& reply, const MetricId& metric) {
  if (reply) {
    complete_name(*reply->mutable_snapshot()->mutable_metric(), metric);
    if constexpr (std::is_same_v<Out, v1::MatrixResponse>) {
      for (std::string& name : *reply->mutable_metrics()) complete_name(name, metric);
    }
  } else if (std::optional<v1::Snapshot> citation = client::detail_of<v1::Snapshot>(reply.error())) {
    complete_name(*citation->mutable_metric(), metric);
    client::set_detail(reply.error(), *citation);
  }
}

}  // namespace

template <typename In, typename Out>
MetricCall<In, Out>::MetricCall(StagedPtr live, const In& request, const JobTools& tools)
    : live_(std::move(live)), request_(request), tools_(tools) {
  MetricId metric = metric_of(request).value().of_costs();
  if (metric.slot) metric.slot = slot_after(request, 0);
  if constexpr (std::is_same_v<In, v1::MatrixRequest>) {
    if (snapshot::snap_rule_of(live_->snapshot->manifest).version < 7) slots_.keep_one_place_a_point();
  }
  if (tools.metrics == nullptr) {
    answer_ = error(Code::kUnimplemented, "this node has only the live metric");
  } else if (const Result<> near =
                 check_is_near(asked_unix_ms(request), request.depart_unix_ms() != 0, live_->snapshot->manifest);
             !near) {
    answer_ = error_of(near);
  } else if (const Result<> known = snapshot::check_metric(live_->costs.map(), live_->snapshot->manifest, metric)) {
    next_ = metric;
  } else {
    answer_ = error_of(known);
  }
}

template <typename In, typename Out>
void MetricCall<In, Out>::accept(auto& job) {
  Result<Out> reply = tools_.replier.reply(job, view_->staged(), request_, tools_.scope.now());
  if (!view_->need(job.regions_used()) || !view_->need(regions_of_lone_points(view_->staged(), request_, reply)))
    return;
  MetricId metric = view_->metric();
  complete_names(reply, metric);
  if (metric.slot && is_near_end(*metric.slot, request_)) view_->note_end_is_near();
  if (!metric.slot) {
    answer_ = std::move(reply);
  } else if (metric.slot = slots_.accept(request_, *metric.slot, std::move(reply)); metric.slot) {
    next_ = metric;
  } else {
    answer_ = slots_.take_answer();
  }
}

template <typename In, typename Out>
bool MetricCall<In, Out>::solve_here() {
  while (has_work()) {
    if (!view_->is_ready() || !can_move_points(request_, view_->staged())) return false;
    auto job = job_for(view_->staged(), request_);
    if (!job.solve_here(view_->staged().costs, tools_.search)) return false;
    accept(job);
  }
  return true;
}

// Other calls start while this one waits, so the number of threads does not bound what they hold.
template <typename In, typename Out>
bool MetricCall<In, Out>::reserve_room_to_wait() {
  if constexpr (std::is_same_v<In, v1::MatrixRequest>) {
    if (!view_->metric().slot) return true;
    room_.emplace(tools_.metrics->unfinished_answers());
    return room_->try_set(kBytesOfPair * request_.sources_size() * request_.targets_size());
  }
  return true;
}

template <typename In, typename Out>
net::Task<Result<>> MetricCall<In, Out>::solve(Instant deadline) {
  if (has_work() && !reserve_room_to_wait())
    co_return tl::unexpected{Error{Code::kResourceExhausted, "too many large matrices are waiting for slots", 1s}};
  while (has_work()) {
    const Result<> ready = co_await view_->make_ready(deadline);
    if (!ready) co_return ready;
    const Result<> ran = co_await run_job(deadline);
    if (!ran) co_return ran;
  }
  co_return Result<>{};
}

template <typename In, typename Out>
net::Task<Result<>> MetricCall<In, Out>::run_job(Instant deadline) {
  const Result<> has_roads = co_await keep_placeable(request_, map_key(), view_->staged(), tools_.scope, deadline);
  if (!has_roads) co_return has_roads;
  auto job = job_for(view_->staged(), request_);
  if (!job.solve_here(view_->staged().costs, tools_.search)) {
    AcrossRegions regions{view_->staged(), tools_.search, tools_.replicas, tools_.origin, deadline};
    const Result<> solved = co_await job.solve(regions);
    if (!view_->need(regions.inexact_regions())) co_return Result<>{};
    if (!solved) co_return solved;
  }
  accept(job);
  co_return Result<>{};
}

template <typename In, typename Out>
bool MetricCall<In, Out>::has_work() {
  if (next_) view_.emplace(live_, *std::exchange(next_, std::nullopt), tools_);
  return !answer_;
}

template <typename In, typename Out>
Result<Out> MetricCall<In, Out>::take_answer() {
  Result<Out> answer = std::move(answer_.value());
  if constexpr (std::is_same_v<In, v1::RouteRequest>) {
    if (!answer || request_.arrive_unix_ms() == 0) return answer;
    const auto date = [&](Out& route) { route.set_depart_unix_ms(request_.arrive_unix_ms() - route.duration_ms()); };
    date(*answer);
    std::ranges::for_each(*answer->mutable_alternatives(), date);
  }
  return answer;
}

template class MetricCall<v1::IsochroneRequest, v1::IsochroneResponse>;
template class MetricCall<v1::MatrixRequest, v1::MatrixResponse>;
template class MetricCall<v1::RouteRequest, v1::RouteResponse>;
template class MetricCall<v1::NavigateRequest, v1::NavigateResponse>;
template class MetricCall<LegWays, LegWaysJob::Response>;
template class MetricCall<NextStop, NextStopJob::Response>;
template class MetricCall<FastestLeg, v1::RouteResponse>;
template class MetricCall<PlannedLeg, v1::RouteResponse>;

}  // namespace kestrel::query
