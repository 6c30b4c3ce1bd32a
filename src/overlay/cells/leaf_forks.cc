#include "overlay/cells/leaf_forks.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

namespace kestrel::overlay {
namespace {

template <typename T>
using LeafVector = boost::container::small_vector<T, 128>;

// Numbers a leaf's junctions in the order of a breadth-first search from the middle one.
LeafVector<int> flood_order(const map::Map& map, IdRange<JunctionId> junctions) {
  constexpr int kDry = -1;
  // No branch depends on the roads. So there is a spare place at the end of both lists, and the junctions outside the
  // leaf share that of the first.
  const uint32_t size = junctions.size();
  LeafVector<int> order(size + 1, kDry);
  LeafVector<uint32_t> wet(size + 1);
  order[size] = 0;
  uint32_t count = 0;
  const auto reach = [&](uint32_t index) {
    const int is_dry = order[index] == kDry ? 1 : 0;
    order[index] += is_dry * (static_cast<int>(count) - kDry);
    wet[count] = index;
    count += is_dry;
  };
  for (uint32_t start = 0, next = 0; count < size; ++start) {
    reach((start + size / 2) % size);
    for (; next < count; ++next) {
      for (const SegmentId id : map.leaving(junctions[wet[next]]))
        reach(std::min(map.segment(id).head.value - junctions.first.value, size));
    }
  }
  return order;
}

// A fork that is being made. Its ways are one word, since a Fork that is written in parts and read whole stalls.
struct ForkDraft {
  static constexpr uint64_t kNoWays = UINT64_MAX;
  static constexpr uint32_t kWayBits = 16;
  static_assert(Fork::kWays * kWayBits == 64 && Fork::kBanned == UINT16_MAX);

  static ForkDraft of(uint32_t to, uint32_t cost_ms) {
    ForkDraft fork{.base = cost_ms < Fork::kBanned ? 0 : cost_ms / Fork::kBaseMs, .first_to = to};
    fork.add_turn(to, cost_ms);
    return fork;
  }
  bool is_empty() const { return ways == kNoWays; }
  uint16_t extra_ms(uint32_t way) const { return static_cast<uint16_t>(ways >> way * kWayBits); }
  void ban(uint32_t way) { ways |= uint64_t{Fork::kBanned} << way * kWayBits; }

  // Returns whether it fits.
  bool add_turn(uint32_t to, uint32_t cost_ms) {
    const uint32_t way = to - first_to, ms = cost_ms - base * Fork::kBaseMs;
    if (way >= Fork::kWays || ms >= Fork::kBanned || extra_ms(way) != Fork::kBanned) return false;
    ways ^= uint64_t{Fork::kBanned ^ ms} << way * kWayBits;
    return true;
  }

  // A segment's last turn, such as its U-turn, often leads onto an earlier segment than the others do. Moves the only
  // turn of `last` to the front of this fork, if it fits.
  bool add_late_way(const ForkDraft& last) {
    const uint32_t shift = first_to - last.first_to;
    if (shift == 0 || shift >= Fork::kWays || last.base != base) return false;
    if (~ways >> (Fork::kWays - shift) * kWayBits != 0 || ~last.ways >> kWayBits != 0) return false;
    ways = ~(~ways << shift * kWayBits) & last.ways;
    first_to = last.first_to;
    has_late_way = true;
    return true;
  }

  Fork leading_from(size_t vertex) const {
    return {.extra_ms = {extra_ms(0), extra_ms(1), extra_ms(2), extra_ms(3)},
            .base = static_cast<uint16_t>(base),
            .has_late_way = has_late_way,
            .from = static_cast<uint16_t>(vertex),
            .first_to = static_cast<uint16_t>(first_to)};
  }

  uint64_t ways = kNoWays;
  uint32_t base = 0;
  uint32_t first_to = 0;
  bool has_late_way = false;
};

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
  const auto use_unbanned = [&](ForkDraft fork) {
    for (uint32_t way = 0; way < Fork::kWays && !changes_.banned.empty(); ++way) {
      const map::TurnKey turn{SegmentId{segments_.first.value + fork.first_to + way}, id};
      if (std::ranges::binary_search(changes_.banned, turn)) fork.ban(way);
    }
    if (!fork.is_empty()) use(fork.leading_from(vertex));
  };
  ForkDraft before, fork;
  const auto take = [&](const map::Turn& turn) {
    const uint32_t to = segments_.index_of(turn.to);
    if (!fork.is_empty() && fork.add_turn(to, turn.cost_ms)) return;
    use_unbanned(before);
    before = std::exchange(fork, ForkDraft::of(to, turn.cost_ms));
  };
  for (const map::Turn& turn : map_.turns(id)) take(turn);
  for (const auto [to, from] : changes_.added) {
    if (from == id) take({to, map::turn_cost_ms(map_, from, to).value()});
  }
  if (!before.is_empty() && before.add_late_way(fork)) fork = {};
  use_unbanned(before);
  use_unbanned(fork);
}

[[gnu::flatten]] LeafForks::Counts LeafForks::count() const {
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

[[gnu::flatten]] void LeafForks::write(Fork* forks, uint16_t* sweep_order) const {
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
