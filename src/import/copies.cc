#include "import/copies.h"

#include <algorithm>
#include <tuple>

namespace kestrel::import {

using map::RoadNetwork;
using map::Segment;
using map::Turn;

namespace {

// The originals are in this order already.
std::vector<SegmentId> order_by_road(const RoadNetwork& network) {
  std::vector<SegmentId> originals;
  std::vector<SegmentId> copies;
  for (const SegmentId id : network.segments.ids()) {
    (network.segments[id].has(Segment::kCopy) ? copies : originals).push_back(id);
  }
  const auto key = [&](SegmentId id) {
    return std::tuple{network.segments[id].road, network.segments[id].has(Segment::kReversed), id};
  };
  std::ranges::sort(copies, {}, key);
  std::vector<SegmentId> order(network.segments.size());
  std::ranges::merge(originals, copies, order.begin(), {}, key, key);
  return order;
}

}  // namespace

void add_copy(RoadNetwork& network, SegmentId of, std::span<const Turn> turns) {
  Segment copy = network.segments[of];
  copy.flags |= Segment::kCopy;
  network.segments.add(copy);
  network.turns.insert(network.turns.end(), turns.begin(), turns.end());
  network.first_turn.push_back(network.turns.size());
}

// The copies are the states of an Aho-Corasick automaton: a car is on the copy for the longest approach that its path
// ends with. That keeps restrictions right where they overlap.
void copy_restricted_paths(RoadNetwork& network, const Restrictions& restrictions) {
  const std::vector<Path> approaches = restrictions.approaches();
  const size_t first_copy = network.segments.size();
  const auto state_after = [&](Path driven, SegmentId next) {
    for (driven.push_back(next); driven.size() >= 2; driven.erase(driven.begin())) {
      const auto found = std::ranges::lower_bound(approaches, driven);
      if (found != approaches.end() && *found == driven) return SegmentId{first_copy + (found - approaches.begin())};
    }
    return next;
  };

  for (const Path& driven : approaches) {
    std::vector<Turn> turns;
    for (const Turn& turn : network.turns_of(driven.back())) {
      if (restrictions.allow(driven, turn.to)) turns.push_back({state_after(driven, turn.to), turn.cost_ms});
    }
    add_copy(network, driven.back(), turns);
  }
  for (const Path& driven : approaches) {
    if (driven.size() != 2) continue;
    for (Turn& turn : network.turns_of(driven.front())) {
      if (turn.to == driven.back()) turn.to = state_after({driven.front()}, turn.to);
    }
  }
}

void move_copies_to_originals(RoadNetwork& network) {
  const std::vector<SegmentId> order = order_by_road(network);
  IdVector<SegmentId, SegmentId> new_id(order.size());
  for (size_t i = 0; i < order.size(); ++i) new_id[order[i]] = SegmentId{i};

  RoadNetwork moved;
  moved.segments.reserve(order.size());
  moved.first_turn.reserve(order.size() + 1);
  moved.turns.reserve(network.turns.size());
  for (const SegmentId old_id : order) {
    moved.segments.add(network.segments[old_id]);
    for (const Turn& turn : network.turns_of(old_id)) moved.turns.push_back({new_id[turn.to], turn.cost_ms});
    moved.first_turn.push_back(moved.turns.size());
  }
  network.segments = std::move(moved.segments);
  network.first_turn = std::move(moved.first_turn);
  network.turns = std::move(moved.turns);
}

}  // namespace kestrel::import
