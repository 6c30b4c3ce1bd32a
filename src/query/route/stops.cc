#include "query/route/stops.h"

#include "closures/open_places.h"

namespace kestrel::query {

void Stop::add_to(const map::Map& map, Side& side) const {
  const bool leaves = side.direction() == overlay::Direction::kFromSource;
  if (!leaves && !only_arrivals.empty()) return side.add(map, only_arrivals, snap.place);
  if (!pass) return side.add(map, leaves ? departure : snap);
  side.add(map, leaves ? std::span{&pass->departure, 1} : std::span{pass->arrivals}, snap.place);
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
        stops.push_back({point, halt.arrivals, halt.departures, {}, is_shut_in, std::move(halt.only_arrivals)});
    }
  };
  if (const auto shut_in = closures::shut_in_waypoint(map, barriers, pin, snapped.snaps[point])) add(*shut_in, true);
  snapped.clear_barriers(costs, point, Role::kWaypoint, "point", point, moved);
  add(snapped.snaps[point], false);
}

}  // namespace kestrel::query
