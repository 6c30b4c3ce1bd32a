#pragma once

#include "base/clock.h"
#include "base/ids.h"

namespace kestrel::snapshot {

// For so long after a lease has ended, calls wait for the next. Around a switch that takes about one round trip.
constexpr Duration kLongestDoubt = 200ms;

// Which snapshot is in service when, on one node's clock. It stays true however old it is.
struct Timetable {
  struct Slot {
    // Whether it may answer any call that has arrived by `now`.
    bool is_sure(Instant now) const { return now < lease_until; }
    bool has_lapsed(Instant now) const { return now >= lease_until + kLongestDoubt; }

    // From then on no node is sure of an older snapshot, so an answer may name this one. 0 if there is none.
    SnapshotId snapshot = 0;
    Instant from = Instant::max();
    // Until then no answer names a newer one.
    Instant lease_until = Instant::min();
  };

  const Slot& at(Instant now) const { return now < next.from ? current : next; }

  Slot current;
  Slot next;
  // The newest snapshot that a switch has begun to, and the one to stage for the switch after. Neither ever falls.
  SnapshotId switching_to = 0;
  SnapshotId target = 0;
};

}  // namespace kestrel::snapshot
