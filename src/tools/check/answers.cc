#include "tools/check/answers.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "client/points.h"
#include "map/geometry.h"
#include "tools/check/placing.h"

namespace kestrel::check {
namespace {

template <typename T>
using Repeated = google::protobuf::RepeatedPtrField<T>;

constexpr double kDistanceToleranceM = 0.005;

template <typename... Args>
tl::unexpected<Error> difference(fmt::format_string<Args...> format, Args&&... args) {
  return error(Code::kDataLoss, format, std::forward<Args>(args)...);
}

bool is_among(const v1::Position& stated, const Positions& positions) {
  return std::ranges::any_of(positions, [&](map::Position position) {
    return position.segment.value == stated.segment() && position.offset == stated.offset();
  });
}

bool has_positions(const v1::Placement& stated, const Positions& positions) {
  return stated.positions_size() == std::ssize(positions) &&
         std::ranges::all_of(stated.positions(), [&](const v1::Position& at) { return is_among(at, positions); });
}

v1::Placement placement_under(uint32_t metric_index, const v1::Placement& stated) {
  for (const v1::Placement& other : stated.others()) {
    if (std::count(other.metric_indexes().begin(), other.metric_indexes().end(), metric_index) > 0) return other;
  }
  return stated;
}

Profile profile_of(const sim::pb::RecordLine& call) {
  return call.has_matrix() ? profile_in(call.matrix().request()) : profile_in(call.route().request());
}

// A line of one point may be drawn with that point twice.
bool draws(const std::string& polyline, const std::vector<Coordinate>& line) {
  const auto distinct_points = [](const std::string& text) {
    std::vector<Coordinate> points = map::decode_polyline(text).value_or(std::vector<Coordinate>{});
    points.erase(std::unique(points.begin(), points.end()), points.end());
    return points;
  };
  return distinct_points(polyline) == distinct_points(map::encode_polyline(line));
}

struct Drive {
  int64_t time_ms = 0;
  int64_t length_cm = 0;
};

class Checker {
 public:
  Checker(const map::Map& map, const Weights& weights, Dijkstra& dijkstra, const map::SnapRule& rule,
          bool has_lone_legs)
      : map_(map), weights_(weights), dijkstra_(dijkstra), rule_(rule), has_lone_legs_(has_lone_legs) {}

  // For a call that may be one leg of a tour.
  Checker&& of(const sim::pb::RecordLine& call) && {
    goes_on_ = call.route().goes_on();
    has_line_ = !call.route().is_leg_of_tour();
    if (call.route().has_arrived()) arrived_ = client::position_of(call.route().arrived());
    return std::move(*this);
  }

  Coverage coverage() const { return {pairs_, pairs_without_answer_, regions_.size() > 1, distances_, pairs_by_via_}; }

  std::vector<int64_t> least_times(const sim::pb::RecordLine& call) {
    if (call.has_route()) return {least_ms(call.route().request())};
    std::vector<int64_t> times;
    for (const Fastest& pair : fastest(call.matrix().request())) times.push_back(pair.time_ms);
    return times;
  }

  std::vector<bool> placed_alike(const Checker& other, const v1::MatrixRequest& request) const {
    const std::vector<Positions> sources = place_sources(request), other_sources = other.place_sources(request);
    const std::vector<Positions> targets = place_targets(request), other_targets = other.place_targets(request);
    std::vector<bool> alike;
    for (size_t row = 0; row < sources.size(); ++row) {
      for (size_t column = 0; column < targets.size(); ++column)
        alike.push_back(sources[row] == other_sources[row] && targets[column] == other_targets[column]);
    }
    return alike;
  }

  std::vector<Fastest> fastest(const v1::MatrixRequest& request) {
    std::vector<Fastest> pairs = dijkstra_.fastest(weights_, place_sources(request), place_targets(request));
    for (int pair = 0; pair < std::ssize(pairs); ++pair) {
      const v1::Point& source = request.sources(pair / request.targets_size());
      if (!source.via().empty()) pairs[pair] = fastest_by_via(source, request.targets(pair % request.targets_size()));
    }
    return pairs;
  }

  // Each point of these pairs must have the placement that the answer gives it under the pair's metric.
  Result<> places(const v1::MatrixRequest& request, const v1::MatrixResponse& answer, std::span<const int> pairs) {
    if (answer.source_positions_size() != request.sources_size() ||
        answer.target_positions_size() != request.targets_size())
      return difference("the placements do not fit the points");
    const std::vector<Positions> sources = place_sources(request), targets = place_targets(request);
    for (const int pair : pairs) {
      const int row = pair / request.targets_size(), column = pair % request.targets_size();
      const uint32_t metric = pair < answer.metric_indexes_size() ? answer.metric_indexes(pair) : 0;
      if (!has_positions(placement_under(metric, answer.source_positions(row)), sources[row]))
        return difference("source {} is not where the map places it for target {}", row, column);
      if (!has_positions(placement_under(metric, answer.target_positions(column)), targets[column]))
        return difference("target {} is not where the map places it for source {}", column, row);
    }
    return {};
  }

