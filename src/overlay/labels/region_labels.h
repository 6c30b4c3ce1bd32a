#pragma once

#include <atomic>
#include <optional>
#include <string_view>

#include "map/geometry.h"
#include "overlay/labels.h"
#include "overlay/labels/block_lengths.h"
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
  // Its stretch of toll road, if it has one. A hop with several is not kept.
  uint32_t to_toll_cm = 0;
  uint32_t toll_cm = 0;
  uint16_t places = 0;
  uint16_t bytes = 0;
  Coordinate last;
};

// The memory of one snapshot's labels of one region.
struct LabelParts {
  std::shared_ptr<Heap> heap;
  // The arrays of `blocks`, then the kept lines, and last any leaves' parts.
  Heap::Piece own;
  Blocks blocks;
  // These two have one entry for each block.
  std::vector<Heap::Piece> hubs;
  std::vector<std::shared_ptr<const Heap::Piece>> insides;
};

// One snapshot's labels of one region. Safe to share between threads. Only the kept lines change, and only by growing.
class RegionLabels {
 public:
  RegionLabels(std::shared_ptr<const LabelLayout> layout, std::shared_ptr<const RegionCosts> costs, LabelParts parts);

  const Blocks& blocks() const { return parts_.blocks; }
  const LabelParts& parts() const { return parts_; }
  const LabelLayout& layout() const { return *layout_; }
  const RegionCosts& costs() const { return *costs_; }
  // Returns the words of the region's costs.
  const uint32_t* words() const { return words_; }
  const uint8_t* heap() const { return bytes_; }
  CellCosts cell_of(const Block& block) const { return {block.cell, words_}; }

  const uint8_t* floors(const Block& block, Boundary by) const { return bytes_ + block.floors(by); }
  const Quarters* quarters(const Block& block, Boundary by) const {
    return reinterpret_cast<const Quarters*>(bytes_ + block.quarters(by));
  }
  kernels::HubColumns columns(const Block& block, Boundary by) const {
    return {bytes_ + block.refs(by), block.boundary[by]};
  }
  kernels::Columns table(const BlockLeaf& leaf) const {
    return {bytes_ + leaf.table * sizeof(uint32_t), leaf.block_exits};
  }
  // The times through a block between one place on the opposite boundary and every exit, or every entry. They may be
  // kNoPath.
  const uint32_t* through(const Block& block, Boundary by, uint32_t place) const {
    return (by == kExits ? words_ + block.through_word : reinterpret_cast<const uint32_t*>(bytes_ + block.through())) +
           size_t{place} * block.boundary[by];
  }

  // These three are only for a layout that has lengths.
  const BlockPlan::Inside& inside_of(const Block& block) const { return insides_[&block - blocks().blocks]; }
  BlockLengths lengths(const Block& block) const {
    const BlockPlan::Inside& inside = inside_of(block);
    return {bytes_ + block.through() + inside.first_length(), inside.lengths};
  }
  LeafLengths lengths(const LeafPart& part) const {
    return {reinterpret_cast<const uint32_t*>(bytes_) + part.first_word, part.entries, part.exits};
  }

  // Null unless it has been kept.
  const HopLine* find_line(const Hop& hop) const {
    const uint32_t at = std::atomic_ref{slot_of(hop)}.load(std::memory_order_acquire);
    return at == 0 || at >= kLengthOnly ? nullptr : reinterpret_cast<const HopLine*>(lines_ + at);
  }
  // Nothing unless it or the hop's line has been kept.
  std::optional<uint32_t> find_length_cm(const Hop& hop) const {
    const uint32_t slot = std::atomic_ref{slot_of(hop)}.load(std::memory_order_acquire);
    if (slot == 0) return std::nullopt;
    return slot >= kLengthOnly ? slot - kLengthOnly : reinterpret_cast<const HopLine*>(lines_ + slot)->length_cm;
  }
  void prefetch_slot(const Hop& hop) const { prefetch(&slot_of(hop)); }
  // Does nothing once the memory for lines is used up, or for a huge line.
  void keep_line(const Hop& hop, const HopLine& lengths, const map::LinePart& part) const;
  void keep_length(const Hop& hop, uint64_t length_cm) const {
    uint32_t empty = 0;
    if (length_cm < kLengthOnly) std::atomic_ref{slot_of(hop)}.compare_exchange_strong(empty, kLengthOnly + length_cm);
  }
  // From labels of the same layout, in which that block has the same weights.
  void keep_lines_of(const RegionLabels& other, uint32_t block) const;

 private:
  // A slot holds where its line starts, or this plus the hop's length.
  static constexpr uint32_t kLengthOnly = 1U << 31;

  uint32_t* slots_of(const Block& block) const { return reinterpret_cast<uint32_t*>(bytes_ + block.slots()); }
  uint32_t& slot_of(const Hop& hop) const {
    return slots_of(*hop.block)[hop.entry * hop.block->boundary[kExits] + hop.exit];
  }

  LabelParts parts_;
  const uint32_t* words_;
  uint8_t* bytes_;
  const BlockPlan::Inside* insides_;
  uint8_t* lines_;
  size_t line_bytes_;
  std::shared_ptr<const LabelLayout> layout_;
  std::shared_ptr<const RegionCosts> costs_;
  // A slot of 0 is empty, so no line starts there.
  alignas(kCacheLine) mutable std::atomic<size_t> line_bytes_used_{alignof(HopLine)};
};

}  // namespace kestrel::overlay
