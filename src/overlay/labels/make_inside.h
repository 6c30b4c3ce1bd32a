#pragma once

#include "overlay/labels/block_lengths.h"

namespace kestrel::overlay {

// Makes the times through one of the plan's blocks, its leaves' tables, and any lengths. The result lies in `arena`.
const uint8_t* make_inside(const BlockPlan& plan, uint32_t block, const RegionCosts& costs, EarlierInside earlier,
                           Arena& arena);

// Starts loading what make_inside() reads.
void prefetch_inside(CellCosts cell);

}  // namespace kestrel::overlay
