#pragma once

#include "map/path.h"

namespace kestrel::map {

// The driven part of one segment that has a toll.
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

// For a path that starts `start_cm` into its trip.
inline void append_toll_pieces(const Map& map, const Path& path, uint64_t start_cm, std::vector<TollPiece>& pieces) {
  if (!has_toll(map, path.segments)) return;
  for (size_t at = 0; at < path.segments.size(); ++at) {
    const uint32_t length_cm = path.length_cm(map, at);
    if (length_cm > 0 && map.segment(path.segments[at]).has_toll)
      pieces.push_back({path.segments[at], path.from(at), path.to(at), start_cm});
    start_cm += length_cm;
  }
}

}  // namespace kestrel::map
