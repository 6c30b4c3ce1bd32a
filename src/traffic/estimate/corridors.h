#pragma once

#include <cstdint>
#include <vector>

#include "map/map.h"

namespace kestrel::traffic {

// Chains a region's segments into the roads that a driver would call one: a jam runs along these. Segments are counted
// from the region's first, and only originals are chained. A chain may be a ring.
class Corridors {
 public:
  static constexpr uint32_t kEnd = UINT32_MAX;
  enum Way : uint8_t { kAhead, kBehind };

  Corridors(const map::Map& map, RegionId region);

  uint32_t next(uint32_t index, Way way) const { return links_[index][way]; }

 private:
  std::vector<std::array<uint32_t, 2>> links_;
};

}  // namespace kestrel::traffic
