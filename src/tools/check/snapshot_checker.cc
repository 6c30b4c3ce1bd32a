#include "tools/check/snapshot_checker.h"

#include <set>

#include "snapshot/format.h"

namespace kestrel::check {
namespace {

const v1::Snapshot& citation_of(const sim::pb::RecordLine& call) {
  return call.has_matrix() ? call.matrix().answer().snapshot() : call.route().answer().snapshot();
}

// So long after the departure, or before the arrival.
TimeSlot slot_after(const sim::pb::RecordLine& call, int64_t ms) {
  const v1::RouteRequest& route = call.route().request();
  if (route.arrive_unix_ms() != 0) return TimeSlot::at(route.arrive_unix_ms() - std::max<int64_t>(ms, 1));
  return TimeSlot::at((call.has_route() ? route.depart_unix_ms() : call.matrix().request().depart_unix_ms()) + ms);
}

// For a slot other than the trip's first.
bool falls_short(const sim::pb::RecordLine& call, int64_t time_ms, TimeSlot slot) {
  if (time_ms == kNoAnswer) return false;
  return call.route().request().arrive_unix_ms() != 0 ? slot_after(call, time_ms) > slot
                                                      : slot_after(call, time_ms - 1) < slot;
}

const std::string& name_of_trip(const sim::pb::RecordLine& call, int trip) {
  const v1::MatrixResponse& matrix = call.matrix().answer();
  const bool has_own =
      trip < matrix.metric_indexes_size() && std::cmp_less(matrix.metric_indexes(trip), matrix.metrics_size());
  return has_own ? matrix.metrics(static_cast<int>(matrix.metric_indexes(trip))) : citation_of(call).metric();
}

bool names(const sim::pb::RecordLine& call, int trip, const MetricId& metric) {
  return MetricId::parse(name_of_trip(call, trip)).map(&MetricId::of_costs) == metric;
}

Result<> check_names(const sim::pb::RecordLine& call, std::span<const MetricId> metrics) {
  if (call.has_route() && !call.route().has_answer()) return {};
  for (int trip = 0; trip < std::ssize(metrics); ++trip) {
    if (names(call, trip, metrics[trip])) continue;
    return error(Code::kDataLoss, "trip {} names the metric '{}', and not '{}'", trip, name_of_trip(call, trip),
                 metrics[trip].name());
  }
  return {};
}

}  // namespace

std::shared_ptr<const Arrivals> SharedArrivals::of(const map::Map& map) {
  struct Held {
    explicit Held(map::Map copy) : map(std::move(copy)) {}
    map::Map map;
    Arrivals arrivals{map};
  };
  const std::lock_guard lock{mutex_};
  std::shared_ptr<const Arrivals> arrivals = by_map_[map.id()].lock();
  if (!arrivals) {
    const auto held = std::make_shared<const Held>(map);
    by_map_[map.id()] = arrivals = {held, &held->arrivals};
  }
  return arrivals;
}

void SnapshotChecker::use(const map::Map& map) {
  if (map_id_ == map.id()) return;
  map_id_ = map.id();
  dijkstra_.reset();
  arrivals_ = shared_.of(map);
  dijkstra_.emplace(*arrivals_);
}

Result<Coverage> SnapshotChecker::check(const Under& under, const sim::pb::RecordLine& call) {
  Result<MetricId> asked = call.has_matrix() ? metric_of(call.matrix().request()) : metric_of(call.route().request());
  if (!asked) return error_of(asked);
  const MetricId of_asked_time = asked->of_costs();
  if (asked->slot) asked->slot = slot_after(call, 0);
  const auto first = under(asked->of_costs());
  const map::Map& map = first->map;
  if (const std::string& named = citation_of(call).map(); !named.empty() && named != map.id())
    return error(Code::kDataLoss, "the answer names map {}, but its snapshot is of map {}", named, map.id());
  use(map);
  const map::SnapRule& rule = snapshot::snap_rule_of(first->snapshot->manifest);

  std::vector<int64_t> times;
  if (asked->slot) times = least_times(map, *first, *dijkstra_, call, rule);
  if (of_asked_time != asked->of_costs() && snapshot::level_of(first->snapshot->manifest) < 2) {
    // 0.9.0 finds an arrival's middle under the slot that begins as the trip ends.
    std::vector<int64_t> after = least_times(map, *under(of_asked_time), *dijkstra_, call, rule);
    if (std::ranges::count(after, kNoAnswer) == 0) times = std::move(after);
  }
  std::vector<MetricId> metrics(std::max<size_t>(times.size(), 1), asked->of_costs());
  for (size_t trip = 0; trip < times.size(); ++trip)
    metrics[trip].slot = slot_after(call, times[trip] == kNoAnswer ? 0 : times[trip] / 2);
  for (const MetricId& middle : std::set<MetricId>{metrics.begin(), metrics.end()}) {
    if (middle == asked->of_costs()) continue;
    const auto weights = under(middle);
    const std::vector<int64_t> own = least_times(map, *weights, *dijkstra_, call, rule);
    const std::vector<bool> alike = own.size() > 1
                                        ? placed_alike(map, *first, *weights, *dijkstra_, call.matrix().request(), rule)
                                        : std::vector<bool>{true};
    for (int trip = 0; trip < std::ssize(own); ++trip) {
      if (metrics[trip] != middle) continue;
      if (falls_short(call, own[trip], middle.slot.value()) || (!alike[trip] && names(call, trip, asked->of_costs()))) {
        metrics[trip] = asked->of_costs();
      } else {
        times[trip] = own[trip];
      }
    }
  }
  if (const Result<> named = check_names(call, metrics); !named) return error_of(named);

  if (std::ranges::count(metrics, metrics.front()) == std::ssize(metrics))
    return check_answer(map, *under(metrics.front()), *dijkstra_, call, rule);
  return check_answer(map, *first, *dijkstra_, call, rule, times);
}

}  // namespace kestrel::check
