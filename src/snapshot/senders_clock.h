#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/stamp.h"
#include "base/timers.h"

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
    // This is when anything last arrived.
    Instant heard;
    // Whether it rests on so few fixes that a phone or two may have sent them all.
    bool is_of_few = false;
  };

  // No single phone sends so many fixes in half a minute.
  static constexpr int64_t kManyFixes = 64;

  // Takes the times of a sample of so many `fixes`, which have just arrived.
  void note(std::span<const int64_t> unix_ms, int64_t fixes, int64_t calendar_ms, Instant now);
  // Empty until anything has arrived.
  std::optional<Reading> reading() const;

 private:
  // The samples by their offset, which is rounded down.
  using Counts = std::map<int64_t, int64_t, std::greater<>>;

  mutable std::mutex mutex_;
  Instant window_began_;
  Instant heard_;
  // These counts cover the present window and the one before it.
  Counts both_;
  Counts present_;
  int64_t fixes_in_both_ = 0;
  int64_t fixes_in_present_ = 0;
};

// The greatest offset of several nodes. One whose senders fell silent over a minute before another's is left out, or a
// single fast phone would count for ever at a node that is idle or lost. Beside a reading of many, one of few counts
// only up to `most_of_few_ms`.
std::optional<int64_t> senders_offset_ms(std::span<const SendersClock::Reading> readings, int64_t most_of_few_ms);

// Were the senders wrong, a right clock's fixes would look this late. They would then mark their place, but be kept.
constexpr int64_t kMostTakenBackMs = to_ms(15min);

// How slow the calendar may be, if the senders' clock is so far ahead of it. That clock is itself behind by the time
// that a prompt fix takes to arrive.
constexpr int64_t slowness_ms(int64_t senders_ahead_ms) {
  return senders_ahead_ms > to_ms(1s) ? senders_ahead_ms + to_ms(5s) : 0;
}

// Whether all nodes were down so lately that senders may still be coming back. A cluster's first run begins at 0.
constexpr bool has_just_resumed(Stamp resumed, Stamp now) {
  return resumed != Stamp{} && now < resumed + timers::kOldestUnmarked;
}

// How much time the clocks may have lost while all nodes were down, which no clock of theirs has counted. It shows as a
// lead that neither the senders nor the calendar had before, so a gateway that was fast all along shows none.
constexpr int64_t time_lost_ms(int64_t senders_lead_ms, int64_t senders_earlier_lead_ms, int64_t highest_lead_ms) {
  return std::min(slowness_ms(senders_lead_ms - std::max(senders_earlier_lead_ms, highest_lead_ms)), kMostTakenBackMs);
}

}  // namespace kestrel::snapshot
