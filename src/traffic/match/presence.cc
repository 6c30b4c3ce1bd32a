#include "traffic/match/presence.h"

#include <algorithm>
#include <utility>

#include "match/follower.h"

namespace kestrel::traffic {
namespace {

constexpr int64_t kTickMs = SquareCensus::kTickS * 1000;

}  // namespace

Presence::Presence(int64_t seen_unix_ms)
    : heard_(~Ticks{}), counted_(~Ticks{}), newest_(static_cast<int32_t>(seen_unix_ms / kTickMs)) {}

[[gnu::flatten]] UnderWay Presence::add(int64_t fix_unix_ms, int64_t received_unix_ms, int64_t leg_ms, bool drove_on) {
  silent_from_unix_ms_ = received_unix_ms + std::max<int64_t>(received_unix_ms - fix_unix_ms, 0);
  const int64_t tick = fix_unix_ms / kTickMs;
  if (tick > newest_) {
    heard_ <<= tick - newest_;
    counted_ <<= tick - newest_;
    newest_ = static_cast<int32_t>(tick);
  }
  // A fix that is too old to be kept would fill the same gap as each of its neighbours.
  const bool fills_gap = mark(heard_, tick) && drove_on && std::cmp_less(newest_ - tick, heard_.size());
  const int64_t earliest = std::min((fix_unix_ms - leg_ms) / kTickMs, fills_gap ? neighbour(tick, -1) : tick);
  const int64_t latest = fills_gap ? neighbour(tick, 1) : tick;
  int64_t from = tick;
  int64_t until = tick;
  while (from > earliest && mark(counted_, from)) --from;
  while (until < latest && mark(counted_, until + 1)) ++until;
  return {static_cast<int32_t>((until - from) * kTickMs), static_cast<int32_t>(until * kTickMs - fix_unix_ms)};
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
