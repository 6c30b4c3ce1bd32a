// From closures and banned turns to Barriers: drivers leave by the nearest way, and nobody enters.
#pragma once

#include <span>

#include "map/barriers.h"
#include "map/shut_in_towns.h"

namespace kestrel::map {

// All that does not depend on speeds.
struct BarrierPlan {
  // If not, closing the segment or banning a turn onto it would give the same plan.
  bool depends_on(SegmentId id) const { return runs_read[id.value / OpenGround::kRunSegments]; }

  // These let no town out. See town_exits.h.
  Barriers barriers;
  std::vector<ShutInTown> towns;
  std::vector<bool> runs_read;
};

// Both lists are of the whole map. `closed` includes copies, and `ruled_out` ascends. The search follows them over the
// region's borders, so all regions agree on a way out. It takes a few passes over the region's turns, or only a look
// at its border if nothing that is barred has an effect on it.
BarrierPlan plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                          std::span<const TurnKey> ruled_out);

}  // namespace kestrel::map
