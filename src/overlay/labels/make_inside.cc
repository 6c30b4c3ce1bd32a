#include "overlay/labels/make_inside.h"

#include "overlay/cells/scratch_times.h"
#include "overlay/labels/label_kernels.h"
#include "overlay/labels/label_rows.h"

namespace kestrel::overlay {
namespace {

constexpr uint32_t kNoEntry = UINT32_MAX;

// Writes from start to end, since each part spills into the next.
class TableMaker {
 public:
  TableMaker(const Block& block, const BlockLeaf* first_leaf, uint8_t* bytes, Arena& arena)
      : block_(block),
        exits_(block.boundary[kExits]),
        next_leaf_(first_leaf),
        bytes_(bytes),
        arena_(arena),
        through_(reinterpret_cast<uint32_t*>(bytes)) {}

  void make(CellCosts cell) {
    const uint32_t entries = block_.boundary[kEntries];
    std::fill_n(through_, block_.crossings(), kFar);
    const kernels::Scratch identity = take_label_rows(exits_, exits_, arena_);
    fill_far(identity, exits_, 0, exits_);
    for (uint32_t exit = 0; exit < exits_; ++exit) identity[exit][exit] = 0;
    const std::span numbers{arena_.take<uint32_t>(entries), entries};
    for (uint32_t entry = 0; entry < entries; ++entry) numbers[entry] = entry;
    descend(cell, list_rows(identity, {exits_, exits_}, arena_), numbers);
    kernels::copy_transposed({through_ + block_.crossings(), entries}, {through_, exits_}, {exits_, entries});
  }

 private:
  // `rows` lead from the cell's exits to the block's. `entries` say which of the block's each of the cell's is.
  void descend(CellCosts cell, LabelRows rows, std::span<const uint32_t> entries) {
    if (cell->kind != Cell::kInner) return finish_leaf(cell, rows, entries);
    for (const Side side : kSides) {
      const Arena::Mark mark = arena_.mark();
      const uint32_t cut = cell->leaving[side];
      const kernels::Scratch times = take_label_rows(cut, exits_, arena_);
      kernels::extend_rows(times, {cut, exits_}, cell.with_boundary(kExits, side), rows);
      descend({&cell->child(side), cell.words},
              for_child(
                  *cell.cell, kExits, side, rows, [&](uint32_t i) { return LabelRow{times[i], exits_}; }, arena_),
              for_child(*cell.cell, kEntries, side, entries, [](uint32_t) { return kNoEntry; }, arena_));
      arena_.rewind(mark);
    }
  }

  void finish_leaf(CellCosts leaf, LabelRows rows, std::span<const uint32_t> entries) {
    if (leaf->segments.empty()) return;
    uint8_t* const table = bytes_ + next_leaf_++->table * sizeof(uint32_t);
    kernels::store_table(table, rows, exits_);
    for (uint32_t place = 0; place < entries.size(); ++place) {
      if (entries[place] == kNoEntry) continue;
      uint32_t* const times = arena_.take<uint32_t>(exits_);
      kernels::leave_by_table(times, false, 0, times_from_entry(leaf, place), {table, exits_}, rows.size());
      std::copy_n(times, exits_, through_ + size_t{entries[place]} * exits_);
    }
  }

  const uint32_t* times_from_entry(CellCosts leaf, uint32_t place) {
    uint32_t* const times = take_times(leaf->boundary[kExits], arena_);
    for (const Fork* fork = &leaf->forks[leaf->segments.size() + place];; fork = &leaf->forks[fork->more]) {
      const uint32_t ways = sooner(Fork::kWays, leaf->segments.size() - fork->first_to);
      kernels::ForkTimes ms;
      for (uint32_t way = 0; way < ways; ++way)
        ms[way] = fork->time_of(way, time_to_enter(leaf.weight(fork->first_to + way)));
      kernels::relax_rows(times, ms.data(), leaf.to_exits().from(fork->first_to), {ways, leaf->boundary[kExits]});
      if (fork->more == 0) return times;
    }
  }

  const Block& block_;
  const uint32_t exits_;
  const BlockLeaf* next_leaf_;
  uint8_t* const bytes_;
  Arena& arena_;
  uint32_t* const through_;
};

}  // namespace

const uint8_t* make_inside(const BlockPlan& plan, uint32_t block, CellCosts cell, Arena& arena) {
  const BlockPlan::Inside inside = plan.insides[block];
  auto* const bytes = arena.take<uint8_t>(inside.bytes + kSpillBytes);
  TableMaker{plan.blocks[block], plan.leaves.data() + inside.leaves.first, bytes, arena}.make(cell);
  return bytes;
}

void prefetch_inside(CellCosts block) {
  const Cell* last = block.cell;
  while (last->kind == Cell::kInner) last = &last->child(kRight);
  for (CellCosts cell = block; cell.cell <= last; ++cell.cell) {
    if (cell->kind != Cell::kInner) continue;
    prefetch_exactly(cell->places,
                     (2 * cell->cut_size() + cell->boundary[kExits] + cell->boundary[kEntries]) * sizeof(uint16_t));
    prefetch_exactly(cell.matrices(), cell->cut_size() * cell->boundary[kExits] * sizeof(uint32_t));
  }
}

}  // namespace kestrel::overlay
