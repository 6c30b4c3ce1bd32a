#pragma once

#include "map/path.h"

namespace kestrel::map {

// An unbroken stretch of toll road, from the start of a trip.
struct TollRun {
  uint64_t end_cm() const { return start_cm + length_cm; }

  uint64_t start_cm = 0;
  uint64_t length_cm = 0;
};

// Whether a drive between two offsets of a segment has a toll.
inline bool has_toll(const Map& map, SegmentId id, uint16_t from, uint16_t to) {
  if (!map.segment(id).has_toll) return false;
  const auto booths = std::ranges::equal_range(map.arrays().booths, map.original_of(id), {}, &Booth::segment);
  return booths.empty() ||
         std::ranges::any_of(booths, [&](const Booth& booth) { return from < booth.offset && booth.offset <= to; });
}

// Measures a trip part by part.
struct TollMeter {
  void add_toll(uint64_t start_cm, uint64_t length_cm) {
    if (runs.empty() || runs.back().end_cm() != start_cm) runs.push_back({start_cm});
    runs.back().length_cm += length_cm;
  }
  // Both return the length that has a toll.
  uint64_t drive(uint32_t length_cm, bool has_toll) {
    driven_cm += length_cm;
    if (!has_toll || length_cm == 0) return 0;
    add_toll(driven_cm - length_cm, length_cm);
    return length_cm;
  }
  uint64_t drive(const Map& map, std::span<const SegmentId> segments) {
    uint64_t toll_cm = 0;
    for (const SegmentId id : segments) toll_cm += drive(map.segment(id).length_cm, map.segment(id).has_toll);
    return toll_cm;
  }

  uint64_t driven_cm = 0;
  std::vector<TollRun> runs;
};

// The driven part of one segment that has a toll. The part may be free, if it passes no booth.
struct TollPiece {
  Path path() const { return {{&segment, 1}, from, to}; }

  SegmentId segment;
  uint16_t from = 0;
  uint16_t to = 0;
  // From the start of the trip.
  uint64_t start_cm = 0;
};

inline bool has_toll(const Map& map, std::span<const SegmentId> segments) {
  return std::ranges::any_of(segments, [&](SegmentId id) { return map.segment(id).has_toll; });
}

}  // namespace kestrel::map
