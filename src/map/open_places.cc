#include "map/open_places.h"

#include <set>

#include "map/geometry.h"
#include "map/nearest_open.h"
#include "map/open_turns.h"
#include "map/snap_junction.h"

namespace kestrel::map {
namespace {

// So far into a closed street, a phone's error alone may have put a car.
constexpr uint32_t kMouthCm = 2500;

// How the versions before 3 find the positions at a place on a road. A street nearby may win.
Snap snap_again(const Map& map, Coordinate place) { return snap(map, {.place = place, .rule = &kSecondSnapRule}); }

Snap both_ways_at(const Map& map, Position position) {
  Snap there{.place = pose_at(map, position).place};
  there.add(position);
  if (const Position turned = turned_round(map, position); turned.segment.valid()) there.add(turned);
  return there;
}

Snap at_junction_if_near(const Map& map, Snap on_road) {
  const Pin pin{.place = on_road.place};
  move_to_junction(map, pin, {map, pin}, on_road);
  return on_road;
}

void measure_from(const Pin& pin, Snap& snap) {
  const Metres away = Plane{pin.place}.to_metres(snap.place);
  snap.distance_m = static_cast<float>(std::hypot(away.east, away.north));
}

// The ways by which a car may have come onto an original. A private road counts only if no other does.
std::vector<SegmentId> ways_onto(const Map& map, SegmentId id) {
  std::vector<SegmentId> ways = ways_into(map, map.segment(id).tail);
  std::erase_if(ways, [&](SegmentId from) {
    return std::ranges::none_of(map.turns(from), [&](const Turn& turn) { return map.original_of(turn.to) == id; });
  });
  const auto is_private = [&](SegmentId from) { return map.segment(from).has(Segment::kDestinationOnly); };
  if (!std::ranges::all_of(ways, is_private)) std::erase_if(ways, is_private);
  return ways;
}

// Puts a car at the end of a way, with the open roads that it may turn onto there.
void add_end_of(const Map& map, const MapBarriers& barriers, SegmentId way, Snap& snap) {
  if (!is_stuck(map, barriers, way)) snap.add({way, Position::kEnd});
  for (const SegmentId to : open_turns(map, barriers, way)) {
    const Segment& onto = map.segment(to);
    if (onto.has(Segment::kCopy) || onto.has(Segment::kDestinationOnly) || onto.has(Segment::kIsland)) continue;
    if (!is_stuck(map, barriers, to)) snap.add({to, 0});
  }
}

// The nearest junction that a stuck car has come by, up to `most_cm` back, at which it could have taken an open road.
Snap junction_behind(const Map& map, const MapBarriers& barriers, Position car, uint64_t most_cm) {
  std::set<std::pair<uint64_t, SegmentId>> behind{{part_cm(map.segment(car.segment), car.offset), car.segment}};
  std::set<SegmentId> seen;
  while (!behind.empty() && behind.begin()->first <= most_cm) {
    const auto [back_cm, id] = behind.extract(behind.begin()).value();
    if (!seen.insert(id).second) continue;
    Snap mouth{.place = map.junction(map.segment(id).tail)};
    for (const SegmentId way : ways_onto(map, id)) {
      add_end_of(map, barriers, way, mouth);
      behind.emplace(back_cm + map.segment(way).length_cm, way);
    }
    if (mouth.placed()) return mouth;
  }
  return {};
}

bool arrive_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Visit visit, Snap& snap) {
  const auto is_cut_off = [&](Position at) { return is_barred(map, barriers, at.segment, visit); };
  if (!snap.placed() || snap.drop_unless_all(is_cut_off)) return false;

  const Position open = nearest_open(map, barriers, pin.place, visit);
  if (!open.segment.valid()) return false;
  Snap on_road = both_ways_at(map, open);
  Snap there = pin.rule->version < 3 ? snap_again(map, on_road.place) : at_junction_if_near(map, on_road);
  if (!there.drop_unless_all(is_cut_off)) {
    on_road.drop_unless_all([&](Position at) { return pin.rule->version < 3 ? at != open : is_cut_off(at); });
    there = on_road;
  }
  measure_from(pin, there);
  const Metres moved = Plane{snap.place}.to_metres(there.place);
  snap = there;
  return std::hypot(moved.east, moved.north) >= 1;
}

}  // namespace

bool start_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap) {
  // An open turn may lead nowhere. The way out then goes on by a stuck road.
  const auto is_out = [&](Position at) {
    if (at.offset != Position::kEnd) return false;
    const auto turns = open_turns(map, barriers, at.segment);
    return !turns.empty() && std::ranges::none_of(turns, [&](SegmentId to) { return is_stuck(map, barriers, to); });
  };
  // At the very end of a closed road, a heading may leave a car no other position with all its turns.
  const bool keeps_ends = pin.heading && pin.rule->version >= 3;
  const auto is_inside = [&](Position at) {
    return is_stuck(map, barriers, at.segment) && !(keeps_ends && is_out(at));
  };
  // A way out that is nearer is no good if it never led anywhere, as over the map's edge.
  const auto leads_nowhere = [&](Position at) {
    return pin.rule->version >= 3 && map.segment(at.segment).has(Segment::kIsland) && !map.is_inbound(at.segment);
  };
  if (std::ranges::any_of(snap.positions(), is_inside)) snap.drop_unless_all(leads_nowhere);
  if (!snap.placed() || snap.drop_unless_all(is_inside)) return false;

  const auto way_out_cm = [&](Position at) -> uint64_t {
    const Segment& segment = map.segment(at.segment);
    const std::optional<uint32_t> beyond_cm = barriers.way_out_cm(map, at.segment);
    return beyond_cm ? uint64_t{*beyond_cm} + segment.length_cm - part_cm(segment, at.offset) + 1 : 0;
  };
  Position best = snap.slots.front();
  for (const Position at : snap.positions()) {
    for (const Position way : {at, turned_round(map, at)}) {
      if (way.segment.valid() &&
          std::pair{leads_nowhere(way), way_out_cm(way)} < std::pair{leads_nowhere(best), way_out_cm(best)})
        best = way;
    }
  }
  const Segment& segment = map.segment(best.segment);
  const uint32_t inside_cm = part_cm(segment, best.offset);
  if (inside_cm <= kMouthCm && inside_cm < way_out_cm(best)) {
    Snap mouth = pin.rule->version < 3
                     ? snap_again(map, map.junction(segment.tail))
                     : junction_behind(map, barriers, best, std::min<uint64_t>(kMouthCm, way_out_cm(best) - 1));
    if (mouth.drop_unless_all(is_inside)) {
      measure_from(pin, mouth);
      return std::exchange(snap, mouth).place != mouth.place;
    }
  }
  snap.count = 1;
  snap.slots.front() = best;
  return false;
}

bool end_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap) {
  return arrive_clear_of(map, barriers, pin, Visit::kEnds, snap);
}

bool waypoint_clear_of(const Map& map, const MapBarriers& barriers, const Pin& pin, Snap& snap) {
  return arrive_clear_of(map, barriers, pin, Visit::kGoesOn, snap);
}

}  // namespace kestrel::map
