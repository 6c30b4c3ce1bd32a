// Fills every block's labels, top-down: a child's boundary gets its times from its parent's, by one (min, +) product.
#include <tbb/parallel_invoke.h>

#include <cstring>

#include "base/priority.h"
#include "overlay/labels/label_rows.h"
#include "overlay/labels/make_inside.h"
#include "overlay/labels/region_labels.h"

namespace kestrel::overlay {
namespace {

using kernels::HubRef;
using HubRefs = std::span<const HubRef>;

// Less work than this is not worth a task.
constexpr uint32_t kTaskSegments = 1 << 16;
// The first cell on the way down that is at most so many times a block merges its equal columns. That costs about as
// much as one level's products, and makes those of all levels below it smaller.
constexpr std::array<uint32_t, 2> kMergingSizes{8, 64};

Arena& thread_arena() {
  thread_local Arena arena;
  return arena;
}

// The out-labels of a cell's exits, or the in-labels of its entries.
struct Labels {
  LabelRows rows;
  uint32_t columns = 0;
  // As a block numbers them: first the hubs that leave the cell's side, and then those that enter it.
  HubRefs hubs;
  uint32_t leaving = 0;
};
using BothLabels = std::array<Labels, 2>;

Labels label_border(const Cell& root, Boundary by, uint32_t hubs, Arena& arena) {
  const kernels::Scratch times = take_label_rows(root.boundary[by], hubs, arena);
  kernels::fill_far(times, root.boundary[by], 0, hubs);
  for (uint32_t place = 0; place < root.boundary[by]; ++place)
    times[place][kBorderHub] = times[place][kFirstBorderHub + place] = 0;
  const std::span refs{arena.take<HubRef>(hubs), hubs};
  for (uint32_t hub = 0; hub < hubs; ++hub) refs[hub] = {hub, 0};
  return {list_rows(times, {root.boundary[by], hubs}, arena), hubs, refs, hubs};
}

// Each new hub has a new column.
HubRefs add_hubs(const Labels& above, uint32_t leaving, uint32_t entering, Arena& arena) {
  auto* const first = arena.take<HubRef>(above.hubs.size() + leaving + entering);
  HubRef* end = first;
  uint32_t column = above.columns;
  for (const auto& [old, added] :
       {std::pair{above.hubs.first(above.leaving), leaving}, {above.hubs.subspan(above.leaving), entering}}) {
    end = std::ranges::copy(old, end).out;
    for (uint32_t i = 0; i < added; ++i) *end++ = {column++, 0};
  }
  return {first, end};
}

Labels hand_down(CellCosts cell, Boundary by, Side side, const Labels& above, Arena& arena) {
  const Run leaving = cell->cut(kExits, side), entering = by == kExits ? Run{} : cell->cut(kEntries, side);
  const uint32_t cut = cell->cut(by, side).size, columns = above.columns + leaving.size + entering.size;
  const kernels::Scratch times = take_label_rows(cut, columns, arena);
  kernels::extend_rows(times, {cut, above.columns}, cell.with_boundary(by, side), above.rows);
  kernels::fill_far(times, cut, above.columns, columns);
  if (by == kExits) {
    for (uint32_t i = 0; i < cut; ++i) times[i][above.columns + i] = 0;
  } else {
    uint32_t column = above.columns;
    for (const Run hubs : {leaving, entering}) {
      const kernels::Costs to_cut = cell.cut_to_cut().from(hubs.first, entering.first);
      for (uint32_t hub = 0; hub < hubs.size; ++hub, ++column) {
        for (uint32_t i = 0; i < cut; ++i) times[i][column] = sooner(to_cut[hub][i], kFar);
      }
    }
  }
  return {for_child(
              *cell.cell, by, side, above.rows, [&](uint32_t i) { return LabelRow{times[i], columns}; }, arena),
          columns, add_hubs(above, leaving.size, entering.size, arena), above.leaving + leaving.size};
}

// Starts loading what hand_down() reads of a small cell.
void prefetch_cell(CellCosts cell) {
  constexpr size_t kMostBytes = 8192;
  if (cell->kind != Cell::kInner) return;
  prefetch_exactly(cell.matrices(), std::min(matrix_words(*cell.cell) * sizeof(uint32_t), kMostBytes));
  prefetch_exactly(cell->places,
                   (2 * cell->cut_size() + cell->boundary[kExits] + cell->boundary[kEntries]) * sizeof(uint16_t));
  prefetch(&cell->child(kRight));
}

Labels merge_columns(const Labels& labels, Arena& arena) {
  const std::span hubs{arena.take<HubRef>(labels.hubs.size()), labels.hubs.size()};
  const kernels::DistinctColumns distinct = kernels::find_distinct(labels.rows, labels.columns, arena);
  std::ranges::transform(labels.hubs, hubs.begin(), [&](HubRef hub) {
    return HubRef{distinct.kept_as[hub.column], sooner(hub.offset + distinct.least[hub.column], kFar)};
  });
  const kernels::Scratch times = take_label_rows(distinct.height, distinct.count, arena);
  kernels::store_rows(times, distinct);
  return {list_rows(times, {distinct.height, distinct.count}, arena), distinct.count, hubs, labels.leaving};
}

template <typename T>
T* copy_to(std::byte*& memory, const std::vector<T>& values) {
  T* const first = reinterpret_cast<T*>(std::exchange(memory, memory + Block::lines(values.size() * sizeof(T))));
  std::ranges::uninitialized_copy(values, std::span{first, values.size()});
  return first;
}

class Labeller {
 public:
  // `previous` is null, or in the same heap.
  Labeller(const BlockPlan& plan, const RegionCosts& costs, const std::shared_ptr<Heap>& heap,
           const RegionLabels* previous)
      : plan_(plan),
        costs_(costs),
        previous_(previous),
        parts_{
            .heap = heap,
            .own = heap->take(plan.bytes + Block::lines(plan.line_bytes) + plan.leaf_parts.size() * sizeof(LeafPart)),
            .hubs = std::vector<Heap::Piece>(plan.blocks.size()),
            .insides = {plan.blocks.size(), nullptr}} {
    std::byte* next = parts_.own.get();
    blocks_ = copy_to(next, plan.blocks);
    leaves_ = copy_to(next, plan.leaves);
    const Blocks::LeafStarts* const leaf_starts = copy_to(next, plan.leaf_starts);
    parts_.blocks = {costs.cells(), costs.layout().segments(), blocks_,   leaves_,
                     leaf_starts,   copy_to(next, plan.links), plan.exits};
    next += Block::lines(plan.line_bytes);
    if (plan.with_lengths) parts_.blocks.leaf_parts = leaf_parts_ = copy_to(next, plan.leaf_parts);
    parts_.blocks.leaf_exits = plan.leaf_exits;
    const Cell* const shapes = &costs.layout().tree().root();
    for (Block& block : std::span{blocks_, plan.blocks.size()}) block.cell = costs.cells() + (block.cell - shapes);
  }

