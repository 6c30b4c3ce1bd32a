#include "tools/check/tours.h"

#include <map>
#include <set>

#include "client/points.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/path.h"
#include "snapshot/format.h"
#include "tools/check/placing.h"

namespace kestrel::check {
namespace {

bool are_alike(const Stop& one, const Stop& other) {
  return std::tie(one.arrivals, one.departures, one.is_shut_in) ==
         std::tie(other.arrivals, other.departures, other.is_shut_in);
}

class TourChecker {
 public:
  TourChecker(const SnapshotChecker::Under& under, Dijkstra& dijkstra, const v1::RouteRequest& request,
              const v1::RouteResponse& answer)
      : under_(under),
        dijkstra_(dijkstra),
        request_(request),
        answer_(answer),
        asked_(metric_of(request).value().of_costs()),
        first_(under(metric_at(0, request.points(0).dwell_ms()))),
        map_(first_->map.of(profile_in(request))),
        rule_(snapshot::snap_rule_of(first_->snapshot->manifest)) {}

  Result<Coverage> check() {
    std::set<RegionId> regions;
    for (const SegmentId id : closures::all_on_map(map_, answer_.segments())) {
      if (!map_.segments().contains(id)) return error(Code::kDataLoss, "the map has no segment {}", id);
      regions.insert(map_.region_of(id));
    }
    return check_legs().map([&] { return Coverage{static_cast<size_t>(answer_.legs_size()), 0, regions.size() > 1}; });
  }

 private:
  Result<> check_legs() {
    std::vector<Car> cars(1), own(1);
    bool knows_all_cars = true;
    for (int leg = 0, first = 0; leg < answer_.legs_size();
         first += static_cast<int>(answer_.legs(leg++).segment_count())) {
      const std::vector<SegmentId> path(answer_.segments().begin() + first,
                                        answer_.segments().begin() + first + answer_.legs(leg).segment_count());
      if (const Result<> right = follow(leg, path, own); !right)
        return error(right.error().code, "the leg from points[{}]: {}", leg, right.error().message);
      knows_all_cars = knows_all_cars && !has_late_leg_ && drive_all(leg, cars);
    }
    if (!knows_all_cars) return {};
    const Cost stated = std::ranges::min(own, {}, &Car::cost).cost;
    const Cost least = cars.empty() ? Cost{0, kNoAnswer} : std::ranges::min(cars, {}, &Car::cost).cost;
    if (stated == least) return {};
    return error(Code::kDataLoss, "answered {} ms with {} flaws in its stops, but Dijkstra finds {} ms with {}",
                 stated.second, stated.first, least.second, least.first);
  }

  // The flaws, and then the time of driving.
  using Cost = std::pair<int, int64_t>;
  // A vehicle that has come to a point.
  struct Car {
    Stop stop;
    // That of the leg by which it came.
    MetricId metric;
    Cost cost;
    int64_t arrives_ms = 0;
  };

  MetricId metric_at(int leg, int64_t ms) const {
    MetricId metric = asked_;
    if (leg > 0 || ms > 0 || metric.slot) metric.slot = TimeSlot::at(answer_.depart_unix_ms() + ms);
    return metric;
  }
  int64_t leaves_ms(int leg, const Car& car) const { return car.arrives_ms + request_.points(leg).dwell_ms(); }

  const std::vector<Stop>& stops(int point, const MetricId& metric) {
    const auto [known, is_new] = stops_.try_emplace({point, metric});
    std::vector<Stop>& all = known->second;
    if (!is_new) return all;
    const auto weights = under_(metric);
    const v1::Point& asked = request_.points(point);
    if (point + 1 == request_.points_size()) return all = {{arrivals_at(map_, asked, rule_, weights->barriers), {}}};
    for (const Stop& stop : stops_at(map_, asked, rule_, weights->barriers, request_.continue_straight())) {
      // Cars that go straight on from the same position are in the same state.
      const auto same = std::ranges::find_if(all, [&](const Stop& one) {
        return request_.continue_straight() && one.departures == stop.departures && one.is_shut_in == stop.is_shut_in;
      });
      same == all.end() ? all.push_back(stop)
                        : void(std::ranges::copy(stop.arrivals, std::back_inserter(same->arrivals)));
    }
    return all;
  }

  // Nothing if barriers have changed at the stop while the car stood there. Its ways on then depend on which of its
  // equally fast arrivals it has taken.
  std::optional<Positions> starts(int leg, const Car& car, const MetricId& metric) {
    const auto now = under_(metric);
    if (leg == 0) {
      const v1::Point &driver = request_.points(0), &next = request_.points(1);
      return request_.points_size() > 2 ? departures_for(map_, driver, next, rule_, now->barriers)
                                        : departures_for(map_, driver, std::array{&next}, rule_, now->barriers);
    }
    const auto before = under_(car.metric);
    const auto has_closed = [&](map::Position at) { return is_closed(*now, at) && !is_closed(*before, at); };
    if (std::ranges::none_of(stops(leg, metric), [&](const Stop& one) { return are_alike(one, car.stop); }) ||
        std::ranges::any_of(car.stop.arrivals, has_closed))
      return std::nullopt;
    return car.stop.departures;
  }