  Result<> matrix(const v1::MatrixRequest& request, const v1::MatrixResponse& answer, std::span<const Fastest> pairs,
                  bool checks_places) {
    const std::vector<Positions> sources = place_sources(request), targets = place_targets(request);
    if (checks_places) {
      if (Result<> right = is_placed_so("source", sources, answer.source_positions()); !right) return right;
      if (Result<> right = is_placed_so("target", targets, answer.target_positions()); !right) return right;
    }
    const auto is_unplaced = [](const Positions& positions) { return positions.empty(); };
    auto unplaced = std::ranges::count_if(targets, is_unplaced);
    for (int row = 0; row < request.sources_size(); ++row)
      unplaced += sources[row].empty() || has_unplaced_via(request.sources(row)) ? 1 : 0;
    if (unplaced != answer.unplaced_size()) {
      return difference("{} points are listed as off the map, but {} are", answer.unplaced_size(), unplaced);
    }

    if (std::ssize(pairs) != answer.durations_ms_size()) {
      return difference("{} times for {} pairs", answer.durations_ms_size(), pairs.size());
    }
    for (size_t pair = 0; pair < pairs.size(); ++pair) {
      const v1::Point& source = request.sources(static_cast<int>(pair / targets.size()));
      int64_t right_ms = pairs[pair].time_ms;
      for (const v1::Point& via : source.via()) right_ms += right_ms == kNoAnswer ? 0 : via.dwell_ms();
      pairs_by_via_ += source.via().empty() ? 0 : 1;
      if (right_ms == answer.durations_ms(static_cast<int>(pair))) continue;
      return difference("source {} to target {}: answered {} ms, but Dijkstra finds {}", pair / targets.size(),
                        pair % targets.size(), answer.durations_ms(static_cast<int>(pair)), right_ms);
    }
    pairs_ = pairs.size();
    pairs_without_answer_ = std::ranges::count(pairs, kNoAnswer, &Fastest::time_ms);
    return request.with_distances() ? has_distances(answer, pairs, targets.size()) : Result<>{};
  }

  Result<> route(const v1::RouteRequest& request, const v1::RouteResponse& answer) {
    if (Result<> driven = can_be_driven(request, answer); !driven) return driven;
    if (Result<> least = is_least(answer.duration_ms(), least_ms(request)); !least) return least;
    for (int i = 0; i < answer.alternatives_size(); ++i) {
      const Result<> driven = can_be_driven(request, answer.alternatives(i));
      if (!driven) return difference("alternative {}: {}", i, driven.error().message);
    }
    return {};
  }

  Result<> can_be_driven(const v1::RouteRequest& request, const v1::RouteResponse& answer) {
    if (request.points().empty() || answer.legs_size() != request.points_size() - 1) {
      return difference("{} legs for {} points", answer.legs_size(), request.points_size());
    }
    std::vector<SegmentId> segments;
    for (const uint32_t id : answer.segments()) segments.emplace_back(id);
    std::span<const SegmentId> left = segments;
    Drive total;
    std::vector<Coordinate> line;
    Positions starts = starts_of(request);
    for (int i = 0; i < answer.legs_size(); ++i) {
      const v1::Leg& stated = answer.legs(i);
      if (stated.segment_count() == 0 || stated.segment_count() > left.size())
        return difference("leg {} lacks its path", i);
      const std::span<const SegmentId> path = left.first(stated.segment_count());
      Positions departures;
      bool arrives = false;
      const std::vector<Stop> stops = stops_for(request, i + 1);
      for (const Stop& stop : stops) {
        if (!is_among(stated.end(), stop.arrivals)) continue;
        arrives = true;
        std::ranges::copy(stop.departures, std::back_inserter(departures));
      }
      if (!is_among(stated.start(), starts) || !arrives) {
        return difference("leg {}: it does not start and end where {}", i,
                          i > 0 ? "the last one ended and the map places its point" : "the map places its points");
      }
      starts = std::move(departures);
      const Result<Drive> drive = leg(stated, path);
      if (!drive) return difference("leg {}: {}", i, drive.error().message);
      total = {total.time_ms + drive->time_ms, total.length_cm + drive->length_cm};
      map::append_path_points(map_, closures::all_on_map(map_, path), stated.start().offset(), stated.end().offset(),
                              line);
      left = left.subspan(path.size());
      // Legs have no arrivals until an upgrade from 0.10.0 is complete.
      if (stated.arrival_ms() != 0 && stated.arrival_ms() != total.time_ms)
        return difference("leg {} arrives after {} ms, not {}", i, total.time_ms, stated.arrival_ms());
    }
    if (!left.empty()) return difference("{} segments belong to no leg", left.size());
    if (has_line_ && !draws(answer.polyline(), line)) return difference("the polyline is not the line of the segments");
    pairs_ = answer.legs_size();
    return has_totals(total, answer.duration_ms(), answer.distance_m());
  }

