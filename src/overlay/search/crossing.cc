#include "overlay/search/crossing.h"

#include <bit>
#include <boost/container/small_vector.hpp>

#include "overlay/cells/kernels.h"

namespace kestrel::overlay {
namespace {

// Times that lie evenly spaced.
struct Strided {
  uint32_t operator[](uint32_t index) const { return first[index * stride]; }

  const uint32_t* first = nullptr;
  size_t stride = 0;
};

// The times from a vertex to, and to a vertex from, the cut segments that leave one child.
const uint32_t* times_to_cut(CellCosts cell, uint32_t from, Side leaving) {
  if (from < cell->cut_size()) return cell.cut_to_cut()[from] + cell->cut(kExits, leaving).first;
  return cell.with_boundary(kEntries, opposite(leaving))[from - cell->cut_size()];
}

Strided times_from_cut(CellCosts cell, Side leaving, uint32_t to) {
  if (to < cell->cut_size()) return {cell.cut_to_cut()[cell->cut(kExits, leaving).first] + to, cell->cut_size()};
  return {cell.with_boundary(kExits, leaving)[to - cell->cut_size()], 1};
}

// The vertex after `from` on the way to somewhere, given each vertex's time to there.
uint32_t next_vertex(CellCosts leaf, uint32_t from, uint32_t time, Strided times) {
  const uint32_t last = leaf->segments.size() - 1;
  for (const Fork* fork = &leaf->forks[from];; fork = &leaf->forks[fork->more]) {
    uint32_t attaining = 0;
    for (uint32_t way = 0; way < Fork::kWays; ++way) {
      const uint32_t to = sooner(fork->first_to + way, last);
      attaining |= (fork->time_of(way, time_to_enter(leaf.weight(to))) + times[to] == time ? 1U : 0U) << way;
    }
    if (attaining != 0) return fork->first_to + std::countr_zero(attaining);
    KESTREL_CHECK(fork->more != 0);
  }
}

// Whether a turn from `from` reaches a position in exactly `time`.
bool ends_at(CellCosts leaf, uint32_t from, uint32_t time, map::Position target) {
  for (const Fork* fork = &leaf->forks[from];; fork = &leaf->forks[fork->more]) {
    if (time_onto(leaf, *fork, target) == time) return true;
    if (fork->more == 0) return false;
  }
}

// A cut segment on a fastest path, and the time to it.
struct Stop {
  auto operator<=>(const Stop&) const = default;