  bool is_closed(const snapshot::Conditions& conditions, map::Position at) const {
    return map::is_closed(map_, conditions.barriers, map_.original_of(closures::on_map(map_, at.segment)));
  }

  // A car for each way to pass the next point that it can get to.
  std::vector<Car> drive(int leg, const Car& car, const Positions& from, const MetricId& metric) {
    std::vector<Positions> ends;
    for (const Stop& stop : stops(leg + 1, metric)) ends.push_back(stop.arrivals);
    const auto conditions = under_(metric);
    const std::vector<int64_t> times = dijkstra_.matrix(Weights{*conditions}, {&from, 1}, ends);
    std::vector<Car> arrived;
    for (size_t at = 0; at < times.size(); ++at) {
      const Stop& stop = stops(leg + 1, metric)[at];
      const auto add = [&](int64_t ms, bool comes_back) {
        const Cost cost{car.cost.first + flaws_of(stop, comes_back), car.cost.second + ms};
        if (ms != kNoAnswer) arrived.push_back({stop, metric, cost, leaves_ms(leg, car) + ms});
      };
      const Positions own = leg == 0 ? starts_to(stop, stops(1, metric), from, rule_) : from;
      if (own != from) add(dijkstra_.matrix(Weights{*conditions}, {&own, 1}, {&stop.arrivals, 1}).front(), false);
      add(times[at], own != from);
    }
    return arrived;
  }

  // The same under the slot that holds the middle of the fastest of them. Nothing if the car's ways on are not known.
  std::optional<std::vector<Car>> drive(int leg, const Car& car) {
    const int64_t leaves = leaves_ms(leg, car);
    const auto drive_under = [&](const MetricId& metric) -> std::optional<std::vector<Car>> {
      const std::optional<Positions> from = starts(leg, car, metric);
      return from ? std::optional{drive(leg, car, *from, metric)} : std::nullopt;
    };
    const auto soonest_ms = [](const std::vector<Car>& all) {
      return std::ranges::min(all, {}, &Car::arrives_ms).arrives_ms;
    };
    const MetricId first = metric_at(leg, leaves);
    auto arrived = drive_under(first);
    if (!arrived || arrived->empty() || !first.slot) return arrived;
    const MetricId middle = metric_at(1, leaves + (soonest_ms(*arrived) - leaves) / 2);
    if (middle == first) return arrived;
    auto later = drive_under(middle);
    const bool falls_short =
        later && !later->empty() && answer_.depart_unix_ms() + soonest_ms(*later) <= middle.slot->start_unix_ms;
    return falls_short ? arrived : later;
  }

  // Whether one of these cars arrives in a slot after that of its leg, which passes its stop otherwise. If the tour has
  // no way on from there, the leg is under that slot.
  bool is_late(int leg, const std::vector<Car>& arrived, const MetricId& metric) {
    return std::ranges::any_of(arrived, [&](const Car& one) {
      return one.metric != metric && metric_at(1, one.arrives_ms) == metric &&
             std::ranges::none_of(stops(leg + 1, metric), [&](const Stop& now) { return are_alike(now, one.stop); });
    });
  }

  // Takes the best car for each way to pass a point on to the next. Returns false if the ways on of one are not known.
  bool drive_all(int leg, std::vector<Car>& cars) {
    std::vector<Car> best;
    for (const Car& car : cars) {
      const std::optional<std::vector<Car>> arrived = drive(leg, car);
      if (!arrived) return false;
      for (const Car& one : *arrived) {
        const auto same = std::ranges::find_if(best, [&](const Car& other) { return are_alike(one.stop, other.stop); });
        same == best.end() ? best.push_back(one) : void(*same = std::ranges::min(*same, one, {}, &Car::cost));
      }
    }
    cars = std::move(best);
    return true;
  }

  // Whether a car whose stop has changed could set off so. It stays at its place, and enters no closed road.
  bool may_set_off(int leg, std::span<const SegmentId> path, const MetricId& metric) const {
    const map::Position arrival = closures::on_map(map_, client::position_of(answer_.legs(leg - 1).end()));
    const map::Position start = closures::on_map(map_, client::position_of(answer_.legs(leg).start()));
    const bool drives_on_it = start.offset < (path.size() > 1 ? map::Position::kEnd : answer_.legs(leg).end().offset());
    const auto now = under_(metric);
    return 100 * distance_m(map::pose_at(map_, arrival).place, map::pose_at(map_, start).place) <=
               2 * map::kOneJunctionCm &&
           (!drives_on_it || !is_closed(*now, start) || is_closed(*now, arrival));
  }

