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

// What a region's owner says of the probe feed in a square.
struct SquareFeed {
  // A place that usually has so many has a feed of its own, whose silence is no chance.
  static constexpr uint32_t kSeveralDrivers = 8;
  // Usual drivers that were learned from fewer minutes may have been passers-by.
  static constexpr uint32_t kSettledMinutes = 5;
  // The lag of a square that has never had a time. It is the most that a seal holds.
  static constexpr int64_t kNeverMs = int64_t{UINT32_MAX} * 100;
  bool operator==(const SquareFeed&) const = default;

  Square square;
  // How far its time lies behind that of the region's newest square.
  int64_t lag_ms = 0;
  // Its age is unknown, as when the calendar that gave its time may have been set back since.
  bool undated = false;
  // Its usual drivers, and the minutes that they were learned from.
  uint32_t usual_drivers = 0;
  uint32_t minutes = 0;
  // It has a jam that is nearly too old for an unmarked answer, and its time is no later than that jam's newest fix.
  bool has_old_jam = false;
};

}  // namespace kestrel
