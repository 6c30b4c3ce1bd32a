#include "tools/check/placing.h"

#include "client/points.h"

namespace kestrel::check {
namespace {

map::Snap snap_point(const map::Map& map, const v1::Point& point) {
  if (!Coordinate::in_range(point.lon(), point.lat())) return {};
  return map::snap(map, client::pin_of(point));
}

}  // namespace

Positions departures_at(const map::Map& map, const v1::Point& point) {
  const map::Snap snap = snap_point(map, point);
  return {snap.positions().begin(), snap.positions().end()};
}

Positions arrivals_at(const map::Map& map, const v1::Point& point) {
  Positions arrivals;
  map::append_arrivals(map, snap_point(map, point), arrivals);
  return arrivals;
}

Positions with_copies(const map::Map& map, map::Position position) {
  Positions arrivals;
  map::append_arrivals(map, {.count = 1, .slots = {position}}, arrivals);
  return arrivals;
}

}  // namespace kestrel::check