  Result<> check_path(const Weights& weights, const v1::Leg& stated, std::span<const SegmentId> path) const {
    const map::Position start = client::position_of(stated.start()), end = client::position_of(stated.end());
    if (path.empty() || path.front() != start.segment || path.back() != end.segment ||
        (path.size() == 1 && start.offset > end.offset))
      return error(Code::kDataLoss, "its path does not lead from its start to its end");
    const std::vector<SegmentId> own = closures::all_on_map(map_, path);
    const map::Path driven{own, start.offset, end.offset};
    int64_t time_ms = 0;
    for (size_t at = 0; at < path.size(); ++at) {
      const std::optional<uint32_t> turn_ms = at == 0 ? 0 : weights.turn_ms(map_, path[at - 1], path[at]);
      if (!turn_ms) return error(Code::kDataLoss, "no open turn leads from segment {} to {}", path[at - 1], path[at]);
      time_ms += *turn_ms + int64_t{driven.driving_ms(at, weights(path[at]))};
    }
    const double length_m = static_cast<double>(driven.length_cm(map_)) / 100;
    if (time_ms == stated.duration_ms() && std::abs(length_m - stated.distance_m()) < 0.005) return {};
    return error(Code::kDataLoss, "its path takes {} ms and is {} m long", time_ms, length_m);
  }

  // Takes the cars that the answer's vehicle may be on along its next leg.
  Result<> follow(int leg, std::span<const SegmentId> path, std::vector<Car>& own) {
    const v1::Leg& stated = answer_.legs(leg);
    const Result<MetricId> metric = MetricId::parse(stated.metric()).map(&MetricId::of_costs);
    const int64_t leaves = leaves_ms(leg, own.front());
    const auto not_under_way = [&] {
      return error(Code::kDataLoss, "it is not under way in its metric '{}'", stated.metric());
    };
    // The place that a late leg's stop is moved to may be reached just before that leg's slot.
    if (!metric || metric->avoid != asked_.avoid || *metric < metric_at(leg, leaves) ||
        *metric > std::max(metric_at(leg, leaves), metric_at(1, stated.arrival_ms() + to_ms(30min))))
      return not_under_way();
    const auto conditions = under_(*metric);
    if (const Result<> driven = check_path(*conditions, stated, path); !driven) return driven;

    const map::Position start = client::position_of(stated.start()), end = client::position_of(stated.end());
    std::vector<Car> next;
    std::string problem = "it does not start where the last leg leaves the vehicle, or the map places its point";
    for (const Car& car : own) {
      const std::optional<Positions> from = starts(leg, car, *metric);
      if (from ? std::ranges::count(*from, start) == 0 : !may_set_off(leg, path, *metric)) continue;
      problem = "it does not end where the map places its point";
      std::optional<std::vector<Car>> arrived = drive(leg, car);
      const bool came_late = arrived && leg + 1 < answer_.legs_size() && is_late(leg, *arrived, *metric);
      if (arrived && !came_late && *metric > std::max(metric_at(leg, leaves), metric_at(1, stated.arrival_ms()))) {
        problem = not_under_way().value().message;
        continue;
      }
      has_late_leg_ |= came_late;
      if (!arrived || came_late) arrived = drive(leg, car, from.value_or(Positions{start}), *metric);
      for (const Car& one : *arrived) {
        if (one.metric != *metric) {
          problem = fmt::format("it names the metric '{}', and not '{}'", stated.metric(), one.metric.name());
        } else if (std::ranges::count(one.stop.arrivals, end) > 0) {
          problem = fmt::format("answered {} ms, but Dijkstra finds {}", stated.duration_ms(), one.arrives_ms - leaves);
          if (one.arrives_ms == stated.arrival_ms()) next.push_back(one);
        }
      }
    }
    if (next.empty()) return error(Code::kDataLoss, "{}", problem);
    // Of those that are in the same state, only the best counts.
    std::ranges::stable_sort(next, {}, &Car::cost);
    own.clear();
    for (const Car& one : next) {
      if (std::ranges::none_of(own, [&](const Car& other) { return are_alike(one.stop, other.stop); }))
        own.push_back(one);
    }
    return {};
  }

  const SnapshotChecker::Under& under_;
  Dijkstra& dijkstra_;
  const v1::RouteRequest& request_;
  const v1::RouteResponse& answer_;
  const MetricId asked_;
  const std::shared_ptr<const snapshot::WholeSnapshot> first_;
  const map::Map& map_;
  const map::SnapRule& rule_;
  std::map<std::pair<int, MetricId>, std::vector<Stop>> stops_;
  bool has_late_leg_ = false;
};

}  // namespace

Result<Coverage> check_legs_of_tour(const SnapshotChecker::Under& under, Dijkstra& dijkstra,
                                    const v1::RouteRequest& request, const v1::RouteResponse& answer) {
  return TourChecker{under, dijkstra, request, answer}.check();
}

}  // namespace kestrel::check
