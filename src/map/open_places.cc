#include "map/open_places.h"

#include "map/geometry.h"
#include "map/tile_search.h"

namespace kestrel::map {
namespace {

// So far into a closed street, a phone's error alone may have put a car.
constexpr uint32_t kMouthCm = 2500;

// Leaves the snap alone, and returns false, if that would leave no position.
bool drop_positions(Snap& snap, const auto& is_dropped) {
  if (std::ranges::all_of(snap.positions(), is_dropped, &Position::segment)) return false;
  const auto dropped = std::ranges::remove_if(std::span{snap.slots}.first(snap.count), is_dropped, &Position::segment);
  snap.count -= dropped.size();
  return true;
}

// Snaps to a place that lies on a road, such as a junction with all its arms.
Snap snap_on_road(const Map& map, const Pin& pin, Coordinate place) {
  Snap there = snap(map, {.place = place});
  const Metres away = Plane{pin.place}.to_metres(there.place);
  there.distance_m = static_cast<float>(std::hypot(away.east, away.north));
  return there;
}

bool takes_pickups(const Segment& segment) {
  return segment.road_class != RoadClass::kMotorway && segment.road_class != RoadClass::kFerry &&
         !segment.has(Segment::kNoStopping) && !segment.has(Segment::kTunnel) && !segment.has(Segment::kIsland);
}

// Of equally near positions the lowest segment wins.
Position nearest_open(const Map& map, const MapBarriers& barriers, Coordinate place) {
  const Tiles& tiles = map.arrays().tiles;
  const Vicinity vicinity{place};
  float limit_m = Pin::kMaxRadiusM, limit_m2 = limit_m * limit_m;
  Position best;
  const auto offer = [&](Position at, float square_m2) {
    if (!at.segment.valid() || std::pair{square_m2, at.segment} >= std::pair{limit_m2, best.segment}) return;
    if (!takes_pickups(map.segment(at.segment)) || barriers.is_cut_off(map, at.segment)) return;
    best = at;
    limit_m2 = square_m2;
    limit_m = std::sqrt(square_m2);
  };
  vicinity.for_each_tile_outwards(tiles, limit_m, [&](const Tile& tile) {
    vicinity.for_each_piece(tiles, tile, limit_m2, [&](const NearPiece& piece) {
      offer({WayWord::segment(piece.word(kForwardRow)), piece.offset()}, piece.square_m2);
      offer({WayWord::segment(piece.word(kBackwardRow)), static_cast<uint16_t>(Position::kEnd - piece.offset())},
            piece.square_m2);
    });
  });
  return best;
}

}  // namespace

bool start_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap) {
  const auto is_stuck = [&](SegmentId id) { return barriers.way_out_cm(map, id).has_value(); };
  if (!snap.placed() || drop_positions(snap, is_stuck)) return false;

  const auto way_out_cm = [&](Position at) -> uint64_t {
    const Segment& segment = map.segment(at.segment);
    const std::optional<uint32_t> beyond_cm = barriers.way_out_cm(map, at.segment);
    return beyond_cm ? uint64_t{*beyond_cm} + segment.length_cm - part_cm(segment, at.offset) + 1 : 0;
  };
  Position best = snap.slots.front();
  for (const Position at : snap.positions()) {
    const Position turned{opposite_of(map, at.segment), static_cast<uint16_t>(Position::kEnd - at.offset)};
    for (const Position way : {at, turned}) {
      if (way.segment.valid() && way_out_cm(way) < way_out_cm(best)) best = way;
    }
  }
  const Segment& segment = map.segment(best.segment);
  const uint32_t inside_cm = part_cm(segment, best.offset);
  if (inside_cm <= kMouthCm && inside_cm < way_out_cm(best)) {
    if (Snap mouth = snap_on_road(map, pin, map.junction(segment.tail)); drop_positions(mouth, is_stuck)) {
      return std::exchange(snap, mouth).place != mouth.place;
    }
  }
  snap.count = 1;
  snap.slots.front() = best;
  return false;
}

bool end_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap) {
  const auto is_cut_off = [&](SegmentId id) { return barriers.is_cut_off(map, id); };
  if (!snap.placed() || drop_positions(snap, is_cut_off)) return false;

  const Position open = nearest_open(map, barriers, pin.place);
  if (!open.segment.valid()) return false;
  const Coordinate place = pose_at(map, open).place;
  Snap there = snap_on_road(map, pin, place);
  if (!drop_positions(there, is_cut_off)) there = {place, there.distance_m, 1, {open}};
  const Metres moved = Plane{snap.place}.to_metres(there.place);
  snap = there;
  return std::hypot(moved.east, moved.north) >= 1;
}

}  // namespace kestrel::map
