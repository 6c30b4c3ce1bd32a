#include "overlay/search/fan_search.h"

#include <algorithm>

#include "overlay/cells/scratch_times.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {
namespace {

// Calls to nearby points read only parts of larger cells' matrices.
constexpr uint32_t kPrefetchSegments = 1 << 16;

const Step* child_step(const Step* step, Side side) { return step == nullptr ? nullptr : step->children[side]; }

}  // namespace

void FanSearch::run(const Costs& costs, const End& one, Boundary by, std::span<const End> many, uint32_t limit,
                    std::span<uint32_t> times) {
  by_ = opposite(by);
  many_ = many;
  limit_ = limit;
  leaves_.clear();
  Step* const last = last_step(costs, root_of(*costs.top), one, by, arena_);
  root_ = {.cell = root_of(*costs.top), .step = last, .times = arena_.take<uint32_t>(0)};
  if (last == nullptr) return;
  plan_climbs(costs, {&last, 1}, kPrefetchSegments, arena_);
  root_.feet = list_feet(costs);
  if (one.label != nullptr || root_.feet.empty() || std::ranges::any_of(root_.feet, &Foot::is_label)) {
    last->run(arena_, limit);
  } else if (const Step* const enough = climb(*last)) {
    root_.cell = enough->cell;
    root_.step = enough;
    root_.times = take_times(enough->cell->boundary[by_], arena_);
  }
  descend(costs, limit, times);
}

// Takes a step whose cell holds all the ends. Returns the first at which the climb may end, or null if it must go on.
const Step* FanSearch::climb(Step& step) {
  const Side side = step.children[kLeft] != nullptr ? kLeft : kRight;
  const auto is_there = [&](const Foot& foot) { return step.cell->side_of(foot.position.segment) == side; };
  if (step.cell->kind == Cell::kInner && step.children[opposite(side)] == nullptr && is_there(root_.feet.front()) &&
      is_there(root_.feet.back())) {
    if (const Step* const enough = climb(*step.children[side])) return enough;
    step.gather(arena_);
    step.extend(limit_);
  } else {
    step.run(arena_, limit_);
  }
  return kernels::least(step.boundary, step.cell->boundary[step.by]) > limit_ ? &step : nullptr;
}

void FanSearch::descend_within(const Step& target, std::span<Foot> feet) {
  by_ = kExits;
  limit_ = kNoLimit;
  leaves_.clear();
  std::ranges::sort(feet, {}, [](const Foot& foot) { return foot.position.segment; });
  root_ = {
      .cell = target.cell, .feet = feet, .step = &target, .times = take_times(target.cell->boundary[kExits], arena_)};
  next_level_.assign(feet.empty() ? 0 : 1, &root_);
  for (size_t next = 0; next < next_level_.size();) {
    Visit& visit = *next_level_[next++];
    if (visit.cell->kind == Cell::kLeaf) {
      leaves_.push_back(&visit);
      continue;
    }
    plan_children(visit, [&](Side side) {
      add_child(visit, side);
      Visit& child = *visit.children[side];
      child.times = hand_down(visit, side, kNoLimit);
      if (!child.cell->is_large) return;
      const std::span all{child.times, child.cell->boundary[kExits]};
      child.picked = kernels::pick_rows(arena_.take<uint32_t>(all.size() + kLineWords), all, kNoLimit);
    });
  }
}

// Each step is taken for a whole level of cells, and asks for what the next one reads, so that cache misses overlap.
void FanSearch::descend(const Costs& costs, uint32_t limit, std::span<uint32_t> times) {
  for (level_.assign(1, &root_); !level_.empty(); level_.swap(next_level_)) {
    next_level_.clear();
    for (Visit* visit : level_) plan(costs, *visit);
    for (Visit* visit : level_) pick_places(*visit, limit);
    for (const Visit* visit : level_) {
      if (visit->cell->kind != Cell::kInner) finish(*visit, times);
      for (const Side side : kSides) {
        if (visit->children[side] == nullptr) continue;
        visit->children[side]->times =
            visit->cell->kind == Cell::kRegion ? visit->times : hand_down(*visit, side, limit);
      }
    }
  }
}

std::span<FanSearch::Foot> FanSearch::list_feet(const Costs& costs) {
  size_t most = 0;
  for (const End& end : many_) most += end.positions.size() + 1;
  Foot* const feet = arena_.take<Foot>(most);
  size_t count = 0;
  for (uint32_t i = 0; i < many_.size(); ++i) {
    if (const Label* label = many_[i].label) {
      feet[count++] = {stand_in(costs, *label), i, true};
      continue;
    }
    for (const map::Position position : many_[i].positions) feet[count++] = {position, i};
  }
  // A region's labels come before its positions.
  std::ranges::sort(feet, feet + count, {}, [](const Foot& foot) {
    return uint64_t{foot.position.segment.value} * 2 + (foot.is_label ? 0 : 1);
  });
  return {feet, count};
}

