#include "overlay/fan_search.h"

#include <algorithm>

#include "overlay/kernels.h"
#include "overlay/region_set.h"

namespace kestrel::overlay {
namespace {

const Step* child_step(const Step* step, Side side) { return step == nullptr ? nullptr : step->children[side]; }

}  // namespace

void FanSearch::run(const Costs& costs, const End& one, Boundary by, std::span<const End> many, uint32_t limit,
                    std::span<uint32_t> times) {
  by_ = opposite(by);
  many_ = many;
  Step* const climb = plan_climb(costs, root_of(*costs.top), one, by, arena_);
  root_ = {.cell = root_of(*costs.top), .step = climb, .times = arena_.take<uint32_t>(0)};
  if (climb == nullptr) return;
  plan_descent(costs, list_feet(costs));
  climb->run(arena_, limit);
  for (Visit* visit : visits_) {
    if (visit->parent != nullptr) {
      const bool same_boundary = visit->parent->cell->kind == Cell::kRegion;
      visit->times = same_boundary ? visit->parent->times : hand_down(*visit->parent, visit->side, limit);
    }
    if (visit->cell->kind != Cell::kInner) finish(*visit, times);
  }
}

std::span<FanSearch::Foot> FanSearch::list_feet(const Costs& costs) {
  size_t most = 0;
  for (const End& end : many_) most += end.positions.size() + 1;
  Foot* const feet = arena_.take<Foot>(most);
  size_t count = 0;
  for (uint32_t i = 0; i < many_.size(); ++i) {
    if (const Label* label = many_[i].label) {
      feet[count++] = {{costs.top->layout().map().region(label->region).segments.first}, i};
      continue;
    }
    for (const map::Position position : many_[i].positions) feet[count++] = {position, i};
  }
  return {feet, count};
}

// Lists the cells level by level before any sums are done, so that their cache misses overlap.
void FanSearch::plan_descent(const Costs& costs, std::span<Foot> feet) {
  root_.feet = feet;
  visits_.assign(1, &root_);
  for (size_t next = 0; next < visits_.size(); ++next) {
    Visit& visit = *visits_[next];
    if (visit.cell->kind == Cell::kInner) {
      plan_children(visit);
    } else if (visit.cell->kind == Cell::kRegion) {
      plan_region(costs, visit);
    } else {
      for (const Foot& foot : visit.feet) prefetch_start(visit.cell, by_, foot.position);
    }
  }
}

void FanSearch::plan_region(const Costs& costs, Visit& visit) {
  const auto labels = std::ranges::partition(visit.feet, [&](Foot foot) { return many_[foot.end].label == nullptr; });
  const std::span<Foot> positions{visit.feet.begin(), labels.begin()};
  visit.feet = labels;
  if (positions.empty()) return;
  KESTREL_CHECK(costs.regions[visit.cell->region] != nullptr);
  const Step* const step = visit.step != nullptr && visit.step->label == nullptr ? visit.step : nullptr;
  visits_.push_back(arena_.make(Visit{root_of(*costs.regions[visit.cell->region]), positions, step, &visit}));
}

void FanSearch::plan_children(const Visit& visit) {
  // A partition without branches, since no predictor can guess the sides.
  size_t left = 0;
  for (Foot& foot : visit.feet) {
    const bool is_left = foot.position.segment < visit.cell->child_split;
    std::swap(foot, visit.feet[left]);
    left += is_left ? 1 : 0;
  }
  for (const Side side : kSides) {
    const std::span<Foot> feet = side == kLeft ? visit.feet.first(left) : visit.feet.subspan(left);
    if (feet.empty()) continue;
    const CellCosts child = child_of(visit.cell, side);
    __builtin_prefetch(child.cell);
    prefetch_step(visit.cell, by_, side);
    visits_.push_back(arena_.make(Visit{child, feet, child_step(visit.step, side), &visit, side}));
  }
}

const uint32_t* FanSearch::hand_down(const Visit& visit, Side side, uint32_t limit) {
  const CellCosts cell = visit.cell;
  const Run cut = cell->cut(by_, side), passed = cell->passed(by_, side);
  auto* const on_cut = arena_.take<uint32_t>(cut.size);
  if (visit.step != nullptr && by_ == kEntries) {
    close_cut(on_cut, *visit.step, cut, limit);
  } else {
    std::fill_n(on_cut, cut.size, kNoPath);
  }
  if (visit.step != nullptr && by_ == kExits) {
    const Run near = visit.step->cut_part();
    kernels::relax_columns(on_cut, visit.step->inner + near.first, cell.cut_to_cut().from(cut.first, near.first),
                           {cut.size, near.size}, limit);
  }
  kernels::relax_columns(on_cut, visit.times, cell.with_boundary(by_).from(cut.first), {cut.size, cell->boundary[by_]},
                         limit);

  auto* const out = arena_.take<uint32_t>(cut.size + passed.size);
  const uint16_t* places = cell->child_places(by_, side);
  for (uint32_t i = 0; i < cut.size; ++i) out[*places++] = on_cut[i];
  for (uint32_t i = passed.first; i < passed.end(); ++i) out[*places++] = visit.times[i];
  return out;
}

void FanSearch::finish(const Visit& visit, std::span<uint32_t> times) {
  for (const Foot& foot : visit.feet) {
    uint32_t time = kNoPath;
    if (visit.cell->kind == Cell::kLeaf) {
      time = time_in_leaf(visit, foot.position);
    } else {
      Step step{.cell = visit.cell, .by = by_, .label = many_[foot.end].label};
      step.gather(arena_);
      time = kernels::least_sum(step.boundary, visit.times, visit.cell->boundary[by_]);
    }
    times[foot.end] = std::min(times[foot.end], time);
  }
}

uint32_t FanSearch::time_in_leaf(const Visit& leaf, const map::Position& position) {
  const CellCosts cell = leaf.cell;
  if (by_ == kExits) {
    const uint32_t* const row = cell.to_exits()[cell->segments.index_of(position.segment)];
    const uint32_t time =
        add_times(time_to_head(cell, position), kernels::least_sum(row, leaf.times, cell->boundary[kExits]));
    return leaf.step == nullptr ? time : std::min(time, path_in_leaf({&position, 1}, *leaf.step).time);
  }
  Step target{.cell = cell, .by = kEntries, .positions = {&position, 1}};
  target.gather(arena_);
  const uint32_t time = kernels::least_sum(target.boundary, leaf.times, cell->boundary[kEntries]);
  return leaf.step == nullptr ? time : std::min(time, path_in_leaf(leaf.step->positions, target).time);
}

void FanSearch::add_regions_within(uint32_t time, std::vector<RegionId>& regions) {
  add_regions_within(root_, time, regions);
}

void FanSearch::add_regions_within(const Visit& visit, uint32_t time, std::vector<RegionId>& regions) {
  const auto is_near = [time](uint32_t at) { return at <= time; };
  if (visit.step == nullptr && std::none_of(visit.times, visit.times + visit.cell->boundary[by_], is_near)) return;
  if (visit.cell->kind == Cell::kRegion) return add_region(regions, visit.cell->region);
  for (const Side side : kSides) {
    add_regions_within({.cell = child_of(visit.cell, side),
                        .step = child_step(visit.step, side),
                        .times = hand_down(visit, side, time)},
                       time, regions);
  }
}

}  // namespace kestrel::overlay
