#pragma once

#include "overlay/cells/arena.h"
#include "overlay/cells/kernels.h"

namespace kestrel::overlay::kernels {

// For each vertex of a leaf, the time within it to the nearest of some positions. A leaf stores no such times, which
// would double most of the memory, so Bellman-Ford finds them. Fork::kWays times kNoPath follow.
uint32_t* times_to_targets(CellCosts leaf, std::span<const map::Position> targets, Arena& arena);

// A target to whose times something is added.
struct LateTarget : map::Position {
  // The added time must not exceed kNoPath.
  uint32_t later_ms = 0;
  // The caller may use the tag as it likes.
  uint32_t tag = 0;
};
uint32_t* times_to_targets(CellCosts leaf, std::span<const LateTarget> targets, Arena& arena);

}  // namespace kestrel::overlay::kernels
