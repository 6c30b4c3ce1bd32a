#include "overlay/leaf_arcs.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

namespace kestrel::overlay {
namespace {

template <typename T>
using LeafVector = boost::container::small_vector<T, 128>;

// A segment with both ends in the leaf, and those ends counted from the leaf's first junction.
struct Inner {
  SegmentId id;
  uint32_t tail = 0;
  uint32_t head = 0;
};

LeafVector<Inner> inner_segments(const map::Map& map, IdRange<JunctionId> junctions) {
  LeafVector<Inner> inner;
  for (const SegmentId id : map.leaving(junctions)) {
    const map::Segment& segment = map.segment(id);
    if (!junctions.contains(segment.head)) continue;
    inner.push_back({id, junctions.index_of(segment.tail), junctions.index_of(segment.head)});
  }
  return inner;
}

// Numbers the junctions in the order that a flood from the first one reaches them, ignoring one-way rules.
LeafVector<int> flood_order(const LeafVector<Inner>& inner, uint32_t junctions) {
  constexpr int kDry = -1;
  LeafVector<int> order(junctions, kDry);
  int reached = 0;
  for (int& start : order) {
    if (start != kDry) continue;
    start = reached++;
    for (int before = kDry; before != reached;) {
      before = reached;
      for (const Inner& segment : inner) {
        const auto [low, high] = std::minmax(order[segment.tail], order[segment.head]);
        if (low == kDry && high != kDry) order[order[segment.tail] == kDry ? segment.tail : segment.head] = reached++;
      }
    }
  }
  return order;
}

}  // namespace

size_t count_arcs(const map::Map& map, IdRange<JunctionId> junctions, std::span<const SegmentId> entries) {
  size_t count = 0;
  for (const SegmentId id : map.leaving(junctions)) {
    if (junctions.contains(map.segment(id).head)) count += map.turns(id).size();
  }
  for (const SegmentId id : entries) count += map.turns(id).size();
  return count;
}

void write_arcs(const map::Map& map, IdRange<JunctionId> junctions, std::span<const SegmentId> entries, Arc* out) {
  LeafVector<Inner> inner = inner_segments(map, junctions);
  const LeafVector<int> order = flood_order(inner, junctions.size());
  std::ranges::sort(inner, {}, [&](const Inner& segment) {
    const int head = order[segment.head];
    return std::pair{order[segment.tail] < head ? -head : head, segment.id.value};
  });

  const IdRange<SegmentId> segments = map.leaving(junctions);
  const auto write_turns = [&](SegmentId id, size_t vertex) {
    for (const map::Turn& turn : map.turns(id)) {
      *out++ = {static_cast<uint16_t>(vertex), static_cast<uint16_t>(segments.index_of(turn.to)), turn.cost_ms};
    }
  };
  for (const Inner& segment : inner) write_turns(segment.id, segments.index_of(segment.id));
  for (size_t i = 0; i < entries.size(); ++i) write_turns(entries[i], segments.size() + i);
}

}  // namespace kestrel::overlay
