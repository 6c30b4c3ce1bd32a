#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "base/clock.h"

namespace kestrel::snapshot {

// The time of day by the clocks of those who send to one ingest node. Nothing arrives before it is made, so that time
// is at least what a quarter of the latest fixes have reached, unless so many clocks are fast. It is kept against the
// BootClock, so it stays true through a step of the calendar and while nobody sends.
//
// Any thread. It does no I/O and reads no clock.
class SendersClock {
 public:
  struct Reading {
    // That time less the BootClock.
    int64_t offset_ms = 0;
    // When anything last arrived.
    Instant heard;
  };

  // Takes the times of a sample of what has just arrived.
  void note(std::span<const int64_t> unix_ms, int64_t calendar_ms, Instant now);
  // Empty until anything has arrived.
  std::optional<Reading> reading() const;

 private:
  // The samples by their offset, which is rounded down.
  using Counts = std::map<int64_t, int64_t, std::greater<>>;

  mutable std::mutex mutex_;
  Instant window_began_;
  Instant heard_;
  // Of the present window and the one before it.
  Counts both_;
  Counts present_;
};

// The greatest offset of several nodes. One whose senders fell silent over a minute before another's is left out, or a
// single fast phone would count for ever at a node that is idle or lost.
std::optional<int64_t> senders_offset_ms(std::span<const SendersClock::Reading> readings);

// How slow the calendar may be, if the senders' clock is so far ahead of it. That clock is itself behind by the time
// that a prompt fix takes to arrive.
constexpr int64_t slowness_ms(int64_t senders_ahead_ms) {
  return senders_ahead_ms > to_ms(1s) ? senders_ahead_ms + to_ms(5s) : 0;
}

}  // namespace kestrel::snapshot
