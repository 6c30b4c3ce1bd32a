#include "traffic/arrivals.h"

#include <algorithm>
#include <utility>

#include "base/timers.h"

namespace kestrel::traffic {

void Arrivals::note_quorum(int64_t now) {
  if (first_quorum == 0) first_quorum = now;
}

void Arrivals::note_history(int64_t first_minute, std::span<const MinuteDrivers> minutes, int64_t now) {
  int64_t added_s = 0;
  for (int64_t minute = first_minute; const MinuteDrivers drivers : minutes) {
    if (drivers.is_history() && minute > newest_minute) {
      newest_minute = minute;
      added_s += 60;
    }
    ++minute;
  }
  if (added_s == 0) return;
  const int64_t pause_s = now - std::exchange(history_grew, now);
  if (pause_s > UsualDrivers::kLongestPauseInHistory * 60) {
    history_began = now;
    history_came_s = 0;
  } else {
    history_came_s += std::clamp<int64_t>(pause_s, 0, added_s);
  }
}

// History grows by whole minutes, and a seal takes a while to come into service.
bool Arrivals::history_keeps_coming() const { return history_came_s * 1s > timers::kOldestUnmarked - 2min; }

}  // namespace kestrel::traffic
