#include "tools/sim/stretch.h"

#include <algorithm>
#include <cmath>

#include "map/placing/snap.h"

namespace kestrel::sim {
namespace {

constexpr double kLeastStraightness = 0.5;

// The straightest way onto a segment. Only originals are looked at, as no trip starts on a copy.
SegmentId straight_back(const map::Map& map, SegmentId to) {
  const map::Segment& onto = map.segment(to);
  SegmentId best;
  double best_straightness = kLeastStraightness;
  std::array<map::NearRoad, 16> roads;
  for (const map::NearRoad& road : map::roads_near(map, map.junction(onto.tail), 1, roads)) {
    for (const SegmentId id : {road.forward, road.backward}) {
      if (!id.valid() || std::ranges::count(map.turns(id), to, &map::Turn::to) == 0) continue;
      const double how_straight = straightness(map, map.segment(id), onto);
      if (how_straight > best_straightness) std::tie(best, best_straightness) = std::pair{id, how_straight};
    }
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

SegmentId straight_on(const map::Map& map, SegmentId from) {
  const bool main_only = is_main_road(map.segment(from));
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

std::optional<Stretch> stretch_from(const map::Map& map, SegmentId first, double length_m) {
  Stretch stretch;
  for (SegmentId at = first; stretch.length_m < length_m; at = straight_on(map, at)) {
    if (!at.valid() || std::ranges::count(stretch.segments, at) > 0) return std::nullopt;
    stretch.segments.push_back(at);
    stretch.length_m += map.segment(at).length_cm / 100.0;
  }
  return stretch;
}

std::optional<Stretch> stretch_around(const map::Map& map, Coordinate place, std::optional<float> heading,
                                      double length_m) {
  const map::Snap snap = map::snap(map, {place, heading});
  if (!snap.placed()) return std::nullopt;
  const map::Position middle = snap.positions().front();
  Stretch stretch;
  const auto extend = [&](SegmentId id, bool in_front) {
    if (!id.valid() || std::ranges::count(stretch.segments, id) > 0) return false;
    // The straightest way off a roundabout is often the cross street.
    const auto is_round = [&](SegmentId one) { return map.segment(one).has(map::Segment::kRoundabout); };
    if (is_round(id) != is_round(middle.segment)) return false;
    stretch.segments.insert(in_front ? stretch.segments.begin() : stretch.segments.end(), id);
    stretch.length_m += map.segment(id).length_cm / 100.0;
    return true;
  };
  extend(middle.segment, true);
  const double ahead_m = stretch.length_m - map::part_cm(map.segment(middle.segment), middle.offset) / 100.0;
  while (stretch.length_m - ahead_m < length_m / 2 && extend(straight_back(map, stretch.segments.front()), true)) {
  }
  while (stretch.length_m < length_m && extend(straight_on(map, stretch.segments.back()), false)) {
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
