#include "overlay/search/unpack.h"

#include <bit>
#include <boost/container/small_vector.hpp>

#include "base/dispatch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "overlay/search/unpack.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "overlay/labels/label_lanes.h"

HWY_BEFORE_NAMESPACE();
namespace kestrel::overlay::kernels::HWY_NAMESPACE {
namespace {

// Most cuts are short, and a wider vector would wait for a cache line that they do not reach.
constexpr hn::CappedTag<uint32_t, 8> kCutTag;
constexpr uint32_t kCutLanes = hn::MaxLanes(kCutTag);

// Times that lie evenly spaced.
struct Strided {
  uint32_t operator[](uint32_t index) const { return first[index * stride]; }

  const uint32_t* first;
  size_t stride;
};

// The times of a crossing to, and on from, the cut segments that leave one child.
struct Halves {
  HWY_INLINE Halves(const Crossing& crossing, Side leaving) : cut(crossing.cell->cut(kExits, leaving)) {
    const CellCosts cell = crossing.cell;
    const uint32_t size = cell->cut_size();
    before = crossing.from < size ? cell.cut_to_cut()[crossing.from] + cut.first
                                  : cell.with_boundary(kEntries, opposite(leaving))[crossing.from - size];
    after = crossing.to < size ? Strided{cell.cut_to_cut()[cut.first] + crossing.to, size}
                               : Strided{cell.with_boundary(kExits, leaving)[crossing.to - size], 1};
  }

  Run cut;
  const uint32_t* before;
  Strided after;
};

// Where the split of a crossing starts.
struct Cutting {
  HWY_INLINE Cutting(const Crossing& crossing, uint32_t of_piece)
      : entry(in_child(*crossing.cell.cell, kEntries, crossing.from)),
        exit(in_child(*crossing.cell.cell, kExits, crossing.to)),
        halves(crossing, entry.side),
        piece(of_piece) {}

  HWY_INLINE void prefetch_from(const Cell& cell) const {
    const size_t last_word = (std::max(halves.cut.size, 1U) - 1) | (kCutLanes - 1);
    for (const uint32_t* const row : {halves.before, halves.after.first}) {
      for (size_t word = 0; word < last_word; word += kLineWords) prefetch(row + word);
      prefetch(row + last_word);
    }
    prefetch(entry.place);
    prefetch(exit.place);
    prefetch(&cell.child(entry.side));
    prefetch(&cell.child(exit.side));
    prefetch(cell.child_places(kExits, entry.side));
    prefetch(cell.child_places(kEntries, exit.side));
  }

  ChildPlace entry;
  ChildPlace exit;
  Halves halves;
  uint32_t piece;
};

// A cut segment on a fastest path, and the time to it.
struct Stop {
  auto operator<=>(const Stop&) const = default;

