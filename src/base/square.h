#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>

#include "base/geo.h"

namespace kestrel {

// A square of a fixed grid over the Earth, 2.9 km from south to north. It means the same on every map. Keys are stored.
struct Square {
  static constexpr int kUnitBits = 18;
  static constexpr int kColumnBits = 14;
  static constexpr int32_t kMiddle = 1 << (kColumnBits - 1);
  static constexpr double kHeightM = 2'914;

  static constexpr Square at(Coordinate place) {
    return Square{(kMiddle << kColumnBits) + kMiddle}.moved(place.y >> kUnitBits, place.x >> kUnitBits);
  }

  constexpr Square moved(int rows, int columns) const { return {key + rows * (1 << kColumnBits) + columns}; }
  constexpr int32_t row() const { return static_cast<int32_t>(key >> kColumnBits) - kMiddle; }
  constexpr int32_t column() const { return static_cast<int32_t>(key % (1 << kColumnBits)) - kMiddle; }
  constexpr Coordinate centre() const {
    return {(2 * column() + 1) * (1 << (kUnitBits - 1)), (2 * row() + 1) * (1 << (kUnitBits - 1))};
  }
  // From its nearest point.
  double distance_m(Coordinate place) const {
    constexpr int32_t kHalf = 1 << (kUnitBits - 1);
    const Coordinate middle = centre();
    return kestrel::distance_m(place, {std::clamp(place.x, middle.x - kHalf, middle.x + kHalf),
                                       std::clamp(place.y, middle.y - kHalf, middle.y + kHalf)});
  }
  auto operator<=>(const Square&) const = default;

  uint32_t key = 0;
};

// What a region's owner knows of the probe feed in a square.
struct SquareFeed {
  // Usual volumes. A car sends about 15 fixes a minute.
  static constexpr float kOneCar = 10;
  static constexpr float kSeveralCars = 120;

  // A steep rise above the usual volume: to what, for how long, and how long ago it was last heard.
  struct Rise {
    float per_minute = 0;
    float lasted_s = 0;
    float ago_s = 0;
  };

  // A steep rise in its first minute that may yet be a burst or a sender.
  struct Held {
    float above_per_minute = 0;
    float fixes = 0;
    float cars = 0;
    float lasted_s = 0;
    float ago_s = 0;
  };

  // Why its usual volume may still be learned again.
  struct Doubt {
    // The most fixes under two minutes late that it has had in a minute, and the most that it has had twice.
    float timely_per_minute = 0;
    float steady_per_minute = 0;
    // For how much longer a sender's next batch is awaited.
    float awaited_s = 0;
    // How much of its first minute has passed, or 0 once all has.
    float first_s = 0;
    Held held;
  };

  Square square;
  // How far its time lies behind that of the region's newest square.
  int64_t lag_ms = 0;
  // The calendar that gave its time may have been set back since.
  bool undated = false;
  // Its usual volume in fixes, and the minutes that this was learned from.
  float usual_per_minute = 0;
  size_t minutes = 0;
  Rise rise;
  std::optional<Doubt> doubt;
};

}  // namespace kestrel
