// What an answer says about its snapshot.
#pragma once

#include <span>

#include "base/error.h"
#include "kestrel/v1/kestrel.pb.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {

// What an answer's age is judged by.
struct Grounds {
  // Those that it used, each of which must be complete. None stands for all.
  std::span<const RegionId> regions;
  // Its points, on their roads. With none, each region's newest place counts.
  std::span<const Coordinate> points;
  // A point in each place that its route passes.
  std::span<const Coordinate> passed;
};

// Names the snapshot and its age. Traffic that is older than `degraded_after`, or of unknown age, makes it degraded.
void cite(const snapshot::Snapshot& snapshot, Grounds grounds, Instant now, Duration degraded_after,
          v1::Snapshot& citation);

}  // namespace kestrel::query
