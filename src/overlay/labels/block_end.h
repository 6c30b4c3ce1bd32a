// The first step of every search by labels: from an end's positions to the boundary of their block.
#pragma once

#include "overlay/labels/region_labels.h"
#include "overlay/search/climb.h"

namespace kestrel::overlay {

// Those of an end's positions that lie in one block.
struct BlockEnd {
  const Block* block = nullptr;
  // Sorted.
  std::span<const map::Position> positions;
  // The last step of the climb, if it climbs.
  Step* step = nullptr;
  // Padded, and within the block: to its exits from a source, or from its entries to a target.
  const uint32_t* times = nullptr;
  uint32_t least = 0;
};

// The labels of the region that holds an end. Null if it has none, or if the end has no positions.
const RegionLabels* labels_at(const Costs& costs, const End& end);

// Each starts loading what the next reads, so do one for all ends before the next.
void prefetch_leaves(const Blocks& blocks, std::span<const map::Position> positions);
void prefetch_cells(const Blocks& blocks, const BlockLeaf& leaf);
// Asks for one line of each page that a climb from the leaf reads.
void touch_climb(const RegionLabels& labels, const BlockLeaf& leaf);
std::span<BlockEnd> split_by_block(const Blocks& blocks, std::span<const map::Position> positions, bool climbs,
                                   Arena& arena);

// A climb can be unpacked into a path. Plan it with plan_climbs() between these two.
Step* start_climb(const RegionLabels& labels, BlockEnd& end, Boundary by, Arena& arena);
void finish_climb(BlockEnd& end, Arena& arena, const auto& before_each_step) {
  end.step->run(arena, kNoLimit, before_each_step);
  end.times = end.step->boundary;
  end.least = kernels::pad_times(end.step->boundary, end.block->boundary[end.step->by]);
}
inline void finish_climb(BlockEnd& end, Arena& arena) {
  finish_climb(end, arena, [] {});
}

// From the head of a leaf's segment to the leaf's exits.
inline const uint32_t* row_of(const RegionLabels& labels, const BlockLeaf& leaf, SegmentId id) {
  return labels.words() + leaf.first_word + size_t{id.value - leaf.first_segment.value} * leaf.exits;
}

// A source that needs no path reads its leaf's table instead. These are for one position; see kernels::leave_by_table.
inline void prefetch_leaving(const RegionLabels& labels, const BlockLeaf& leaf, SegmentId id) {
  prefetch(labels.words() + labels.blocks().segments.index_of(id));
  prefetch_exactly(row_of(labels, leaf, id), leaf.exits * sizeof(uint32_t));
  labels.table(leaf).prefetch(leaf.exits);
}
struct Departure {
  Departure(const RegionLabels& labels, const BlockLeaf& leaf, map::Position source)
      : row(row_of(labels, leaf, source.segment)) {
    const map::Weight weight{labels.words()[labels.blocks().segments.index_of(source.segment)]};
    to_head = weight.ms() - weight.part_ms(source.offset);
  }

  uint32_t to_head = 0;
  const uint32_t* row;
};
// For all the positions of an end.
void leave_by_tables(const RegionLabels& labels, BlockEnd& source, Arena& arena);

}  // namespace kestrel::overlay
