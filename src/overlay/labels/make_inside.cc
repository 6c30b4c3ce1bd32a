#include "overlay/labels/make_inside.h"

#include "overlay/labels/block_lengths.h"
#include "overlay/labels/label_rows.h"

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/labels/make_inside.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/making_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

// Writes the tables in order, since each spills into the next.
class TableMaker {
 public:
  TableMaker(uint32_t exits, const BlockLeaf* first_leaf, uint8_t* bytes, Arena& arena)
      : exits_(exits), stride_(whole_lines(exits) + kLineWords), next_leaf_(first_leaf), bytes_(bytes), arena_(arena) {}

  void make(CellCosts cell) {
    const Scratch identity = take_rows(exits_);
    const std::span rows{arena_.take<const uint32_t*>(exits_), exits_};
    for (uint32_t exit = 0; exit < exits_; ++exit) {
      for (uint32_t j = 0; j < stride_; j += kLanes) {
        const Mask is_other = hn::Ne(hn::Iota(kTag, 0), hn::Set(kTag, exit - j));
        hn::Store(hn::IfThenElseZero(is_other, hn::Set(kTag, kFar)), kTag, identity[exit] + j);
      }
      rows[exit] = identity[exit];
    }
    descend(cell, rows);
  }

 private:
  // From each of a cell's exits, the times to the block's.
  using Times = std::span<const uint32_t* const>;

  // Cuts here are a few segments wide. Whole tiles waste some sums, and spare more mispredicted branches.
  static constexpr uint32_t kTileRows = 4;

  Scratch take_rows(uint32_t count) { return {arena_.take<uint32_t>((count + kTileRows) * stride_), stride_}; }

  void descend(CellCosts cell, Times rows) {
    if (cell->kind != Cell::kInner) {
      if (cell->segments.empty()) return;
      uint8_t* table = bytes_ + next_leaf_++->table * sizeof(uint32_t);
      for (const uint32_t* const row : rows) table = store_column(table, row, exits_);
      return;
    }
    for (const Side side : kSides) {
      const Arena::Mark mark = arena_.mark();
      const Scratch times = take_rows(cell->leaving[side]);
      extend(times, cell->leaving[side], cell.with_boundary(kExits, side), rows);
      const auto on_cut = [&](uint32_t i) { return times[i]; };
      descend({&cell->child(side), cell.words}, for_child(*cell.cell, kExits, side, rows, on_cut, arena_));
      arena_.rewind(mark);
    }
  }

  HWY_INLINE void extend(Scratch out, uint32_t cut, Costs costs, Times rows) const {
    for (uint32_t i = 0; i < cut; i += kTileRows) {
      for (uint32_t j = 0; j < exits_; j += 2 * kLanes) {
        Vector best[2 * kTileRows];
#pragma GCC unroll 8
        for (Vector& some : best) some = hn::Set(kTag, kFar);
        for (size_t k = 0; k < rows.size(); ++k) {
#pragma GCC unroll 8
          for (uint32_t t = 0; t < 2 * kTileRows; ++t)
            best[t] =
                hn::Min(best[t], hn::Set(kTag, costs[k][i + t / 2]) + hn::Load(kTag, rows[k] + j + t % 2 * kLanes));
        }
#pragma GCC unroll 8
        for (uint32_t t = 0; t < 2 * kTileRows; ++t) hn::Store(best[t], kTag, out[i + t / 2] + j + t % 2 * kLanes);
      }
    }
  }

  const uint32_t exits_;
  const size_t stride_;
  const BlockLeaf* next_leaf_;
  uint8_t* const bytes_;
  Arena& arena_;
};

}  // namespace

void make_tables(uint8_t* bytes, const BlockLeaf* first_leaf, CellCosts block, Arena& arena) {
  TableMaker{block->boundary[kExits], first_leaf, bytes, arena}.make(block);
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(make_tables);
static void make_tables(auto&&... arguments) { KESTREL_DISPATCH(make_tables)(arguments...); }

}  // namespace kernels

const uint8_t* make_inside(const BlockPlan& plan, uint32_t block, const RegionCosts& costs, EarlierInside earlier,
                           Arena& arena) {
  const BlockPlan::Inside inside = plan.insides[block];
  const Unit& unit = costs.layout().tree().units[inside.units.first];
  const CellCosts cell{costs.cells() + unit.cells.first, costs.words()};
  const uint32_t entries = cell->boundary[kEntries], exits = cell->boundary[kExits];
  auto* const bytes = arena.take<uint8_t>(inside.bytes_with_lengths() + kSpillBytes);
  const uint32_t* const times = times_through(costs, inside.units.first);
  prefetch_exactly(times, size_t{entries} * exits * sizeof(uint32_t));
  kernels::make_tables(bytes, plan.leaves.data() + inside.leaves.first, cell, arena);
  kernels::copy_transposed({reinterpret_cast<uint32_t*>(bytes), entries}, {times, exits}, {exits, entries});
  if (plan.with_lengths) make_lengths(bytes, plan, block, costs, earlier, arena);
  return bytes;
}

void prefetch_inside(CellCosts block) {
  const Cell* last = block.cell;
  while (last->kind == Cell::kInner) last = &last->child(kRight);
  for (CellCosts cell = block; cell.cell <= last; ++cell.cell) {
    if (cell->kind != Cell::kInner) continue;
    prefetch_exactly(cell->places, (cell->cut_size() + cell->boundary[kExits]) * sizeof(uint16_t));
    prefetch_exactly(cell.matrices(), cell->cut_size() * cell->boundary[kExits] * sizeof(uint32_t));
  }
}

}  // namespace kestrel::overlay
#endif
