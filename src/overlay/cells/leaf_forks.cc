#include "overlay/cells/leaf_forks.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>

namespace kestrel::overlay {
namespace {

template <typename T>
using LeafVector = boost::container::small_vector<T, 128>;

// Numbers a leaf's junctions in the order of a breadth-first search from the middle one.
LeafVector<int> flood_order(const map::Map& map, IdRange<JunctionId> junctions) {
  constexpr int kDry = -1;
  LeafVector<int> order(junctions.size(), kDry);
  LeafVector<JunctionId> wet;
  const auto reach = [&](JunctionId id) {
    if (!junctions.contains(id) || order[junctions.index_of(id)] != kDry) return;
    order[junctions.index_of(id)] = static_cast<int>(wet.size());
    wet.push_back(id);
  };
  size_t next = 0;
  for (size_t start = 0; start < junctions.size(); ++start) {
    reach(junctions[(start + junctions.size() / 2) % junctions.size()]);
    for (; next < wet.size(); ++next) {
      for (const SegmentId id : map.leaving(wet[next])) reach(map.segment(id).head);
    }
  }
  return order;
}

// Adds a turn to a fork, if it fits.
bool add_turn(Fork& fork, uint32_t to, uint32_t cost_ms) {
  const uint32_t way = to - fork.first_to, extra_ms = cost_ms - fork.base * Fork::kBaseMs;
  if (way >= Fork::kWays || extra_ms >= Fork::kBanned || fork.extra_ms[way] != Fork::kBanned) return false;
  fork.extra_ms[way] = extra_ms;
  return true;
}

// A segment's last turn, such as its U-turn, often leads onto an earlier segment than the others do. Moves the only
// turn of `last` to the front of the fork before it, if it fits.
bool add_late_way(Fork& fork, const Fork& last) {
  const uint32_t shift = fork.first_to - last.first_to;
  const auto is_free = [](const Fork& of, size_t last_ways) {
    return std::ranges::all_of(std::span{of.extra_ms}.last(last_ways), [](uint16_t ms) { return ms == Fork::kBanned; });
  };
  if (shift == 0 || shift >= Fork::kWays || last.base != fork.base) return false;
  if (!is_free(fork, shift) || !is_free(last, Fork::kWays - 1)) return false;
  Fork both = last;
  std::copy_n(fork.extra_ms.begin(), Fork::kWays - shift, both.extra_ms.begin() + shift);
  both.has_late_way = 1;
  fork = both;
  return true;
}

}  // namespace

TurnChanges::TurnChanges(const map::Barriers* barriers, IdRange<SegmentId> onto) {
  if (barriers == nullptr) return;
  const auto own_of = [&](std::span<const map::TurnKey> turns) {
    return std::span{std::ranges::lower_bound(turns, onto.first, {}, &map::TurnKey::to),
                     std::ranges::lower_bound(turns, onto.last, {}, &map::TurnKey::to)};
  };
  banned = own_of(barriers->banned);
  added = own_of(barriers->added);
}

LeafForks::LeafForks(const map::Map& map, const map::Barriers* barriers, IdRange<JunctionId> junctions,
                     std::span<const SegmentId> entries)
    : map_(map),
      junctions_(junctions),
      segments_(map.leaving(junctions)),
      entries_(entries),
      changes_(barriers, segments_) {}

void LeafForks::for_each_fork(size_t vertex, const auto& use) const {
  const SegmentId id = vertex < segments_.size() ? segments_[vertex] : entries_[vertex - segments_.size()];
  if (!junctions_.contains(map_.segment(id).head)) return;
  // Turns are grouped before any is banned, so that no closure takes a map past the limit on forks.
  const auto use_unbanned = [&](Fork fork) {
    for (uint32_t way = 0; way < Fork::kWays && !changes_.banned.empty(); ++way) {
      const map::TurnKey turn{SegmentId{segments_.first.value + fork.first_to + way}, id};
      if (std::ranges::binary_search(changes_.banned, turn)) fork.extra_ms[way] = Fork::kBanned;
    }
    if (fork.extra_ms != Fork{}.extra_ms) use(fork);
  };
  std::optional<Fork> before, fork;
  const auto take = [&](const map::Turn& turn) {
    const uint32_t to = segments_.index_of(turn.to);
    if (fork && add_turn(*fork, to, turn.cost_ms)) return;
    if (before) use_unbanned(*before);
    before = fork;
    fork = {.base = static_cast<uint16_t>(turn.cost_ms < Fork::kBanned ? 0 : turn.cost_ms / Fork::kBaseMs),
            .from = static_cast<uint16_t>(vertex),
            .first_to = static_cast<uint16_t>(to)};
    add_turn(*fork, to, turn.cost_ms);
  };
  for (const map::Turn& turn : map_.turns(id)) take(turn);
  for (const auto [to, from] : changes_.added) {
    if (from == id) take({to, map::turn_cost_ms(map_, from, to).value()});
  }
  if (before && add_late_way(*before, *fork)) fork.reset();
  if (before) use_unbanned(*before);
  if (fork) use_unbanned(*fork);
}

LeafForks::Counts LeafForks::count() const {
  Counts counts;
  for (size_t vertex = 0; vertex < vertices(); ++vertex) {
    size_t own = 0;
    for_each_fork(vertex, [&own](const Fork&) { ++own; });
    counts.forks += std::max<size_t>(own, 1);
    if (vertex < segments_.size()) counts.swept += own;
  }
  return counts;
}

void LeafForks::count_into(Cell& leaf) const {
  const Counts counts = count();
  if (counts.forks > UINT16_MAX)
    fail(Code::kOutOfRange, "closures add too many turns near segment {}", segments_.first.value);
  leaf.fork_count = counts.forks;
  leaf.swept_forks = counts.swept;
}

void LeafForks::write(Fork* forks, uint16_t* sweep_order) const {
  const LeafVector<int> order = flood_order(map_, junctions_);
  LeafVector<int32_t> sweep;  // A key for the order in the high half, and a fork in the low.
  size_t next_spare = vertices();
  for (size_t vertex = 0; vertex < vertices(); ++vertex) {
    forks[vertex] = {.from = static_cast<uint16_t>(vertex)};
    Fork* last = nullptr;
    for_each_fork(vertex, [&](const Fork& fork) {
      const size_t index = last == nullptr ? vertex : last->more = next_spare++;
      *(last = &forks[index]) = fork;
      if (vertex >= segments_.size()) return;
      const map::Segment& segment = map_.segment(segments_[vertex]);
      const int tail = order[junctions_.index_of(segment.tail)], head = order[junctions_.index_of(segment.head)];
      sweep.push_back(static_cast<int32_t>(static_cast<uint32_t>(tail < head ? -head : head) << 16 | index));
    });
  }
  std::ranges::sort(sweep);
  std::ranges::copy(sweep, sweep_order);
}

}  // namespace kestrel::overlay
