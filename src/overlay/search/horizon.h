#pragma once

#include <algorithm>
#include <cmath>
#include <span>

#include "overlay/search/climb.h"

namespace kestrel::overlay {

// Guesses the longest time in a call from how far apart its ends are, so that the search can skip what lies beyond.
// A guess that proves short costs a second search, never a wrong answer. Learns the pace of traffic from past calls.
class Horizon {
 public:
  // It allows for a way that is so much longer than the straight line.
  explicit Horizon(double detour_m = 2000) : detour_m_(detour_m) {}

  // kNoLimit unless every end that is on the map has a place.
  uint32_t guess(const End& one, std::span<const End> others) const {
    if (!one.place) return kNoLimit;
    const Plane plane{*one.place};
    double farthest_m2 = 0;
    for (const End& other : others) {
      if (!other.place && other.label == nullptr && other.positions.empty()) continue;
      if (!other.place) return kNoLimit;
      const Metres away = plane.to_metres(*other.place);
      farthest_m2 = std::max(farthest_m2, away.east * away.east + away.north * away.north);
    }
    return static_cast<uint32_t>(std::min<double>((std::sqrt(farthest_m2) + detour_m_) * ms_per_m_, kNoLimit));
  }

  // Settles where one guess in ten is short.
  void learn(bool was_short) { ms_per_m_ = std::clamp(ms_per_m_ * (was_short ? 1.018 : 0.998), 10.0, 2000.0); }

 private:
  double detour_m_;
  double ms_per_m_ = 200;
};

}  // namespace kestrel::overlay
