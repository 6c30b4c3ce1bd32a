#pragma once

#include "base/clock.h"
#include "base/ids.h"

namespace kestrel::snapshot {

// After a lease has ended, calls wait this long for the next one. During a switch the wait is about one round trip.
constexpr Duration kLongestDoubt = 200ms;

// Which snapshot is in service at which time, on one node's clock. An old copy is safe to use: its leases merely
// expire.
struct Timetable {
  struct Slot {
    // Whether the node may answer from `snapshot` a call that has arrived by `now`.
    bool is_sure(Instant now) const { return now < lease_until; }
    bool has_lapsed(Instant now) const { return now >= lease_until + kLongestDoubt; }

    // After `from`, no node holds a lease on an older snapshot, so an answer may name this one. 0 if there is none.
    SnapshotId snapshot = 0;
    Instant from = Instant::max();
    // Until this instant, no node answers from a newer snapshot.
    Instant lease_until = Instant::min();
  };

  const Slot& at(Instant now) const { return now < next.from ? current : next; }

  Slot current;
  Slot next;
  // The snapshot of the newest switch that has begun, and the snapshot to stage for the next switch. Neither ever
  // falls.
  SnapshotId switching_to = 0;
  SnapshotId target = 0;
};

}  // namespace kestrel::snapshot
