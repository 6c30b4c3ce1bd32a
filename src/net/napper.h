#pragma once

#include "base/clock.h"

namespace kestrel::net {

// Decides whether a loop that has run out of work sleeps for a moment, where it would wake for the very next request.
//
// Waking a thread costs about as much as a trip, so calls that come one by one are cheaper by the handful. But a caller
// that sends its next call as soon as it has an answer would lose throughput. So a loop naps only while a nap gathers
// several requests, and while most come on connections that had been idle for several naps.
class Napper {
 public:
  // From the start of one turn to that of the next, so a loop that is busy for that long does not nap.
  static constexpr Duration kPeriod = 250us;
  static constexpr Duration kUnhurried = 8 * kPeriod;
  static constexpr Duration kWindow = 80 * kPeriod;

  // Requests have been read from a connection that had been idle since then.
  void note_read(Instant idle_since, Instant now) {
    ++(now - idle_since >= kUnhurried ? unhurried_ : hurried_);
    review(now);
  }

  void review(Instant now) {
    const Duration passed = now - window_start_;
    if (passed < kWindow) return;
    naps_ = unhurried_ + hurried_ >= kLeastReadsANap * (passed / kPeriod) && unhurried_ >= 2 * hurried_;
    window_start_ = now;
    unhurried_ = hurried_ = 0;
  }

  // Returns what the last review decided.
  bool naps() const { return naps_; }

 private:
  static constexpr int kLeastReadsANap = 2;

  Instant window_start_;
  int64_t unhurried_ = 0;
  int64_t hurried_ = 0;
  bool naps_ = false;
};

}  // namespace kestrel::net
