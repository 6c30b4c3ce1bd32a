// A few hundred metres of one road in one direction: the site of a jam, a queue or a control.
#pragma once

#include <optional>
#include <vector>

#include "tools/sim/places.h"

namespace kestrel::sim {

struct Stretch {
  // Just inside its two ends, clear of the junctions there.
  map::Position start() const { return {segments.front(), map::Position::kEnd / 4}; }
  map::Position end() const { return {segments.back(), map::Position::kEnd / 4 * 3}; }

  // From start() to end() by way of places in between, so that a route through them cannot go round the stretch.
  std::vector<map::Position> waypoints(const map::Map& map) const;

  // In driving order, joined by allowed turns.
  std::vector<SegmentId> segments;
  double length_m = 0;
};

// Secondary or better, and no ramp.
bool is_main_road(const map::Segment& segment);

// Goes as straight as it can from `first`, on main roads only if it starts on one. Nothing if the road ends too soon.
std::optional<Stretch> stretch_from(const map::Map& map, SegmentId first, double length_m);

// A stretch of main road that starts as near to `place` as a few thousand random tries find, within 3 km.
std::optional<Stretch> main_road_near(const Places& places, Coordinate place, double length_m, Random& random);

// The cosine of the angle between the chords of two segments that meet: 1 is straight on, and -1 is back.
double straightness(const map::Map& map, const map::Segment& from, const map::Segment& to);

}  // namespace kestrel::sim