void FanSearch::plan(const Costs& costs, Visit& visit) {
  if (visit.cell->kind == Cell::kInner) {
    find_nearest(visit);
    return plan_children(visit, [&](Side side) { open_child(visit, side); });
  }
  if (visit.cell->kind == Cell::kRegion) return plan_region(costs, visit);
  leaves_.push_back(&visit);
  for (const Foot& foot : visit.feet) prefetch_start(visit.cell, by_, foot.position);
}

void FanSearch::plan_region(const Costs& costs, Visit& visit) {
  const std::span<Foot> positions{std::ranges::partition_point(visit.feet, &Foot::is_label), visit.feet.end()};
  visit.feet = {visit.feet.begin(), positions.begin()};
  if (positions.empty()) return;
  KESTREL_CHECK(costs.regions[visit.cell->region] != nullptr);
  const Step* const step = visit.step != nullptr && visit.step->label == nullptr ? visit.step : nullptr;
  next_level_.push_back(visit.children[kLeft] =
                            arena_.make<Visit>(root_of(*costs.regions[visit.cell->region]), positions, step, &visit));
}

void FanSearch::plan_children(Visit& visit, const auto& open) {
  const size_t left = std::ranges::count_if(
      visit.feet, [split = visit.cell->child_split](const Foot& foot) { return foot.position.segment < split; });
  for (const Side side : kSides) {
    const std::span<Foot> feet = side == kLeft ? visit.feet.first(left) : visit.feet.subspan(left);
    if (feet.empty()) continue;
    open(side);
    visit.children[side]->feet = feet;
    next_level_.push_back(visit.children[side]);
  }
}

void FanSearch::open_child(Visit& visit, Side side) {
  if (visit.children[side] != nullptr) return;
  add_child(visit, side);
  if (visit.cell->is_large) {
    prefetch_places(*visit.cell.cell, by_, side);
    const kernels::Costs rows = visit.cell.with_boundary(by_, side);
    for (const uint32_t place : visit.picked) prefetch(rows[place], rows.stride * sizeof(uint32_t));
  } else {
    prefetch_step(visit.cell, by_, side);
  }
}

void FanSearch::add_child(Visit& visit, Side side) {
  const CellCosts child = child_of(visit.cell, side);
  prefetch(child.cell);
  visit.children[side] = arena_.make<Visit>(child, std::span<Foot>{}, child_step(visit.step, side), &visit);
}

FanSearch::Visit* FanSearch::reach_child(const Costs& costs, Visit& visit, Side side) {
  Visit* child = visit.children[side];
  if (child->times == nullptr) child->times = hand_down(visit, side, limit_);
  if (child->cell->kind == Cell::kRegion) {
    const std::shared_ptr<const RegionCosts>& region = costs.regions[child->cell->region];
    if (region == nullptr) return nullptr;
    Visit*& root = child->children[kLeft];
    if (root == nullptr) root = arena_.make<Visit>(root_of(*region), std::span<Foot>{}, child->step, child);
    root->times = child->times;
    child = root;
  }
  if (child->cell->is_large && child->picked.data() == nullptr) {
    find_nearest(*child);
    pick_places(*child, limit_);
  }
  return child;
}

bool FanSearch::has_margins(const Visit& visit) const { return by_ == kExits && visit.cell->is_large; }

void FanSearch::find_nearest(Visit& visit) const {
  if (!has_margins(visit)) return;
  visit.nearest = kernels::find_least(visit.times, visit.cell->boundary[kExits]);
  prefetch(visit.cell.margins()[visit.nearest], visit.cell->boundary[kExits]);
}

// Seen from a cell's cut, the exit nearest to the target beats four in five of the others, whose rows need not be read.
void FanSearch::pick_places(Visit& visit, uint32_t limit) {
  if (!visit.cell->is_large) return;
  const CellCosts cell = visit.cell;
  const std::span times{visit.times, cell->boundary[by_]};
  auto* const picked = arena_.take<uint32_t>(times.size() + 1 + kLineWords);
  if (has_margins(visit) && times[visit.nearest] <= limit) {
    picked[0] = visit.nearest;
    const Margin* const margins = cell.margins()[visit.nearest];
    visit.picked = {picked, 1 + kernels::pick_rows(picked + 1, times, limit, margins, times[visit.nearest]).size()};
  } else {
    visit.picked = kernels::pick_rows(picked, times, limit);
  }
  for (const Side side : kSides) {
    if (visit.children[side] == nullptr) continue;
    const kernels::Costs rows = cell.with_boundary(by_, side);
    for (const uint32_t place : visit.picked) prefetch(rows[place], rows.stride * sizeof(uint32_t));
  }
}

