#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "overlay/cells/arena.h"
#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

// How many of Cell::places are that cell's.
size_t place_count(const Cell& cell);

// A copy of some cells, with their places and forks, in about half of the bytes.
class PackedCells {
 public:
  PackedCells() = default;
  explicit PackedCells(std::span<const Cell> cells);

  // All of them lies in the arena.
  std::span<Cell> unpack(Arena& arena) const;
  size_t bytes() const { return bytes_.size(); }

 private:
  size_t count_ = 0;
  std::vector<uint8_t> bytes_;
};

}  // namespace kestrel::overlay
