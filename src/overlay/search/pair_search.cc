#include "overlay/search/pair_search.h"

#include <boost/container/static_vector.hpp>

#include "overlay/cells/scratch_times.h"

namespace kestrel::overlay {
namespace {

// Few trips read much of a larger cell's matrix.
constexpr uint32_t kPairPrefetchSegments = 1 << 20;

class PairSearch {
 public:
  PairSearch(const Costs& costs, uint32_t limit, Arena& arena) : costs_(costs), limit_(limit), arena_(arena) {}

  // Takes two steps in a cell that holds all of both ends. Returns whether a path that leaves it may still be the best.
  bool search(Step& source, Step& target) {
    plan_children(costs_, source, arena_);
    plan_children(costs_, target, arena_);
    if (source.cell.cell != target.cell.cell) return search_apart(source, target);
    const Side side = source.children[kLeft] != nullptr ? kLeft : kRight;
    if (source.cell->kind == Cell::kInner && source.children[opposite(side)] == nullptr &&
        target.children[opposite(side)] == nullptr) {
      if (!search(*source.children[side], *target.children[side])) return false;
    } else {
      plan_below(source, target);
      for (const Side each : kSides) run_children(source.children[each], target.children[each]);
    }
    meet(source, target);
    if (source.least + target.least > limit_) return false;
    source.extend(limit_ - target.least);
    const uint32_t to_exit = kernels::least(source.boundary, source.cell->boundary[kExits]);
    if (to_exit + target.least > limit_) return false;
    target.extend(limit_ - to_exit);
    return to_exit + kernels::least(target.boundary, target.cell->boundary[kEntries]) <= limit_;
  }

  const Meeting& best() const { return best_; }

 private:
  // One end is a label of the region that the other is in.
  bool search_apart(Step& source, Step& target) {
    plan_below(source, target);
    run_children(&source, &target);
    return true;
  }

  void plan_below(Step& source, Step& target) {
    boost::container::static_vector<Step*, 4> steps;
    for (Step* step : {&source, &target}) {
      if (step->cell->kind == Cell::kLeaf) prefetch_start(step->cell, step->by, step->positions.front());
      std::ranges::copy_if(step->children, std::back_inserter(steps), std::identity{});
    }
    plan_climbs(costs_, {steps.data(), steps.size()}, kPairPrefetchSegments, arena_);
  }

  void run_children(Step* source, Step* target) {
    if (source != nullptr && target != nullptr && source->cell.cell == target->cell.cell) {
      for (const Side side : kSides) run_children(source->children[side], target->children[side]);
      meet(*source, *target);
      source->extend(limit_);
      target->extend(limit_);
      return;
    }
    if (source != nullptr) source->run(arena_, limit_);
    if (target != nullptr) target->run(arena_, limit_);
  }

  void meet(Step& source, Step& target) {
    source.gather(arena_);
    target.gather(arena_);
    if (source.cell->kind == Cell::kLeaf) offer({path_in_leaf(source.positions, target).time, &source, &target});
    if (source.cell->kind == Cell::kInner && source.least + target.least <= limit_) meet_on_cut(source, target);
  }

  void meet_on_cut(const Step& source, const Step& target) {
    const Run near_target = target.cut_part();
    const uint32_t from_cut = kernels::least(target.inner + near_target.first, near_target.size);
    if (from_cut > limit_) return;
    auto* const to_cut = take_times(near_target.size, arena_);
    close_cut(to_cut, source, near_target, limit_ - from_cut, arena_);
    const uint32_t time = kernels::least_sum(to_cut, target.inner + near_target.first, near_target.size);
    offer({time, &source, &target, to_cut, near_target});
  }

  void offer(const Meeting& meeting) {
    if (meeting.time <= best_.time) best_ = meeting;
    limit_ = std::min(limit_, meeting.time);
  }

  const Costs& costs_;
  uint32_t limit_;
  Arena& arena_;
  Meeting best_;
};

}  // namespace

Summit Meeting::summit() const {
  const uint32_t place = kernels::find_sum(to_cut, target->inner + near_target.first, near_target.size, time);
  return summit_at(*source, *target, near_target.first + place, to_cut[place]);
}

Meeting search_pair(const Costs& costs, const End& source, const End& target, uint32_t limit, Arena& arena) {
  Step* const from = last_step(costs, root_of(*costs.top), source, kExits, arena);
  Step* const to = last_step(costs, root_of(*costs.top), target, kEntries, arena);
  if (from == nullptr || to == nullptr) return {};
  PairSearch search{costs, limit, arena};
  search.search(*from, *to);
  return search.best();
}

// All ends go down a level at a time, so that the look-ups of their pages overlap.
void expect_in_cells(const Costs& costs, std::span<const ComingTrip> trips, Arena& arena) {
  // The pages of larger ones are mostly known.
  constexpr uint32_t kSmallSegments = 1 << 15;
  struct Descent {
    CellCosts cell;
    SegmentId end;
    Boundary by;
  };
  Descent* const all = arena.take<Descent>(2 * trips.size());
  size_t count = 0;
  for (const ComingTrip& trip : trips) {
    for (const auto& [end, by] : {std::pair{trip.source, kExits}, {trip.target, kEntries}}) {
      const RegionId region = costs.map().region_of(end);
      if (costs.regions[region] && (costs.labels.empty() || !costs.labels[region]))
        all[count++] = {root_of(*costs.regions[region]), end, by};
    }
  }
  while (count > 0) {
    for (const auto [cell, end, by] : std::span{all, std::exchange(count, 0)}) {
      if (cell->kind == Cell::kLeaf) {
        const uint32_t vertex = cell->segments.index_of(end);
        prefetch(cell.weights() + vertex);
        prefetch(by == kExits ? static_cast<const void*>(cell.to_exits()[vertex]) : cell->forks);
        continue;
      }
      const Side side = cell->side_of(end);
      if (cell->segments.size() <= kSmallSegments) {
        prefetch(cell->child_places(by, side));
        prefetch(cell->has_floors ? static_cast<const void*>(cell.floors(by, side).first)
                                  : cell.with_boundary(by, side).first);
      }
      all[count] = {child_of(cell, side), end, by};
      prefetch(all[count++].cell.cell);
    }
  }
}

}  // namespace kestrel::overlay
