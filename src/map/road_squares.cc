#include "map/road_squares.h"

namespace kestrel::map {

void add_squares_of(const Map& map, SegmentId id, std::set<Square>& squares) {
  constexpr double kStepM = 10;
  const std::span<const Coordinate> points = map.points(map.segment(id).road);
  squares.insert(Square::at(points.front()));
  for (size_t at = 1; at < points.size(); ++at) {
    if (Square::at(points[at]) == Square::at(points[at - 1])) continue;
    squares.insert(Square::at(points[at]));
    const Plane plane{points[at - 1]};
    const Metres end = plane.to_metres(points[at]);
    const int steps = static_cast<int>(std::hypot(end.east, end.north) / kStepM);
    for (int step = 1; step < steps; ++step)
      squares.insert(Square::at(plane.to_coordinate({end.east * step / steps, end.north * step / steps})));
  }
}

}  // namespace kestrel::map
