#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

#include "base/timers.h"

namespace kestrel::traffic {

// Releases up to 0.8.0 stored a place's usual fixes a minute, which do not tell its drivers. So such a place is held to
// that measure until it has had a quarter of them for some minutes. Times are Unix seconds.
struct UsualFixes {
  // They counted a fix in the outer ring of nearby squares as this many times less.
  static constexpr int64_t kFainter = 16;
  // Older fixes could not make it fresh.
  static constexpr int64_t kTimelyMs = to_ms(timers::kOldestUnmarked);
  // A whole minute of the calendar passes in this time, with one to spare for the restart.
  static constexpr int64_t kTrustedForS = 3 * 60;
  // After a minute with enough, the next one has this long.
  static constexpr int64_t kRenewedForS = 75;
  // So long a feed's drivers have been learned.
  static constexpr int64_t kMetForS = 3 * 60;
  // As with drivers, a fall is accepted on its fifth day.
  static constexpr int64_t kKeptForS = 4 * 24 * 3600;
  auto operator<=>(const UsualFixes&) const = default;

  bool are_awaited() const { return per_minute != 0; }
  // Its drivers may then be a feed's remains, which neither date it nor become usual.
  bool are_missed(int64_t now) const { return are_awaited() && now > trusted_until; }
  void note(int64_t fixes_in_minute, int64_t now) {
    const bool are_met = 4 * fixes_in_minute >= per_minute;
    if (are_met) {
      if (met_since == 0 || are_missed(now)) met_since = now;
      trusted_until = std::max(trusted_until, now + kRenewedForS);
    }
    if ((are_met && now >= met_since + kMetForS) || now > sealed + kKeptForS) *this = {};
  }

  int64_t per_minute = 0;
  int64_t sealed = 0;
  // It is 0 if the place was starved when it was sealed.
  int64_t trusted_until = 0;
  int64_t met_since = 0;
};

}  // namespace kestrel::traffic
