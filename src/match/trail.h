// Places a driver by the last few fixes. The result depends on the map and the fixes alone. See journal/trails.md.
#pragma once

#include <span>
#include <vector>

#include "map/placing/snap.h"
#include "match/fix.h"
#include "match/vec.h"

namespace kestrel::match {

class TrailMemory;

// One place where a driver may be.
struct Whereabouts {
  map::Position position;
  // Negative log likelihood, relative to the likeliest.
  float cost = 0;
  // The segment's copy for the restriction via ways that the driver has entered, if any.
  SegmentId copy;
  // This is the direction of its road at that position.
  Vec direction;
};

// As by distance_m, which it needs only for a close call. It takes a limit of some kilometres at most.
bool is_within(Coordinate one, Coordinate other, double limit_m);

// No car gets further in the time that a trail counts for. Such a fix is wild, and the roads there are not read.
inline bool is_in_trail(Coordinate fix, Coordinate driver) {
  constexpr double kLongestTrailM = 6000;
  return is_within(fix, driver, kLongestTrailM);
}

// Takes fixes whose times rise, of which the last is the driver's now. Likeliest first, and empty if they tell no more
// than that one does alone.
std::vector<Whereabouts> follow_trail(const map::Map& map, std::span<const Fix> fixes);

// The pin of a driver who is at the first of some places. Snapping puts it exactly there, facing as the car does.
map::Pin pin_at(const map::Map& map, std::span<const Whereabouts> places, map::Pin pin);

// The same from the fixes themselves, by the pin's rule. A driver who has entered a restriction via ways gets its copy.
// An empty `memory` gets what the driver's next fix needs.
map::Pin pin_after(const map::Map& map, std::span<const Fix> fixes, map::Pin pin, TrailMemory* memory = nullptr);

// The same from one new fix and the memory of those before, which moves on to it. That takes one step of the filter.
// Whatever the memory says, the pin is never put on a road that is too far from the fix for a GPS error.
map::Pin pin_after(const map::Map& map, TrailMemory& memory, Fix fix, map::Pin pin);

}  // namespace kestrel::match