  Result<> no_route(const v1::RouteRequest& request) {
    if (least_ms(request) != kNoAnswer) {
      return difference("answered that there is no route, but Dijkstra finds one");
    }
    pairs_ = pairs_without_answer_ = 1;
    return {};
  }

 private:
  SegmentId on_map(SegmentId id) const { return closures::on_map(map_, id); }

  // Where paths of different lengths are fastest, any length between theirs passes.
  Result<> has_distances(const v1::MatrixResponse& answer, std::span<const Fastest> pairs, size_t columns) {
    if (std::ssize(pairs) != answer.distances_m_size())
      return difference("{} distances for {} pairs", answer.distances_m_size(), pairs.size());
    for (size_t pair = 0; pair < pairs.size(); ++pair) {
      const auto [least_cm, most_cm] = pairs[pair].time_ms == kNoAnswer ? Lengths{-100, -100} : pairs[pair].lengths;
      if (least_cm > most_cm) continue;
      const double stated_m = answer.distances_m(static_cast<int>(pair));
      const double nearest_m = std::clamp(stated_m, least_cm / 100.0, most_cm / 100.0);
      if (!(std::abs(stated_m - nearest_m) <= kDistanceToleranceM)) {
        return difference("source {} to target {}: answered {} m, but Dijkstra finds {}", pair / columns,
                          pair % columns, stated_m, nearest_m);
      }
      ++distances_;
    }
    return {};
  }

  Positions starts_of(const v1::RouteRequest& request) const {
    if (!arrived_ && request.points_size() < 2)
      return departures_at(map_, request.points(0), rule_, weights_.barriers());
    if (!arrived_ && (goes_on_ || request.points_size() > 2))
      return departures_for(map_, request.points(0), request.points(1), rule_, weights_.barriers());
    if (!arrived_)
      return departures_for(map_, request.points(0), std::array{&request.points(1)}, rule_, weights_.barriers());
    return departures_after(map_, *arrived_, request.continue_straight(), request.points(0), rule_,
                            weights_.barriers());
  }

  std::vector<Positions> place_sources(const v1::MatrixRequest& request) const {
    std::vector<Positions> placed;
    const std::span targets{request.targets().data(), static_cast<size_t>(request.targets_size())};
    for (const v1::Point& point : request.sources()) {
      const map::Map& own = map_.of(profile_in(point, map_.profile()));
      placed.push_back(point.via().empty() ? departures_for(own, point, targets, rule_, weights_.barriers())
                                           : departures_for(own, point, point.via(0), rule_, weights_.barriers()));
    }
    return placed;
  }

  // Each on the roads of every source's profile.
  std::vector<Positions> place_targets(const v1::MatrixRequest& request) const {
    std::set<Profile> fleet;
    for (const v1::Point& source : request.sources()) fleet.insert(profile_in(source, map_.profile()));
    std::vector<Positions> placed;
    for (const v1::Point& point : request.targets()) {
      Positions& all = placed.emplace_back();
      for (const Profile profile : fleet)
        std::ranges::copy(arrivals_at(map_.of(profile), point, rule_, weights_.barriers()), std::back_inserter(all));
    }
    return placed;
  }

  Result<> is_placed_so(std::string_view side, std::span<const Positions> placed,
                        const Repeated<v1::Placement>& stated) {
    if (stated.size() != std::ssize(placed))
      return difference("{} placements for {} {}s", stated.size(), placed.size(), side);
    for (int i = 0; i < stated.size(); ++i) {
      const Positions& positions = placed[i];
      if (!has_positions(stated[i], positions)) return difference("{} {} is not where the map places it", side, i);
      for (const map::Position position : positions) regions_.insert(map_.region_of(on_map(position.segment)));
    }
    return {};
  }

