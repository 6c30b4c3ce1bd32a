#include "overlay/search/descent.h"

#include <boost/container/small_vector.hpp>

#include "overlay/cells/scratch_times.h"
#include "overlay/search/region_set.h"

namespace kestrel::overlay {
namespace {

struct TimedDescent {
  Descent descent;
  uint32_t head_start_ms = 0;
};
// All in one cell. The first has the least head start.
using Descents = boost::container::small_vector<TimedDescent, 1>;

// Outside the cells that hold its end, a descent goes on as part of the first. So many ends cost little more than one.
void spread_into(const Costs& costs, Descents& all, Spread& spread, Arena& arena) {
  const Arena::Mark mark = arena.mark();
  TimedDescent& first = all.front();
  const auto is_absorbed = [&](const TimedDescent& one) {
    return first.descent.absorb(one.descent, one.head_start_ms - first.head_start_ms);
  };
  all.erase(std::remove_if(all.begin() + 1, all.end(), is_absorbed), all.end());
  if (all.size() == 1 && !first.descent.is_reached()) return;
  const Cell& cell = first.descent.cell();
  if (cell.kind == Cell::kInner) {
    std::array<Descents, 2> below;
    for (const auto& [descent, head_start_ms] : all) {
      const uint32_t* const cut = descent.cut_times();
      for (const Side side : kSides) below[side].push_back({descent.child(side, cut), head_start_ms});
    }
    for (Descents& child : below) spread_into(costs, child, spread, arena);
  } else if (cell.kind == Cell::kRegion) {
    add_region(spread.regions, cell.region);
    if (cell.region == spread.region) {
      for (TimedDescent& one : all) one.descent = one.descent.entered(costs);
      spread_into(costs, all, spread, arena);
    }
  } else if (!cell.segments.empty()) {
    uint32_t* const out = &spread.times_ms[costs.map().region(spread.region).segments.index_of(cell.segments.first)];
    for (const auto& [descent, head_start_ms] : all) {
      const auto [heads, tails] = descent.leaf_times();
      const uint32_t* const times = tails != nullptr ? tails : heads;
      for (uint32_t i = 0; i < cell.segments.size(); ++i) out[i] = sooner(out[i], times[i] + head_start_ms);
    }
  }
  arena.rewind(mark);
}

}  // namespace

Descent::Descent(const Costs& costs, const End& end, Boundary by, uint32_t limit, Arena& arena)
    : cell_(root_of(*costs.top)), by_(by), limit_(limit), arena_(&arena) {
  Step* const step = last_step(costs, cell_, end, by, arena);
  plan_climbs(costs, {&step, 1}, 0, arena);
  step->run(arena, limit);
  step_ = step;
  outer_ = take_times(outer_size(), arena);
}

bool Descent::is_reached() const { return step_ != nullptr || kernels::least(outer_, outer_size()) <= limit_; }

bool Descent::absorb(const Descent& other, uint32_t later_ms) {
  if (other.step_ != nullptr) return false;
  uint32_t* const outer = take_times(outer_size(), *arena_);
  for (uint32_t i = 0; i < outer_size(); ++i) outer[i] = sooner(outer_[i], other.outer_[i] + later_ms);
  outer_ = outer;
  return true;
}

uint32_t* Descent::cut_times() const {
  uint32_t* const times = take_times(cell_->cut_size(), *arena_);
  if (cell_->cut_size() == 0) return times;
  if (step_ != nullptr) close_cut(times, *step_, {0, cell_->cut_size()}, limit_, *arena_);
  const Arena::Mark mark = arena_->mark();
  const auto near =
      kernels::pick_rows(arena_->take<uint32_t>(outer_size() + kLineWords), {outer_, outer_size()}, limit_);
  for (const Side side : kSides) {
    const Run part = cell_->cut(opposite(by_), side);
    if (near.empty() || part.size == 0) continue;
    uint32_t* const from_outside = take_times(part.size, *arena_);
    kernels::relax_rows(from_outside, outer_, cell_.with_boundary(opposite(by_), side), near, part.size);
    kernels::lower(times + part.first, from_outside, part.size);
  }
  arena_->rewind(mark);
  return times;
}

Descent Descent::child(Side side, const uint32_t* cut_times) const {
  const Run cut = cell_->cut(opposite(by_), side), passed = cell_->passed(opposite(by_), side);
  const uint16_t* const places = cell_->child_places(opposite(by_), side);
  uint32_t* const outer = take_times(cut.size + passed.size, *arena_);
  for (uint32_t i = 0; i < cut.size; ++i) outer[places[i]] = cut_times[cut.first + i];
  for (uint32_t i = 0; i < passed.size; ++i) outer[places[cut.size + i]] = outer_[passed.first + i];
  Descent below = *this;
  below.cell_ = child_of(cell_, side);
  below.step_ = step_ != nullptr ? step_->children[side] : nullptr;
  below.outer_ = outer;
  return below;
}

Descent Descent::entered(const Costs& costs) const {
  Descent root = *this;
  root.cell_ = root_of(*costs.regions[cell_->region]);
  if (step_ != nullptr && step_->label != nullptr) root.step_ = nullptr;
  return root;
}

Descent::LeafTimes Descent::times_from_source() const {
  const uint32_t segments = cell_->segments.size();
  uint32_t* const heads = take_times(cell_->vertices(), *arena_);
  uint32_t* const tails = take_times(segments, *arena_);
  boost::container::small_vector<std::pair<uint32_t, uint32_t>, 512> queue;
  const auto offer = [&](uint32_t vertex, uint32_t time) {
    if (time <= limit_ && time < heads[vertex]) queue.emplace_back(vertex, heads[vertex] = time);
  };
  for (uint32_t entry = 0; entry < outer_size(); ++entry) offer(segments + entry, outer_[entry]);
  for (const map::Position at : step_ != nullptr ? step_->positions : std::span<const map::Position>{})
    offer(cell_->segments.index_of(at.segment), time_to_head(cell_, at));
  for (size_t next = 0; next < queue.size();) {
    const auto [vertex, time] = queue[next++];
    if (time != heads[vertex]) continue;
    for (const Fork* fork = &cell_->forks[vertex];; fork = &cell_->forks[fork->more]) {
      for (uint32_t way = 0; way < Fork::kWays; ++way) {
        const uint32_t to = fork->first_to + way, turned = time + fork->time_of(way, 0);
        if (turned > limit_ || turned >= tails[to] || cell_.weight(to).closed()) continue;
        tails[to] = turned;
        offer(to, turned + cell_.weight(to).ms());
      }
      if (fork->more == 0) break;
    }
  }
  return {heads, tails};
}

Descent::LeafTimes Descent::times_to_target() const {
  const uint32_t segments = cell_->segments.size();
  uint32_t* const heads = take_times(segments, *arena_);
  if (outer_size() > 0) kernels::relax_columns(heads, outer_, cell_.to_exits(), {segments, outer_size()}, limit_);
  if (step_ != nullptr) kernels::lower(heads, step_->inner, segments);
  return {heads};
}

void spread_from(const Costs& costs, std::span<const TimedEnd> ends, Spread& spread, Arena& arena) {
  // Bounds the memory that their climbs hold.
  constexpr size_t kEndsAtOnce = 128;
  spread.times_ms.resize(costs.map().region(spread.region).segments.size(), kNoPath);
  const Boundary by = spread.direction == Direction::kFromSource ? kExits : kEntries;
  while (!ends.empty()) {
    const Arena::Mark mark = arena.mark();
    Descents all;
    for (; !ends.empty() && all.size() < kEndsAtOnce; ends = ends.subspan(1)) {
      const auto& [end, head_start_ms] = ends.front();
      if (head_start_ms <= spread.limit_ms)
        all.push_back({{costs, end, by, spread.limit_ms - head_start_ms, arena}, head_start_ms});
    }
    std::ranges::sort(std::span{all.data(), all.size()}, {}, &TimedDescent::head_start_ms);
    if (!all.empty()) spread_into(costs, all, spread, arena);
    arena.rewind(mark);
  }
}

}  // namespace kestrel::overlay
