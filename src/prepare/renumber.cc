#include "prepare/renumber.h"

#include <tbb/parallel_for.h>

#include <algorithm>

namespace kestrel::prepare {
namespace {

using map::RoadNetwork;

template <typename I, typename Body>
void for_each_id(IdRange<I> ids, Body body) {
  tbb::parallel_for(ids.first.value, ids.last.value, [&](uint32_t index) { body(I{index}); });
}

template <typename I>
IdVector<I, I> inverse_of(const IdVector<I, I>& order) {
  IdVector<I, I> inverse(order.size());
  for_each_id(order.ids(), [&](I id) { inverse[order[id]] = id; });
  return inverse;
}

template <typename I, typename T>
void reorder(IdVector<I, T>& items, const IdVector<I, I>& order) {
  IdVector<I, T> sorted(order.size());
  for_each_id(order.ids(), [&](I id) { sorted[id] = items[order[id]]; });
  items = std::move(sorted);
}

// Where each list starts once the lists are in `order`, and where the last ends.
template <typename I>
std::vector<uint32_t> reordered_starts(const std::vector<uint32_t>& starts, const IdVector<I, I>& order) {
  std::vector<uint32_t> sorted{0};
  sorted.reserve(order.size() + 1);
  for (const I old : order) sorted.push_back(sorted.back() + starts[old.value + 1] - starts[old.value]);
  return sorted;
}

template <typename I, typename T>
void reorder_lists(std::vector<T>& items, const std::vector<uint32_t>& old_starts,
                   const std::vector<uint32_t>& new_starts, const IdVector<I, I>& order) {
  std::vector<T> sorted(new_starts.back());
  for_each_id(order.ids(), [&](I id) {
    std::copy(items.begin() + old_starts[order[id].value], items.begin() + old_starts[order[id].value + 1],
              sorted.begin() + new_starts[id.value]);
  });
  items = std::move(sorted);
}

void renumber_junctions(RoadNetwork& network, const IdVector<JunctionId, JunctionId>& order) {
  const IdVector<JunctionId, JunctionId> new_id = inverse_of(order);
  reorder(network.junctions, order);
  if (!network.junction_locales.empty()) reorder(network.junction_locales, order);
  for_each_id(network.segments.ids(), [&](SegmentId id) {
    map::Segment& segment = network.segments[id];
    segment.tail = new_id[segment.tail];
    segment.head = new_id[segment.head];
  });
}

std::vector<SegmentId> first_out_of(const RoadNetwork& network) {
  std::vector<SegmentId> first_out(network.junctions.size() + 1, SegmentId{0});
  for (const map::Segment& segment : network.segments) ++first_out[segment.tail.value + 1].value;
  for (size_t index = 1; index < first_out.size(); ++index) first_out[index].value += first_out[index - 1].value;
  return first_out;
}

void renumber_segments(RoadNetwork& network, std::vector<SegmentId> next_out) {
  IdVector<SegmentId, SegmentId> new_id(network.segments.size());
  for (const SegmentId id : new_id.ids()) new_id[id] = SegmentId{next_out[network.segments[id].tail.value].value++};
  const IdVector<SegmentId, SegmentId> order = inverse_of(new_id);
  reorder(network.segments, order);
  std::vector<uint32_t> first_turn = reordered_starts(network.first_turn, order);
  reorder_lists(network.turns, network.first_turn, first_turn, order);
  network.first_turn = std::move(first_turn);
  tbb::parallel_for(size_t{0}, network.turns.size(),
                    [&](size_t index) { network.turns[index].to = new_id[network.turns[index].to]; });
  for (map::Booth& booth : network.booths) booth.segment = new_id[booth.segment];
  std::ranges::sort(network.booths);
  for (map::TimedRule& rule : network.timed_rules) rule.segment = new_id[rule.segment];
  std::ranges::stable_sort(network.timed_rules, {},
                           [](const map::TimedRule& rule) { return std::pair{rule.segment, rule.turn}; });
}

void renumber_roads(RoadNetwork& network) {
  IdVector<RoadId, RoadId> order;
  IdVector<RoadId, RoadId> new_id(network.roads.size());
  for (map::Segment& segment : network.segments) {
    if (!new_id[segment.road].valid()) new_id[segment.road] = order.add(segment.road);
    segment.road = new_id[segment.road];
  }
  std::vector<uint32_t> old_starts;
  for (const map::Road& road : network.roads) old_starts.push_back(road.first_point);
  old_starts.push_back(network.points.size());
  const std::vector<uint32_t> new_starts = reordered_starts(old_starts, order);
  reorder_lists(network.points, old_starts, new_starts, order);
  reorder_lists(network.point_nodes, old_starts, new_starts, order);
  reorder(network.roads, order);
  for (const RoadId id : order.ids()) network.roads[id].first_point = new_starts[id.value];
}

}  // namespace

std::vector<SegmentId> renumber(RoadNetwork& network, const IdVector<JunctionId, JunctionId>& order) {
  renumber_junctions(network, order);
  std::vector<SegmentId> first_out = first_out_of(network);
  renumber_segments(network, first_out);
  renumber_roads(network);
  return first_out;
}

}  // namespace kestrel::prepare
