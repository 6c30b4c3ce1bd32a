#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.h"

namespace kestrel::client {

// What a node's latest replies say about sending it more.
//
// A node that is starting or down fails a call at once, so retries alone would multiply the load just when the cluster
// can least take it. One that keeps failing therefore gets only an occasional trial, until it answers one.
class Health {
 public:
  static constexpr uint32_t kFailuresBeforeRest = 8;
  static constexpr Duration kBetweenTrials = 10ms;

  enum class Outcome { kAnswered, kSaidUnavailable, kUnreachable, kTimedOut };

  void note_sent(Instant now) {
    last_sent_ = now;
    unanswered_since_ = std::min(unanswered_since_, now);
  }
  void note(Outcome outcome, Instant now) {
    const bool was_heard = outcome == Outcome::kAnswered || outcome == Outcome::kSaidUnavailable;
    shunned_until_ = was_heard ? Instant{} : now + kShunTime;
    if (was_heard) note_heard(now);
    // A time-out may be due to the caller's haste.
    if (outcome != Outcome::kTimedOut) failures_ = outcome == Outcome::kAnswered ? 0 : failures_ + 1;
  }

  void note_heard(Instant now) {
    unanswered_since_ = Instant::max();
    last_heard_ = now;
  }
  // It was asked for a sign of life and gave none. Until it is heard, it is then mute to calls of any patience.
  void note_lost() { unanswered_since_ = Instant::min(); }
  bool is_lost() const { return unanswered_since_ == Instant::min(); }

  // It has refused work that any other node could do, and may be alone in that, as with a slow disk.
  void note_no_room(Instant now) { short_of_room_until_ = now + kShunTime; }
  bool is_short_of_room(Instant now) const { return now < short_of_room_until_; }

  // It has refused a query, or answered one late.
  void note_behind(Instant now) { behind_until_ = now + kBehindTime; }
  bool is_behind(Instant now) const { return now < behind_until_; }
  bool was_heard_since(Instant then) const { return last_heard_ > then; }
  bool is_silent_since(Instant then) const { return unanswered_since_ < then; }

  // Whether others should go first, even by a detour.
  bool is_shunned(Instant now) const { return now < shunned_until_; }
  // Whether it has long given no sign of life, though it has been called. A large call brings more patience.
  bool is_mute(Instant now, Duration patience) const { return unanswered_since_ < now - std::max(patience, kShunTime); }
  // A node that can be heard takes every call's first attempt, as it may have failed only others' floors or regions.
  bool takes(bool is_first_attempt, Instant now) const {
    return failures_ < kFailuresBeforeRest || now >= last_sent_ + kBetweenTrials ||
           (is_first_attempt && !is_shunned(now));
  }

 private:
  static constexpr Duration kShunTime = 500ms;
  static constexpr Duration kBehindTime = 100ms;

  uint64_t failures_ = 0;  // In a row.
  Instant last_sent_;
  Instant last_heard_;
  Instant unanswered_since_ = Instant::max();
  Instant shunned_until_;
  Instant behind_until_;
  Instant short_of_room_until_;
};

}  // namespace kestrel::client
