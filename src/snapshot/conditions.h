// All that a snapshot says about the roads, and so all that its answers rest on besides the map.
#pragma once

#include <vector>

#include "map/barriers.h"

namespace kestrel::snapshot {

// One entry for each of a region's segments. `waits` is empty if there are none.
struct RegionSpeeds {
  bool operator==(const RegionSpeeds&) const = default;

  std::vector<map::Speed> speeds;
  std::vector<map::Wait> waits;
};

using AllSpeeds = IdVector<SegmentId, map::Speed>;
using AllWaits = IdVector<SegmentId, map::Wait>;

// For the whole map.
struct Conditions {
  map::Weight weight(SegmentId id) const {
    return map.weight(id, speeds[id]).with(waits.empty() ? map::Wait{} : waits[id]);
  }
  bool allows(map::TurnKey turn) const { return barriers.allows(map, turn, weight(turn.to)); }

  map::Map map;
  AllSpeeds speeds;
  // May be empty if there are none.
  AllWaits waits;
  map::MapBarriers barriers;
};

}  // namespace kestrel::snapshot
