#pragma once

#include <atomic>
#include <string_view>

#include "map/geometry.h"
#include "overlay/labels.h"
#include "overlay/labels/blocks.h"
#include "overlay/labels/label_kernels.h"

namespace kestrel::overlay {

// The way across a block, from one of its entries to one of its exits.
struct Hop {
  const RegionLabels* labels = nullptr;
  const Block* block = nullptr;
  uint32_t entry = 0;
  uint32_t exit = 0;
  uint32_t time = 0;
};

// What a route needs of a hop if it needs no segments. The places that it passes follow it in memory, and then its
// polyline's bytes.
struct HopLine {
  map::LinePart part() const {
    const auto* const passed = reinterpret_cast<const Coordinate*>(this + 1);
    return {{reinterpret_cast<const char*>(passed + places), bytes}, {passed, places}, last};
  }

  uint32_t length_cm = 0;
  uint16_t places = 0;
  uint16_t bytes = 0;
  Coordinate last;
};

// One snapshot's labels of one region. Safe to share between threads. Only the kept lines change, and only by growing.
class RegionLabels {
 public:
  RegionLabels(std::shared_ptr<const LabelLayout> layout, std::shared_ptr<const RegionCosts> costs,
               std::shared_ptr<uint32_t> memory)
      : blocks_(layout->blocks()),
        words_(costs->words()),
        bytes_(reinterpret_cast<uint8_t*>(memory.get())),
        layout_(std::move(layout)),
        costs_(std::move(costs)),
        memory_(std::move(memory)) {}

  const Blocks& blocks() const { return blocks_; }
  // Those of the region's costs.
  const uint32_t* words() const { return words_; }
  CellCosts cell_of(const Block& block) const { return {block.cell, words_}; }

  const uint8_t* floors(const Block& block, Boundary by) const { return bytes_ + block.floors(by); }
  const Quarters* quarters(const Block& block, Boundary by) const {
    return reinterpret_cast<const Quarters*>(bytes_ + block.quarters(by));
  }
  kernels::Columns columns(const Block& block, Boundary by) const {
    return {bytes_ + block.columns(by), block.boundary[by]};
  }
  kernels::Columns table(const BlockLeaf& leaf) const { return {bytes_ + leaf.table, leaf.block_exits}; }
  // The times through a block between one place on the opposite boundary and every exit, or every entry.
  const uint32_t* through(const Block& block, Boundary by, uint32_t place) const {
    return through_words(block) + (by == kExits ? 0 : block.crossings()) + size_t{place} * block.boundary[by];
  }

  // Null unless it has been kept.
  const HopLine* find_line(const Hop& hop) const {
    const uint32_t at = std::atomic_ref{slot_of(hop)}.load(std::memory_order_acquire);
    return at == 0 ? nullptr : reinterpret_cast<const HopLine*>(bytes_ + at);
  }
  void prefetch_slot(const Hop& hop) const { prefetch(&slot_of(hop)); }
  // Does nothing once the memory for lines is used up, or for a huge line.
  void keep_line(const Hop& hop, uint32_t length_cm, const map::LinePart& part) const;
  // From labels of the same layout, in which the block has the same weights.
  void keep_lines_of(const RegionLabels& other, const Block& block) const;

 private:
  uint32_t* through_words(const Block& block) const { return reinterpret_cast<uint32_t*>(bytes_ + block.through()); }
  uint32_t& slot_of(const Hop& hop) const {
    return through_words(*hop.block)[2 * hop.block->crossings() + hop.entry * hop.block->boundary[kExits] + hop.exit];
  }

  const Blocks& blocks_;
  const uint32_t* words_;
  uint8_t* bytes_;
  std::shared_ptr<const LabelLayout> layout_;
  std::shared_ptr<const RegionCosts> costs_;
  std::shared_ptr<uint32_t> memory_;
  alignas(kCacheLine) mutable std::atomic<size_t> line_bytes_used_{0};
};

}  // namespace kestrel::overlay
