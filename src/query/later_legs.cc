#include "query/later_legs.h"

#include <map>

#include "closures/open_places.h"
#include "map/waypoints.h"

namespace kestrel::query {
namespace {

// The offset on each original where a route may arrive at a stop, or leave it.
std::map<SegmentId, uint16_t> places_of(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& stop) {
  const map::Snap asked = map::snap(map, stop);
  map::Snap moved = asked;
  if (barriers.any()) closures::waypoint_clear_of(map, barriers, stop, moved);
  std::map<SegmentId, uint16_t> places;
  for (const map::Snap& snap : {moved, asked}) {
    if (!snap.placed()) continue;
    for (const map::Halt& halt : map::halts_at(map, barriers, snap)) {
      for (const map::Snap* side : {&halt.arrivals, &halt.departures}) {
        for (const map::Position at : side->positions()) places.emplace(map.original_of(at.segment), at.offset);
      }
    }
  }
  return places;
}

}  // namespace

// A fastest leg never comes back to its start, though an earlier one may pass there. So the search runs backwards.
std::vector<map::Path> split_at_stops(const map::Map& map, const map::MapBarriers& barriers,
                                      std::span<const map::Pin> stops, map::Path route) {
  std::vector<map::Path> legs(stops.size() + 1);
  for (size_t stop = stops.size(); stop-- > 0;) {
    const std::map<SegmentId, uint16_t> places = places_of(map, barriers, stops[stop]);
    const auto place_on = [&](size_t at) { return places.find(map.original_of(route.segments[at])); };
    const auto may_start = [&](size_t at) {
      return place_on(at - 1) != places.end() && place_on(at) != places.end() &&
             (at + 1 < route.segments.size() || place_on(at)->second <= route.end_offset);
    };
    // At a junction several segments in a row may. The leg starts after a break, or else after one that is only
    // touched.
    size_t first = 0;
    for (size_t at = route.segments.size() - 1; at > 0 && (first == 0 || may_start(at)); --at) {
      const bool is_break = !route.turn_ms(map, at - 1);
      if (may_start(at) && (first == 0 || is_break || place_on(at - 1)->second == 0)) first = at;
      const bool is_between_junctions = first != 0 && place_on(at - 1)->second % map::Position::kEnd != 0;
      if (is_break || is_between_junctions) break;
    }
    if (first == 0) return {};
    legs[stop + 1] = {route.segments.subspan(first), place_on(first)->second, route.end_offset};
    route = {route.segments.first(first), 0, place_on(first - 1)->second};
  }
  legs.front() = route;
  return legs;
}

bool may_halt_between(const map::Map& map, SegmentId arrival, SegmentId departure) {
  const map::Segment &from = map.segment(arrival), &to = map.segment(departure);
  for (const JunctionId one : {from.tail, from.head}) {
    for (const JunctionId other : {to.tail, to.head}) {
      if (100 * distance_m(map.junction(one), map.junction(other)) <= 2 * map::kOneJunctionCm) return true;
    }
  }
  return false;
}

}  // namespace kestrel::query
