#include "closures/open_places.h"

#include <set>

#include "closures/nearest_open.h"
#include "closures/ties.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/paging/pager.h"
#include "map/placing/just_past.h"
#include "map/placing/snap_junction.h"
#include "map/placing/waypoints.h"

namespace kestrel::closures {
namespace {

// How the versions before 3 find the positions at a place on a road. A street nearby may win.
map::Snap snap_again(const map::Map& map, Coordinate place) {
  return snap(map, {.place = place, .rule = &map::kSecondSnapRule});
}

map::Snap both_ways_at(const map::Map& map, map::Position position) {
  map::Snap there{.place = pose_at(map, position).place};
  there.add(position);
  if (const map::Position turned = turned_round(map, position); turned.segment.valid()) there.add(turned);
  return there;
}

map::Snap at_junction_if_near(const map::Map& map, map::Snap on_road) {
  const map::Pin pin{.place = on_road.place};
  move_to_junction(map, pin, {map, pin}, on_road);
  return on_road;
}

void measure_from(const map::Pin& pin, map::Snap& snap) {
  const Metres away = Plane{pin.place}.to_metres(snap.place);
  snap.distance_m = static_cast<float>(std::hypot(away.east, away.north));
}

void add_if_room(map::Position at, map::Snap& snap) {
  if (snap.count < map::Snap::kMaxPositions) snap.add(at);
}

// The ways by which a car may have come onto an original. A private road counts only if no other does.
std::vector<SegmentId> ways_onto(const map::Map& map, SegmentId id) {
  std::vector<SegmentId> ways = ways_into(map, map.segment(id).tail);
  std::erase_if(ways, [&](SegmentId from) {
    return std::ranges::none_of(map.turns(from), [&](const map::Turn& turn) { return map.original_of(turn.to) == id; });
  });
  const auto is_private = [&](SegmentId from) { return map.segment(from).has(map::Segment::kDestinationOnly); };
  if (!std::ranges::all_of(ways, is_private)) std::erase_if(ways, is_private);
  return ways;
}

// Puts a car at the end of a way, with the open roads that it may turn onto there.
void add_end_of(const map::Map& map, const map::MapBarriers& barriers, SegmentId way, map::Snap& snap) {
  if (!is_stuck(map, barriers, way)) snap.add({way, map::Position::kEnd});
  for (const SegmentId to : open_turns(map, barriers, way)) {
    const map::Segment& onto = map.segment(to);
    if (onto.has(map::Segment::kCopy) || onto.has(map::Segment::kDestinationOnly) || onto.has(map::Segment::kIsland))
      continue;
    if (!is_stuck(map, barriers, to)) snap.add({to, 0});
  }
}

// The nearest junction that a stuck car has come by, up to `most_cm` back, at which it could have taken an open road.
// From a shut-in road it backs over no closed one.
map::Snap junction_behind(const map::Map& map, const map::MapBarriers& barriers, map::Position car, uint64_t most_cm) {
  std::set<std::pair<uint64_t, SegmentId>> behind{{part_cm(map.segment(car.segment), car.offset), car.segment}};
  std::set<SegmentId> seen;
  const bool is_on_open_road = is_shut_in(map, barriers, car.segment);
  while (!behind.empty() && behind.begin()->first <= most_cm) {
    const auto [back_cm, id] = behind.extract(behind.begin()).value();
    if (!seen.insert(id).second) continue;
    map::Snap mouth{.place = map.junction(map.segment(id).tail)};
    for (const SegmentId way : ways_onto(map, id)) {
      if (is_on_open_road && is_closed(map, barriers, way)) continue;
      add_end_of(map, barriers, way, mouth);
      behind.emplace(back_cm + map.segment(way).length_cm, way);
    }
    if (mouth.placed()) return mouth;
  }
  return {};
}

bool arrive_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Visit visit,
                     map::Snap& snap) {
  const auto is_cut_off = [&](map::Position at) { return is_barred(map, barriers, at.segment, visit); };
  if (!snap.placed() || snap.drop_unless_all(is_cut_off)) return false;

  const map::Position open =
      nearest_open(map, barriers, pin.place, pin.rule->version < 4 ? visit : map::Visit::kGoesOn, *pin.rule);
  if (!open.segment.valid()) return false;
  map::Snap on_road = both_ways_at(map, open);
  map::Snap there = pin.rule->version < 3 ? snap_again(map, on_road.place) : at_junction_if_near(map, on_road);
  if (!there.drop_unless_all(is_cut_off)) {
    on_road.drop_unless_all([&](map::Position at) { return pin.rule->version < 3 ? at != open : is_cut_off(at); });
    there = on_road;
  }
  measure_from(pin, there);
  const Metres moved = Plane{snap.place}.to_metres(there.place);
  snap = there;
  return std::hypot(moved.east, moved.north) >= 1;
}

// Puts a car that has only just entered its road on the junction behind, if there is one within `most_cm`. Returns
// whether the place has changed, or nothing if the car stays.
std::optional<bool> back_out(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin,
                             map::Position car, uint64_t most_cm, map::Snap& snap) {
  const map::Segment& segment = map.segment(car.segment);
  if (part_cm(segment, car.offset) > most_cm) return std::nullopt;
  map::Snap mouth = pin.rule->version < 3 ? snap_again(map, map.junction(segment.tail))
                                          : junction_behind(map, barriers, car, most_cm);
  if (!mouth.drop_unless_all([&](map::Position at) { return is_stuck(map, barriers, at.segment); }))
    return std::nullopt;
  measure_from(pin, mouth);
  return std::exchange(snap, mouth).place != mouth.place;
}

// A way out that is nearer is no good if it never led anywhere, as over the map's edge.
bool leads_nowhere(const map::Map& map, const map::Pin& pin, map::Position at) {
  return pin.rule->version >= 3 && map::leads_nowhere(map, at.segment);
}

bool start_on_closed_road(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap) {
  const auto way_out_cm = [&](map::Position at) -> uint64_t {
    const map::Segment& segment = map.segment(at.segment);
    const std::optional<uint32_t> beyond_cm = barriers.way_out_cm(map, at.segment);
    return beyond_cm ? uint64_t{*beyond_cm} + segment.length_cm - part_cm(segment, at.offset) + 1 : 0;
  };
  const auto rank = [&](map::Position at) { return std::pair{leads_nowhere(map, pin, at), way_out_cm(at)}; };
  // At a junction it may also stand at shut-in streets. They are no way off, but it can get to what lies in them.
  map::Snap shut_in;
  for (const map::Position at : snap.positions()) {
    if (pin.rule->version >= 4 && is_shut_in(map, barriers, at.segment)) shut_in.add(at);
  }
  snap.drop_unless_all([&](map::Position at) { return std::ranges::count(shut_in.positions(), at) > 0; });
  map::Position best = snap.slots.front();
  const auto wins_tie = [&](map::Position way) {
    return pin.rule->version >= 4 && rank(way) == rank(best) &&
           tie_rank(map, way.segment) < tie_rank(map, best.segment);
  };
  for (const map::Position at : snap.positions()) {
    for (const map::Position way : {at, turned_round(map, at)}) {
      if (way.segment.valid() && (rank(way) < rank(best) || wins_tie(way))) best = way;
    }
  }
  // A car that could turn round and drive back has no need to back out.
  const map::Position back = turned_round(map, best);
  const bool may_drive_back = pin.rule->version >= 7 && back.segment.valid() && way_out_cm(back) > 0;
  if (const uint64_t ahead_cm = way_out_cm(best); ahead_cm > 0 && !may_drive_back) {
    if (const auto moved = back_out(map, barriers, pin, best, std::min<uint64_t>(kMouthCm, ahead_cm - 1), snap))
      return *moved;
  }
  // It turns round for free, so its way out never begins by doubling back.
  if (pin.rule->version >= 4 && back.segment.valid() && is_closed(map, barriers, back.segment) &&
      std::ranges::count(open_turns(map, barriers, best.segment), back.segment) > 0) {
    best = back;
  }
  snap.count = 1;
  snap.slots.front() = best;
  for (const map::Position at : shut_in.positions()) snap.add(at);
  return false;
}

// It keeps its open positions, from which it can still get to what is shut in with it.
bool start_on_shut_in_road(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin,
                           map::Snap& snap) {
  snap.drop_unless_all([&](map::Position at) { return is_closed(map, barriers, at.segment); });
  const map::Snap open = snap;
  for (const map::Position at : open.positions()) {
    const map::Position turned = turned_round(map, at);
    if (turned.segment.valid() && !is_stuck(map, barriers, turned.segment)) snap.add(turned);
  }
  if (snap.count > open.count) return false;
  for (const map::Position at : open.positions()) {
    const auto moved = back_out(map, barriers, pin, at, kMouthCm, snap);
    if (!moved) continue;
    for (const map::Position own : open.positions()) {
      if (pin.rule->version >= 7) add_if_room(own, snap);
    }
    return *moved;
  }
  if (pin.rule->version >= 5) free_from_restriction(map, barriers, snap);
  return false;
}

// Of a car whose positions are all stuck. At a junction they may be of both kinds, and its own road decides.
bool is_on_shut_in_road(const map::Map& map, const map::MapBarriers& barriers, map::Pin pin, const map::Snap& placed) {
  const auto is_open = [&](map::Position at) { return is_shut_in(map, barriers, at.segment); };
  const auto open = std::ranges::count_if(placed.positions(), is_open);
  if (open == 0 || open == placed.count) return open > 0;
  map::SnapRule no_junctions = *pin.rule;
  no_junctions.junction_m = 0;
  pin.rule = &no_junctions;
  const map::Snap own = snap(map, pin);
  return std::ranges::any_of(own.positions(), is_open);
}

bool touches_end(const map::Map& map, const map::MapBarriers& barriers, const map::Snap& end) {
  return std::ranges::any_of(end.positions(), [&](map::Position at) {
    return barriers.is_cut_off(map, at.segment) || is_stuck(map, barriers, at.segment);
  });
}

// Where a trip from an end's pin would start.
map::Snap start_at(const map::Map& map, const map::MapBarriers& barriers, map::Pin pin) {
  pin.starts_under = &barriers;
  map::Snap car = snap(map, pin);
  start_clear_of(map, barriers, pin, car);
  map::Snap start{.place = car.place, .distance_m = car.distance_m};
  for (const map::Position at : car.positions()) start.add({map.original_of(at.segment), at.offset});
  return start;
}

// Gives an end one position of the start at the same point, unless it has one, so that the trip between them takes no
// time.
void share_position(const map::Map& map, const map::Snap& start, map::Snap& end) {
  const auto is_shared = [&](map::Position at) { return std::ranges::count(end.positions(), at) > 0; };
  if (!start.placed() || std::ranges::any_of(start.positions(), is_shared)) return;
  const map::Position nearest = std::ranges::min(
      start.positions(), {}, [&](map::Position at) { return distance_m(place_at(map, at), end.place); });
  if (!end.drop_unless_all([&](map::Position at) { return at.segment == nearest.segment; })) end.count = 0;
  end.count = std::min<uint32_t>(end.count, map::Snap::kMaxPositions - 1);
  end.add(nearest);
}

}  // namespace

