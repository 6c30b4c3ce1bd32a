#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "map/spare_turns.h"

namespace kestrel::map {

// Segments in driving order, from an offset on the first to an offset on the last. Borrows them.
struct Path {
  // The offsets between which the segment at index `at` is driven.
  uint16_t from(size_t at) const { return at == 0 ? start_offset : 0; }
  uint16_t to(size_t at) const { return at + 1 == segments.size() ? end_offset : Position::kEnd; }

  // With the wait at the segment's head, unless the path ends on it.
  uint32_t driving_ms(size_t at, Weight weight) const {
    return (at + 1 == segments.size() ? weight.part_ms(end_offset) : weight.ms()) - weight.part_ms(from(at));
  }
  uint32_t length_cm(const Map& map, size_t at) const {
    return part_cm(map.segment(segments[at]), to(at)) - part_cm(map.segment(segments[at]), from(at));
  }
  uint64_t length_cm(const Map& map) const {
    uint64_t sum = 0;
    for (size_t at = 0; at < segments.size(); ++at) sum += length_cm(map, at);
    return sum;
  }
  // The cost of the turn after a segment: 0 after the last, and nothing if there is no such turn, not even a spare.
  std::optional<uint32_t> turn_ms(const Map& map, size_t at) const {
    if (at + 1 == segments.size()) return 0;
    return turn_cost_ms(map, segments[at], segments[at + 1]);
  }

  std::span<const SegmentId> segments;
  uint16_t start_offset = 0;
  uint16_t end_offset = 0;
};

}  // namespace kestrel::map
