#include "tools/check/snapshot_checker.h"

#include <set>

#include "snapshot/format.h"

namespace kestrel::check {
namespace {

const v1::Snapshot& citation_of(const sim::pb::RecordLine& call) {
  return call.has_matrix() ? call.matrix().answer().snapshot() : call.route().answer().snapshot();
}

TimeSlot slot_at_middle(const sim::pb::RecordLine& call, int64_t time_ms) {
  const int64_t half_ms = time_ms == kNoAnswer ? 0 : time_ms / 2;
  if (call.has_matrix()) return TimeSlot::at(call.matrix().request().depart_unix_ms() + half_ms);
  const v1::RouteRequest& request = call.route().request();
  return TimeSlot::at(request.arrive_unix_ms() != 0 ? request.arrive_unix_ms() - half_ms
                                                    : request.depart_unix_ms() + half_ms);
}

Result<> check_names(const sim::pb::RecordLine& call, std::span<const MetricId> metrics) {
  if (call.has_route() && !call.route().has_answer()) return {};
  const v1::MatrixResponse& matrix = call.matrix().answer();
  for (int trip = 0; trip < std::ssize(metrics); ++trip) {
    const bool has_own =
        trip < matrix.metric_indexes_size() && std::cmp_less(matrix.metric_indexes(trip), matrix.metrics_size());
    const std::string& name =
        has_own ? matrix.metrics(static_cast<int>(matrix.metric_indexes(trip))) : citation_of(call).metric();
    if (MetricId::parse(name).map(&MetricId::of_costs) != metrics[trip])
      return error(Code::kDataLoss, "trip {} names the metric '{}', and not '{}'", trip, name, metrics[trip].name());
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
  const Result<MetricId> asked =
      call.has_matrix() ? metric_of(call.matrix().request()) : metric_of(call.route().request());
  if (!asked) return error_of(asked);
  const auto first = under(asked->of_costs());
  const map::Map& map = first->map;
  if (const std::string& named = citation_of(call).map(); !named.empty() && named != map.id())
    return error(Code::kDataLoss, "the answer names map {}, but its snapshot is of map {}", named, map.id());
  use(map);
  const map::SnapRule& rule = snapshot::snap_rule_of(first->snapshot->manifest);

  std::vector<int64_t> times;
  if (asked->slot) times = least_times(map, *first, *dijkstra_, call, rule);
  std::vector<MetricId> metrics(std::max<size_t>(times.size(), 1), asked->of_costs());
  for (size_t trip = 0; trip < times.size(); ++trip) metrics[trip].slot = slot_at_middle(call, times[trip]);
  if (const Result<> named = check_names(call, metrics); !named) return error_of(named);

  const std::set<MetricId> used{metrics.begin(), metrics.end()};
  if (used.size() == 1) return check_answer(map, *under(metrics.front()), *dijkstra_, call, rule);
  for (const MetricId& metric : used) {
    const std::vector<int64_t> own = least_times(map, *under(metric), *dijkstra_, call, rule);
    for (size_t trip = 0; trip < times.size(); ++trip) times[trip] = metrics[trip] == metric ? own[trip] : times[trip];
  }
  return check_answer(map, *first, *dijkstra_, call, rule, times);
}

}  // namespace kestrel::check