const uint32_t* FanSearch::hand_down(const Visit& visit, Side side, uint32_t limit) {
  const CellCosts cell = visit.cell;
  const Run cut = cell->cut(by_, side), passed = cell->passed(by_, side);
  uint32_t* const on_cut = take_times(cut.size, arena_);
  // No path leaves the root, so it has picked none.
  if (visit.cell->is_large || &visit == &root_) {
    kernels::relax_rows(on_cut, visit.times, cell.with_boundary(by_, side), visit.picked, cut.size);
  } else {
    kernels::relax_rows(on_cut, visit.times, cell.with_boundary(by_, side), {cell->boundary[by_], cut.size});
  }
  if (visit.step != nullptr && visit.step->least <= limit) close_cut(on_cut, *visit.step, cut, limit, arena_);

  auto* const out = arena_.take<uint32_t>(cut.size + passed.size);
  const uint16_t* const places = cell->child_places(by_, side);
  const uint32_t* const on_passed = visit.times + passed.first;
  for (uint32_t i = 0; i < passed.size; ++i) out[places[cut.size + i]] = on_passed[i];
  for (uint32_t i = 0; i < cut.size; ++i) out[places[i]] = on_cut[i];
  return out;
}

void FanSearch::finish(const Visit& visit, std::span<uint32_t> times) {
  if (visit.cell->kind == Cell::kLeaf && by_ == kEntries) return reach_targets(visit, times);
  for (const Foot& foot : visit.feet) {
    uint32_t time = kNoPath;
    if (visit.cell->kind == Cell::kLeaf) {
      time = time_in_leaf(visit, foot.position);
    } else {
      Step step{.cell = visit.cell, .by = by_, .label = many_[foot.end].label};
      step.gather(arena_);
      time = kernels::least_sum(step.boundary, visit.times, visit.cell->boundary[by_]);
    }
    times[foot.end] = sooner(times[foot.end], time);
  }
}

uint32_t FanSearch::time_in_leaf(const Visit& leaf, const map::Position& source) {
  const CellCosts cell = leaf.cell;
  const uint32_t* const row = cell.to_exits()[cell->segments.index_of(source.segment)];
  const uint32_t time =
      add_times(time_to_head(cell, source), kernels::least_sum(row, leaf.times, cell->boundary[kExits]));
  return leaf.step == nullptr ? time : std::min(time, path_in_leaf({&source, 1}, *leaf.step).time);
}

// One search of the leaf serves all of a target's positions in it.
void FanSearch::reach_targets(const Visit& leaf, std::span<uint32_t> times) {
  std::ranges::sort(leaf.feet, {}, &Foot::end);
  const Arena::Mark mark = arena_.mark();
  for (auto foot = leaf.feet.begin(); foot != leaf.feet.end(); arena_.rewind(mark)) {
    const uint32_t end = foot->end;
    auto* const positions = arena_.take<map::Position>(many_[end].positions.size());
    size_t count = 0;
    for (; foot != leaf.feet.end() && foot->end == end; ++foot) positions[count++] = foot->position;
    Step target{.cell = leaf.cell, .by = kEntries, .positions = {positions, count}};
    target.gather(arena_);
    times[end] = sooner(times[end], kernels::least_sum(target.boundary, leaf.times, leaf.cell->boundary[kEntries]));
    if (leaf.step != nullptr) times[end] = sooner(times[end], path_in_leaf(leaf.step->positions, target).time);
  }
}

void FanSearch::add_regions_within(uint32_t time, std::vector<RegionId>& regions) {
  if (root_.cell->region.valid()) return add_region(regions, root_.cell->region);
  add_regions_within(root_, time, regions);
}

void FanSearch::add_regions_within(Visit visit, uint32_t time, std::vector<RegionId>& regions) {
  const auto is_near = [time](uint32_t at) { return at <= time; };
  if (visit.step == nullptr && std::none_of(visit.times, visit.times + visit.cell->boundary[by_], is_near)) return;
  if (visit.cell->kind == Cell::kRegion) return add_region(regions, visit.cell->region);
  find_nearest(visit);
  pick_places(visit, time);
  for (const Side side : kSides) {
    add_regions_within({.cell = child_of(visit.cell, side),
                        .step = child_step(visit.step, side),
                        .times = hand_down(visit, side, time)},
                       time, regions);
  }
}

}  // namespace kestrel::overlay
