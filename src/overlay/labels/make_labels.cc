// Fills every block's labels, top-down: a child's boundary gets its times from its parent's, by one (min, +) product.
#include <tbb/parallel_invoke.h>

#include <cstring>

#include "overlay/cells/scratch_times.h"
#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {
namespace {

using kernels::LabelRow;
using LabelRows = std::span<const LabelRow>;

// Less work than this is not worth a task.
constexpr uint32_t kTaskSegments = 1 << 16;
// What the kernels may write past their output.
constexpr size_t kSpillBytes = 2 * kCacheLine;
constexpr uint32_t kNoEntry = UINT32_MAX;

Arena& thread_arena() {
  thread_local Arena arena;
  return arena;
}

// Rows are an odd number of cache lines apart, or they would crowd into a few sets of the cache.
kernels::Scratch take_label_rows(uint32_t rows, uint32_t columns, Arena& arena) {
  const size_t stride = whole_lines(columns) | kLineWords;
  return {arena.take<uint32_t>(rows * stride), stride};
}

void fill_far(kernels::Scratch rows, uint32_t count, uint32_t first_column, uint32_t columns) {
  for (uint32_t i = 0; i < count; ++i) std::fill(rows[i] + first_column, rows[i] + whole_lines(columns), kFar);
}

// What a child has for each place on its boundary: `on_cut(i)` for its part of the cut, and else what its parent has.
template <typename T>
std::span<const T> for_child(const Cell& cell, Boundary by, Side side, std::span<const T> above, const auto& on_cut,
                             Arena& arena) {
  const Run cut = cell.cut(by, side), passed = cell.passed(by, side);
  T* const below = arena.take<T>(cut.size + passed.size);
  const uint16_t* const places = cell.child_places(by, side);
  for (uint32_t i = 0; i < cut.size; ++i) below[places[i]] = on_cut(i);
  for (uint32_t i = 0; i < passed.size; ++i) below[places[cut.size + i]] = above[passed.first + i];
  return {below, cut.size + passed.size};
}

// Makes one block's tables and its times through. `bytes` stands for the labels from the block's first byte on.
class TableMaker {
 public:
  TableMaker(const Block& block, const BlockLeaf* first_leaf, uint8_t* bytes, Arena& arena)
      : block_(block),
        exits_(block.boundary[kExits]),
        next_leaf_(first_leaf),
        bytes_(bytes),
        arena_(arena),
        through_(reinterpret_cast<uint32_t*>(bytes + block.through() - block.first_byte)) {}

  // Returns the end of the tables.
  uint8_t* make(CellCosts cell) {
    const uint32_t entries = block_.boundary[kEntries];
    std::fill_n(through_, block_.crossings(), kFar);
    const kernels::Scratch identity = take_label_rows(exits_, exits_, arena_);
    fill_far(identity, exits_, 0, exits_);
    const std::span rows{arena_.take<LabelRow>(exits_), exits_};
    for (uint32_t exit = 0; exit < exits_; ++exit) {
      identity[exit][exit] = 0;
      rows[exit] = {identity[exit], exits_};
    }
    const std::span numbers{arena_.take<uint32_t>(entries), entries};
    for (uint32_t entry = 0; entry < entries; ++entry) numbers[entry] = entry;
    end_ = bytes_ + block_.end_byte() - block_.first_byte;
    descend(cell, rows, numbers);

    kernels::copy_transposed({through_ + block_.crossings(), entries}, {through_, exits_}, {exits_, entries});
    std::fill_n(through_ + 2 * block_.crossings(), block_.crossings(), 0);
    return end_;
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
    uint8_t* const table = bytes_ + next_leaf_++->table - block_.first_byte;
    kernels::store_table(table, rows, exits_);
    end_ = table + kLabelBytes * rows.size() * exits_;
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
  uint8_t* end_ = nullptr;
};

// Starts loading a block's cells at stage 0, and at stage 1 what its tables are made from.
void prefetch_block(CellCosts block, int stage) {
  const Cell* last = block.cell;
  if (stage == 0)
    return prefetch_exactly(last, sizeof(Cell) * (block->kind == Cell::kInner ? 2 * block->right_child : 1));
  while (last->kind == Cell::kInner) last = &last->child(kRight);
  for (CellCosts cell = block; cell.cell <= last; ++cell.cell) {
    if (cell->kind != Cell::kInner) continue;
    prefetch_exactly(cell->places,
                     (2 * cell->cut_size() + cell->boundary[kExits] + cell->boundary[kEntries]) * sizeof(uint16_t));
    prefetch_exactly(cell.matrices(), cell->cut_size() * cell->boundary[kExits] * sizeof(uint32_t));
  }
}

class Labeller {
 public:
  Labeller(const Blocks& blocks, uint8_t* out, const RegionLabels& made, const RegionLabels* previous)
      : blocks_(blocks), out_(out), made_(made), previous_(previous) {}