  // The ways to pass any point but the first.
  std::vector<Stop> stops_for(const v1::RouteRequest& request, int index) const {
    const v1::Point& point = request.points(index);
    if (goes_on_) return {{arrivals_to_go_on(map_, point, rule_, weights_.barriers()), {}}};
    const Positions arrivals = arrivals_at(map_, point, rule_, weights_.barriers());
    if (index + 1 == request.points_size()) return {{arrivals, {}}};
    if (!has_lone_legs_) return stops_at(map_, point, rule_, weights_.barriers(), request.continue_straight());
    if (request.continue_straight()) return straight_through(map_, arrivals);
    return {{arrivals, departures_at(map_, point, rule_, weights_.barriers())}};
  }

  bool has_unplaced_via(const v1::Point& source) const {
    return std::ranges::any_of(source.via(), [&](const v1::Point& via) {
      return arrivals_at(map_.of(profile_in(source, map_.profile())), via, rule_, weights_.barriers()).empty();
    });
  }

  // With no dwells.
  Fastest fastest_by_via(const v1::Point& source, const v1::Point& target) {
    v1::RouteRequest route;
    route.set_continue_straight(true);
    *route.add_points() = source;
    route.mutable_points()->MergeFrom(source.via());
    *route.add_points() = target;
    return Checker{map_.of(profile_in(source, map_.profile())), weights_, dijkstra_, rule_, false}.fastest(route);
  }

  int64_t least_ms(const v1::RouteRequest& request) { return fastest(request).time_ms; }

  // Past all points.
  Fastest fastest(const v1::RouteRequest& request) {
    if (request.points().empty()) return {};
    // The flaws, and then the time.
    using Cost = std::pair<int, int64_t>;
    static constexpr Cost kNever{INT_MAX, 0};
    struct Car {
      void offer(Cost other, Lengths its_lengths) {
        if (other < cost) *this = {departures, other};
        if (other == cost) lengths.add(its_lengths);
      }

      Positions departures;
      Cost cost = kNever;
      Lengths lengths;
    };
    std::vector<Car> cars{{starts_of(request), {}, {0, 0}}};
    for (int i = 1; i < request.points_size(); ++i) {
      std::vector<Car> arrived;
      const std::vector<Stop> stops = stops_for(request, i);
      for (const Stop& stop : stops) {
        Car best{stop.departures};
        const auto drive = [&](const Car& car, const Positions& starts, bool comes_back) {
          const Fastest leg = dijkstra_.fastest(weights_, {&starts, 1}, {&stop.arrivals, 1}).front();
          if (leg.time_ms == kNoAnswer) return;
          best.offer({car.cost.first + flaws_of(stop, comes_back), car.cost.second + leg.time_ms},
                     car.lengths.then(leg.lengths));
        };
        for (const Car& car : cars) {
          const Positions starts = i == 1 ? starts_to(stop, stops, car.departures, rule_) : car.departures;
          drive(car, starts, false);
          if (starts.size() < car.departures.size()) drive(car, car.departures, true);
        }
        if (best.cost != kNever) arrived.push_back(std::move(best));
      }
      cars = std::move(arrived);
    }
    Car best;
    for (const Car& car : cars) best.offer(car.cost, car.lengths);
    return cars.empty() ? Fastest{} : Fastest{best.cost.second, best.lengths};
  }

  static Result<> is_least(int64_t stated_ms, int64_t least_ms) {
    if (stated_ms != least_ms) return difference("answered {} ms, but Dijkstra finds {}", stated_ms, least_ms);
    return {};
  }

  Result<Drive> leg(const v1::Leg& stated, std::span<const SegmentId> path) {
    const Result<Drive> drive = follow(path, client::position_of(stated.start()), client::position_of(stated.end()));
    if (!drive) return error_of(drive);
    return has_totals(*drive, stated.duration_ms(), stated.distance_m()).map([&] { return *drive; });
  }

  Result<Drive> follow(std::span<const SegmentId> path, map::Position start, map::Position end) {
    if (path.front() != start.segment || path.back() != end.segment) return difference("its path misses its ends");
    if (path.size() == 1 && start.offset > end.offset) return difference("its path runs backwards");
    const auto up_to = [&](map::Position place) {
      return Drive{weights_(place.segment).part_ms(place.offset),
                   map::part_cm(map_.segment(on_map(place.segment)), place.offset)};
    };
    Drive drive{up_to(end).time_ms - up_to(start).time_ms, up_to(end).length_cm - up_to(start).length_cm};
    for (size_t i = 0; i + 1 < path.size(); ++i) {
      const SegmentId from = on_map(path[i]), to = path[i + 1];
      const std::optional<uint32_t> turn_ms = weights_.turn_ms(map_, path[i], to);
      if (!turn_ms && weights_.barriers().has_turn(map_, {to, from}))
        return difference("it enters the closed segment {}", to);
      if (!turn_ms) return difference("no turn leads from segment {} to {}", path[i], to);
      drive.time_ms += int64_t{weights_(from).ms()} + *turn_ms;
      drive.length_cm += map_.segment(from).length_cm;
      regions_.insert({map_.region_of(from), map_.region_of(on_map(to))});
    }
    return drive;
  }

