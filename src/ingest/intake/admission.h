#pragma once

#include <span>

#include "base/error.h"
#include "snapshot/snapshot.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Which regions can take more probes, given their backlogs and the speed of their owners. Immutable.
// The store refuses a region's batches once one has waited too long, but a burst can pile up faster than that shows.
class Admission {
 public:
  // Admits everything.
  Admission() = default;
  // `newest` may be null.
  Admission(const IdVector<RegionId, store::Backlog>& backlog, const snapshot::Snapshot* newest);

  // Fails with `resource_exhausted` and a time to retry.
  Result<> admit(std::span<const RegionId> regions) const;

 private:
  // For each region: how long its owner needs to clear what stands before its next probe.
  IdVector<RegionId, Duration> time_to_clear_;
};

}  // namespace kestrel::ingest
