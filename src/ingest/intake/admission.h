#pragma once

#include <optional>

#include "base/error.h"
#include "snapshot/snapshot.h"
#include "store/replica.h"

namespace kestrel::ingest {

// Which regions are full, given their backlogs and the speed of their owners. Most batches have probes for every
// region, so a few full ones must not hold them up at once. For one thread at a time.
class Admission {
 public:
  // `newest` may be null. Batches wait through an outage of the store however well their owners are, so their age
  // counts only once the cluster has had time to recover.
  void update(const IdVector<RegionId, store::Backlog>& backlog, const snapshot::Snapshot* newest, Instant now,
              Duration since_outage = Duration::max());

  // Fails with `resource_exhausted` and a time to retry if most of the batch is for full regions, or any of it for one
  // that has long stayed full while others went on, and is not working that off.
  Result<> admit(const store::Entry& batch, Instant now);

 private:
  struct Region {
    bool is_full = false;
    // When it first got probes although it was full.
    std::optional<Instant> overfilled;
    // Its backlog then and now, and when a snapshot last took something off that.
    uint64_t overfilled_bytes = 0;
    uint64_t bytes = 0;
    Instant last_fell;
    // Whether a few more probes would be in a snapshot in time, although it is full.
    bool is_working_off = false;
  };

  IdVector<RegionId, Region> regions_;
};

}  // namespace kestrel::ingest
