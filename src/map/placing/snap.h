// From coordinates to roads. Everything here depends on the map and the pin alone, never on speeds, so every node
// places a point in the same way. All calls are safe from any thread.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "map/map.h"
#include "map/placing/snap_rule.h"

namespace kestrel::map {

class MapBarriers;

// How far past a stop a car's fix may lie, for the car to be at that stop all the same. See just_past.h.
struct Leeway {
  static constexpr uint32_t kStepM = 2;
  static constexpr uint32_t kMostSteps = 31;
  bool operator==(const Leeway&) const = default;
  uint32_t metres() const { return steps * kStepM; }

  // The default is for a fix that tells neither its accuracy nor its speed.
  uint8_t steps = 12;
  // Whether the car is known to stand.
  bool stands = false;
};

// A point to be placed on a road. Its numbers must be finite.
struct Pin {
  static constexpr float kDefaultRadiusM = 1000;
  static constexpr float kMaxRadiusM = 10000;

  bool is_car() const { return starts_under != nullptr && rule->version >= 3; }

  Coordinate place;
  // Degrees clockwise from north. Evidence for a road and a direction, not a filter.
  std::optional<float> heading;
  // How far away the road may be. Values above kMaxRadiusM count as that.
  float radius_m = kDefaultRadiusM;
  // On a two-way road, take only the direction that has the pin on its kerb side.
  bool curb = false;
  const SnapRule* rule = &kSnapRule;
  // Set if a trip starts here. The pin is then a car, which cannot walk past a bollard or a ban as a rider can.
  const MapBarriers* starts_under = nullptr;
  // If its segment is valid, where the pin is known to be, which spares the search. Without a heading the pin gets the
  // road's other direction too. One outside the radius counts for nothing, and a copy only for bind_to_restriction.
  Position road;
  // A hash of the earlier fixes that say which road and heading it has, or 0 if it has none.
  uint32_t trail = 0;
  // It has no say in snapping, but a hint carries it, as that stands for the fix's speed and accuracy.
  Leeway leeway;
};

// Where a pin was placed: one direction of a road, both, or the ways into and out of a junction.
struct Snap {
  static constexpr size_t kMaxPositions = 16;

  // False if no road lies within the pin's radius.
  bool placed() const { return count > 0; }
  // Original segments only, ascending: where a trip from the pin may start. See append_arrivals.
  std::span<const Position> positions() const { return {slots.data(), count}; }
  // Keeps the lowest segments and each one's lowest offset, so that the order of adding does not matter. Returns
  // whether the position is now the first.
  bool add(Position position);
  // Changes nothing, and returns false, if that would leave no position.
  bool drop_unless_all(const auto& is_dropped) {
    if (std::ranges::all_of(positions(), is_dropped)) return false;
    count -= std::ranges::remove_if(std::span{slots}.first(count), is_dropped).size();
    return true;
  }

  Coordinate place;
  float distance_m = 0;
  uint32_t count = 0;
  std::array<Position, kMaxPositions> slots;
  // Of Pin::starts_under, placing has asked only about these segments and the turns onto them.
  IdRange<SegmentId> asked_about;
};

struct Snapping {
  const Pin* pin;
  Snap* snap;
};

// Places each pin alone, and writes snaps[i] for pins[i]. A batch is faster only because its cache misses overlap.
void snap(const Map& map, std::span<const Pin> pins, std::span<Snap> snaps);
void snap_each(const Map& map, std::span<const Snapping> all);
Snap snap(const Map& map, const Pin& pin);

// Appends the positions where a trip to a snapped pin may end: its own, and the same places on their segments' copies.
void append_arrivals(const Map& map, const Snap& snap, auto& arrivals) {
  for (Position position : snap.positions()) {
    do {
      arrivals.push_back(position);
      position.segment = position.segment.next();
    } while (map.segments().contains(position.segment) && map.segment(position.segment).has(Segment::kCopy));
  }
}

// The place on one road that is nearest to a point.
struct NearRoad {
  Position forward_position() const { return {forward, offset}; }
  Position backward_position() const { return {backward, static_cast<uint16_t>(Position::kEnd - offset)}; }

  // The original segments along and against the road's points. On a one-way road, one of them is not valid.
  SegmentId forward;
  SegmentId backward;
  // Along `forward`.
  uint16_t offset = 0;
  float distance_m = 0;
  // The unit vector of `forward` at that place.
  float east = 0;
  float north = 0;
};

// Fills `nearest` with the nearest roads within `radius_m`, each once and nearest first, and returns the filled part.
// The work grows with the square of the radius.
std::span<NearRoad> roads_near(const Map& map, Coordinate place, float radius_m, std::span<NearRoad> nearest);

struct NearPosition {
  Position position;
  float distance_m = 0;
};

// The nearest place on each straight piece of an original within `radius_m`, nearest first. Leaves out those where a
// car would face away from the pin's heading. Unlike roads_near, it finds both sides of a hairpin.
std::vector<NearPosition> positions_near(const Map& map, const Pin& pin, float radius_m);

// The original segments, ascending, whose road touches a box. The box crosses the antimeridian if its west edge has
// the greater longitude.
std::vector<SegmentId> segments_in_box(const Map& map, Coordinate south_west, Coordinate north_east);

}  // namespace kestrel::map