  uint32_t time = 0;
  uint32_t vertex = 0;
};
using Stops = boost::container::small_vector<Stop, 16>;

void find_stops(const Crossing& crossing, Side leaving, Stops& stops) {
  const Run cut = crossing.cell->cut(kExits, leaving);
  const uint32_t* const before = times_to_cut(crossing.cell, crossing.from, leaving);
  const Strided after = times_from_cut(crossing.cell, leaving, crossing.to);
  const auto next_from = [&](uint32_t i) {
    if (after.stride == 1) return i + kernels::find_sum(before + i, after.first + i, cut.size - i, crossing.time);
    while (i < cut.size && (before[i] > crossing.time || before[i] + after[i] != crossing.time)) ++i;
    return i;
  };
  for (uint32_t i = next_from(0); i < cut.size; i = next_from(i + 1)) {
    if (cut.first + i != crossing.from && cut.first + i != crossing.to) stops.push_back({before[i], cut.first + i});
  }
}

}  // namespace

void split(const Crossing& crossing, std::vector<Crossing>& out) {
  const CellCosts cell = crossing.cell;
  if (crossing.time == 0) return;
  ChildPlace entry = in_child(*cell.cell, kEntries, crossing.from);
  const ChildPlace exit = in_child(*cell.cell, kExits, crossing.to);
  Stop last{0, crossing.from};
  const auto go_to = [&](ChildPlace end, uint32_t time) {
    KESTREL_CHECK(entry.side == end.side);
    out.push_back(Crossing::through(child_of(cell, end.side), *entry.place, *end.place, time - last.time));
  };

  // Most paths cross the cut as seldom as their ends allow, and then the way back over it need not be read.
  Stops stops;
  find_stops(crossing, entry.side, stops);
  if (stops.size() > (entry.side == exit.side ? 0 : 1)) {
    find_stops(crossing, opposite(entry.side), stops);
    std::ranges::sort(stops);
  }
  // The stops may lie on different paths that tie. The nearest that follows from the last is reached within a child.
  for (const Stop stop : stops) {
    if (last.time != 0 && last.time + cell.cut_to_cut()[last.vertex][stop.vertex] != stop.time) continue;
    go_to(in_child(*cell.cell, kExits, stop.vertex), stop.time);
    entry = in_child(*cell.cell, kEntries, stop.vertex);
    last = stop;
  }
  go_to(exit, crossing.time);
}

SegmentId advance(Crossing& crossing) {
  const CellCosts leaf = crossing.cell;
  const Strided times{leaf.matrices() + crossing.to, leaf->boundary[kExits]};
  crossing.from = next_vertex(leaf, crossing.from, crossing.time, times);
  crossing.time = times[crossing.from];
  return leaf->segments[crossing.from];
}

void prefetch_split(const Crossing& crossing) {
  const CellCosts cell = crossing.cell;
  const ChildPlace entry = in_child(*cell.cell, kEntries, crossing.from),
                   exit = in_child(*cell.cell, kExits, crossing.to);
  for (const ChildPlace end : {entry, exit}) {
    prefetch(end.place);
    prefetch(&cell->child(end.side));
  }
  prefetch(cell->child_places(kExits, entry.side));
  prefetch(cell->child_places(kEntries, exit.side));
  const size_t bytes = cell->leaving[entry.side] * sizeof(uint32_t);
  prefetch(times_to_cut(cell, crossing.from, entry.side), bytes);
  prefetch(times_from_cut(cell, entry.side, crossing.to).first, bytes);
}

void prefetch_advance(const Crossing& crossing) {
  const CellCosts leaf = crossing.cell;
  const uint32_t first = leaf->forks[crossing.from].first_to;
  prefetch(leaf.weights() + first);
  for (uint32_t way = 0; way < Fork::kWays; ++way) prefetch(leaf.to_exits()[first + way] + crossing.to);
  prefetch(&leaf->forks[first]);
  prefetch(&leaf->forks[first + Fork::kWays - 1]);
}

Reach reach_of_child(const Step& step, uint32_t vertex) {
  const ChildPlace below = in_child(*step.cell.cell, step.by, vertex);
  return {step.children[below.side], *below.place};
}

ReachParts split(Reach reach) {
  const Step& step = *reach.step;
  const uint32_t vertex = step.cell->cut_size() + reach.place;
  for (const Side side : kSides) {
    if (step.children[side] == nullptr) continue;
    const Run cut = step.cell->cut(step.by, side);
    const uint32_t* const across = step.cell.with_boundary(step.by, side)[reach.place];
    const uint32_t found = kernels::find_sum(step.inner + cut.first, across, cut.size, reach.time());
    if (found == cut.size) continue;
    const uint32_t i = cut.first + found;
    return {reach_of_child(step, i), step.by == kExits ? Crossing{step.cell, i, vertex, across[found]}
                                                       : Crossing{step.cell, vertex, i, across[found]}};
  }
  return {reach_of_child(step, vertex)};
}

std::pair<map::Position, Crossing> leave_source(Reach reach) {
  const CellCosts leaf = reach.step->cell;
  const auto crossing_from = [&](map::Position source) {
    const uint32_t vertex = leaf->segments.index_of(source.segment);
    return Crossing{leaf, vertex, reach.place, leaf.to_exits()[vertex][reach.place]};
  };
  const auto source = std::ranges::find_if(reach.step->positions, [&](map::Position position) {
    return time_to_head(leaf, position) + crossing_from(position).time == reach.time();
  });
  KESTREL_CHECK(source != reach.step->positions.end());
  return {*source, crossing_from(*source)};
}

map::Position arrive(const Step& target, uint32_t vertex, std::vector<SegmentId>& out) {
  const CellCosts leaf = target.cell;
  while (true) {
    const uint32_t time = target.inner[vertex];
    for (const map::Position position : target.positions) {
      if (!ends_at(leaf, vertex, time, position)) continue;
      out.push_back(position.segment);
      return position;
    }
    vertex = next_vertex(leaf, vertex, time, {target.inner, 1});
    out.push_back(leaf->segments[vertex]);
  }
}

Summit summit_at(const Step& source, const Step& target, uint32_t cut_place, uint32_t time_to_there) {
  const Strided across{source.cell.cut_to_cut().first + cut_place, source.cell->cut_size()};
  const Run cut = source.cut_part();
  uint32_t first = cut.first;
  while (source.inner[first] > time_to_there || source.inner[first] + across[first] != time_to_there) {
    KESTREL_CHECK(++first < cut.end());
  }
  return {
      reach_of_child(source, first), {source.cell, first, cut_place, across[first]}, reach_of_child(target, cut_place)};
}

}  // namespace kestrel::overlay
