// A segment's speed in one byte, and the weight that follows from it. Snapshots store speeds; searches use weights.
#pragma once

#include <algorithm>
#include <cstdint>

namespace kestrel::map {

// 0 is closed; 1 to 120 count half km/h up to 60; 121 to 255 count whole km/h up to 195.
struct Speed {
  static constexpr Speed closed() { return {0}; }
  // The nearest open speed.
  static constexpr Speed from_kmh(double kmh) {
    return {static_cast<uint8_t>(std::clamp((kmh <= 60 ? kmh * 2 : kmh + 60) + 0.5, 1.0, 255.0))};
  }

  constexpr bool is_closed() const { return code == 0; }
  constexpr uint32_t half_kmh() const { return code <= 120 ? code : (code - 60) * 2; }
  constexpr double kmh() const { return half_kmh() / 2.0; }
  bool operator==(const Speed&) const = default;

  uint8_t code = 0;
};

// The mean time that a car stands at the head of a segment, as at a red light. It adds to every turn out of the
// segment, so a trip that ends on the segment does not pay it.
struct Wait {
  static constexpr uint8_t kMaxSeconds = 127;
  static constexpr Wait from_seconds(double seconds) {
    return {static_cast<uint8_t>(std::clamp<double>(seconds + 0.5, 0, kMaxSeconds))};
  }
  bool operator==(const Wait&) const = default;

  uint8_t seconds = 0;
};

// The time from a segment's tail to where a car turns off it, at least 1 ms, and whether it is closed. A closed segment
// keeps a finite time, so that a driver on it may leave.
struct Weight {
  static constexpr uint32_t kMaxMs = (1U << 30) - 1;
  static constexpr uint32_t kClosedBit = 1U << 31;
  // With this bit the time has only kWaitShift bits, and those above it are the seconds of the wait that it includes.
  static constexpr uint32_t kWaitBit = 1U << 30;
  static constexpr int kWaitShift = 23;
  static constexpr uint32_t kMaxMsWithWait = (1U << kWaitShift) - 1;

  constexpr uint32_t ms() const { return bits & ((bits & kWaitBit) != 0 ? kMaxMsWithWait : kMaxMs); }
  constexpr uint32_t wait_ms() const { return (bits & kWaitBit) != 0 ? ((bits & kMaxMs) >> kWaitShift) * 1000 : 0; }
  constexpr uint32_t driving_ms() const { return ms() - wait_ms(); }
  constexpr bool closed() const { return (bits & kClosedBit) != 0; }
  // The time from the segment's start to `offset`, which runs from 0 to 65535.
  constexpr uint32_t part_ms(uint16_t offset) const {
    return static_cast<uint32_t>(uint64_t{driving_ms()} * offset / 65535);
  }
  // For a weight that has no wait yet. A segment that is closed, or takes over two hours, gets none.
  constexpr Weight with(Wait wait) const {
    const uint32_t seconds = std::min(wait.seconds, Wait::kMaxSeconds);
    if (seconds == 0 || bits > kMaxMsWithWait - seconds * 1000) return *this;
    return {kWaitBit | seconds << kWaitShift | (bits + seconds * 1000)};
  }

  uint32_t bits = 1;
};

// A closed segment is left at its free-flow speed.
constexpr Weight weight_of(uint32_t length_cm, Speed free_flow, Speed now) {
  const uint32_t half_kmh = (now.is_closed() ? free_flow : now).half_kmh();
  const uint64_t ms = (uint64_t{length_cm} * 72 + half_kmh / 2) / half_kmh;
  return {static_cast<uint32_t>(std::clamp<uint64_t>(ms, 1, Weight::kMaxMs)) |
          (now.is_closed() ? Weight::kClosedBit : 0)};
}

}  // namespace kestrel::map
