// What a region's next owner needs to go on judging a driver as the last one did. None of it is a place, so it needs no
// change when the map does. A seal stores the first two structs member by member, in this order, so add no member
// without a new column in ingest/owner/evidence.proto.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>

namespace kestrel::traffic {

// How far a driver's device can be believed, and whether its car was driving.
struct DeviceSummary {
  enum Flag : uint8_t {
    kIsSlowed = 1,
    kHasDrivenUp = 2,
    kIsHeardStanding = 4,
    kHaltedOnTheSpot = 8,
    // The car will have passed through its segment when it leaves it, and surely so if it was seen to enter.
    kIsPassing = 16,
    kSawEntry = 32
  };
  bool operator==(const DeviceSummary&) const = default;
  // Releases up to 0.10.0 stored nothing of this.
  bool is_known() const { return error_eighths != 0; }
  bool has(Flag flag) const { return (flags & flag) != 0; }

  // How many times as much its fixes err as they claim to.
  int16_t error_eighths = 0;
  // These three are as in a match::Trust.
  int16_t speed_doubt = 0;
  int16_t heading_doubt = 0;
  int16_t old_for_s = 0;
  int16_t flags = 0;
  // With kIsPassing, how long the car has been on its segment.
  int16_t entered_s = 0;
  // As best known, from its fixes' own speeds or else from their places.
  int16_t speed_m_s = 0;
};

// The sums of the HoldMeter and the LossMeter of a car that is slow, or has lately lost time. Those classes explain
// them.
struct SlowingSummary {
  enum Flag : uint8_t { kIsOn = 1, kIsReported = 2, kRanLight = 4, kIsCrawling = 8, kIsSettled = 16 };
  bool operator==(const SlowingSummary&) const = default;
  bool has(Flag flag) const { return (flags & flag) != 0; }

  int16_t flags = 0;
  int16_t lasted_s = 0;
  int16_t gained_m = 0;
  int16_t east_m = 0;
  int16_t north_m = 0;
  int16_t unreported_s = 0;
  int16_t unreported_m = 0;
  int16_t unplaced_m = 0;
  int16_t creep_quarters = 0;
  int16_t sample_quarters = 0;
  int16_t slow_s = 0;
  int16_t slow_m = 0;
  int16_t rolled_s = 0;
  int16_t run_s = 0;
  int16_t run_m = 0;
  std::array<int16_t, 5> lost_s{};
  int16_t into_m = 0;
  // As its latest fix gave it, in tenths of a metre a second. It is negative if unknown.
  int16_t speed_tenths = 0;
};

// When the first fix of each of the driver's last eight minutes was taken, and how long its phone had been silent
// before that. Both are in tenths of a second, and the latest minute is first. See FixMarks.
struct RhythmSummary {
  static constexpr size_t kMinutes = 8;
  bool operator==(const RhythmSummary&) const = default;

  std::array<uint8_t, kMinutes> offsets{};
  // It is 0 where nothing is known.
  std::array<uint8_t, kMinutes> silences{};
};

struct TrackSummary {
  bool operator==(const TrackSummary&) const = default;

  DeviceSummary device;
  // It is blank unless the device has kIsSlowed.
  SlowingSummary slowing;
  RhythmSummary rhythm;
};

// The nearest value that a summary can hold.
inline int16_t summarized(float value) {
  return static_cast<int16_t>(std::lrint(std::clamp<float>(value, INT16_MIN, INT16_MAX)));
}

}  // namespace kestrel::traffic