bool start_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap) {
  const auto is_free = [&](SegmentId id) { return !is_stuck(map, barriers, id); };
  if (std::ranges::all_of(snap.positions(), is_free, &map::Position::segment)) return false;
  // An open turn may lead nowhere. The way out then goes on by a closed road.
  const auto is_out = [&](map::Position at) {
    if (at.offset != map::Position::kEnd) return false;
    if (pin.rule->version >= 4) return barriers.way_out_cm(map, at.segment) == 0;
    const auto turns = open_turns(map, barriers, at.segment);
    return !turns.empty() && std::ranges::all_of(turns, is_free);
  };
  // At the very end of a closed road, a heading may leave a car no other position with all its turns.
  const bool keeps_ends = pin.heading && pin.rule->version >= 3;
  const auto is_inside = [&](map::Position at) { return !is_free(at.segment) && !(keeps_ends && is_out(at)); };
  if (std::ranges::any_of(snap.positions(), is_inside)) {
    snap.drop_unless_all([&](map::Position at) { return leads_nowhere(map, pin, at); });
  }
  const bool knows_shut_in = pin.rule->version >= 4;
  if (!std::ranges::all_of(snap.positions(), is_inside)) {
    snap.drop_unless_all(
        [&](map::Position at) { return is_inside(at) && !(knows_shut_in && is_shut_in(map, barriers, at.segment)); });
    return false;
  }
  return knows_shut_in && is_on_shut_in_road(map, barriers, pin, snap) ? start_on_shut_in_road(map, barriers, pin, snap)
                                                                       : start_on_closed_road(map, barriers, pin, snap);
}

