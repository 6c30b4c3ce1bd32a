#include "tools/check/placing.h"

#include "client/points.h"
#include "map/open_places.h"

namespace kestrel::check {
namespace {

map::Snap snap_point(const map::Map& map, const v1::Point& point, const map::SnapRule& rule) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return {};
  map::Pin pin = client::pin_of(point);
  pin.rule = &rule;
  return map::snap(map, pin);
}

}  // namespace

Positions departures_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                        const map::MapBarriers& barriers) {
  map::Snap snap = snap_point(map, point, rule);
  if (snap.placed()) map::start_clear_of(map, barriers, client::pin_of(point), snap);
  return {snap.positions().begin(), snap.positions().end()};
}

Positions arrivals_at(const map::Map& map, const v1::Point& point, const map::SnapRule& rule,
                      const map::MapBarriers& barriers) {
  map::Snap snap = snap_point(map, point, rule);
  if (snap.placed()) map::end_clear_of(map, barriers, client::pin_of(point), snap);
  Positions arrivals;
  map::append_arrivals(map, snap, arrivals);
  return arrivals;
}

Positions with_copies(const map::Map& map, map::Position position) {
  Positions arrivals;
  map::append_arrivals(map, {.count = 1, .slots = {position}}, arrivals);
  return arrivals;
}

}  // namespace kestrel::check
