#pragma once

#include <atomic>
#include <utility>

#include "net/loop.h"
#include "net/overload/restraints.h"
#include "net/overload/rounds.h"

namespace kestrel::net {

// Paces a loop's new connections by its rounds. Those for which it has no room wait in the Lobby.
class Door {
 public:
  // These three are for the accepting thread, and the others for the loop's.
  bool has_room(Instant now) const {
    return count_ < (is_behind_ ? kMostWhenBehind : kMostInARound) && now >= full_until_.load();
  }
  bool has_room_for_matching(Instant now) const { return now >= full_for_matching_until_.load(); }
  void expect() { ++count_; }

  // A timer's event queues behind those of all sockets that are ready, so its lateness is the length of a round.
  void pass(Loop& loop, const Rounds& rounds) {
    if (passed_++ > 0) return;
    const Instant due = loop.now() + (rounds.is_long() ? kSlowRound : 1ms);
    loop.at(due, [this, &loop, &rounds, due] {
      is_behind_ = loop.now() - due > kSlowRound || rounds.is_long();
      count_ -= std::exchange(passed_, 0);
    });
  }

  void note_full(Crowding crowding, Instant now) {
    full_until_ = now + kFullnessLasts;
    if (crowding == Crowding::kOfAllQueries) full_for_matching_until_ = now + kFullnessLasts;
  }

 private:
  static constexpr size_t kMostInARound = 128;
  static constexpr size_t kMostWhenBehind = 8;
  static constexpr Duration kSlowRound = 25ms;
  // Longer than a full loop goes without reading a call.
  static constexpr Duration kFullnessLasts = 25ms;

  std::atomic<size_t> count_{0};
  std::atomic<bool> is_behind_{false};
  std::atomic<Instant> full_until_{Instant::min()};
  std::atomic<Instant> full_for_matching_until_{Instant::min()};
  size_t passed_ = 0;
};

}  // namespace kestrel::net
