#include "tools/check/snapshot_checker.h"

#include <map>
#include <set>

#include "client/methods.h"
#include "snapshot/format.h"
#include "tools/check/tours.h"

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

// Takes the index of the leg's first segment.
sim::pb::RecordLine leg_of_tour(const sim::pb::RecordLine& tour, int index, int first, int64_t depart_unix_ms) {
  sim::pb::RecordLine line;
  line.set_record_version(tour.record_version());
  sim::pb::RouteCall& call = *line.mutable_route();
  const v1::RouteResponse& whole = tour.route().answer();
  call.set_is_leg_of_tour(true);
  call.set_goes_on(index + 1 < whole.legs_size());
  if (index > 0) *call.mutable_arrived() = whole.legs(index - 1).end();

  v1::RouteRequest& request = *call.mutable_request() = tour.route().request();
  request.clear_points();
  for (const int point : {index, index + 1})
    (*request.add_points() = tour.route().request().points(point)).clear_dwell_ms();
  request.set_depart_unix_ms(depart_unix_ms);

  v1::RouteResponse& answer = *call.mutable_answer();
  v1::Leg& leg = *answer.add_legs() = whole.legs(index);
  leg.clear_arrival_ms();
  (*answer.mutable_snapshot() = whole.snapshot()).set_metric(leg.metric());
  answer.set_duration_ms(leg.duration_ms());
  answer.set_distance_m(leg.distance_m());
  answer.mutable_segments()->Add(whole.segments().begin() + first,
                                 whole.segments().begin() + first + leg.segment_count());
  return line;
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

Result<Coverage> SnapshotChecker::check_tour(const Under& under, const sim::pb::RecordLine& call) {
  const v1::RouteRequest& request = call.route().request();
  const v1::RouteResponse& answer = call.route().answer();
  if (!call.route().has_answer())
    fail(Code::kUnimplemented, "a route with dwellMs that was not found does not tell when its legs leave");
  int64_t segments = 0, driving_ms = 0, arrival_ms = 0;
  double distance_m = 0;
  for (const v1::Leg& leg : answer.legs()) segments += leg.segment_count();
  if (answer.legs().empty() || answer.legs_size() + 1 != request.points_size() || segments != answer.segments_size())
    return error(Code::kDataLoss, "the legs do not fit the points or the segments");
  if (answer.depart_unix_ms() == 0 ||
      (request.depart_unix_ms() != 0 && request.depart_unix_ms() != answer.depart_unix_ms()))
    return error(Code::kDataLoss, "the route does not start when it was asked to");

  for (int index = 0; index < answer.legs_size(); ++index) {
    const v1::Leg& leg = answer.legs(index);
    distance_m += leg.distance_m();
    driving_ms += leg.duration_ms();
    arrival_ms += int64_t{request.points(index).dwell_ms()} + leg.duration_ms();
    if (arrival_ms != leg.arrival_ms())
      return error(Code::kDataLoss, "leg {} arrives after {} ms, not {}", index, arrival_ms, leg.arrival_ms());
  }
  if (driving_ms != answer.duration_ms() || !(std::abs(distance_m - answer.distance_m()) < 0.005))
    return error(Code::kDataLoss, "the route's time or length is not the sum of its legs'");
  const Result<MetricId> asked = metric_of(request);
  if (!asked) return error_of(asked);
  const auto first = under(asked->of_costs());
  if (const std::string& named = answer.snapshot().map(); !named.empty() && named != first->map.id())
    return error(Code::kDataLoss, "the answer names map {}, but its snapshot is of map {}", named, first->map.id());
  use(first->map);
  const Result<Coverage> legs = snapshot::snap_rule_of(first->snapshot->manifest).version >= 7
                                    ? check_legs_of_tour(under, *dijkstra_, request, answer)
                                    : check_lone_legs(under, call);
  if (!legs) return error_of(legs);
  return check_line(first->map, answer).map([&] { return *legs; });
}

Result<Coverage> SnapshotChecker::check_lone_legs(const Under& under, const sim::pb::RecordLine& call) {
  const v1::RouteRequest& request = call.route().request();
  const v1::RouteResponse& answer = call.route().answer();
  Coverage all;
  for (int index = 0, first = 0; index < answer.legs_size(); ++index) {
    const v1::Leg& leg = answer.legs(index);
    const int64_t leaves_ms = leg.arrival_ms() - leg.duration_ms();
    const int64_t departure =
        index == 0 && leaves_ms == 0 ? request.depart_unix_ms() : answer.depart_unix_ms() + leaves_ms;
    sim::pb::RecordLine alone = leg_of_tour(call, index, first, departure);
    Result<Coverage> own = check(under, alone);
    const auto check_if_no_route = [&](auto relax) {
      sim::pb::RecordLine not_found = alone;
      not_found.mutable_route()->clear_answer();
      if (!check(under, not_found)) return;
      relax(*alone.mutable_route());
      own = check(under, alone);
    };
    // With no route otherwise, the vehicle turns round, and at last makes its stop where it is shut in.
    if (!own && request.continue_straight())
      check_if_no_route([](auto& route) { route.mutable_request()->clear_continue_straight(); });
    if (!own && alone.route().goes_on()) check_if_no_route([](auto& route) { route.clear_goes_on(); });
    if (!own) return error(own.error().code, "the leg from points[{}]: {}", index, own.error().message);
    all = {all.pairs + own->pairs, 0, all.crosses_regions || own->crosses_regions};
    first += static_cast<int>(leg.segment_count());
  }
  return all;
}

Result<Coverage> SnapshotChecker::check(const Under& under, const sim::pb::RecordLine& call) {
  if (client::has_dwells(call.route().request())) return check_tour(under, call);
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
    const std::vector<bool> alike = own.size() > 1 && rule.version < 7
                                        ? placed_alike(map, *first, *weights, *dijkstra_, call.matrix().request(), rule)
                                        : std::vector<bool>(own.size(), true);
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
  std::map<MetricId, std::vector<int>> pairs_by_metric;
  for (int pair = 0; pair < std::ssize(metrics) && rule.version >= 7; ++pair)
    pairs_by_metric[metrics[pair]].push_back(pair);
  for (const auto& [metric, pairs] : pairs_by_metric) {
    const Result<> placed = check_places(map, *under(metric), *dijkstra_, call, rule, pairs);
    if (!placed) return error_of(placed);
  }
  return check_answer(map, *first, *dijkstra_, call, rule, times);
}

}  // namespace kestrel::check
