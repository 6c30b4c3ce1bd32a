// A few hundred metres of one road in one direction: the site of a jam, a queue or a control.
#pragma once

#include <optional>
#include <vector>

#include "tools/sim/places.h"

namespace kestrel::sim {

struct Stretch {
  map::Position start() const { return {segments.front(), start_offset}; }
  map::Position end() const { return {segments.back(), end_offset}; }

  // From start() to end() by way of places in between, so that a route through them cannot go round the stretch.
  std::vector<map::Position> waypoints(const map::Map& map) const;

  // In driving order, joined by allowed turns.
  std::vector<SegmentId> segments;
  // Of the whole segments.
  double length_m = 0;
  // By default just inside its two ends, clear of the junctions there.
  uint16_t start_offset = map::Position::kEnd / 4;
  uint16_t end_offset = map::Position::kEnd / 4 * 3;
};

// Secondary or better, and no ramp.
bool is_main_road(const map::Segment& segment);

// The straightest way on, which from a main road is a main road. Not valid if there is none.
SegmentId straight_on(const map::Map& map, SegmentId from);

// Goes straight on from `first`. Nothing if the road ends too soon.
std::optional<Stretch> stretch_from(const map::Map& map, SegmentId first, double length_m);

// A stretch of main road that starts as near to `place` as a few thousand random tries find, within 3 km.
std::optional<Stretch> main_road_near(const Places& places, Coordinate place, double length_m, Random& random);

// A stretch with its middle at `place`, along the nearest road within 1 km. With a heading it is the road and direction
// that a driver there would be placed on. It is shorter than `length_m` where the road ends or meets a roundabout.
std::optional<Stretch> stretch_around(const map::Map& map, Coordinate place, std::optional<float> heading,
                                      double length_m);

// The cosine of the angle between the chords of two segments that meet: 1 is straight on, and -1 is back.
double straightness(const map::Map& map, const map::Segment& from, const map::Segment& to);

}  // namespace kestrel::sim
