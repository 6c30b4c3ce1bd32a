#pragma once

#include <optional>

#include "base/clock.h"
#include "base/timeline.h"
#include "snapshot/snapshot.pb.h"

namespace kestrel::ingest {

// The cluster's time and timeline, as an owner learns them from requests for seals. A request that was held up shows
// too early a time, and none shows too late a one, so the clock follows the request that came most quickly.
class OwnerClock {
 public:
  OwnerClock(const snapshot::pb::SealRequest& first, Instant arrived);

  // Returns false if the request's time does not go on from this clock's, as when every ingest node has restarted
  // with a wrong calendar, or this machine's boot clock has leapt. The owner's dates then mean nothing, and it must
  // start again.
  bool hear(const snapshot::pb::SealRequest& request, Instant arrived);

  Moment at(Instant now) const {
    return told_.at(told_.stamp + std::chrono::floor<ClusterClock::duration>(now - told_at_));
  }
  const Timeline& timeline() const { return timeline_; }

 private:
  Moment told_;
  Instant told_at_;
  Timeline timeline_;
  // Every request since then has looked late.
  std::optional<Instant> late_since_;
  int late_requests_ = 0;
};

}  // namespace kestrel::ingest
