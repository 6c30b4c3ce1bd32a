// The second step of snapping. Near a junction a GPS error decides which road is nearest, and the wrong one may be
// minutes away, so a pin there gets the junction itself.
#pragma once

#include "map/loads.h"
#include "map/placing/pin_scores.h"

namespace kestrel::map {

inline JunctionId nearer_end(const Map& map, Position position) {
  const Segment& segment = map.segment(position.segment);
  return position.offset <= Position::kEnd / 2 ? segment.tail : segment.head;
}

inline bool is_near_junction(const Map& map, const Pin& pin, Position at) {
  const auto to_end = static_cast<uint16_t>(std::min<int>(at.offset, Position::kEnd - at.offset));
  return part_cm(map.segment(at.segment), to_end) < 100 * pin.rule->junction_m;
}

// These make Snap::asked_about from a junction's ways out. One that is not valid widens nothing.
constexpr IdRange<SegmentId> kNoWaysOut{SegmentId{}, SegmentId{0}};
inline void widen(IdRange<SegmentId>& span, SegmentId id) {
  span = {SegmentId{std::min(span.first.value, id.value)}, SegmentId{std::max(span.last.value, id.value + 1)}};
}
inline IdRange<SegmentId> with_last_copies(const Map& map, IdRange<SegmentId> span) {
  if (!span.first.valid()) return {};
  while (map.segments().contains(span.last) && map.segment(span.last).has(Segment::kCopy)) span.last = span.last.next();
  return span;
}

// Takes a pin that is placed on its best road, and changes nothing unless that place counts as a junction which is
// within the pin's radius. A car gets only the ways that it could take from its road.
void move_to_junction(const Map& map, const Pin& pin, const PinScores& scores, Snap& snap);

// The originals that end at a junction.
std::vector<SegmentId> ways_into(const Map& map, JunctionId junction);

// Starts the loads that move_to_junction will need, in two steps of which the second waits for the first.
class JunctionLoads {
 public:
  // Takes the piece that a pin is placed on.
  void load_segments(const Map& map, const NearPiece& best, Loads& loads);
  void load_turns(const Map& map, Loads& loads) const;

 private:
  void for_each_segment(const auto& visit) const;

  TilePieces pieces_{nullptr, 0};
  // A bit for each piece that meets the best one towards the nearer end of its road.
  uint64_t arms_ = 0;
};

}  // namespace kestrel::map
