#pragma once

#include <deque>
#include <map>
#include <span>

#include "base/error.h"
#include "snapshot/snapshot.h"

namespace kestrel::ingest {

// The extra matching that one region's part of a batch is expected to take.
struct ExtraWork {
  RegionId region;
  float seconds = 0;
};

// Limits the extra work that one ingest node has acknowledged and the owners have not yet done. An owner's speed shows
// only in its next seal, and by then a burst of slow fixes could have promised it minutes. For one thread at a time.
class PromisedWork {
 public:
  // Charges the work, or fails with `resource_exhausted` and a time to retry. `newest` may be null.
  Result<> admit(std::span<const ExtraWork> work, const snapshot::Snapshot* newest, Instant now);

 private:
  // By region, and by when it was promised.
  std::map<RegionId, std::deque<std::pair<Instant, float>>> undone_;
};

}  // namespace kestrel::ingest
