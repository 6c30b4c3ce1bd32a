#include "traffic/match/presence.h"

#include <algorithm>

#include "base/timers.h"
#include "match/follower.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kTickMs = SquareCensus::kTickS * 1000;
// What has been coming for less may be one upload of history.
constexpr int64_t kShortestFeedMs = 60'000;
// A tick to which a fix is moved must make no place fresh.
constexpr int64_t kLeastLateMovedMs = to_ms(timers::kOldestUnmarked + 1min);

}  // namespace

Presence::Presence(int64_t seen_unix_ms, int64_t received_unix_ms)
    : heard_(~Ticks{}),
      counted_(~Ticks{}),
      newest_(static_cast<int32_t>(seen_unix_ms / kTickMs)),
      met_unix_ms_(seen_unix_ms == 0 ? received_unix_ms : 0) {
  static_assert(Ticks{}.size() * SquareCensus::kTickS > SquareCensus::kLatestS);
}

UnderWay Presence::add(int64_t fix_unix_ms, int64_t received_unix_ms, int64_t leg_ms, bool drove_on) {
  silent_from_unix_ms_ = received_unix_ms + std::max<int64_t>(received_unix_ms - fix_unix_ms, 0);
  if (received_unix_ms - fix_unix_ms > to_ms(timers::kOldestUnmarked)) met_unix_ms_ = received_unix_ms;
  const int64_t unix_ms = counted_at(fix_unix_ms, received_unix_ms);
  // All of a very late batch can fall on one tick, so it reaches back as far as any leg.
  if (unix_ms != fix_unix_ms && leg_ms != 0) leg_ms = match::kLongestMoveMs;
  const int64_t tick = unix_ms / kTickMs;
  if (tick > newest_) {
    heard_ <<= tick - newest_;
    counted_ <<= tick - newest_;
    newest_ = static_cast<int32_t>(tick);
  }
  const bool fills_gap = mark(heard_, tick) && drove_on;
  const int64_t earliest = std::min((unix_ms - leg_ms) / kTickMs, fills_gap ? neighbour(tick, -1) : tick);
  const int64_t latest = fills_gap ? neighbour(tick, 1) : tick;
  int64_t from = tick;
  int64_t until = tick;
  while (from > earliest && mark(counted_, from)) --from;
  while (until < latest && mark(counted_, until + 1)) ++until;
  const int64_t known_ms = std::clamp<int64_t>(received_unix_ms - met_unix_ms_, 0, kShortestFeedMs);
  return {(until - from) * kTickMs, until * kTickMs - fix_unix_ms, known_ms < kShortestFeedMs,
          static_cast<uint8_t>((known_ms + 999) / 1000)};
}

int64_t Presence::counted_at(int64_t fix_unix_ms, int64_t received_unix_ms) {
  const int64_t earliest_ms = received_unix_ms - SquareCensus::kLatestS * 1000;
  const bool ends_pause = newest_ != 0 && earliest_ms - newest_ * kTickMs > match::kLongestMoveMs;
  if (ends_pause) moved_s_ = static_cast<int32_t>(std::max<int64_t>(earliest_ms - fix_unix_ms, 0) / 1000);
  const int64_t moved_ms = std::min(fix_unix_ms + int64_t{1000} * moved_s_, received_unix_ms - kLeastLateMovedMs);
  return std::max({fix_unix_ms, earliest_ms, moved_ms});
}

bool Presence::mark(Ticks& ticks, int64_t tick) const {
  const auto at = static_cast<size_t>(newest_ - tick);
  if (at >= ticks.size()) return true;
  const bool is_new = !ticks[at];
  ticks[at] = true;
  return is_new;
}

int64_t Presence::neighbour(int64_t tick, int direction) const {
  for (int64_t steps = 1; steps * kTickMs <= match::kLongestMoveMs; ++steps) {
    const int64_t other = tick + steps * direction;
    if (const auto at = static_cast<size_t>(newest_ - other); at < heard_.size() && heard_[at]) return other;
  }
  return tick;
}

}  // namespace kestrel::traffic
