#include "query/engine/costs.h"

#include <algorithm>

#include "client/batches.h"
#include "client/methods.h"
#include "query/region_work.pb.h"

namespace kestrel::query {
namespace {

using Kind = Workload::Kind;

constexpr Duration kLongestShortCall = 15ms;
constexpr Duration kLongestMediumCall = 150ms;
// How long other batches give way to those of matching calls.
constexpr Duration kBatchesGiveWayFor = 200ms;
// Any other large call gives way for this many times its cost.
constexpr int kGivingWayToCost = 4;

Duration cost_of_table(int64_t rows, int64_t columns, bool with_distances) {
  return (rows + columns) * 15us + rows * columns * (with_distances ? 3us : 300ns);
}

}  // namespace

Workload workload_of(const v1::MatrixRequest& request) {
  const auto trails = std::ranges::count_if(request.sources(), [](const auto& one) { return !one.trail().empty(); });
  return {Kind::kMatrix, cost_of_table(request.sources_size(), request.targets_size(), request.with_distances()) +
                             (trails + client::via_in(request)) * 30us};
}

Workload workload_of(const v1::PlaceRequest& request) {
  Duration cost = 10us;
  for (const v1::Point& point : request.points()) cost += point.trail().empty() ? 6us : 30us;
  return {Kind::kPlace, cost};
}

Workload workload_of(const v1::RouteRequest& request) {
  const Duration leg = (request.continue_straight() ? 200us : 60us) + (request.with_steps() ? 500us : 0us);
  return {Kind::kRoute, std::max(request.points_size() - 1, 1) * leg + std::min(request.alternatives(), 3U) * 1500us};
}

Workload workload_of(const v1::NavigateRequest& request) {
  return {Kind::kNavigate, (1 + request.stops_size()) * 500us + request.segments_size() * 200ns};
}

Workload workload_of(const v1::MatchRequest& request) { return {Kind::kMatch, 200us + request.fixes_size() * 15us}; }

// An area grows with the square of its time.
Workload workload_of(const v1::IsochroneRequest& request) {
  Duration cost = 300us;
  for (const int64_t seconds : request.seconds()) cost += seconds * seconds * 25ns;
  return {Kind::kIsochrone, cost};
}

Workload workload_of(const v1::BatchRequest& request) {
  Workload sum{Kind::kSmallCalls, 10us, true};
  for (const v1::BatchCall& call : request.calls()) {
    sum.is_matching &= call.matrix().sources_size() > 1 && call.matrix().targets_size() == 1;
    client::with_request(call, [&](const auto& one) {
      if (client::is_bulk(one)) sum.kind = Kind::kBatch;
      sum.nominal_cost += workload_of(one).nominal_cost;
    });
  }
  return sum;
}

Workload workload_of(const pb::LabelRequest& request) { return {Kind::kOther, request.ends_size() * 50us}; }

Workload workload_of(const pb::BlockRequest& request) {
  return {Kind::kOther, cost_of_table(request.sources_size(), request.targets_size(), request.with_lengths())};
}

Workload workload_of_decoding(size_t bytes, bool is_matching) {
  return {Kind::kOther, static_cast<int64_t>(bytes) * 4ns, is_matching};
}

Workload workload_of_decoding_round(size_t bytes) {
  return {Kind::kSmallCalls, workload_of_decoding(bytes, true).nominal_cost, true};
}

Duration CostMeter::cost_of(const Workload& workload) const {
  const double excess = excess_.at(static_cast<size_t>(workload.kind)).load(std::memory_order_relaxed);
  return std::chrono::duration_cast<Duration>(workload.nominal_cost * (1 + excess));
}

BulkLane CostMeter::lane_of(const Workload& workload) const {
  if (workload.kind == Kind::kSmallCalls) return BulkLane::kSmallCalls;
  const Duration cost = cost_of(workload);
  return cost <= kLongestShortCall    ? BulkLane::kShort
         : cost <= kLongestMediumCall ? BulkLane::kMedium
                                      : BulkLane::kLong;
}

// A round's bodies are passed on, and some are decoded, in the lane of long Places. If they gave way by their cost, a
// flood of those would keep every round from starting.
Duration CostMeter::gives_way_for(const Workload& workload) const {
  if (workload.is_matching && workload.kind != Kind::kBatch) return 0s;
  return workload.kind == Kind::kSmallCalls ? kBatchesGiveWayFor : kGivingWayToCost * cost_of(workload);
}

// A dear call in a cheap lane holds others up, where a cheap one in a dear lane only waits. So the estimate rises
// quickly and falls slowly, and calls that fail at once cannot talk it down far.
void CostMeter::note(const Workload& workload, Duration cost) {
  constexpr double kLeastRatio = 0.1, kMostRatio = 20;
  if (workload.kind == Kind::kOther) return;
  std::atomic<double>& excess = excess_.at(static_cast<size_t>(workload.kind));
  const double seen = std::clamp(to_seconds(cost) / to_seconds(workload.nominal_cost), kLeastRatio, kMostRatio) - 1;
  const double usual = excess.load(std::memory_order_relaxed);
  excess.store(usual + (seen - usual) / (seen > usual ? 4 : 16), std::memory_order_relaxed);
}

}  // namespace kestrel::query
