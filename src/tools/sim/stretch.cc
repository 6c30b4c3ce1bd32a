#include "tools/sim/stretch.h"

#include <algorithm>
#include <cmath>

namespace kestrel::sim {
namespace {

constexpr double kLeastStraightness = 0.5;

SegmentId straight_on(const map::Map& map, SegmentId from, bool main_only) {
  SegmentId best;
  double best_straightness = kLeastStraightness;
  for (const map::Turn& turn : map.turns(from)) {
    const map::Segment& next = map.segment(turn.to);
    if (main_only && !is_main_road(next)) continue;
    const double how_straight = straightness(map, map.segment(from), next);
    if (how_straight > best_straightness) std::tie(best, best_straightness) = std::pair{turn.to, how_straight};
  }
  return best;
}

}  // namespace

std::vector<map::Position> Stretch::waypoints(const map::Map& map) const {
  constexpr uint32_t kShortestCm = 3000;  // On a shorter segment a point might snap to a side street.
  constexpr size_t kMostInBetween = 20;
  std::vector<map::Position> points{start()};
  for (size_t i = 1; i + 1 < segments.size(); i += 1 + segments.size() / kMostInBetween) {
    if (map.segment(segments[i]).length_cm >= kShortestCm) points.push_back({segments[i], map::Position::kEnd / 2});
  }
  points.push_back(end());
  return points;
}

bool is_main_road(const map::Segment& segment) {
  return segment.road_class <= map::RoadClass::kSecondary && !segment.has(map::Segment::kLink);
}

double straightness(const map::Map& map, const map::Segment& from, const map::Segment& to) {
  const Plane plane{map.junction(from.head)};
  const Metres back = plane.to_metres(map.junction(from.tail));
  const Metres ahead = plane.to_metres(map.junction(to.head));
  const double lengths = std::hypot(back.east, back.north) * std::hypot(ahead.east, ahead.north);
  return lengths == 0 ? 0 : -(back.east * ahead.east + back.north * ahead.north) / lengths;
}

std::optional<Stretch> stretch_from(const map::Map& map, SegmentId first, double length_m) {
  const bool main_only = is_main_road(map.segment(first));
  Stretch stretch;
  for (SegmentId at = first; stretch.length_m < length_m; at = straight_on(map, at, main_only)) {
    if (!at.valid() || std::ranges::count(stretch.segments, at) > 0) return std::nullopt;
    stretch.segments.push_back(at);
    stretch.length_m += map.segment(at).length_cm / 100.0;
  }
  return stretch;
}

std::optional<Stretch> main_road_near(const Places& places, Coordinate place, double length_m, Random& random) {
  constexpr int kTriesPerRing = 500;
  for (const double within_m : {100, 200, 400, 800, 1500, 3000}) {
    for (int attempt = 0; attempt < kTriesPerRing; ++attempt) {
      const auto start = places.around(place, 0, within_m, random);
      if (!start || !is_main_road(places.map().segment(start->segment))) continue;
      if (auto stretch = stretch_from(places.map(), start->segment, length_m)) return stretch;
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::sim
