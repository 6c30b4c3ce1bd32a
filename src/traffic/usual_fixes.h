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
  // Whether the fixes that were taken in that minute of the calendar can tell anything new.
  bool awaits(int64_t minute, int64_t now) const {
    return are_awaited() && (minute * 60 > last_met || minute == now / 60);
  }
  // Takes such minutes in order.
  void note(int64_t minute, int64_t fixes, int64_t now) {
    if (4 * fixes < per_minute) return;
    if (minute > last_met / 60 + 1) met_since = now;
    last_met = minute * 60;
    trusted_until = std::max(trusted_until, now + kRenewedForS);
    if (now >= met_since + kMetForS) *this = {};
  }
  void skip_time(int64_t step_s) {
    for (int64_t* time : {&sealed, &trusted_until, &met_since, &last_met}) *time += *time != 0 ? step_s : 0;
  }

  int64_t per_minute = 0;
  int64_t sealed = 0;
  // It is 0 if the place was starved when it was sealed.
  int64_t trusted_until = 0;
  // When the first of the latest unbroken run of minutes with enough was counted.
  int64_t met_since = 0;
  // The start of the last, or 0. While fixes are missed, that is the place's time.
  int64_t last_met = 0;
};

}  // namespace kestrel::traffic
