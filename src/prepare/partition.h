#pragma once

#include <vector>

#include "map/map.h"
#include "prepare/build_map.h"

namespace kestrel::prepare {

// Nested cells over a network's junctions.
struct Partition {
  // For each new junction id, the network's.
  IdVector<JunctionId, JunctionId> order;
  // In terms of new ids. Each cell is followed by its left child's cells, then by its right child's.
  IdVector<CellId, map::Cell> cells;
  // The cells that are regions, ascending.
  std::vector<CellId> regions;
};

// Parts the profiles and the metros from each other first, and then bisects each down to leaves.
Partition partition(const map::RoadNetwork& network, const BuildOptions& options);

}  // namespace kestrel::prepare
