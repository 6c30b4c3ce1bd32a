#pragma once

#include "overlay/cells/arena.h"
#include "overlay/cells/kernels.h"

namespace kestrel::overlay {

// A unit that has none below it, customized apart from any snapshot. All of it lies in the arena.
struct LooseUnit {
  // `words` start with the region's weights.
  LooseUnit(const RegionLayout& layout, const Unit& unit, const uint32_t* words, Arena& arena);

  CellCosts root;
  kernels::Costs through;
};

}  // namespace kestrel::overlay
