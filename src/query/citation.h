// What an answer says about its snapshot.
#pragma once

#include <span>

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {

// Names the snapshot, with the age of the oldest of `regions`, or of all regions if none are given. Traffic that is
// older than `degraded_after`, or of unknown age, makes it degraded.
void cite(const snapshot::Snapshot& snapshot, std::span<const RegionId> regions, Instant now, Duration degraded_after,
          v1::Snapshot& citation);

}  // namespace kestrel::query
