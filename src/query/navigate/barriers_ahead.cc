#include "query/navigate/barriers_ahead.h"

#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/route/stops.h"

namespace kestrel::query {
namespace {

// Whether a trip from there would set off forwards, and not turn round or start at a junction behind.
bool is_sent_on_from(const overlay::Costs& costs, const map::SnapRule& rule, map::Position at) {
  map::Snap start{.count = 1, .slots = {at}};
  closures::start_clear_of(costs.map().of(at.segment), costs.barriers, {.rule = &rule}, start);
  return std::ranges::count(start.positions(), at) > 0;
}

// Whether a leg sets off along a closed road with no lawful turn into it. A leg may start at the very end of a closed
// segment, or follow an empty leg there, and the turns on from that are meant only for cars inside the closure.
bool sets_off_into_closure(const map::Map& map, const map::MapBarriers& barriers, const map::Path& leg) {
  size_t at = 0;
  while (at + 1 < leg.segments.size() && leg.length_cm(map, at) == 0) ++at;
  return leg.length_cm(map, at) > 0 && map::is_closed(map, barriers, map.original_of(leg.segments[at])) &&
         (at == 0 || !barriers.is_approach(map, {leg.segments[at], leg.segments[at - 1]}));
}

}  // namespace

std::optional<size_t> BarriersAhead::start_of_way_out() const {
  if (!map::is_closed(map_, costs_.barriers, map_.original_of(progress_.remainder.segments.front())))
    return std::nullopt;
  for (size_t at = progress_.segments_driven(); at-- > 0;) {
    if (std::ranges::count(map::open_turns(map_, costs_.barriers, progress_.segments[at]),
                           progress_.segments[at + 1]) == 0)
      break;
    if (is_sent_on_from(costs_, rule_, {map_.original_of(progress_.segments[at]), map::Position::kEnd})) return at;
  }
  return std::nullopt;
}

// Route takes the likeliest of a trail's places. Navigate takes the likeliest on the route, which may lie further on.
bool BarriersAhead::is_led_here() const {
  const map::Pin pin = Placer{costs_, rule_}.pin_of(request_.position(), Role::kStart, map_.profile());
  map::Snap start = map::snap(map_, pin);
  closures::start_clear_of(map_, costs_.barriers, pin, start);
  for (size_t at = progress_.segments_driven();; --at) {
    if (std::ranges::count(start.positions(), map_.original_of(progress_.segments[at]), &map::Position::segment) > 0)
      return true;
    if (at == 0 || std::ranges::count(map::open_turns(map_, costs_.barriers, progress_.segments[at - 1]),
                                      progress_.segments[at]) == 0)
      return false;
  }
}

bool BarriersAhead::must_go_back(const v1::RouteResponse& best) const {
  const map::Position driver{map_.original_of(progress_.remainder.segments.front()), progress_.remainder.start_offset};
  const auto is_drivers = [&](uint32_t id) { return map_.original_of(SegmentId{id}) == driver.segment; };
  if (!map::is_closed(map_, costs_.barriers, driver.segment) || progress_.remainder.length_cm(map_) == 0 ||
      std::ranges::any_of(std::span{best.segments().data(), best.legs(0).segment_count()}, is_drivers)) {
    return false;
  }
  // The best route may also lack the segment because the driver is at its end, or by a GPS error.
  const map::Segment& segment = map_.segment(driver.segment);
  const auto is_within_junction = [&](uint32_t length_cm) { return length_cm < 100 * rule_.junction_m; };
  const SegmentId first_of_best{best.segments(0)};
  if (is_within_junction(segment.length_cm) && std::ranges::count(progress_.remainder.segments, first_of_best) > 0)
    return false;
  const bool is_at_mouth =
      driver.offset <= map::Position::kEnd / 2 && is_within_junction(map::part_cm(segment, driver.offset));
  return (is_at_mouth || !is_sent_on_from(costs_, rule_, driver)) && !is_led_here();
}

uint64_t time_of_leg(const map::Map& map, const map::Path& leg, std::span<const map::Weight> weights) {
  uint64_t sum = 0;
  for (size_t at = 0; at < leg.segments.size(); ++at) sum += leg.driving_ms(at, weights[at]) + *leg.turn_ms(map, at);
  return sum;
}

// Once it has passed a gate, a leg may take only approaches.
bool allows_leg(const map::Map& map, const map::MapBarriers& barriers, const map::Path& leg,
                std::span<const map::Weight> weights) {
  bool is_past_gate = false;
  for (size_t at = 1; at < leg.segments.size(); ++at) {
    const map::TurnKey turn{leg.segments[at], leg.segments[at - 1]};
    is_past_gate = is_past_gate || !barriers.has_turn(map, turn) || !barriers.allows(map, turn, weights[at]);
    if (is_past_gate && !barriers.is_approach(map, turn)) return false;
  }
  return true;
}

bool allows_leaving(const map::Map& map, const map::MapBarriers& barriers, const map::SnapRule& rule,
                    map::Position arrived, const map::Path& next) {
  // A leg that starts at the end of a segment leaves by one of its own turns.
  if (!barriers.any() || next.length_cm(map, 0) == 0) return true;
  const map::Position here{map.original_of(arrived.segment), arrived.offset};
  map::Snap standing{.place = map::pose_at(map, here).place, .count = 1, .slots = {here}};
  if (map::is_closed(map, barriers, here.segment)) {
    standing = off_closed_road(map, barriers, rule, standing);
    if (here.offset > 0) standing.add(here);
  }
  const map::Position departure{map.original_of(next.segments.front()), next.start_offset};
  return std::ranges::count(map::open_turns(map, barriers, arrived.segment), next.segments.front()) > 0 ||
         std::ranges::any_of(standing.positions(),
                             [&](map::Position at) { return map::may_halt_and_leave(map, barriers, at, departure); });
}

bool BarriersAhead::allow_turns(std::span<const map::Weight> weights_left) const {
  const auto allows = [&](const map::Path& leg) {
    return allows_leg(map_, costs_.barriers, leg,
                      weights_left.subspan(leg.segments.data() - progress_.remainder.segments.data()));
  };
  const std::vector<map::Path>& later = progress_.later_legs;
  // A driver in a closure who is at the next stops already goes on from them by the same way out.
  const auto is_at_driver = [&](const map::Path& leg) {
    return leg.segments.front() == progress_.remainder.segments.front() &&
           leg.start_offset == progress_.remainder.start_offset;
  };
  bool has_moved = false;
  // Whether the last leg that has any length ends on an open road.
  bool is_outside = false;
  for (size_t stop = rule_.version >= 7 ? 0 : progress_.dropped_stops; stop < later.size(); ++stop) {
    const map::Path& before = stop == 0 ? progress_.remainder : later[stop - 1];
    has_moved = has_moved || before.segments.size() > 1 || !is_at_driver(later[stop]);
    if (rule_.version >= 7 && costs_.barriers.any() && before.length_cm(map_) > 0)
      is_outside = !map::is_closed(map_, costs_.barriers, map_.original_of(before.segments.back()));
    if (is_outside && sets_off_into_closure(map_, costs_.barriers, later[stop])) return false;
    if (!allows_leaving(map_, costs_.barriers, rule_, {before.segments.back(), before.end_offset}, later[stop]) &&
        (has_moved || rule_.version < 7 || !is_led_here()))
      return false;
  }
  return allows(progress_.remainder) && std::ranges::all_of(later, allows);
}

}  // namespace kestrel::query
