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

  // These let no town out and open no detour. See town_exits.h and detour_choice.h.
  Barriers barriers;
  std::vector<ShutInTown> towns;
  std::vector<Detour> detours;
  std::vector<bool> runs_read;
};

// Both lists are of the whole map. `closed` includes copies, and `ruled_out` ascends. The search follows them over the
// region's borders, so all regions agree on a way out. It takes one index of the region's turns, or only a look
// at its border if nothing that is barred has an effect on it. `liftable` ascends too, and names those of
// `ruled_out` that are banned only to through traffic.
BarrierPlan plan_barriers(const Map& map, RegionId region, std::span<const SegmentId> closed,
                          std::span<const TurnKey> ruled_out, std::span<const TurnKey> liftable = {});

// Plans again from the same lists, with some of the first plan's detours open.
Barriers plan_with_detours(const Map& map, RegionId region, std::span<const SegmentId> closed,
                           std::span<const TurnKey> ruled_out, std::span<const Detour> open);

}  // namespace kestrel::map
