// What an answer says about its snapshot.
#pragma once

#include <span>

#include "base/error.h"
#include "base/metric.h"
#include "kestrel/v1/kestrel.pb.h"
#include "snapshot/snapshot.h"

namespace kestrel::query {

// What an answer's age is judged by.
struct Grounds {
  // Those that it used, each of which must be complete. None stands for all of its profile.
  std::span<const RegionId> regions;
  // These are the answer's points, placed on their roads. If there are none, each region's newest place counts.
  std::span<const Coordinate> points;
  // A point in each place that its route passes, or may have gone round.
  std::span<const Coordinate> passed;
  // If not, the answer has no age.
  bool uses_traffic = true;
  Profile profile = Profile::kCar;
  std::optional<TimeSlot> slot;
};

// Names the snapshot and the answer's age, which is the greatest of its places' ages and the age of the processing. It
// is degraded if that is over `degraded_after` or unknown, or if it may rest on a jam that is over ten minutes old.
// It is degraded too while the start or end of an override is overdue.
// A slot that uses today's traffic is as old as its regions' forecasts are.
// An answer from the week alone has the age of the processing, and is also degraded where there is no history.
void cite(const snapshot::Snapshot& snapshot, Grounds grounds, Instant now, Duration degraded_after,
          v1::Snapshot& citation);

}  // namespace kestrel::query