  static Result<> has_totals(Drive drive, int64_t stated_ms, double stated_m) {
    if (drive.time_ms != stated_ms) return difference("the path takes {} ms, not {}", drive.time_ms, stated_ms);
    if (!(std::abs(drive.length_cm / 100.0 - stated_m) <= kDistanceToleranceM)) {
      return difference("the path is {} m long, not {}", drive.length_cm / 100.0, stated_m);
    }
    return {};
  }

  const map::Map& map_;
  const Weights& weights_;
  Dijkstra& dijkstra_;
  const map::SnapRule& rule_;
  // Each leg starts where a trip from its first point would, wherever the last has ended.
  const bool has_lone_legs_;
  bool goes_on_ = false;
  bool has_line_ = true;
  std::optional<map::Position> arrived_;
  size_t pairs_ = 0;
  size_t pairs_without_answer_ = 0;
  size_t distances_ = 0;
  size_t pairs_by_via_ = 0;
  std::set<RegionId> regions_;
};

}  // namespace

Result<Coverage> check_answer(const map::Map& map, const Weights& weights, Dijkstra& dijkstra,
                              const sim::pb::RecordLine& call, const map::SnapRule& rule,
                              std::span<const int64_t> times) {
  // The releases that wrote the first two versions followed their own rules, under any snapshot of theirs.
  const bool is_old = rule.version < 3 && (call.record_version() == 1 || call.record_version() == 2);
  const map::SnapRule& own_rule = is_old ? map::snap_rule_of(call.record_version()) : rule;
  Checker checker = Checker{map.of(profile_of(call)), weights, dijkstra, own_rule, is_old}.of(call);
  std::vector<Fastest> pairs;
  for (const int64_t time_ms : times) pairs.push_back({time_ms});
  if (call.has_matrix() && times.empty()) pairs = checker.fastest(call.matrix().request());
  const Result<> checked = call.has_matrix() ? checker.matrix(call.matrix().request(), call.matrix().answer(), pairs,
                                                              times.empty() || rule.version < 7)
                           : call.route().has_answer() ? checker.route(call.route().request(), call.route().answer())
                                                       : checker.no_route(call.route().request());
  return checked.map([&] { return checker.coverage(); });
}

std::vector<int64_t> least_times(const map::Map& map, const Weights& weights, Dijkstra& dijkstra,
                                 const sim::pb::RecordLine& call, const map::SnapRule& rule) {
  return Checker{map.of(profile_of(call)), weights, dijkstra, rule, false}.of(call).least_times(call);
}

std::vector<bool> placed_alike(const map::Map& map, const Weights& one, const Weights& other, Dijkstra& dijkstra,
                               const v1::MatrixRequest& request, const map::SnapRule& rule) {
  const map::Map& own = map.of(profile_in(request));
  return Checker{own, one, dijkstra, rule, false}.placed_alike({own, other, dijkstra, rule, false}, request);
}

Result<> check_places(const map::Map& map, const Weights& weights, Dijkstra& dijkstra, const sim::pb::RecordLine& call,
                      const map::SnapRule& rule, std::span<const int> pairs) {
  return Checker{map.of(profile_of(call)), weights, dijkstra, rule, false}.places(call.matrix().request(),
                                                                                  call.matrix().answer(), pairs);
}

Result<> check_line(const map::Map& map, const v1::RouteResponse& answer) {
  const std::vector<SegmentId> segments = closures::all_on_map(map, answer.segments());
  std::vector<Coordinate> line;
  for (size_t first = 0; const v1::Leg& leg : answer.legs()) {
    map::append_path_points(map, std::span{segments}.subspan(first, leg.segment_count()), leg.start().offset(),
                            leg.end().offset(), line);
    first += leg.segment_count();
  }
  if (!draws(answer.polyline(), line)) return difference("the polyline is not the line of the segments");
  return {};
}

SnapshotId snapshot_of(const sim::pb::RecordLine& call) {
  if (call.has_matrix()) return call.matrix().answer().snapshot().id();
  return call.route().has_answer() ? call.route().answer().snapshot().id() : call.route().nearby_snapshot();
}

}  // namespace kestrel::check
