#include "query/route/stops.h"

#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/paging/pager.h"

namespace kestrel::query {
namespace {

Stop stop_of(int point, map::Halt halt, bool is_shut_in) {
  return {point, halt.arrivals, halt.departures, {}, is_shut_in, std::move(halt.only_arrivals)};
}

// The stop with the ways on that the barriers now allow, for a car that may turn round there.
Stop halt_on_leaving(const overlay::Costs& costs, Snapped& snapped, const MadeStop& made) {
  const map::Map& map = costs.map().of(snapped.profile);
  const map::Position here{map.original_of(made.arrived.segment), made.arrived.offset};
  Stops now;
  MovedPoints unused;
  add_waypoint(costs, snapped, 0, false, unused, now);
  if (std::ranges::any_of(now, [&](const Stop& one) { return one.is_like(made.stop); })) return made.stop;

  // Barriers have changed here, and may place the point elsewhere by now. The car is still where it has stopped.
  map::Snap place{made.stop.snap.place, made.stop.snap.distance_m};
  for (const map::Snap* side : {&made.stop.snap, &made.stop.departure}) {
    for (const map::Position at : side->positions()) place.add({map.original_of(at.segment), at.offset});
  }
  const map::Pin& pin = snapped.pins[0];
  if (const map::Position turned = turned_round(map, here); turned.segment.valid() && !pin.heading && !pin.curb)
    place.add(turned);
  for (map::Halt& halt : map::halts_at(map, costs.barriers, place, *pin.rule))
    now.push_back(stop_of(0, std::move(halt), false));
  const auto own = std::ranges::find_if(now, [&](const Stop& one) {
    return one.only_arrivals.empty() ? std::ranges::count(one.snap.positions(), here) > 0
                                     : std::ranges::count(one.only_arrivals, made.arrived) > 0;
  });
  return own != now.end() ? *own : made.stop;
}

}  // namespace

bool Stop::is_like(const Stop& other) const {
  const auto passes_alike = [&] {
    return pass->departure == other.pass->departure && pass->arrival_list == other.pass->arrival_list;
  };
  return is_shut_in == other.is_shut_in && only_arrivals == other.only_arrivals &&
         std::ranges::equal(snap.positions(), other.snap.positions()) &&
         std::ranges::equal(departure.positions(), other.departure.positions()) &&
         (pass && other.pass ? passes_alike() : !pass && !other.pass);
}

bool Stop::has_arrival(const map::Map& map, map::Position at) const {
  if (pass) return std::ranges::count(pass->arrivals(), at) > 0;
  if (!only_arrivals.empty()) return std::ranges::count(only_arrivals, at) > 0;
  if (map::is_copy(map, at.segment)) at.segment = map.original_of(at.segment);
  return std::ranges::count(snap.positions(), at) > 0;
}

map::Snap start_for(const map::Map& map, const map::Snap& driver, std::span<const Stop> stops, const Stop& stop) {
  map::Snap start{driver.place, driver.distance_m};
  for (const map::Position at : driver.positions()) {
    const auto is_made = [&](const Stop& one) { return one.is_shut_in == stop.is_shut_in && one.has_arrival(map, at); };
    if (is_made(stop) || std::ranges::none_of(stops, is_made)) start.add(at);
  }
  return start;
}

void Stop::add_to(const map::Map& map, Side& side) const {
  const bool leaves = side.direction() == overlay::Direction::kFromSource;
  if (!leaves && !only_arrivals.empty()) return side.add(map, only_arrivals, snap.place);
  if (!pass) return side.add(map, leaves ? departure : snap);
  side.add(map, leaves ? std::span{&pass->departure, 1} : pass->arrivals(), snap.place);
}

void add_waypoint(const overlay::Costs& costs, Snapped& snapped, int point, bool goes_straight, MovedPoints& moved,
                  Stops& stops) {
  const map::Map& map = costs.map().of(snapped.profile);
  const map::MapBarriers& barriers = costs.barriers;
  const map::Pin& pin = snapped.pins[point];
  const auto add = [&](const map::Snap& snap, bool is_shut_in) {
    if (!snap.placed()) {
      stops.push_back({point, snap, snap});
    } else if (goes_straight) {
      for (map::Pass& pass : map::passes_at(map, map::outside_gates(map, barriers, snap)))
        stops.push_back({point, snap, snap, std::move(pass), is_shut_in});
    } else {
      for (map::Halt& halt : map::halts_at(map, barriers, map::outside_gates(map, barriers, snap), *pin.rule))
        stops.push_back(stop_of(point, std::move(halt), is_shut_in));
    }
  };
  if (const auto shut_in = closures::shut_in_waypoint(map, barriers, pin, snapped.snaps[point])) add(*shut_in, true);
  snapped.clear_barriers(costs, point, Role::kWaypoint, "point", point, moved);
  add(snapped.snaps[point], false);
}

Stop stop_on_leaving(const overlay::Costs& costs, Snapped& snapped, const MadeStop& made) {
  const map::Map& map = costs.map().of(snapped.profile);
  Stop stop = made.stop.pass ? made.stop : halt_on_leaving(costs, snapped, made);
  stop.point = 0;
  if (made.is_on_closed_road || !map::is_closed(map, costs.barriers, map.original_of(made.arrived.segment)))
    return stop;
  if (stop.pass) stop.departure = {stop.snap.place, stop.snap.distance_m, 1, {stop.pass->departure}};
  stop.pass.reset();
  stop.departure = off_closed_road(map, costs.barriers, *snapped.pins[0].rule, stop.departure);
  return stop;
}

map::Snap off_closed_road(const map::Map& map, const map::MapBarriers& barriers, const map::SnapRule& rule,
                          const map::Snap& standing) {
  map::Snap start = standing;
  closures::start_clear_of(map, barriers, {.place = standing.place, .rule = &rule}, start);
  return 100 * distance_m(start.place, standing.place) <= map::kOneJunctionCm ? start : standing;
}

}  // namespace kestrel::query
