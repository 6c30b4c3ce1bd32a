#pragma once

#include <boost/container/small_vector.hpp>

#include "map/barriers.h"

namespace kestrel::map {

// The segments that a car may turn onto. It needs no speeds, as a region with a closure has barriers.
inline auto open_turns(const Map& map, const MapBarriers& barriers, SegmentId from) {
  boost::container::small_vector<SegmentId, 8> onto;
  barriers.for_each_turn(map, from, [&](const Turn& turn) {
    if (!barriers.any() || barriers.allows(map, {turn.to, from}, map.weight(turn.to, map.segment(turn.to).free_flow)))
      onto.push_back(turn.to);
  });
  return onto;
}

inline bool is_stuck(const Map& map, const MapBarriers& barriers, SegmentId id) {
  return barriers.way_out_cm(map, id).has_value();
}

// What a trip does at a place that it has come to.
enum class Visit : uint8_t { kEnds, kGoesOn };

// Whether no trip may visit an original. One that is stuck may still be reached by a zone's copy.
inline bool is_barred(const Map& map, const MapBarriers& barriers, SegmentId id, Visit visit) {
  return barriers.is_cut_off(map, id) || (visit == Visit::kGoesOn && is_stuck(map, barriers, id));
}

}  // namespace kestrel::map
