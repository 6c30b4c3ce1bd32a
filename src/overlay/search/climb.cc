#include "overlay/search/climb.h"

#include <algorithm>

#include "overlay/cells/leaf_sweeps.h"
#include "overlay/cells/scratch_times.h"

namespace kestrel::overlay {
namespace {

// Larger matrices are read only in part, and stream well enough once a search reaches them.
constexpr size_t kPrefetchBytes = 4096;

// Positions go on into their region's own tree, where labels end.
void enter_region(const Costs& costs, Step& step) {
  if (step.cell->kind != Cell::kRegion || step.label != nullptr) return;
  KESTREL_CHECK(costs.regions[step.cell->region] != nullptr);
  step.cell = root_of(*costs.regions[step.cell->region]);
}

void start_from_sources(const Step& step) {
  const CellCosts leaf = step.cell;
  for (const map::Position source : step.positions) {
    const uint32_t time = time_to_head(leaf, source);
    kernels::relax_rows(step.boundary, &time, leaf.to_exits().from(leaf->segments.index_of(source.segment)),
                        {1, leaf->boundary[kExits]});
  }
}

void start_from_targets(Step& step, Arena& arena) {
  step.inner = kernels::times_to_targets(step.cell, step.positions, arena);
  std::copy_n(step.inner + step.cell->segments.size(), step.cell->boundary[kEntries], step.boundary);
}

void gather_child(Step& step, Side side) {
  const Run cut = step.cell->cut(step.by, side), passed = step.cell->passed(step.by, side);
  const uint32_t* const below = step.children[side]->boundary;
  const uint16_t* const places = step.cell->child_places(step.by, side);
  step.least = std::min({step.least, kernels::gather(step.inner + cut.first, below, places, cut.size),
                         kernels::gather(step.boundary + passed.first, below, places + cut.size, passed.size)});
}

}  // namespace

void prefetch_places(const Cell& cell, Boundary by, Side side) {
  prefetch(cell.child_places(by, side), (cell.cut(by, side).size + cell.passed(by, side).size) * sizeof(uint16_t));
}

void prefetch_step(CellCosts cell, Boundary by, Side side) {
  prefetch_places(*cell.cell, by, side);
  if (cell->has_floors) return prefetch(cell.floors(by, side).first, size_t{kFloorGroups} * cell->boundary[by]);
  const Run cut = cell->cut(by, side);
  const size_t bytes = size_t{cut.size} * cell->boundary[by] * sizeof(uint32_t);
  prefetch(cell.with_boundary(by, side).first, std::min(bytes, kPrefetchBytes));
}

void prefetch_start(CellCosts leaf, Boundary by, map::Position position) {
  const uint32_t vertex = leaf->segments.index_of(position.segment);
  if (by == kExits) {
    prefetch(leaf.weights() + vertex);
    prefetch(leaf.to_exits()[vertex], leaf->boundary[kExits] * sizeof(uint32_t));
  } else {
    prefetch(leaf.weights(), leaf->segments.size() * sizeof(uint32_t));
    prefetch_exactly(leaf->forks, whole_lines(leaf->fork_count) * sizeof(Fork));
  }
}

void Step::gather(Arena& arena) {
  boundary = take_times(cell->boundary[by], arena);
  if (cell->kind == Cell::kInner) {
    inner = arena.take<uint32_t>(cell->cut_size());
    for (const Side side : kSides) {
      if (children[side] != nullptr) gather_child(*this, side);
    }
    return;
  }
  least = 0;
  if (cell->kind == Cell::kRegion) {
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
  if (cell->kind != Cell::kInner || least > limit) return;
  for (const Side side : kSides) {
    if (children[side] == nullptr) continue;
    const Run cut = cell->cut(by, side);
    const kernels::Costs costs = cell.with_boundary(by, side);
    const kernels::Shape shape{cell->boundary[by], cut.size};
    if (cell->has_floors) {
      kernels::relax_columns(boundary, inner + cut.first, costs, shape, limit, cell.floors(by, side));
    } else {
      kernels::relax_columns(boundary, inner + cut.first, costs, shape, limit);
    }
  }
}

void Step::run(Arena& arena, uint32_t limit) {
  run(arena, limit, [] {});
}

std::span<const map::Position> sorted_positions(std::span<const map::Position> positions, Arena& arena) {
  const std::span sorted{arena.take<map::Position>(positions.size()), positions.size()};
  std::ranges::copy(positions, sorted.begin());
  const auto key = [](map::Position at) { return uint64_t{at.segment.value} << 16 | at.offset; };
  if (!std::ranges::is_sorted(sorted, {}, key)) std::ranges::sort(sorted, {}, key);
  return sorted;
}

Step* last_step(const Costs& costs, CellCosts root, const End& end, Boundary by, Arena& arena) {
  if (end.label == nullptr && end.positions.empty()) return nullptr;
  const map::Position for_label = end.label != nullptr ? stand_in(costs, *end.label) : map::Position{};
  const auto sorted = sorted_positions(end.label != nullptr ? std::span{&for_label, 1} : end.positions, arena);
  return arena.make<Step>(root, by, sorted, end.label);
}

void plan_children(const Costs& costs, Step& step, Arena& arena) {
  enter_region(costs, step);
  if (step.cell->kind != Cell::kInner) return;
  const auto add_child = [&](Side side, std::span<const map::Position> positions) {
    const CellCosts child = child_of(step.cell, side);
    prefetch(child.cell);
    step.children[side] = arena.make<Step>(child, step.by, positions, step.label);
  };
  const Side first = step.cell->side_of(step.positions.front().segment);
  if (first == step.cell->side_of(step.positions.back().segment)) return add_child(first, step.positions);
  const auto right = std::ranges::lower_bound(step.positions, step.cell->child_split, {}, &map::Position::segment);
  add_child(kLeft, {step.positions.begin(), right});
  add_child(kRight, {right, step.positions.end()});
}

void plan_climbs(const Costs& costs, std::span<Step* const> steps, uint32_t prefetch_segments, Arena& arena) {
  Step* first = nullptr;
  Step** last = &first;
  const auto enqueue = [&last](Step* step) { *std::exchange(last, &step->next_to_plan) = step; };
  for (Step* step : steps) enqueue(step);
  for (Step* step = first; step != nullptr; step = step->next_to_plan) {
    plan_children(costs, *step, arena);
    const bool load = step->cell->segments.size() <= prefetch_segments;
    if (load && step->cell->kind == Cell::kLeaf) prefetch_start(step->cell, step->by, step->positions.front());
    for (const Side side : kSides) {
      if (step->children[side] == nullptr) continue;
      enqueue(step->children[side]);
      if (load) {
        prefetch_step(step->cell, step->by, side);
      } else {
        prefetch_places(*step->cell.cell, step->by, side);
      }
    }
  }
}

map::Position stand_in(const Costs& costs, const Label& label) {
  return {costs.map().region(label.region).segments.first};
}

RegionId region_of(const Costs& costs, const End& end) {
  if (end.label != nullptr) return end.label->region;
  return end.positions.empty() ? RegionId{} : costs.map().region_of(end.positions.front().segment);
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

void close_cut(uint32_t* out, const Step& step, Run part, uint32_t limit, Arena& arena) {
  const Run own = step.cut_part();
  const uint32_t* const times = step.inner + own.first;
  const kernels::Costs cut_to_cut = step.cell.cut_to_cut();
  if (step.by == kEntries) {
    return kernels::relax_columns(out, times, cut_to_cut.from(part.first, own.first), {part.size, own.size}, limit);
  }
  const Arena::Mark mark = arena.mark();
  const auto near = kernels::pick_rows(arena.take<uint32_t>(own.size + kLineWords), {times, own.size}, limit);
  kernels::relax_rows(out, times, cut_to_cut.from(own.first, part.first), near, part.size);
  arena.rewind(mark);
}

}  // namespace kestrel::overlay