  void label(CellCosts root) const {
    Arena& arena = thread_arena();
    const Arena::Mark mark = arena.mark();
    const uint32_t border = std::ranges::max(root->boundary), hubs = blocks_.blocks[0].first_cut_hub();
    const kernels::Scratch at_border = take_label_rows(border, hubs, arena);
    fill_far(at_border, border, 0, hubs);
    const std::span rows{arena.take<LabelRow>(border), border}, none{arena.take<LabelRow>(border), border};
    for (uint32_t place = 0; place < border; ++place) {
      at_border[place][kBorderHub] = at_border[place][kFirstBorderHub + place] = 0;
      rows[place] = {at_border[place], hubs};
      none[place] = {};
    }
    const uint32_t entries = root->boundary[kEntries];
    descend(root, 0,
            {rows.first(root->boundary[kExits]), rows.first(entries), none.first(entries), blocks_.blocks[0].above[0]},
            arena);
    kernels::finish_streaming();
    arena.rewind(mark);
  }

 private:
  // The labels of a cell's boundary.
  struct Labels {
    LabelRows out;
    LabelRows in_by_leaving;
    LabelRows in_by_entering;
    Block::Hubs hubs;
  };

  // `first` is the index of the cell's first block.
  void descend(CellCosts cell, uint32_t first, const Labels& labels, Arena& arena) const {
    if (blocks_.blocks[first].cell == cell.cell) return store(blocks_.blocks[first], cell, labels, arena);
    uint32_t first_right = first;
    while (blocks_.blocks[first_right].cell < &cell->child(kRight)) ++first_right;
    const auto go_down = [&](Side side, Arena& own) {
      const Arena::Mark mark = own.mark();
      descend({&cell->child(side), cell.words}, side == kLeft ? first : first_right, hand_down(cell, side, labels, own),
              own);
      own.rewind(mark);
    };
    if (cell->segments.size() <= kTaskSegments) {
      for (const Side side : kSides) go_down(side, arena);
      return;
    }
    const auto task = [&](Side side) {
      go_down(side, thread_arena());
      kernels::finish_streaming();
    };
    tbb::parallel_invoke([&] { task(kRight); }, [&] { task(kLeft); });
  }

  static Labels hand_down(CellCosts cell, Side side, const Labels& above, Arena& arena) {
    const Run leaving = cell->cut(kExits, side), entering = cell->cut(kEntries, side);
    // `add_new(i, row)` gives the cut segment i its times with the `added` hubs of this cell.
    const auto extend = [&](Boundary by, LabelRows rows, uint32_t hubs, uint32_t added, const auto& add_new) {
      const uint32_t cut = cell->cut(by, side).size;
      const kernels::Scratch times = take_label_rows(cut, hubs + added, arena);
      kernels::extend_rows(times, {cut, hubs}, cell.with_boundary(by, side), rows);
      fill_far(times, cut, hubs, hubs + added);
      for (uint32_t i = 0; i < cut; ++i) add_new(i, times[i] + hubs);
      return for_child(*cell.cell, by, side, rows, [&](uint32_t i) { return LabelRow{times[i], hubs + added}; }, arena);
    };
    const auto from_hubs = [&](Run hubs) {
      return [hubs, to_cut = cell.cut_to_cut().from(hubs.first, entering.first)](uint32_t i, uint32_t* row) {
        for (uint32_t hub = 0; hub < hubs.size; ++hub) row[hub] = sooner(to_cut[hub][i], kFar);
      };
    };
    return {extend(kExits, above.out, above.hubs.leaving, leaving.size, [](uint32_t i, uint32_t* row) { row[i] = 0; }),
            extend(kEntries, above.in_by_leaving, above.hubs.leaving, leaving.size, from_hubs(leaving)),
            extend(kEntries, above.in_by_entering, above.hubs.entering, entering.size, from_hubs(entering)),
            {static_cast<uint16_t>(above.hubs.leaving + leaving.size),
             static_cast<uint16_t>(above.hubs.entering + entering.size)}};
  }

