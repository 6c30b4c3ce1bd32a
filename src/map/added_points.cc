#include "map/added_points.h"

#include <array>

#include "map/placing/snap.h"

namespace kestrel::map {
namespace {

constexpr float kAtOnePlaceM = 1;

SegmentId any_segment_of(const NearRoad& near) { return near.forward.valid() ? near.forward : near.backward; }

bool is_start_of_road(const Segment& segment, SegmentEnd end) {
  return (end == SegmentEnd::kTail) != segment.has(Segment::kReversed);
}

Coordinate place_of_end(const Map& map, const Segment& segment, SegmentEnd end) {
  return is_start_of_road(segment, end) ? map.points(segment.road).front() : map.points(segment.road).back();
}

// The node that many points into a road, from its start or from its end.
int64_t node_within(const Map& map, RoadId road, bool is_from_start, size_t points) {
  const std::span<const int64_t> nodes = map.point_nodes(road);
  return nodes[is_from_start ? points : nodes.size() - 1 - points];
}

}  // namespace

bool has_added_point(const Map& map, SegmentId id, SegmentEnd end) {
  const Segment& segment = map.segment(id);
  const bool is_start = is_start_of_road(segment, end);
  if (node_within(map, segment.road, is_start, 0) != node_within(map, segment.road, is_start, 1)) return false;
  // A road of only two points has the booth at one end, and only the segment that arrives there pays.
  return map.point_nodes(segment.road).size() > 2 || segment.has_toll == (end == SegmentEnd::kTail);
}

bool is_added_point(const Map& map, Coordinate place) {
  std::array<NearRoad, Snap::kMaxPositions> nearest;
  for (const NearRoad& near : roads_near(map, place, kAtOnePlaceM, nearest)) {
    const SegmentId id = any_segment_of(near);
    for (const SegmentEnd end : {SegmentEnd::kTail, SegmentEnd::kHead}) {
      if (place_of_end(map, map.segment(id), end) == place && has_added_point(map, id, end)) return true;
    }
  }
  return false;
}

int64_t node_at_or_beyond(const Map& map, SegmentId id, SegmentEnd end) {
  const Segment& segment = map.segment(id);
  const bool is_start = is_start_of_road(segment, end);
  const int64_t own = node_within(map, segment.road, is_start, 0);
  if (!has_added_point(map, id, end)) return own;
  // A map does not list the roads that arrive at a junction, so the adjoining one is looked for by its place.
  const JunctionId junction = end == SegmentEnd::kTail ? segment.tail : segment.head;
  const Coordinate place = place_of_end(map, segment, end);
  std::array<NearRoad, Snap::kMaxPositions> nearest;
  for (const NearRoad& near : roads_near(map.of(map.profile_of(id)), place, kAtOnePlaceM, nearest)) {
    const Segment& other = map.segment(any_segment_of(near));
    if (other.road != segment.road && (other.tail == junction || other.head == junction))
      return node_within(map, other.road, !is_start, 1);
  }
  return own;
}

}  // namespace kestrel::map
