#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>

#include "traffic/fix.h"
#include "traffic/track_summary.h"

namespace kestrel::traffic {

// Which times a track has covered, by its driver's own clock.
struct FixTimes {
  // One leg tells too little of a longer gap to make the fixes in it needless, should they come late.
  static constexpr int64_t kGapMs = 20'000;
  // A clock that is less far ahead has no lead.
  static constexpr int kOnTimeS = 15;
  bool operator==(const FixTimes&) const = default;

  void note(int64_t unix_ms) {
    if (unix_ms - seen_unix_ms > kGapMs) {
      gap_from_unix_ms = seen_unix_ms;
      gap_until_unix_ms = unix_ms;
    }
    if (unix_ms > seen_unix_ms) seen_unix_ms = unix_ms;
  }
  // A fix that comes before its time shows a fast clock, and only one that is on time shows that it was put right.
  // It takes the newest fix of an upload, as an older one may seem on time.
  void note_lateness(float late_s) {
    const auto early_s = static_cast<int64_t>(-late_s);
    const bool is_right = std::abs(late_s) < kOnTimeS && (lead_s == 0 || lead_s - early_s >= kOnTimeS);
    lead_s = is_right ? 0 : std::max<int64_t>(lead_s, early_s);
  }
  float age_s(int64_t fix_unix_ms, int64_t now_unix_ms) const {
    return static_cast<float>(std::max<int64_t>(now_unix_ms - fix_unix_ms + int64_t{1000} * lead_s, 0)) * 1e-3F;
  }

  // This is the time of the latest fix, whether or not it was matched.
  int64_t seen_unix_ms = 0;
  // The latest long time without a fix, which may be all time before the first.
  int64_t gap_from_unix_ms = 0;
  int64_t gap_until_unix_ms : 48 = 0;
  // The clock is this far ahead, so each fix is that much older than it says. It is negative only for a clock that was
  // seen to be put back, as a slow one cannot otherwise be told from a late feed.
  int64_t lead_s : 16 = 0;
};

// A time in which a driver was not heard, as a FixLedger knows it.
struct GapSummary {
  static constexpr int64_t kTenthMs = 100;
  static constexpr uint16_t kAllTime = UINT16_MAX;
  bool operator==(const GapSummary&) const = default;

  // Both take the time of the driver's latest fix. Rounding never widens a gap.
  static GapSummary of(int64_t from_unix_ms, int64_t until_unix_ms, int64_t seen_unix_ms) {
    const int64_t ended_ds = (std::max<int64_t>(seen_unix_ms - until_unix_ms, 0) + kTenthMs - 1) / kTenthMs;
    const int64_t lasted_ds = std::min<int64_t>((seen_unix_ms - from_unix_ms) / kTenthMs - ended_ds, kAllTime);
    if (ended_ds * kTenthMs > kHourMs || lasted_ds <= 0) return {};
    return {static_cast<uint16_t>(ended_ds), static_cast<uint16_t>(lasted_ds)};
  }
  std::pair<int64_t, int64_t> times(int64_t seen_unix_ms) const {
    const int64_t until_unix_ms = seen_unix_ms - ended_ds * kTenthMs;
    return {lasted_ds == kAllTime ? 0 : until_unix_ms - lasted_ds * kTenthMs, until_unix_ms};
  }

  // In tenths of a second, how long before that fix it ended, and its length. One with no length is blank.
  uint16_t ended_ds = 0;
  uint16_t lasted_ds = 0;

 private:
  static constexpr int64_t kHourMs = 3'600'000;
};
using GapSummaries = std::array<GapSummary, 4>;

inline GapSummaries latest_gap_of(const FixTimes& times) {
  return {GapSummary::of(times.gap_from_unix_ms, times.gap_until_unix_ms, times.seen_unix_ms)};
}

// What outlasts a driver's track, also in a seal. So it must not tell where the driver was.
struct KnownDriver {
  // The time between two sweeps of silent tracks.
  static constexpr int64_t kSweepMs = 120'000;
  // A driver is remembered until a repeat of its last fix would be too old to raise a jam, by its own clock.
  static constexpr int64_t kRememberedMs = 600'000;
  // The age of one who was inherited from another map, and is most likely in another region. Unless it is heard here,
  // it is in no seal and is forgotten at the next sweep.
  static constexpr uint8_t kStranger = 128;
  static constexpr uint8_t kCompassPoints = 8;
  bool operator==(const KnownDriver&) const = default;

  DriverHash driver = 0;
  FixTimes times;
  // For how many sweeps of silent tracks it has had no track.
  uint8_t age = 0;
  // False for a car that has been slow ever since it was first heard.
  bool has_driven = false;
  // Whether it stood when it was last heard.
  bool stood = false;
  // The point of the compass that it faced then, from 1 for north-east to 8 for north, or 0 if that is unknown. It is
  // soon forgotten unless the car was slow.
  uint8_t facing = 0;
  // It is filled in only for a seal, and only if the driver has a track.
  TrackSummary track;
  // Late fixes are new in these gaps.
  GapSummaries gaps{};
};

// A named gateway that has lost its phones, as in Senders.
struct FrozenSender {
  bool operator==(const FrozenSender&) const = default;

  SenderTag sender = 0;
  // When one of its places last changed.
  Stamp moved;
};

}  // namespace kestrel::traffic