  // The block is put together in the cache, from its start to its end, since each part spills into the next.
  void store(const Block& block, CellCosts cell, const Labels& labels, Arena& arena) const {
    const size_t most_table_bytes = cell->segments.size() * block.column_bytes(kExits);
    uint8_t* const bytes = arena.take<uint8_t>(block.end_byte() - block.first_byte + most_table_bytes + kSpillBytes);
    const auto at = [&](size_t offset) { return bytes + offset - block.first_byte; };
    auto* const scratch = arena.take<uint32_t>(kLineWords * (std::ranges::max(block.boundary) + 2));
    const auto store_part = [&](Boundary by, LabelRows rows, Run hubs) {
      auto* const floors = arena.take<uint8_t>(hubs.size);
      auto* const quarters = arena.take<Quarters>(hubs.size);
      kernels::store_floors(floors, quarters, rows, hubs.size);
      std::copy_n(floors, hubs.size, at(block.floors(by) + hubs.first));
      std::memcpy(at(block.quarters(by) + hubs.first * sizeof(Quarters)), quarters, hubs.size * sizeof(Quarters));
      kernels::store_columns(at(block.columns(by) + hubs.first * block.column_bytes(by)), rows, hubs.size, scratch);
    };
    const bool is_unchanged = has_previous_weights(cell);
    if (!is_unchanged) prefetch_block(cell, 0);
    store_part(kExits, labels.out, {0, block.hubs.leaving});
    if (!is_unchanged) prefetch_block(cell, 1);
    store_part(kEntries, labels.in_by_leaving, {0, block.hubs.leaving});
    store_part(kEntries, labels.in_by_entering, {block.hubs.leaving, block.hubs.entering});
    const uint8_t* const end = is_unchanged
                                   ? copy_tables(block, bytes)
                                   : TableMaker{block, &blocks_.leaves[block.first_leaf], bytes, arena}.make(cell);
    kernels::stream(out_ + block.first_byte, bytes, Block::lines(end - bytes));
    if (!is_unchanged) return;
    kernels::finish_streaming();
    made_.keep_lines_of(*previous_, block);
  }

  bool has_previous_weights(CellCosts cell) const {
    if (previous_ == nullptr || cell->segments.empty()) return false;
    const uint32_t first = blocks_.segments.index_of(cell->segments.first);
    return std::equal(cell.words + first, cell.words + first + cell->segments.size(), previous_->words() + first);
  }

  // Does what TableMaker would. The slots for lines start empty.
  const uint8_t* copy_tables(const Block& block, uint8_t* bytes) const {
    auto* const through = reinterpret_cast<uint32_t*>(bytes + block.through() - block.first_byte);
    std::fill_n(std::copy_n(previous_->through(block, kExits, 0), 2 * block.crossings(), through), block.crossings(),
                0);
    const BlockLeaf& first = blocks_.leaves[block.first_leaf];
    const BlockLeaf& last = blocks_.leaf_of(block.cell->segments[block.cell->segments.size() - 1]);
    const size_t size = last.table - first.table + last.exits * block.column_bytes(kExits);
    return std::copy_n(previous_->table(first).first, size, bytes + first.table - block.first_byte);
  }

  const Blocks& blocks_;
  uint8_t* const out_;
  const RegionLabels& made_;
  const RegionLabels* const previous_;
};

}  // namespace

std::shared_ptr<const RegionLabels> make_labels(std::shared_ptr<const LabelLayout> layout,
                                                std::shared_ptr<const RegionCosts> costs,
                                                const RegionLabels* previous) {
  KESTREL_CHECK(layout->layout().get() == &costs->layout() && layout->blocks().fits);
  std::shared_ptr<uint32_t> memory = layout->blocks().pool->take();
  if (previous != nullptr && &previous->blocks() != &layout->blocks()) previous = nullptr;
  const CellCosts root{&costs->layout().tree().root(), costs->words()};
  auto labels = std::make_shared<const RegionLabels>(std::move(layout), std::move(costs), memory);
  Labeller{labels->blocks(), reinterpret_cast<uint8_t*>(memory.get()), *labels, previous}.label(root);
  return labels;
}

}  // namespace kestrel::overlay
