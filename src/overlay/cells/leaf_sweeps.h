#pragma once

#include "overlay/cells/kernels.h"

namespace kestrel::overlay::kernels {

// If a leaf's segments fit four vectors, carries their times backwards along its turns. Returns whether they are then
// final. `times` is from take_times(), and `fork_ms` is read for up to kLineWords forks past the segments'.
bool sweep_small_leaf(const Cell& leaf, const ForkTimes* fork_ms, uint32_t* times);

}  // namespace kestrel::overlay::kernels
