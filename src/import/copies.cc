#include "import/copies.h"

#include <algorithm>
#include <tuple>

namespace kestrel::import {

using map::RoadNetwork;
using map::Segment;
using map::Turn;

SegmentId Copies::add(SegmentId of, std::span<const Turn> turns) {
  Segment copy = network_.segments[of];
  copy.flags |= Segment::kCopy;
  network_.turns.insert(network_.turns.end(), turns.begin(), turns.end());
  network_.first_turn.push_back(network_.turns.size());
  originals_.push_back(original_of(of));
  return models_.emplace_back(network_.segments.add(copy));
}

SegmentId Copies::add_for_zone(SegmentId of, std::span<const Turn> turns) {
  const SegmentId copy = add(of, turns);
  network_.segments[copy].flags |= Segment::kZoneCopy;
  models_.back() = model_of(of);
  return copy;
}

// The originals are in this order already.
std::vector<SegmentId> Copies::order_by_road() const {
  std::vector<SegmentId> originals;
  std::vector<SegmentId> copies;
  for (const SegmentId id : network_.segments.ids()) (id.value < first_ ? originals : copies).push_back(id);
  const auto key = [&](SegmentId id) {
    return std::tuple{network_.segments[id].road, network_.segments[id].has(Segment::kReversed), model_of(id), id};
  };
  std::ranges::sort(copies, {}, key);
  std::vector<SegmentId> order(network_.segments.size());
  std::ranges::merge(originals, copies, order.begin(), {}, key, key);
  return order;
}

void Copies::move_to_originals() && {
  const std::vector<SegmentId> order = order_by_road();
  IdVector<SegmentId, SegmentId> new_id(order.size());
  for (size_t i = 0; i < order.size(); ++i) new_id[order[i]] = SegmentId{i};

  RoadNetwork moved;
  moved.segments.reserve(order.size());
  moved.first_turn.reserve(order.size() + 1);
  moved.turns.reserve(network_.turns.size());
  for (const SegmentId old_id : order) {
    moved.segments.add(network_.segments[old_id]);
    for (const Turn& turn : network_.turns_of(old_id)) moved.turns.push_back({new_id[turn.to], turn.cost_ms});
    moved.first_turn.push_back(moved.turns.size());
  }
  network_.segments = std::move(moved.segments);
  network_.first_turn = std::move(moved.first_turn);
  network_.turns = std::move(moved.turns);
  for (map::Booth& booth : network_.booths) booth.segment = new_id[booth.segment];
  for (map::TimedRule& rule : network_.timed_rules) rule.segment = new_id[rule.segment];
}

}  // namespace kestrel::import
