#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "base/clock.h"
#include "base/stamp.h"
#include "base/timers.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::snapshot {

// The time of day by the clocks of those who send to the cluster. Nothing arrives before it is made, so that time is at
// least what a quarter of the senders have reached, unless so many clocks are fast. It is kept against the cluster's
// time, so it stays true through a step of the calendar and while nobody sends.
//
// The invariant is that each driver or vendor counts once, however much it sends and to whichever nodes. The clock
// keeps a sample: the senders with the lowest hashes among those of the last half minute in which any was heard. Nodes
// merge their samples, which gives each the same.
//
// Any thread. It does no I/O and reads no clock.
class SendersClock {
 public:
  // A time that a sender has given.
  struct Sent {
    uint32_t sender = 0;
    int64_t unix_ms = 0;
  };

  struct Reading {
    // How far that time is ahead of the cluster's.
    int64_t lead_ms = 0;
    // How many senders it counts, silent ones included.
    uint32_t senders = 0;
  };

  // Takes what has just arrived.
  void note(std::span<const Sent> times, Moment now);
  // These two exchange samples, in a reply that has its `stamp_ms`.
  void add_to(pb::GetTimeReply& reply) const;
  void merge(const pb::GetTimeReply& reply);
  void clear();

  // `awaited` senders were heard before an outage. Those that have yet to come back count as if they were behind, so
  // that the first few do not speak for all. Empty until enough have been heard.
  std::optional<Reading> reading(uint32_t awaited) const;

 private:
  struct Heard {
    auto operator<=>(const Heard&) const = default;

    Stamp at;
    int64_t lead_ms = 0;
  };

  void keep(uint32_t sender, Heard heard);
  void forget_silent(Stamp latest);

  mutable std::mutex mutex_;
  std::map<uint32_t, Heard> sample_;
  Stamp swept_ = Stamp::min();
};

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
