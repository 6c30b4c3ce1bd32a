#include "map/placing/just_past.h"

#include "map/geometry.h"
#include "map/open_turns.h"
#include "map/paging/pager.h"
#include "map/placing/waypoints.h"

namespace kestrel::map {
namespace {

constexpr double kStraightOnDegrees = 45;

uint32_t cm_between(const Map& map, SegmentId id, uint16_t from, uint16_t to) {
  return part_cm(map.segment(id), to) - part_cm(map.segment(id), from);
}

struct Behind {
  uint32_t length_cm = 0;
  Position position;
};

// The nearest of the stop's positions from which a car has driven to `car`, if that is within `most_cm`.
std::optional<Behind> stop_behind(const Map& map, const MapBarriers& barriers, const Snap& stop, Position car,
                                  uint32_t most_cm) {
  const SegmentId road = map.original_of(car.segment);
  const auto own = std::ranges::find(stop.positions(), road, &Position::segment);
  if (own != stop.positions().end()) {
    if (own->offset > car.offset) return std::nullopt;
    const Behind behind{cm_between(map, road, own->offset, car.offset), {car.segment, own->offset}};
    return behind.length_cm <= most_cm ? std::optional{behind} : std::nullopt;
  }
  std::optional<Behind> nearest;
  for (const Pass& pass : passes_at(map, stop)) {
    const Position from = pass.departure;
    // A car that has left a closed road is not put back on it.
    if (map.segment(from.segment).head != map.segment(road).tail || is_closed(map, barriers, from.segment)) continue;
    const uint32_t length_cm =
        cm_between(map, from.segment, from.offset, Position::kEnd) + cm_between(map, road, 0, car.offset);
    if (length_cm > most_cm || (nearest && nearest->length_cm <= length_cm)) continue;
    const double turn =
        heading_difference(pose_at(map, {from.segment, Position::kEnd}).heading, pose_at(map, {road, 0}).heading);
    if (turn <= kStraightOnDegrees && std::ranges::count(open_turns(map, barriers, from.segment), car.segment) > 0)
      nearest = {length_cm, from};
  }
  return nearest;
}

}  // namespace

bool may_be_just_past(Coordinate car, Coordinate place) {
  // The positions of a junction may lie some metres from its place.
  constexpr double kFurthestM = Leeway::kMostSteps * Leeway::kStepM + 2 * kOneJunctionCm / 100.0;
  return std::abs(int64_t{car.y} - place.y) <= static_cast<int64_t>(kFurthestM / kMetresPerUnit) &&
         distance_m(car, place) <= kFurthestM;
}

bool start_at_stop(const Map& map, const MapBarriers& barriers, const Pin& car, const Snap& stop, Snap& start) {
  if (car.rule->version < 7 || !start.placed() || !stop.placed() || !may_be_just_past(start.place, stop.place))
    return false;
  const Snap open = outside_gates(map, barriers, stop);
  Snap there{.place = start.place, .distance_m = start.distance_m};
  bool is_past = false;
  for (const Position at : start.positions()) {
    const std::optional<Behind> behind = stop_behind(map, barriers, open, at, 100 * car.leeway.metres());
    there.add(behind ? behind->position : at);
    is_past |= behind && behind->position != at;
  }
  if (is_past && car.leeway.steps > 0) start = there;
  return is_past && car.leeway.steps > 0;
}

std::optional<Position> end_just_behind(const Map& map, const MapBarriers& barriers, const Pin& car, const Snap& end,
                                        const Snap& start) {
  if (!car.leeway.stands || car.rule->version < 7 || !start.placed()) return std::nullopt;
  const bool is_near = may_be_just_past(start.place, end.place);
  if (!is_near && !barriers.any()) return std::nullopt;
  for (const Position own : end.positions()) {
    // An end that is moved has its own positions far from its place.
    if (!is_near && !barriers.is_cut_off(map, own.segment)) continue;
    for (const Position at : start.positions()) {
      const bool is_on_it =
          at.segment == own.segment || (is_copy(map, at.segment) && map.original_of(at.segment) == own.segment);
      if (is_on_it && own.offset < at.offset &&
          cm_between(map, own.segment, own.offset, at.offset) <= 100 * car.leeway.metres())
        return Position{at.segment, own.offset};
    }
  }
  return std::nullopt;
}

}  // namespace kestrel::map
