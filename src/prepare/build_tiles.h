#pragma once

#include <vector>

#include "map/tiles.h"
#include "prepare/pieces.h"

namespace kestrel::prepare {

// Owns what a map::Tiles points to.
struct BuiltTiles {
  map::Tiles view() const { return {blocks, first_piece, words}; }

  std::vector<map::Block> blocks;
  std::vector<uint32_t> first_piece;
  std::vector<uint32_t> words;
};

// Within a tile, pieces go by road and then along it.
BuiltTiles build_tiles(const map::RoadNetwork& network, const RoadPieces& roads);

}  // namespace kestrel::prepare