  LabelParts label() && {
    const CellCosts root{costs_.cells(), costs_.words()};
    const uint32_t hubs = blocks_[0].first_cut_hub();
    in_task([&](Arena& arena) {
      descend(root, {blocks_, plan_.blocks.size()},
              {label_border(*root.cell, kExits, hubs, arena), label_border(*root.cell, kEntries, hubs, arena)}, arena);
    });
    return std::move(parts_);
  }

 private:
  static void in_task(const auto& work) {
    Arena& arena = thread_arena();
    const Arena::Mark mark = arena.mark();
    work(arena);
    kernels::finish_streaming();
    arena.rewind(mark);
  }

  void descend(CellCosts cell, std::span<Block> blocks, const BothLabels& labels, Arena& arena) {
    if (blocks.front().cell == cell.cell) return store(blocks.front(), labels, arena);
    const auto right = std::ranges::lower_bound(blocks, &cell->child(kRight), {}, &Block::cell);
    const auto go_down = [&](Side side, Arena& own) {
      const CellCosts child{&cell->child(side), cell.words};
      const std::span below = side == kLeft ? std::span{blocks.begin(), right} : std::span{right, blocks.end()};
      const bool merges = below.size() > 1 && std::ranges::any_of(kMergingSizes, [&](uint64_t size) {
                            const uint64_t most = size * plan_.block_segments;
                            return child->segments.size() <= most && most < cell->segments.size();
                          });
      const Arena::Mark mark = own.mark();
      if (below.size() > 1) prefetch_cell(child);
      BothLabels childs;
      for (const Boundary by : {kExits, kEntries}) {
        let_calls_in();
        childs[by] = hand_down(cell, by, side, labels[by], own);
        if (merges) childs[by] = merge_columns(childs[by], own);
      }
      descend(child, below, childs, own);
      own.rewind(mark);
    };
    if (cell->segments.size() <= kTaskSegments) {
      for (const Side side : kSides) go_down(side, arena);
      return;
    }
    const auto task = [&](Side side) { in_task([&](Arena& own) { go_down(side, own); }); };
    tbb::parallel_invoke([&] { task(kRight); }, [&] { task(kLeft); });
  }

  void store(Block& block, const BothLabels& labels, Arena& arena) {
    const uint32_t index = &block - blocks_;
    const bool is_shared = has_previous_costs(plan_.insides[index].units);
    if (!is_shared) prefetch_inside({block.cell, costs_.words()});
    parts_.hubs[index] = store_hubs(block, labels, arena);
    block.first_line = line_of(parts_.hubs[index]);
    is_shared ? share_inside(index) : store_inside(index, arena);
    block.through_word = static_cast<int32_t>(times_through(costs_, plan_.insides[index].units.first) - costs_.words());
    block.inside_line = line_of(*parts_.insides[index]);
    const Run leaves = plan_.with_lengths ? plan_.insides[index].leaves : Run{};
    for (LeafPart& part : std::span{leaf_parts_ + leaves.first, leaves.size})
      part.first_word += block.inside_line * kLineWords;
  }

