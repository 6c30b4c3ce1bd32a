// Where the weights and the cells lie in the memory that a set of costs shares with no other.
#pragma once

#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

inline uint32_t* words_of(const RegionCosts::Parts& parts) { return reinterpret_cast<uint32_t*>(parts.own.get()); }

inline Cell* cells_of(const CellTree& tree, const RegionCosts::Parts& parts) {
  return reinterpret_cast<Cell*>(words_of(parts) + tree.weight_words());
}

}  // namespace kestrel::overlay
