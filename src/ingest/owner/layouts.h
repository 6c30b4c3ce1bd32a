#pragma once

#include "map/connectivity/main_network.h"
#include "match/piece_graph.h"
#include "overlay/layout.h"
#include "traffic/estimate/corridors.h"

namespace kestrel::ingest {

// Every layout that a map's file can hold. A region's owner reads them all.
inline std::vector<map::LayoutRecipe> all_layouts() {
  return {overlay::kCellsRecipe, map::kPredecessorsRecipe, match::kPiecesRecipe, traffic::kCorridorsRecipe};
}

}  // namespace kestrel::ingest
