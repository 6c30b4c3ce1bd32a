// The second step of snapping. Near a junction a GPS error decides which road is nearest, and the wrong one may be
// minutes away, so a pin there gets the junction itself.
#pragma once

#include "map/pin_scores.h"

namespace kestrel::map {

inline JunctionId nearer_end(const Map& map, Position position) {
  const Segment& segment = map.segment(position.segment);
  return position.offset <= Position::kEnd / 2 ? segment.tail : segment.head;
}

// Takes a pin that is placed on its best road, and changes nothing unless that place counts as a junction which is
// within the pin's radius. A car gets only the ways that it could take from its road.
void move_to_junction(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap);

// The originals that end at a junction.
std::vector<SegmentId> ways_into(const Map& map, JunctionId junction);

// Starts loading the segments that meet at the end of a piece which lies towards the nearer end of its road.
void prefetch_arms(const Map& map, const NearPiece& piece);

}  // namespace kestrel::map
