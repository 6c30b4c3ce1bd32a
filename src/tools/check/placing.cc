#include "tools/check/placing.h"

#include "client/fixes.h"
#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/placing/hints.h"
#include "map/placing/just_past.h"
#include "map/placing/waypoints.h"

namespace kestrel::check {
namespace {

// Of a hint it takes only what the trail said, and so the point is placed anew.
map::Pin pin_of(const map::Map& map, const v1::Point& point, const map::SnapRule& rule) {
  map::Pin pin = client::asked_pin(point, rule);
  map::Snap unused;
  const bool is_hinted =
      client::is_sound(point) && map::take_hint(map, point.hint(), pin, unused) != map::HintGives::kNothing;
  if (!is_hinted && client::has_past(point, rule)) client::follow_trail(map, point, pin);
  return pin;
}

map::Snap place(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                const map::MapBarriers& barriers, decltype(closures::start_clear_of)* clear) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return {};
  map::Pin pin = pin_of(map, point, rule);
  pin.starts_under = clear == closures::start_clear_of ? &barriers : nullptr;
  map::Snap snap = map::snap(map, pin);
  if (pin.is_car()) map::bind_to_restriction(map, barriers, pin, snap);
  clear(map, barriers, pin, snap);
  return snap;
}

Positions departures_of(const map::Snap& snap) { return {snap.positions().begin(), snap.positions().end()}; }

Positions with_arrival_copies(const map::Map& map, const map::MapBarriers& barriers, Positions arrivals) {
  std::ranges::copy(closures::on_arrival_copies(map, barriers, arrivals), std::back_inserter(arrivals));
  return arrivals;
}

Positions arrivals_of(const map::Map& map, const map::MapBarriers& barriers, const map::Snap& snap) {
  Positions arrivals;
  map::append_arrivals(map, snap, arrivals);
  return with_arrival_copies(map, barriers, std::move(arrivals));
}

}  // namespace

Positions departures_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                        const map::MapBarriers& barriers) {
  return departures_of(place(map, point, rule, barriers, closures::start_clear_of));
}

Positions arrivals_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                      const map::MapBarriers& barriers) {
  return arrivals_of(map, barriers, place(map, point, rule, barriers, closures::end_clear_of));
}

Positions departures_for(const map::Map& map, const v1::Point& driver, const v1::Point& waypoint,
                         const map::SnapRule& rule, const map::MapBarriers& barriers) {
  map::Snap start = place(map, driver, rule, barriers, closures::start_clear_of);
  const map::Pin stop = pin_of(map, waypoint, rule);
  closures::start_at_waypoint(map, barriers, pin_of(map, driver, rule), stop, map::snap(map, stop), start);
  return departures_of(start);
}

Positions departures_for(const map::Map& map, const v1::Point& driver, std::span<const v1::Point* const> ends,
                         const map::SnapRule& rule, const map::MapBarriers& barriers) {
  const map::Snap start = place(map, driver, rule, barriers, closures::start_clear_of);
  Positions all = departures_of(start);
  const map::Pin car = pin_of(map, driver, rule);
  for (const v1::Point* end : car.leeway.stands ? ends : ends.first(0)) {
    const auto behind =
        map::end_just_behind(map, barriers, car, place(map, *end, rule, barriers, closures::end_clear_of), start);
    if (behind && std::ranges::count(all, *behind) == 0) all.push_back(*behind);
  }
  return all;
}

Positions arrivals_to_go_on(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                            const map::MapBarriers& barriers) {
  return arrivals_of(map, barriers, place(map, point, rule, barriers, closures::waypoint_clear_of));
}

Positions departures_after(const map::Map& map, map::Position arrived, bool goes_straight, const v1::Point& point,
                           const map::SnapRule& rule, const map::MapBarriers& barriers) {
  map::Pin pin = pin_of(map, point, rule);
  pin.starts_under = &barriers;
  map::Snap snap =
      map::start_after_stop(map, barriers, rule, closures::on_map(map, arrived), goes_straight, map::snap(map, pin));
  if (pin.is_car()) map::bind_to_restriction(map, barriers, pin, snap);
  closures::start_clear_of(map, barriers, pin, snap);
  return departures_of(snap);
}

std::vector<Stop> stops_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                           const map::MapBarriers& barriers, bool goes_straight) {
  std::vector<Stop> stops;
  const auto add_stops = [&](const map::Snap& placed) {
    const map::Snap snap = map::outside_gates(map, barriers, placed);
    if (goes_straight) {
      std::ranges::copy(straight_through(map, arrivals_of(map, barriers, snap)), std::back_inserter(stops));
      return;
    }
    for (const map::Halt& halt : map::halts_at(map, barriers, snap, rule)) {
      const Positions arrivals = halt.only_arrivals.empty() ? arrivals_of(map, barriers, halt.arrivals)
                                                            : with_arrival_copies(map, barriers, halt.only_arrivals);
      stops.push_back({arrivals, departures_of(halt.departures)});
    }
  };
  const map::Pin pin = pin_of(map, point, rule);
  if (const auto shut_in = closures::shut_in_waypoint(map, barriers, pin, map::snap(map, pin))) add_stops(*shut_in);
  for (Stop& stop : stops) stop.is_shut_in = true;
  add_stops(place(map, point, rule, barriers, closures::waypoint_clear_of));
  return stops;
}

Positions starts_to(const Stop& stop, std::span<const Stop> all, Positions starts, const map::SnapRule& rule) {
  for (const Stop& other : all) {
    if (rule.version < 7 || other.is_shut_in != stop.is_shut_in) continue;
    std::erase_if(starts, [&](map::Position at) {
      return std::ranges::count(other.arrivals, at) > 0 && std::ranges::count(stop.arrivals, at) == 0;
    });
  }
  return starts;
}

std::vector<Stop> straight_through(const map::Map& map, const Positions& arrivals) {
  std::vector<Stop> stops;
  for (const map::Position end : arrivals) {
    stops.push_back({{end}, {{map::segment_after_stop(map, closures::on_map(map, end.segment)), end.offset}}});
  }
  return stops;
}

Positions with_copies(const map::Map& map, map::Position position) {
  return arrivals_of(map, {}, {.count = 1, .slots = {position}});
}

}  // namespace kestrel::check
