#include "overlay/labels/block_end.h"

#include <algorithm>

namespace kestrel::overlay {

const RegionLabels* labels_at(const Costs& costs, const End& end) {
  if (costs.labels.empty() || end.label != nullptr || end.positions.empty()) return nullptr;
  return costs.labels[costs.map().region_of(end.positions.front().segment)].get();
}

void prefetch_leaves(const Blocks& blocks, std::span<const map::Position> positions) {
  for (const map::Position position : positions) prefetch(&blocks.leaf_of(position.segment));
}

void prefetch_cells(const Blocks& blocks, const BlockLeaf& leaf) {
  const Cell* cell = blocks.cells + leaf.block_cell;
  prefetch(cell);
  for (const uint8_t step : leaf.steps) prefetch(cell += step);
}

void touch_climb(const RegionLabels& labels, const BlockLeaf& leaf) {
  CellCosts cell{labels.blocks().cells + leaf.block_cell, labels.words()};
  for (const uint8_t step : leaf.steps) {
    prefetch(cell->places);
    prefetch(cell.matrices());
    cell.cell += step;
  }
  if (cell->kind == Cell::kLeaf) prefetch(cell->forks);
}

std::span<BlockEnd> split_by_block(const Blocks& blocks, std::span<const map::Position> positions, bool climbs,
                                   Arena& arena) {
  const std::span sorted = sorted_positions(positions, arena);
  BlockEnd* const ends = arena.take<BlockEnd>(sorted.size());
  size_t count = 0;
  for (const map::Position& position : sorted) {
    const BlockLeaf& leaf = blocks.leaf_of(position.segment);
    const Block* const block = &blocks.blocks[leaf.block];
    prefetch_exactly(block, sizeof(Block));
    if (climbs) prefetch_cells(blocks, leaf);
    if (count == 0 || ends[count - 1].block != block) ends[count++] = {block, {&position, 0}};
    ends[count - 1].positions = {ends[count - 1].positions.data(), &position + 1};
  }
  return {ends, count};
}

Step* start_climb(const RegionLabels& labels, BlockEnd& end, Boundary by, Arena& arena) {
  return end.step = arena.make<Step>(labels.cell_of(*end.block), by, end.positions);
}

void leave_by_tables(const RegionLabels& labels, BlockEnd& source, Arena& arena) {
  uint32_t* const times = arena.take<uint32_t>(source.block->boundary[kExits]);
  for (const map::Position& position : source.positions) {
    const BlockLeaf& leaf = labels.blocks().leaf_of(position.segment);
    const Departure from{labels, leaf, position};
    source.least = kernels::leave_by_table(times, &position != source.positions.data(), from.to_head, from.row,
                                           labels.table(leaf), leaf.exits);
  }
  source.times = times;
}

}  // namespace kestrel::overlay
