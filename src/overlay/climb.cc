#include "overlay/climb.h"

#include <algorithm>

#include "overlay/kernels.h"

namespace kestrel::overlay {
namespace {

// Larger matrices are read only in part, and stream well enough once a search reaches them.
constexpr size_t kPrefetchBytes = 2048;

Step* plan_positions(const Costs& costs, CellCosts cell, std::span<const map::Position> positions, Boundary by,
                     Arena& arena) {
  if (cell->kind == Cell::kRegion) {
    KESTREL_CHECK(costs.regions[cell->region] != nullptr);
    cell = root_of(*costs.regions[cell->region]);
  }
  Step* const step = arena.make(Step{.cell = cell, .by = by});
  if (cell->kind == Cell::kLeaf) {
    step->positions = positions;
    prefetch_start(cell, by, positions.front());
    return step;
  }
  const size_t left =
      std::ranges::count_if(positions, [&](map::Position at) { return at.segment < cell->child_split; });
  for (const Side side : kSides) {
    const auto own = side == kLeft ? positions.first(left) : positions.subspan(left);
    if (own.empty()) continue;
    step->children[side] = plan_positions(costs, child_of(cell, side), own, by, arena);
    prefetch_step(cell, by, side);
  }
  return step;
}

Step* plan_label(CellCosts cell, const Label& label, SegmentId inside, Boundary by, Arena& arena) {
  Step* const step = arena.make(Step{.cell = cell, .by = by});
  if (cell->kind == Cell::kRegion) {
    step->label = &label;
  } else {
    const Side side = cell->side_of(inside);
    step->children[side] = plan_label(child_of(cell, side), label, inside, by, arena);
  }
  return step;
}

void start_from_sources(const Step& step) {
  const CellCosts leaf = step.cell;
  std::fill_n(step.boundary, leaf->boundary[kExits], kNoPath);
  for (const map::Position source : step.positions) {
    const uint32_t time = time_to_head(leaf, source);
    kernels::relax_rows(step.boundary, &time, leaf.to_exits().from(leaf->segments.index_of(source.segment)),
                        {1, leaf->boundary[kExits]}, kNoLimit);
  }
}

// A leaf stores no times from its entries, which would double most of the memory. Bellman-Ford finds them.
void start_from_targets(Step& step, Arena& arena) {
  const CellCosts leaf = step.cell;
  uint32_t* const times = step.inner = arena.take<uint32_t>(leaf->vertices());
  std::fill_n(times, leaf->vertices(), kNoPath);
  for (const map::Position target : step.positions) {
    const uint32_t vertex = leaf->segments.index_of(target.segment);
    for (const Arc arc : leaf->all_arcs()) {
      if (arc.to == vertex) times[arc.from] = std::min(times[arc.from], time_onto(leaf, arc, target));
    }
  }
  for (uint32_t changed = 1; changed != 0;) {
    changed = 0;
    for (const Arc arc : leaf->all_arcs()) {
      const uint32_t time = std::min(times[arc.from], time_of(arc, leaf.weight(arc.to)) + times[arc.to]);
      changed |= time ^ std::exchange(times[arc.from], time);
    }
  }
  std::copy_n(times + leaf->segments.size(), leaf->boundary[kEntries], step.boundary);
}

void gather_child(Step& step, Side side) {
  const Run cut = step.cell->cut(step.by, side), passed = step.cell->passed(step.by, side);
  if (step.children[side] == nullptr) {
    std::fill_n(step.boundary + passed.first, passed.size, kNoPath);
    return;
  }
  const Step& child = *step.children[side];
  const uint16_t* places = step.cell->child_places(step.by, side);
  uint32_t least = step.least;
  for (uint32_t i = cut.first; i < cut.end(); ++i) least = std::min(least, step.inner[i] = child.boundary[*places++]);
  for (uint32_t i = passed.first; i < passed.end(); ++i) {
    least = std::min(least, step.boundary[i] = child.boundary[*places++]);
  }
  step.least = least;
}

}  // namespace

void prefetch_step(CellCosts cell, Boundary by, Side side) {
  const Run cut = cell->cut(by, side);
  const size_t bytes = size_t{cut.size} * cell->boundary[by] * sizeof(uint32_t);
  prefetch(cell.with_boundary(by)[cut.first], std::min(bytes, kPrefetchBytes));
  __builtin_prefetch(cell->child_places(by, side));
}

void prefetch_start(CellCosts leaf, Boundary by, map::Position position) {
  const uint32_t vertex = leaf->segments.index_of(position.segment);
  if (by == kExits) {
    __builtin_prefetch(leaf.words + leaf->first_weight + vertex);
    prefetch(leaf.to_exits()[vertex], leaf->boundary[kExits] * sizeof(uint32_t));
  } else {
    prefetch(leaf.words + leaf->first_weight, leaf->segments.size() * sizeof(uint32_t));
    prefetch(leaf->arcs, leaf->all_arcs().size_bytes());
  }
}

void Step::gather(Arena& arena) {
  boundary = arena.take<uint32_t>(cell->boundary[by]);
  if (cell->kind == Cell::kInner) {
    inner = arena.take<uint32_t>(cell->cut_size());
    for (const Side side : kSides) gather_child(*this, side);
    return;
  }
  least = 0;
  if (label != nullptr) {
    KESTREL_CHECK(label->direction == (by == kExits ? Direction::kFromSource : Direction::kToTarget));
    KESTREL_CHECK(label->times_ms.size() == cell->boundary[by]);
    std::ranges::copy(label->times_ms, boundary);
  } else if (by == kExits) {
    start_from_sources(*this);
  } else {
    start_from_targets(*this, arena);
  }
}

void Step::extend(uint32_t limit) const {
  if (cell->kind != Cell::kInner) return;
  const Run cut = cut_part();
  kernels::relax_rows(boundary, inner + cut.first, cell.with_boundary(by).from(cut.first),
                      {cut.size, cell->boundary[by]}, limit);
}

void Step::run(Arena& arena, uint32_t limit) {
  for (Step* child : children) {
    if (child != nullptr) child->run(arena, limit);
  }
  gather(arena);
  extend(limit);
}

Step* plan_climb(const Costs& costs, CellCosts root, const End& end, Boundary by, Arena& arena) {
  if (end.label != nullptr) {
    const SegmentId inside = costs.top->layout().map().region(end.label->region).segments.first;
    return plan_label(root, *end.label, inside, by, arena);
  }
  if (end.positions.empty()) return nullptr;
  const std::span sorted{arena.take<map::Position>(end.positions.size()), end.positions.size()};
  std::ranges::copy(end.positions, sorted.begin());
  std::ranges::sort(sorted, {}, [](map::Position at) { return std::pair{at.segment, at.offset}; });
  return plan_positions(costs, root, sorted, by, arena);
}

RegionId region_of(const Costs& costs, const End& end) {
  if (end.label != nullptr) return end.label->region;
  return end.positions.empty() ? RegionId{} : costs.top->layout().map().region_of(end.positions.front().segment);
}

LeafPath path_in_leaf(std::span<const map::Position> sources, const Step& target) {
  const CellCosts leaf = target.cell;
  LeafPath best;
  const auto offer = [&best](const LeafPath& path) {
    if (path.time < best.time) best = path;
  };
  for (const map::Position from : sources) {
    const uint32_t vertex = leaf->segments.index_of(from.segment);
    const map::Weight weight = leaf.weight(vertex);
    for (const map::Position to : target.positions) {
      if (to.segment != from.segment || to.offset < from.offset) continue;
      offer({weight.part_ms(to.offset) - weight.part_ms(from.offset), from, to});
    }
    offer({add_times(time_to_head(leaf, from), target.inner[vertex]), from});
  }
  return best;
}

void close_cut(uint32_t* out, const Step& source, Run to, uint32_t limit) {
  const Run from = source.cut_part();
  std::fill_n(out, to.size, kNoPath);
  kernels::relax_rows(out, source.inner + from.first, source.cell.cut_to_cut().from(from.first, to.first),
                      {from.size, to.size}, limit);
}

}  // namespace kestrel::overlay
