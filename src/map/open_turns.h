#pragma once

#include "map/barriers.h"

namespace kestrel::map {

// Whether one of the map's turns may be made. It needs no speeds, as a region with a closure has barriers.
inline bool is_allowed(const Map& map, const MapBarriers& barriers, TurnKey turn) {
  return !barriers.any() || barriers.allows(map, turn, map.weight(turn.to, map.segment(turn.to).free_flow));
}

inline bool is_stuck(const Map& map, const MapBarriers& barriers, SegmentId id) {
  return barriers.way_out_cm(map, id).has_value();
}

}  // namespace kestrel::map