bool is_beside_copies(const map::Map& map, const map::Pin& pin, const map::Snap& end) {
  const auto has_copy = [&](map::Position at) {
    return at.offset == 0 && map.segments().contains(at.segment.next()) && map::is_copy(map, at.segment.next());
  };
  return !pin.heading && pin.rule->version >= 7 && std::ranges::any_of(end.positions(), has_copy);
}

bool is_clear_with_start(const map::Map& map, const map::MapBarriers& barriers, const map::Snap& end,
                         const map::Snap& car) {
  const auto may_change = [&](map::Position at) {
    return is_stuck(map, barriers, at.segment) || map::is_copy(map, at.segment);
  };
  const auto is_shared = [&](map::Position at) { return std::ranges::count(end.positions(), at) > 0; };
  return !touches_end(map, barriers, end) && std::ranges::none_of(car.positions(), may_change) &&
         std::ranges::any_of(car.positions(), is_shared);
}

bool end_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap) {
  const map::Snap asked = snap;
  if (pin.rule->version < 7) {
    if (!arrive_clear_of(map, barriers, pin, map::Visit::kEnds, snap)) return false;
    for (const map::Position at : asked.positions()) {
      if (pin.rule->version >= 5 && !is_closed(map, barriers, at.segment)) add_if_room(at, snap);
    }
    return true;
  }
  const auto is_cut_off = [&](map::Position at) { return barriers.is_cut_off(map, at.segment); };
  const auto is_closed_at = [&](map::Position at) { return is_closed(map, barriers, at.segment); };
  if (!touches_end(map, barriers, asked) && !is_beside_copies(map, pin, asked)) return false;

  const map::Snap start = pin.heading ? asked : start_at(map, barriers, pin);
  if (std::ranges::all_of(asked.positions(), is_cut_off)) {
    const bool is_met_at_mouth = start.place != asked.place && std::ranges::all_of(asked.positions(), is_closed_at) &&
                                 !std::ranges::all_of(start.positions(), is_cut_off);
    if (is_met_at_mouth) {
      snap = start;
    } else {
      arrive_clear_of(map, barriers, pin, map::Visit::kEnds, snap);
    }
    for (const map::Position at : asked.positions()) add_if_room(at, snap);
  }
  share_position(map, start, snap);
  return distance_m(asked.place, snap.place) >= 1;
}

