#include "tools/check/placing.h"

#include "client/points.h"
#include "map/open_places.h"
#include "map/waypoints.h"

namespace kestrel::check {
namespace {

map::Snap place(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                const map::MapBarriers& barriers, bool starts) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return {};
  map::Pin pin = client::pin_of(point);
  pin.rule = &rule;
  pin.starts_under = starts ? &barriers : nullptr;
  map::Snap snap = map::snap(map, pin);
  (starts ? map::start_clear_of : map::end_clear_of)(map, barriers, pin, snap);
  return snap;
}

Positions departures_of(const map::Snap& snap) { return {snap.positions().begin(), snap.positions().end()}; }

Positions arrivals_of(const map::Map& map, const map::Snap& snap) {
  Positions arrivals;
  map::append_arrivals(map, snap, arrivals);
  return arrivals;
}

}  // namespace

Positions departures_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                        const map::MapBarriers& barriers) {
  return departures_of(place(map, point, rule, barriers, true));
}

Positions arrivals_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                      const map::MapBarriers& barriers) {
  return arrivals_of(map, place(map, point, rule, barriers, false));
}

std::vector<Stop> stops_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                           const map::MapBarriers& barriers) {
  std::vector<Stop> stops;
  for (const map::Halt& halt : map::halts_at(map, barriers, place(map, point, rule, barriers, false))) {
    stops.push_back({arrivals_of(map, halt.arrivals), departures_of(halt.departures)});
  }
  return stops;
}

Positions with_copies(const map::Map& map, map::Position position) {
  return arrivals_of(map, {.count = 1, .slots = {position}});
}

}  // namespace kestrel::check
