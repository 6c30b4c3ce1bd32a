#include "query/navigate/course.h"

#include <memory_resource>
#include <unordered_map>

#include "client/methods.h"
#include "closures/open_places.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "query/navigate/later_legs.h"
#include "query/navigate/route_filter.h"

namespace kestrel::query {
namespace {

// The costs of signs, on the scale of route_filter.cc, where a fix 10 m off costs about 1. The caller's word that a
// stop has been made gives way only if no place beyond it fits at all.
constexpr float kCallersWord = 6;
// What no fastest route does outweighs any distance within which a lone fix is on the route.
constexpr float kUnusedTurn = 8;
constexpr float kNeedlessWay = 4;
// This only breaks a tie.
constexpr float kBeforeStart = 0.15;

// Where a route to the destination may end, likeliest first.
struct Ends {
  Ends(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& destination)
      : moved(map::snap(map, destination)), all(moved.positions().begin(), moved.positions().end()) {
    if (barriers.any()) closures::end_clear_of(map, barriers, destination, moved);
    all.insert(all.end(), moved.positions().begin(), moved.positions().end());
    for (const map::NearPosition& near : map::positions_near(map, destination, kOnRouteWithinM))
      all.push_back(near.position);
  }

  // As barriers place it.
  map::Snap moved;
  std::vector<map::Position> all;
};

bool is_among(const map::Map& map, std::span<const map::Position> places, SegmentId segment, uint16_t offset) {
  return std::ranges::count(places, map::Position{map.original_of(segment), offset}) > 0;
}

bool is_drivable(const map::Map& map, const map::Path& leg) {
  for (size_t at = 0; at < leg.segments.size(); ++at) {
    if (!leg.turn_ms(map, at)) return false;
  }
  return leg.segments.size() > 1 || leg.start_offset <= leg.end_offset;
}

bool was_asked(const pb::Token& token, const map::Pin& point, size_t legs_after) {
  if (std::cmp_greater_equal(legs_after, token.asked_stops_size())) return false;
  const pb::Token::Spot& asked = token.asked_stops().rbegin()[static_cast<ptrdiff_t>(legs_after)];
  return Coordinate{asked.x(), asked.y()} == point.place;
}

// The token's legs, or none unless they can be driven and their last ones lead to these stops and ends.
std::vector<map::Path> planned_legs(const Ground& ground, const pb::Token& token, std::span<const SegmentId> route,
                                    std::span<const map::Pin> stops, const map::Pin& destination,
                                    std::span<const map::Position> ends, bool is_tour) {
  std::vector<map::Path> legs;
  size_t after = 0;
  for (auto leg = token.legs().rbegin(); leg != token.legs().rend() && after < route.size(); ++leg) {
    const bool is_whole = leg->tail().segments() <= route.size();
    const size_t tail = is_whole ? leg->tail().segments() : route.size();
    if (tail <= after) return {};
    legs.push_back({route.last(tail).first(tail - after), static_cast<uint16_t>(is_whole ? leg->start_offset() : 0),
                    static_cast<uint16_t>(leg->end_offset())});
    if (!is_drivable(ground.map, legs.back())) return {};
    after = tail;
  }
  std::ranges::reverse(legs);
  if (legs.size() <= stops.size()) return {};
  if (ground.is_bygone) return legs;
  // A tour's points beyond the next are placed under the barriers of their own legs, where Tour checks them.
  const auto leads_as_asked = [&](const map::Pin& point, size_t legs_after) {
    if (!was_asked(token, point, legs_after)) return false;
    return ground.rule.version < 7 || (is_tour && legs_after < stops.size()) ||
           lies_at(ground.map, ground.barriers, point, legs_after == 0 ? Role::kEnd : Role::kWaypoint,
                   legs.rbegin()[static_cast<ptrdiff_t>(legs_after)].segments.back());
  };
  if (!is_among(ground.map, ends, route.back(), legs.back().end_offset) && !leads_as_asked(destination, 0)) return {};
  for (size_t stop = 0, leg = legs.size() - 1 - stops.size(); stop < stops.size(); ++stop, ++leg) {
    if (leads_as_asked(stops[stop], stops.size() - stop)) continue;
    const std::vector<map::Position> places = places_of_stop(ground.map, ground.barriers, stops[stop]);
    if (!is_among(ground.map, places, legs[leg].segments.back(), legs[leg].end_offset) ||
        !is_among(ground.map, places, legs[leg + 1].segments.front(), legs[leg + 1].start_offset)) {
      return {};
    }
  }
  return legs;
}

// From the first of some segments straight onto the last. It must be quicker even if they are driven at top speed.
bool has_quicker_turn(const Ground& ground, std::span<const SegmentId> way) {
  const map::Map& map = ground.map;
  const SegmentId from = map::model_of(map, way.front());
  if (std::ranges::count(map::open_turns(map, ground.barriers, from), way.back()) == 0) return false;
  constexpr double kTopCmPerMs = map::Speed{UINT8_MAX}.kmh() / 36;
  double least_ms = 0;
  for (size_t at = 1; at < way.size(); ++at) {
    least_ms += map::turn_cost_ms(map, way[at - 1], way[at]).value_or(UINT32_MAX);
    if (at > 1) least_ms += map.segment(way[at - 1]).length_cm / kTopCmPerMs;
  }
  return *map::turn_cost_ms(map, from, way.back()) < least_ms;
}

// If a route turns round just before a segment, and goes back to where it could have turned off or ended at once: the
// index of the last segment before that needless spur.
std::optional<size_t> foot_of_spur(const Ground& ground, std::span<const SegmentId> route, size_t at,
                                   bool may_end_either_way) {
  size_t depth = 0;
  while (depth < at && at + depth < route.size() && turns_round(ground.map, route[at - 1 - depth], route[at + depth]))
    ++depth;
  // Where the whole spur shows nothing, it may still pass a junction at which the route could have turned round.
  for (; depth > 0; --depth) {
    if (depth == at) continue;
    const size_t foot = at - 1 - depth;
    const bool is_needless = at + depth == route.size()
                                 ? may_end_either_way && map::turn_cost_ms(ground.map, route[at - 1], route[at]) != 0U
                                 : has_quicker_turn(ground, route.subspan(foot, 2 * depth + 2));
    if (is_needless) return foot;
  }
  return std::nullopt;
}

// Without a token, nothing names the start or the stops that have been made. They show where the first leg does what no
// fastest route does.
void add_signs_in_first_leg(const Ground& ground, Course& course) {
  const map::Map& map = ground.map;
  const map::Path& leg = course.legs.front();
  const std::span<const SegmentId> segments = leg.segments;
  std::pmr::monotonic_buffer_resource memory;
  std::pmr::unordered_map<uint32_t, size_t> seen(segments.size(), &memory);
  seen.emplace(segments.front().value, 0);
  std::optional<size_t> last_repeated;
  for (size_t at = 1; at < segments.size(); ++at) {
    if (!ground.barriers.has_turn(map, {segments[at], segments[at - 1]})) {
      course.signs.push_back({at, 0, kUnusedTurn, true, turns_round(map, segments[at - 1], segments[at])});
    } else if (foot_of_spur(ground, segments, at, course.may_end_either_way && course.legs.size() == 1)) {
      course.signs.push_back({at, 0, kNeedlessWay, true, true});
    }
    const size_t before = std::exchange(seen.try_emplace(segments[at].value, at).first->second, at);
    const bool is_round_block =
        at + 1 == segments.size() && (before == 0 || turns_round(map, segments[before - 1], segments[before]));
    if (before != at && !is_round_block) last_repeated = std::max(before, last_repeated.value_or(0));
  }
  if (last_repeated) course.signs.push_back({*last_repeated + 1, 0, kNeedlessWay});
  // A route that comes back to its first segment starts beyond its end, and one on a closed road beyond its mouth.
  const SegmentId first = map.original_of(segments.front());
  if (segments.size() > 1 && first == map.original_of(segments.back()))
    course.signs.push_back({0, leg.end_offset, kBeforeStart});
  if (map::is_closed(map, ground.barriers, first)) {
    const uint64_t mouth = uint64_t{closures::kMouthCm} * map::Position::kEnd / (map.segment(first).length_cm + 1);
    course.signs.push_back({0, static_cast<uint16_t>(std::min<uint64_t>(mouth, map::Position::kEnd)), kBeforeStart});
  }
}

std::vector<size_t> closures_in(const Ground& ground, std::span<const SegmentId> leg) {
  std::vector<size_t> found;
  if (!ground.barriers.any()) return found;
  const auto is_closed = [&](size_t at) {
    return map::is_closed(ground.map, ground.barriers, ground.map.original_of(leg[at]));
  };
  for (size_t at = 1; at < leg.size(); ++at) {
    if (is_closed(at) && !is_closed(at - 1) && !ground.barriers.is_approach(ground.map, {leg[at], leg[at - 1]}))
      found.push_back(at);
  }
  return found;
}

// Where no turn joins two segments, a stop has been made.
void start_after_last_break(const map::Map& map, map::Path& leg) {
  size_t first = leg.segments.size() - 1;
  while (first > 0 && leg.turn_ms(map, first - 1)) --first;
  leg.segments = leg.segments.subspan(first);
}

// Whether a route that turns round after its first segment would start at a stop there, which the driver is just past.
bool starts_at_stop(const Ground& ground, const v1::Point& driver, const map::Pin& stop,
                    std::span<const SegmentId> route) {
  const map::Map& map = ground.map;
  if (route.size() < 2 || !turns_round(map, route[0], route[1])) return false;
  const map::Pin car = ground.pin_of(driver, Role::kStart);
  map::Snap start = map::snap(map, car);
  return closures::start_at_waypoint(map, ground.barriers, car, stop, map::snap(map, stop), start) &&
         std::ranges::count(start.positions(), map.original_of(route[0]), &map::Position::segment) > 0;
}

}  // namespace

std::optional<Course> read_course(const Ground& ground, const v1::NavigateRequest& request,
                                  std::span<const SegmentId> route, const Remembered* remembered) {
  const map::Map& map = ground.map;
  const map::Pin destination = ground.pin_of(request.destination(), Role::kEnd);
  const auto [moved, ends] = Ends{map, ground.barriers, destination};
  std::vector<map::Pin> stops;
  for (const v1::Point& stop : request.stops()) stops.push_back(ground.pin_of(stop, Role::kWaypoint));

  Course course;
  if (remembered != nullptr)
    course.legs = planned_legs(ground, remembered->token, route, stops, destination, ends, client::has_dwells(request));
  course.is_as_planned = !course.legs.empty();
  if (!course.is_as_planned) {
    const auto end = std::ranges::find(ends, map.original_of(route.back()), &map::Position::segment);
    if (end == ends.end()) return std::nullopt;
    course.may_end_either_way = std::ranges::count(moved.positions(), map::turned_round(map, *end)) > 0;
    course.legs = split_at_stops(map, ground.barriers, stops, {route, 0, end->offset},
                                 !stops.empty() && starts_at_stop(ground, request.position(), stops.front(), route));
    if (course.legs.empty()) return std::nullopt;
    start_after_last_break(map, course.legs.front());
    add_signs_in_first_leg(ground, course);
    course.closures = closures_in(ground, course.legs.front().segments);
  }
  course.segments = route.subspan(course.legs.front().segments.data() - route.data());
  course.next = course.legs.size() - 1 - stops.size();
  if (course.is_as_planned && course.next > 0 && stops.size() < remembered->token.stops()) {
    const size_t first = course.legs[course.next].segments.data() - course.segments.data();
    course.signs.push_back({first, 0, kCallersWord});
  }
  return course;
}

bool lies_at(const map::Map& map, const map::MapBarriers& barriers, const map::Pin& point, Role role, SegmentId last) {
  const std::vector<map::Position> places =
      role == Role::kEnd ? Ends{map, barriers, point}.all : places_of_stop(map, barriers, point);
  return std::ranges::count(places, map.original_of(last), &map::Position::segment) > 0;
}

size_t without_hiding_stops(const Ground& ground, const Course& course, size_t passed) {
  for (size_t at = passed + 1; at <= course.legs.front().segments.size(); ++at) {
    if (const auto foot = foot_of_spur(ground, course.segments, at, course.may_end_either_way))
      passed = std::min(passed, *foot);
  }
  return passed;
}

bool turns_round(const map::Map& map, SegmentId from, SegmentId to) {
  return map.segment(from).road == map.segment(to).road &&
         map::opposite_of(map, map.original_of(from)) == map.original_of(to);
}

}  // namespace kestrel::query
