#include "overlay/crossing.h"

#include <boost/container/small_vector.hpp>

namespace kestrel::overlay {
namespace {

struct ChildPlace {
  Side side = kLeft;
  uint32_t place = 0;
};

// Where a cut segment or, counting on after the cut, an element of the boundary is on a child's boundary.
ChildPlace in_child(const Cell& cell, Boundary by, uint32_t vertex) {
  if (vertex < cell.cut_size()) {
    const Side side = (vertex < cell.leaving[kLeft]) == (by == kExits) ? kLeft : kRight;
    return {side, cell.child_places(by, side)[vertex - cell.cut(by, side).first]};
  }
  const uint32_t place = vertex - cell.cut_size();
  const Side side = place < cell.passed_by_left[by] ? kLeft : kRight;
  return {side, cell.child_places(by, side)[cell.cut(by, side).size + place - cell.passed(by, side).first]};
}

// One time for each cut segment.
struct Strided {
  uint32_t operator[](uint32_t cut_place) const { return first[cut_place * stride]; }

  const uint32_t* first = nullptr;
  size_t stride = 0;
};

Strided times_to_cut(CellCosts cell, uint32_t from) {
  if (from < cell->cut_size()) return {cell.cut_to_cut()[from], 1};
  return {cell.with_boundary(kEntries).first + (from - cell->cut_size()), cell->boundary[kEntries]};
}

Strided times_from_cut(CellCosts cell, uint32_t to) {
  if (to < cell->cut_size()) return {cell.cut_to_cut().first + to, cell->cut_size()};
  return {cell.with_boundary(kExits).first + (to - cell->cut_size()), cell->boundary[kExits]};
}

// The first of a vertex's arcs that `attains` accepts, or null.
const Arc* find_arc(const Cell& leaf, uint32_t from, const auto& attains) {
  const std::span<const Arc> arcs = leaf.all_arcs();
  for (auto arc = std::ranges::find(arcs, from, &Arc::from); arc != arcs.end() && arc->from == from; ++arc) {
    if (attains(*arc)) return &*arc;
  }
  return nullptr;
}

// The vertex after `from` on the way to somewhere, given each vertex's time to there.
uint32_t next_vertex(CellCosts leaf, uint32_t from, uint32_t time, Strided times) {
  const Arc* const next =
      find_arc(*leaf.cell, from, [&](Arc arc) { return time_of(arc, leaf.weight(arc.to)) + times[arc.to] == time; });
  KESTREL_CHECK(next != nullptr);
  return next->to;
}

}  // namespace

void split(const Crossing& crossing, std::vector<Crossing>& out) {
  const CellCosts cell = crossing.cell;
  if (crossing.time == 0) return;
  struct Stop {
    auto operator<=>(const Stop&) const = default;
    uint32_t time;
    uint32_t vertex;
  };
  boost::container::small_vector<Stop, 16> stops;
  const Strided before = times_to_cut(cell, crossing.from), after = times_from_cut(cell, crossing.to);
  for (uint32_t i = 0, end = cell->cut_size(); i < end; ++i) {
    if (before[i] + after[i] == crossing.time && i != crossing.from && i != crossing.to)
      stops.push_back({before[i], i});
  }
  std::ranges::sort(stops);

  // The stops may lie on different paths that tie. The nearest that follows from the last is reached within a child.
  Stop last{0, crossing.from};
  const auto go_to = [&](Stop stop) {
    const ChildPlace entry = in_child(*cell.cell, kEntries, last.vertex),
                     exit = in_child(*cell.cell, kExits, stop.vertex);
    KESTREL_CHECK(entry.side == exit.side);
    out.push_back(Crossing::through(child_of(cell, entry.side), entry.place, exit.place, stop.time - last.time));
    last = stop;
  };
  for (const Stop stop : stops) {
    if (last.time + times_to_cut(cell, last.vertex)[stop.vertex] == stop.time) go_to(stop);
  }
  go_to({crossing.time, crossing.to});
}

void walk(const Crossing& crossing, std::vector<SegmentId>& out) {
  const CellCosts leaf = crossing.cell;
  const Strided times{leaf.matrices() + crossing.to, leaf->boundary[kExits]};
  for (uint32_t vertex = crossing.from, time = crossing.time; time != 0; time = times[vertex]) {
    vertex = next_vertex(leaf, vertex, time, times);
    out.push_back(leaf->segments[vertex]);
  }
}

void prefetch(const Crossing& crossing) {
  const CellCosts cell = crossing.cell;
  if (cell->kind == Cell::kLeaf) {
    prefetch(cell->arcs, cell->all_arcs().size_bytes());
    prefetch(cell.words + cell->first_weight, cell->segments.size() * sizeof(uint32_t));
    prefetch(cell.matrices(), matrix_words(*cell.cell) * sizeof(uint32_t));
  } else if (cell->kind == Cell::kInner) {
    const Strided before = times_to_cut(cell, crossing.from), after = times_from_cut(cell, crossing.to);
    for (uint32_t i = 0; i < std::min(cell->cut_size(), 32U); ++i) {
      __builtin_prefetch(before.first + i * before.stride);
      __builtin_prefetch(after.first + i * after.stride);
    }
    for (const Side side : kSides) __builtin_prefetch(&cell->child(side));
    for (const Boundary by : {kExits, kEntries}) __builtin_prefetch(cell->child_places(by, kRight));
  }
}

Reach reach_of_child(const Step& step, uint32_t vertex) {
  const ChildPlace below = in_child(*step.cell.cell, step.by, vertex);
  return {step.children[below.side], below.place};
}

ReachParts split(Reach reach) {
  const Step& step = *reach.step;
  const uint32_t vertex = step.cell->cut_size() + reach.place;
  const Strided across = step.by == kExits ? times_from_cut(step.cell, vertex) : times_to_cut(step.cell, vertex);
  const uint32_t time = reach.time();
  const Run cut = step.cut_part();
  for (uint32_t i = cut.first; i < cut.end(); ++i) {
    if (step.inner[i] >= time || step.inner[i] + across[i] != time) continue;
    return {reach_of_child(step, i),
            step.by == kExits ? Crossing{step.cell, i, vertex, across[i]} : Crossing{step.cell, vertex, i, across[i]}};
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
      const auto ends_there = [&](Arc arc) {
        return leaf->segments[arc.to] == position.segment && time_onto(leaf, arc, position) == time;
      };
      if (find_arc(*leaf.cell, vertex, ends_there) == nullptr) continue;
      out.push_back(position.segment);
      return position;
    }
    vertex = next_vertex(leaf, vertex, time, {target.inner, 1});
    out.push_back(leaf->segments[vertex]);
  }
}

Summit summit_at(const Step& source, const Step& target, uint32_t cut_place, uint32_t time_to_there) {
  const Strided across = times_from_cut(source.cell, cut_place);
  const Run cut = source.cut_part();
  uint32_t first = cut.first;
  while (source.inner[first] > time_to_there || source.inner[first] + across[first] != time_to_there) {
    KESTREL_CHECK(++first < cut.end());
  }
  return {
      reach_of_child(source, first), {source.cell, first, cut_place, across[first]}, reach_of_child(target, cut_place)};
}

}  // namespace kestrel::overlay
