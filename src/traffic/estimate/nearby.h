#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/geo.h"

namespace kestrel::traffic {

// Finds the things that lie near a place.
template <typename Thing>
class Nearby {
 public:
  static constexpr float kWithinM = 100;

  Nearby() = default;
  explicit Nearby(std::vector<std::pair<Coordinate, Thing>> all) : all_(std::move(all)) {
    std::ranges::sort(all_, {}, [](const auto& one) { return std::pair{key_of(one), one.first.y}; });
  }

  bool empty() const { return all_.empty(); }

  // Calls visit(thing, metres) for each within kWithinM.
  void for_each(Coordinate place, auto visit) const {
    if (all_.empty()) return;
    const Plane plane{place};
    const Coordinate low = plane.to_coordinate({-kWithinM, -kWithinM});
    const Coordinate high = plane.to_coordinate({kWithinM, kWithinM});
    for (int32_t row = low.y >> kRowBits; row <= high.y >> kRowBits; ++row) {
      auto one = std::ranges::lower_bound(all_, std::pair{row, low.x}, {}, key_of);
      for (; one != all_.end() && key_of(*one) <= std::pair{row, high.x}; ++one) {
        const auto apart_m = static_cast<float>(distance_m(place, one->first));
        if (apart_m < kWithinM) visit(one->second, apart_m);
      }
    }
  }

 private:
  // A row is 182 m high.
  static constexpr int kRowBits = 14;
  static std::pair<int32_t, int32_t> key_of(const std::pair<Coordinate, Thing>& one) {
    return {one.first.y >> kRowBits, one.first.x};
  }

  std::vector<std::pair<Coordinate, Thing>> all_;
};

}  // namespace kestrel::traffic