bool waypoint_clear_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin, map::Snap& snap) {
  return arrive_clear_of(map, barriers, pin, map::Visit::kGoesOn, snap);
}

std::optional<map::Snap> shut_in_waypoint(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& pin,
                                          map::Snap snap) {
  const auto is_cut_off = [&](map::Position at) { return barriers.is_cut_off(map, at.segment); };
  const auto is_in_trap = [&](map::Position at) { return is_trap(map, barriers, at.segment); };
  if (pin.rule->version >= 7) {
    const bool is_barred =
        std::ranges::any_of(snap.positions(), is_cut_off) || std::ranges::any_of(snap.positions(), is_in_trap);
    return is_barred ? std::optional{snap} : std::nullopt;
  }
  if (pin.rule->version < 4 || !snap.drop_unless_all(is_cut_off) || std::ranges::none_of(snap.positions(), is_in_trap))
    return std::nullopt;
  return snap;
}

bool start_at_waypoint(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& car, const map::Pin& pin,
                       const map::Snap& snapped, map::Snap& start) {
  if (start_at_stop(map, barriers, car, snapped, start)) return true;
  if (!barriers.any()) return false;
  map::Snap moved = snapped;
  return waypoint_clear_of(map, barriers, pin, moved) && start_at_stop(map, barriers, car, moved, start);
}

}  // namespace kestrel::closures