  uint32_t time;
  uint32_t vertex;
};
using Stops = boost::container::small_vector<Stop, 16>;

HWY_INLINE void for_each_stop(const Crossing& crossing, const Halves& halves, const auto& visit) {
  const auto found = [&](uint32_t i) HWY_ATTR {
    const uint32_t vertex = halves.cut.first + i;
    if (vertex != crossing.from && vertex != crossing.to) visit(Stop{halves.before[i], vertex});
  };
  if (halves.after.stride != 1) {
    for (uint32_t i = 0; i < halves.cut.size; ++i) {
      if (halves.before[i] <= crossing.time && halves.before[i] + halves.after[i] == crossing.time) found(i);
    }
    return;
  }
  for (uint32_t i = 0; i < halves.cut.size; i += kCutLanes) {
    const auto sums = hn::LoadU(kCutTag, halves.before + i) + hn::LoadU(kCutTag, halves.after.first + i);
    const uint64_t on_cut = (1U << sooner(halves.cut.size - i, kCutLanes)) - 1;
    for (uint64_t bits = bits_of(kCutTag, hn::Eq(sums, hn::Set(kCutTag, crossing.time))) & on_cut; bits != 0;
         bits &= bits - 1)
      found(i + std::countr_zero(bits));
  }
}

HWY_INLINE Crossing through_child(CellCosts cell, ChildPlace entry, ChildPlace exit, uint32_t time) {
  KESTREL_CHECK(entry.side == exit.side);
  return Crossing::through(child_of(cell, exit.side), *entry.place, *exit.place, time);
}

// The stops may lie on different paths that tie. The nearest that follows from the last is reached within a child.
HWY_NOINLINE void split_at_all_stops(const Crossing& crossing, const Cutting& cutting, std::vector<Crossing>& out) {
  const CellCosts cell = crossing.cell;
  Stops stops;
  for (const Side side : kSides) for_each_stop(crossing, {crossing, side}, [&](Stop stop) { stops.push_back(stop); });
  std::ranges::sort(stops);
  ChildPlace entry = cutting.entry;
  Stop last{0, crossing.from};
  for (const Stop stop : stops) {
    if (last.time != 0 && last.time + cell.cut_to_cut()[last.vertex][stop.vertex] != stop.time) continue;
    out.push_back(through_child(cell, entry, in_child(*cell.cell, kExits, stop.vertex), stop.time - last.time));
    entry = in_child(*cell.cell, kEntries, stop.vertex);
    last = stop;
  }
  out.push_back(through_child(cell, entry, cutting.exit, crossing.time - last.time));
}

// Most paths cross the cut as seldom as their ends allow, and then the way back over it need not be read. Gives the
// one or two parts of such a path, and returns how many there are, or else 0.
HWY_INLINE int split_plainly(const Crossing& crossing, const Cutting& cutting, Crossing& first, Crossing& second) {
  const CellCosts cell = crossing.cell;
  int stops = 0;
  Stop stop{};
  for_each_stop(crossing, cutting.halves, [&](Stop found) {
    stop = found;
    ++stops;
  });
  if (stops != (cutting.entry.side == cutting.exit.side ? 0 : 1)) return 0;
  if (stops == 0) {
    first = through_child(cell, cutting.entry, cutting.exit, crossing.time);
    return 1;
  }
  const uint32_t on_cut = stop.vertex - cutting.halves.cut.first;
  const Side near = cutting.entry.side, far = cutting.exit.side;
  second =
      through_child(cell, {far, cell->child_places(kEntries, far) + on_cut}, cutting.exit, crossing.time - stop.time);
  first = through_child(cell, cutting.entry, {near, cell->child_places(kExits, near) + on_cut}, stop.time);
  return 2;
}

// The vertex after `from` on the way to somewhere, given each vertex's time to there.
HWY_INLINE uint32_t next_vertex(CellCosts leaf, uint32_t from, uint32_t time, Strided times) {
  const uint32_t last = leaf->segments.size() - 1;
  for (const Fork* fork = &leaf->forks[from];; fork = &leaf->forks[fork->more]) {
    const auto onwards = [&](uint32_t way) { return times[sooner(fork->first_to + way, last)]; };
    const ForkTimes rest{onwards(0), onwards(1), onwards(2), onwards(3)};
    uint32_t found = 0;
    for (uint32_t way = 0; way < Fork::kWays; way += hn::Lanes(kWaysTag)) {
      const auto sums = times_of_ways(*fork, leaf.weights(), way) + hn::LoadU(kWaysTag, &rest[way]);
      found |= bits_of(kWaysTag, hn::Eq(sums, hn::Set(kWaysTag, time))) << way;
    }
    const uint32_t loses = fork->has_late_way & static_cast<uint32_t>(found > 1);
    if (found != 0) return fork->first_to + std::countr_zero(found & ~loses);
    KESTREL_CHECK(fork->more != 0);
  }
}

// Whether a turn from `from` reaches a position in exactly `time`.
HWY_INLINE bool ends_at(CellCosts leaf, uint32_t from, uint32_t time, map::Position target) {
  for (const Fork* fork = &leaf->forks[from];; fork = &leaf->forks[fork->more]) {
    if (time_onto(leaf, *fork, target) == time) return true;
    if (fork->more == 0) return false;
  }
}

HWY_INLINE SegmentId step_on(Crossing& crossing) {
  const CellCosts leaf = crossing.cell;
  const Strided times{leaf.matrices() + crossing.to, leaf->boundary[kExits]};
  const uint32_t next = next_vertex(leaf, crossing.from, crossing.time, times);
  crossing.from = next;
  crossing.time = times[next];
  return leaf->segments[next];
}

HWY_INLINE void prefetch_step_on(const Crossing& crossing, uint32_t from) {
  const CellCosts leaf = crossing.cell;
  const uint32_t first = leaf->forks[from].first_to;
  const Costs rows = leaf.to_exits().from(first, crossing.to);
#pragma GCC unroll 4
  for (uint32_t way = 0; way < Fork::kWays; ++way) prefetch(rows[way]);
  prefetch(leaf.weights() + first);
  prefetch(leaf.weights() + first + Fork::kWays - 1);
  prefetch(&leaf->forks[first]);
  prefetch(&leaf->forks[first + Fork::kWays - 1]);
}

}  // namespace

void split(const Crossing& crossing, std::vector<Crossing>& out) {
  if (crossing.time == 0) return;
  const Cutting cutting{crossing, 0};
  std::array<Crossing, 2> parts;
  const int count = split_plainly(crossing, cutting, parts[0], parts[1]);
  if (count == 0) return split_at_all_stops(crossing, cutting, out);
  for (int i = 0; i < count; ++i) out.push_back(parts[i]);
}

SegmentId advance(Crossing& crossing) { return step_on(crossing); }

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

// Takes all pieces down one level at a time.
HWY_FLATTEN void split_pieces(Pieces& pieces) {
  boost::container::small_vector<Cutting, 64> level;
  while (!pieces.unsplit.empty()) {
    level.clear();
    const size_t old_leaves = pieces.in_leaves.size();
    for (const uint32_t index : pieces.unsplit) {
      const Crossing& crossing = pieces.all[index].crossing;
      const CellCosts cell = crossing.cell;
      if (cell->kind == Cell::kInner) {
        const Cutting cutting{crossing, index};
        cutting.prefetch_from(*cell.cell);
        level.push_back(cutting);
      } else if (cell->kind == Cell::kLeaf) {
        prefetch(cell->forks + crossing.from);
        prefetch(cell.weights());
        prefetch(cell.matrices());
        pieces.in_leaves.push_back(index);
      } else {
        pieces.in_regions.push_back(index);
      }
    }
    pieces.unsplit.clear();
    for (const Cutting& cutting : level) {
      Crossing& crossing = pieces.all[cutting.piece].crossing;
      pieces.unsplit.push_back(cutting.piece);
      Crossing second;
      const int count = split_plainly(crossing, cutting, crossing, second);
      if (count == 2) pieces.add_after(cutting.piece, second);
      if (count != 0) continue;
      pieces.parts.clear();
      split_at_all_stops(crossing, cutting, pieces.parts);
      crossing = pieces.parts.front();
      for (size_t i = pieces.parts.size(); --i > 0;) pieces.add_after(cutting.piece, pieces.parts[i]);
    }
    for (const uint32_t index : std::span{pieces.in_leaves}.subspan(old_leaves)) {
      prefetch_step_on(pieces.all[index].crossing, pieces.all[index].crossing.from);
    }
  }
}

// Likewise takes one segment of each at a time.
HWY_FLATTEN void walk_pieces(const map::Map& map, Pieces& pieces) {
  std::span walking{pieces.in_leaves};
  Pieces::Piece* const all = pieces.all.data();
  while (!walking.empty()) {
    size_t unfinished = 0;
    for (const uint32_t index : walking) {
      Crossing& crossing = all[index].crossing;
      const uint32_t from = crossing.from;
      const SegmentId segment = step_on(crossing);
      // One that has finished asks again for what it has, which spares a branch.
      prefetch_step_on(crossing, crossing.time != 0 ? crossing.from : from);
      prefetch(&map.segment(segment).road);
      prefetch(&map.segment(segment).flags);
      pieces.walked.emplace_back(index, segment);
      ++all[index].segments;
      walking[unfinished] = index;
      unfinished += crossing.time != 0 ? 1 : 0;
    }
    walking = walking.first(unfinished);
  }
  pieces.in_leaves.clear();
}

}  // namespace kestrel::overlay::kernels::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace kestrel::overlay {
namespace kernels {

HWY_EXPORT(split);
HWY_EXPORT(advance);
HWY_EXPORT(arrive);
HWY_EXPORT(split_pieces);
HWY_EXPORT(walk_pieces);

}  // namespace kernels

using namespace kernels;

void split(const Crossing& crossing, std::vector<Crossing>& out) { KESTREL_DISPATCH(split)(crossing, out); }

SegmentId advance(Crossing& crossing) { return KESTREL_DISPATCH(advance)(crossing); }

map::Position arrive(const Step& target, uint32_t vertex, std::vector<SegmentId>& out) {
  return KESTREL_DISPATCH(arrive)(target, vertex, out);
}

void split_pieces(Pieces& pieces) { KESTREL_DISPATCH(split_pieces)(pieces); }

void walk_pieces(const map::Map& map, Pieces& pieces) { KESTREL_DISPATCH(walk_pieces)(map, pieces); }

}  // namespace kestrel::overlay
#endif
