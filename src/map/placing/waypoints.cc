#include "map/placing/waypoints.h"

#include <algorithm>
#include <utility>

#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/placing/snap_junction.h"

namespace kestrel::map {
namespace {

// More segments than a restriction has via ways, and so few that a large zone costs no more than a small one.
constexpr size_t kMaxSegmentsCompared = 64;
// A car that can get to more is taken to be shut in only by the roads that it avoids.
constexpr size_t kMaxShutInSegments = 1000;

// A file of version 1 does not say what a copy is for, but its turns do. Let two cars, one on each segment, drive the
// same roads. A restriction ends, and they meet on one segment. In a zone they never do, and the copy has no turn of
// its own.
bool is_zone_copy_of(const Map& map, SegmentId copy, SegmentId model) {
  std::vector<std::pair<SegmentId, SegmentId>> cars{{copy, model}};
  for (size_t at = 0; at < std::min(cars.size(), kMaxSegmentsCompared); ++at) {
    const std::span<const Turn> models = map.turns(cars[at].second);
    for (const Turn& turn : map.turns(cars[at].first)) {
      const auto alike =
          std::ranges::find(models, map.original_of(turn.to), [&](const Turn& one) { return map.original_of(one.to); });
      if (alike == models.end() || alike->to == turn.to) return false;
      if (const std::pair next{turn.to, alike->to}; std::ranges::find(cars, next) == cars.end()) cars.push_back(next);
    }
  }
  return true;
}

// In version 1 a zone's copies come last, in the order of the segments that they copy.
SegmentId model_by_turns(const Map& map, SegmentId arrived) {
  SegmentId unmatched = map.original_of(arrived);
  SegmentId first_of_zone = arrived;
  for (const SegmentId copy : IdRange<SegmentId>{unmatched.next(), arrived.next()}) {
    for (const SegmentId model : IdRange<SegmentId>{unmatched, std::min(copy, first_of_zone)}) {
      if (!is_zone_copy_of(map, copy, model)) continue;
      if (copy == arrived) return model;
      first_of_zone = std::min(first_of_zone, copy);
      unmatched = model.next();
      break;
    }
  }
  return arrived;
}

// Whether a segment lies within the junction at a place.
bool is_link_at(const Map& map, SegmentId id, Coordinate place, uint32_t within_cm = kOneJunctionCm) {
  const Segment& segment = map.segment(id);
  return segment.length_cm < 100 * kSnapRule.junction_m &&
         distance_m(map.junction(segment.head), place) * 100 <= within_cm;
}

// The snap's positions that a car can get to from one of them without leaving the place.
Snap departures_after(const Map& map, const MapBarriers& barriers, const Snap& snap, Position arrival,
                      uint32_t junction_cm = kOneJunctionCm) {
  std::vector<Position> reached{arrival};
  const auto reach = [&](Position at) {
    if (at.segment.valid() && std::ranges::find(reached, at) == reached.end()) reached.push_back(at);
  };
  Snap departures{.place = snap.place, .distance_m = snap.distance_m};
  // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
  for (size_t next = 0; next < reached.size(); ++next) {
    const Position at = reached[next];
    const bool is_link = is_link_at(map, at.segment, snap.place, junction_cm);
    for (const Position own : snap.positions()) {
      if (own == at || (is_link && own.segment == at.segment)) departures.add(own);
    }
    const Position turned = turned_round(map, at);
    if (turned.segment.valid() && !is_closed(map, barriers, turned.segment)) reach(turned);
    if (is_link) reach({at.segment, Position::kEnd});
    if (at.offset != Position::kEnd) continue;
    for (const SegmentId to : open_turns(map, barriers, at.segment)) reach({map.original_of(to), 0});
  }
  return departures;
}

bool is_restricted_copy(const Map& map, SegmentId id) { return segment_after_stop(map, id) != map.original_of(id); }

// Those of its `free` departures that a car gets to from a position by lawful turns alone, on the copies that it is
// then on. It may first turn round, but only once, as doing so twice would shake off a restriction.
Snap bound_departures(const Map& map, const MapBarriers& barriers, const Snap& free, Position arrival) {
  std::vector<Position> reached{arrival};
  const auto reach = [&](Position at) {
    const auto is_same_place = [&](Position known) {
      return known.offset == at.offset && map.original_of(known.segment) == map.original_of(at.segment);
    };
    if (std::ranges::none_of(reached, is_same_place)) reached.push_back(at);
  };
  Snap departures{.place = free.place, .distance_m = free.distance_m};
  for (size_t next = 0; next < reached.size(); ++next) {
    const Position at = reached[next];
    const SegmentId original = map.original_of(at.segment);
    const bool is_link = is_link_at(map, original, free.place);
    for (const Position own : free.positions()) {
      if (own.segment == original && (is_link || own.offset == at.offset)) departures.add({at.segment, own.offset});
    }
    if (is_link) reach({at.segment, Position::kEnd});
    if (at.offset == Position::kEnd) {
      for (const SegmentId to : open_turns(map, barriers, at.segment)) reach({segment_after_stop(map, to), 0});
    }
    if (next + 1 < reached.size()) continue;
    const Position turned = turned_round(map, {map.original_of(arrival.segment), arrival.offset});
    if (turned.segment.valid() && !is_closed(map, barriers, turned.segment)) reach(turned);
  }
  return departures;
}

// Whether a car on `from` gets onto a segment only by a zone's copy of it.
bool enters_zone(const Map& map, const MapBarriers& barriers, SegmentId from, SegmentId onto) {
  const auto turns = open_turns(map, barriers, from);
  return std::ranges::count(turns, onto) == 0 &&
         std::ranges::any_of(turns, [&](SegmentId to) { return zone_copies_of(map, onto).contains(to); });
}

// Whether the segment has a turn that its zone's copies lack.
bool leaves_zone(const Map& map, SegmentId id) {
  const IdRange<SegmentId> copies = zone_copies_of(map, id);
  return !copies.empty() && std::ranges::any_of(map.turns(id), [&](const Turn& turn) {
    return std::ranges::none_of(map.turns(copies.first),
                                [&](const Turn& own) { return map.original_of(own.to) == map.original_of(turn.to); });
  });
}

// One that is always shut to through traffic, or is now by a timed rule.
bool ends_at_shut_gate(const Map& map, const MapBarriers& barriers, SegmentId id) {
  return map.segment(id).has(Segment::kGateAhead) ||
         std::ranges::any_of(map.turns(id), [&](const Turn& turn) { return enters_zone(map, barriers, id, turn.to); });
}

}  // namespace

// Plans do not say whether a copy is shut in, and restrictions that contradict each other may leave it no way at all.
bool has_way_on(const Map& map, const MapBarriers& barriers, SegmentId from) {
  const auto is_avoided_way = [&](SegmentId id) {
    return is_avoided(map.segment(id), barriers.avoided()) && barriers.way_out_cm(map, id) < Barriers::Stuck::kInVainCm;
  };
  if (is_avoided_way(from)) return true;
  std::vector reached{from};
  // NOLINTNEXTLINE(modernize-loop-convert): the list grows.
  for (size_t at = 0; at < reached.size(); ++at) {
    const SegmentId id = reached[at], original = map.original_of(id);
    if (map.segment(id).has(Segment::kZoneCopy) || leads_nowhere(map, original) || is_closed(map, barriers, original))
      continue;
    if (id == original && !is_shut_in(map, barriers, id)) return true;
    if (id == original && !barriers.avoided().any()) continue;
    if (std::ranges::any_of(map.turns(id), is_avoided_way, &Turn::to) || at > kMaxShutInSegments) return true;
    for (const SegmentId to : open_turns(map, barriers, id)) {
      if (std::ranges::count(reached, to) == 0) reached.push_back(to);
    }
  }
  return false;
}

void bind_to_restriction(const Map& map, const MapBarriers& barriers, const Pin& car, Snap& start) {
  const SegmentId copy = car.road.segment;
  if (!copy.valid() || car.rule->version < 5 || start.count != 1 || start.slots[0].segment == copy) return;
  if (start.slots[0].segment == map.original_of(copy) && has_way_on(map, barriers, copy)) start.slots[0].segment = copy;
}

void free_from_restriction(const Map& map, const MapBarriers& barriers, Snap& start) {
  const Snap bound = start;
  const auto goes_on = [&](SegmentId id) { return has_way_on(map, barriers, id); };
  for (const Position at : bound.positions()) {
    SegmentId last = at.segment;
    while (map.segments().contains(last.next()) && map.segment(last.next()).has(Segment::kCopy)) last = last.next();
    const SegmentId unbound = model_of(map, last);
    if (unbound != at.segment && goes_on(unbound) &&
        std::ranges::none_of(bound.positions(), goes_on, &Position::segment))
      start.add({unbound, at.offset});
  }
}

Snap outside_gates(const Map& map, const MapBarriers& barriers, Snap snap) {
  snap.drop_unless_all([&](Position at) {
    const bool is_at_tail = at.offset == 0;
    if ((!is_at_tail && at.offset != Position::kEnd) || zone_copies_of(map, at.segment).empty()) return false;
    const std::vector<SegmentId> ways = ways_into(map, nearer_end(map, at));
    const auto enters_here = [&](SegmentId from) { return enters_zone(map, barriers, from, at.segment); };
    return std::ranges::any_of(ways, [&](SegmentId way) { return ends_at_shut_gate(map, barriers, way); }) &&
           (is_at_tail ? std::ranges::any_of(ways, enters_here) : leaves_zone(map, at.segment));
  });
  return snap;
}

SegmentId segment_after_stop(const Map& map, SegmentId arrived) {
  return map.version() == 1 ? model_by_turns(map, arrived) : model_of(map, arrived);
}

Passes passes_at(const Map& map, const Snap& snap) {
  boost::container::small_vector<Position, Snap::kMaxPositions> arrivals;
  append_arrivals(map, snap, arrivals);
  Passes passes;
  for (const Position arrival : arrivals) {
    const Position departure{segment_after_stop(map, arrival.segment), arrival.offset};
    const auto known = std::ranges::find(passes, departure, &Pass::departure);
    Pass& pass = known == passes.end() ? passes.emplace_back() : *known;
    pass.departure = departure;
    pass.arrival_list.push_back(arrival);
  }
  return passes;
}

std::vector<Halt> halts_at(const Map& map, const MapBarriers& barriers, const Snap& snap) {
  std::vector<Halt> halts;
  for (const Position arrival : snap.positions()) {
    const Snap departures = departures_after(map, barriers, snap, arrival);
    auto halt = std::ranges::find_if(
        halts, [&](const Halt& one) { return std::ranges::equal(one.departures.positions(), departures.positions()); });
    if (halt == halts.end()) halt = halts.insert(halt, {{snap.place, snap.distance_m}, departures});
    halt->arrivals.add(arrival);
  }
  return halts;
}

std::vector<Halt> halts_at(const Map& map, const MapBarriers& barriers, const Snap& snap, const SnapRule& rule) {
  std::vector<Halt> free = halts_at(map, barriers, snap);
  const auto is_copy = [&](Position at) { return is_restricted_copy(map, at.segment); };
  const auto goes_on = [&](Position at) { return has_way_on(map, barriers, at.segment); };
  if (rule.version < 6 || map.version() == 1) return free;
  std::vector<Position> arrivals;
  append_arrivals(map, snap, arrivals);
  if (std::ranges::none_of(arrivals, is_copy)) return free;

  std::vector<Halt> halts;
  for (const Halt& halt : free) {
    for (const Pass& pass : passes_at(map, halt.arrivals)) {
      const Snap bound = bound_departures(map, barriers, halt.departures, pass.departure);
      const bool is_bound = (is_copy(pass.departure) || std::ranges::any_of(bound.positions(), is_copy)) &&
                            std::ranges::any_of(bound.positions(), goes_on);
      Halt& own = halts.emplace_back(Halt{{snap.place, snap.distance_m},
                                          is_bound ? bound : halt.departures,
                                          {pass.arrival_list.begin(), pass.arrival_list.end()}});
      own.arrivals.add({map.original_of(pass.departure.segment), pass.departure.offset});
    }
  }
  return halts;
}

bool may_halt_and_leave(const Map& map, const MapBarriers& barriers, Position arrival, Position departure) {
  // The stop's own place is not known, and may be as far from the arrival as the junction is wide.
  const Snap there{.place = pose_at(map, arrival).place, .count = 1, .slots = {departure}};
  return departures_after(map, barriers, there, arrival, 2 * kOneJunctionCm).placed();
}

Snap start_after_stop(const Map& map, const MapBarriers& barriers, const SnapRule& rule, Position arrived,
                      bool goes_straight, const Snap& own) {
  const Position here{map.original_of(arrived.segment), arrived.offset};
  Snap on_road{.place = pose_at(map, here).place};
  on_road.add(goes_straight ? Position{segment_after_stop(map, arrived.segment), arrived.offset} : here);
  if (goes_straight) return on_road;
  if (const Position turned = turned_round(map, here); turned.segment.valid()) on_road.add(turned);
  Snap at_junction = on_road;
  const Pin pin{.place = on_road.place};
  move_to_junction(map, pin, {map, pin}, at_junction);

  for (const Snap& stop : {outside_gates(map, barriers, own), outside_gates(map, barriers, at_junction), on_road}) {
    for (const Halt& halt : halts_at(map, barriers, stop, rule)) {
      if (halt.only_arrivals.empty() ? std::ranges::count(halt.arrivals.positions(), here) > 0
                                     : std::ranges::count(halt.only_arrivals, arrived) > 0)
        return halt.departures;
    }
  }
  return on_road;
}

}  // namespace kestrel::map
