#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "map/map.h"

namespace kestrel::traffic {

// Chains a region's segments into the roads that a driver would call one: a jam runs along these. Segments are counted
// from the region's first, and only originals are chained. A ring is cut somewhere.
class Corridors {
 public:
  static constexpr uint32_t kEnd = UINT32_MAX;
  enum Way : uint8_t { kAhead, kBehind };

  Corridors(const map::Map& map, RegionId region);

  // Why a car would halt on a segment if there were no jam.
  enum Halts : uint8_t { kNever, kAtKerb, kForLights };

  struct Link {
    float end_m() const { return start_m + length_m; }

    std::array<uint32_t, 2> next{kEnd, kEnd};
    // The corridor's first segment, and the distance from its start.
    uint32_t corridor = kEnd;
    float start_m = 0;
    float length_m = 0;
    Halts halts = kAtKerb;
  };
  const Link& operator[](uint32_t index) const { return links_[index]; }

 private:
  void measure(uint32_t first);
  void note_lights(uint32_t at);

  std::vector<Link> links_;
};

}  // namespace kestrel::traffic