  bool has_previous_costs(Run units) const {
    const auto of = [&](const RegionCosts& costs) {
      return std::span{costs.parts().units}.subspan(units.first, units.size);
    };
    return previous_ != nullptr && std::ranges::equal(of(costs_), of(previous_->costs()));
  }

  void share_inside(uint32_t block) {
    parts_.insides[block] = previous_->parts().insides[block];
    const Run leaves = plan_.insides[block].leaves;
    for (uint32_t i = leaves.first; i < leaves.end(); ++i) {
      const BlockLeaf& before = previous_->blocks().leaves[i];
      leaves_[i].first_word = static_cast<int32_t>(previous_->words() + before.first_word - costs_.words());
      leaves_[i].table = before.table;
    }
  }

  void store_inside(uint32_t block, Arena& arena) {
    const BlockPlan::Inside inside = plan_.insides[block];
    EarlierInside earlier;
    if (previous_ != nullptr)
      earlier = {reinterpret_cast<const uint8_t*>(previous_->parts().insides[block]->get()), previous_->words()};
    Heap::Piece piece = keep(make_inside(plan_, block, costs_, earlier, arena), inside.bytes_with_lengths());
    const Cell* cell = blocks_[block].cell;
    for (BlockLeaf& leaf : std::span{leaves_ + inside.leaves.first, inside.leaves.size}) {
      while (cell->kind != Cell::kLeaf || cell->segments.empty()) ++cell;
      leaf.first_word = cell++->first_word;
      leaf.table += line_of(piece) * kLineWords;
    }
    parts_.insides[block] = std::make_shared<const Heap::Piece>(std::move(piece));
  }

  // The parts are put together in the cache, and those that spill into the next are written before it.
  Heap::Piece store_hubs(const Block& block, const BothLabels& labels, Arena& arena) const {
    std::array<kernels::DistinctColumns, 2> distinct;
    std::array<size_t, 3> columns{block.columns()};
    for (const Boundary by : {kExits, kEntries}) {
      distinct[by] = kernels::find_distinct(labels[by].rows, labels[by].columns, arena);
      columns[by + 1] = columns[by] + Block::lines(distinct[by].count * block.column_bytes(by));
    }
    auto* const bytes = arena.take<uint8_t>(columns.back() + kSpillBytes);
    for (const Boundary by : {kExits, kEntries}) {
      const auto to_columns = static_cast<uint32_t>(columns[by] - block.refs(by));
      kernels::store_hubs({bytes + block.floors(by), bytes + block.quarters(by), bytes + block.refs(by), to_columns},
                          labels[by].hubs, distinct[by]);
    }
    std::memset(bytes + block.slots(), 0, block.columns() - block.slots());
    for (const Boundary by : {kExits, kEntries}) kernels::store_columns(bytes + columns[by], distinct[by]);
    return keep(bytes, columns.back());
  }

  Heap::Piece keep(const uint8_t* bytes, size_t size) const {
    Heap::Piece piece = parts_.heap->take(size);
    kernels::stream(piece.get(), bytes, Block::lines(size));
    return piece;
  }

  uint32_t line_of(const Heap::Piece& piece) const { return (piece.get() - parts_.heap->first()) / kCacheLine; }

  const BlockPlan& plan_;
  const RegionCosts& costs_;
  const RegionLabels* const previous_;
  LabelParts parts_;
  Block* blocks_;
  BlockLeaf* leaves_;
  LeafPart* leaf_parts_ = nullptr;
};

}  // namespace

std::shared_ptr<const RegionLabels> make_labels(std::shared_ptr<const LabelLayout> layout,
                                                std::shared_ptr<const RegionCosts> costs,
                                                const RegionLabels* previous) {
  const BlockPlan& plan = layout->plan();
  KESTREL_CHECK(layout->layout().get() == &costs->layout() && plan.fits);
  LabelParts parts = plan.heaps->with_room([&](const std::shared_ptr<Heap>& heap) {
    if (previous != nullptr && previous->parts().heap != heap) previous = nullptr;
    return Labeller{plan, *costs, heap, previous}.label();
  });
  auto labels = std::make_shared<const RegionLabels>(std::move(layout), std::move(costs), std::move(parts));
  for (uint32_t block = 0; previous != nullptr && block < plan.blocks.size(); ++block) {
    if (labels->parts().insides[block] == previous->parts().insides[block]) labels->keep_lines_of(*previous, block);
  }
  return labels;
}

}  // namespace kestrel::overlay
