#include "prepare/flow.h"

#include <algorithm>

namespace kestrel::prepare {

Flow::Flow(const CutGraph& graph) : graph_(graph), flow_(graph.arcs.size()) {
  for (End& end : ends_) {
    end.distance.assign(graph.size(), kUnreached);
    end.terminals.reserve(graph.size());
    end.queue.resize(graph.size());
  }
}

void Flow::add_terminal(Side side, Node node) {
  ends_[side].distance[node] = 0;
  ends_[other(side)].distance[node] = kOpposed;
  ends_[side].terminals.push_back(node);
  ends_[side].terminals_weight += graph_.weight(node);
  ends_[side].open.push_back(node);
}

void Flow::annex(Side side, Node node) {
  settle(side);
  add_terminal(side, node);
  flood(side);
  weigh_reach(side);
}

// Like Dinic's algorithm, but a round pushes from every terminal, however far, so there are far fewer rounds.
void Flow::saturate(Side side) {
  for (End& end : ends_) {
    const auto is_outside = [&end](CutGraph::Arc arc) { return end.distance[arc.head] != 0; };
    std::erase_if(end.open, [&](Node node) { return std::ranges::none_of(graph_.arcs_of(node), is_outside); });
  }
  // Distances that are still there from the last call serve for the first round.
  const auto push_round = [&] {
    bool pushed = false;
    for (const Node terminal : ends_[side].open) pushed |= push_from(side, terminal);
    return pushed;
  };
  push_round();
  do {
    flood(other(side));
  } while (push_round());
  flood(side);
  weigh_reach(kLeft);
  weigh_reach(kRight);
}

void Flow::weigh_reach(Side side) {
  End& end = ends_[side];
  end.reached_weight = 0;
  for (const Node node : end.reached()) end.reached_weight += graph_.weight(node);
}

void Flow::settle(Side side) {
  End& end = ends_[side];
  for (const Node node : end.reached()) add_terminal(side, node);
  end.reached_count = end.reached_weight = 0;
  end.open.clear();
}

// A breadth-first search from the side's terminals. Half of a map's build goes here, mostly to mispredicted branches
// unless they are avoided: so every node tries three arcs, the last more than once if it has fewer.
void Flow::flood(Side side) {
  End& end = ends_[side];
  uint32_t* const distance = end.distance.data();
  Node* const queue = end.queue.data();
  for (const Node node : end.reached()) distance[node] = distance[node] == kOpposed ? kOpposed : kUnreached;
  size_t count = 0;
  const auto expand = [&](Node node) {
    const uint32_t next = distance[node] + 1;
    const auto follow = [&](uint32_t arc) {
      const Node head = graph_.arcs[arc].head;
      const uint32_t fresh =
          static_cast<uint32_t>(distance[head] == kUnreached) & static_cast<uint32_t>(room(side, arc) > 0);
      distance[head] &= next | (fresh - 1);
      queue[count] = head;
      count += fresh;
    };
    const uint32_t first = graph_.first_arc[node];
    const uint32_t last = graph_.first_arc[node + 1];
    if (first == last) return;
    follow(first);
    follow(std::min(first + 1, last - 1));
    follow(std::min(first + 2, last - 1));
    for (uint32_t arc = first + 3; arc < last; ++arc) follow(arc);
  };
  for (const Node node : end.open) expand(node);
  for (size_t index = 0; index < count; ++index) expand(queue[index]);
  end.reached_count = count;
}

bool Flow::push_from(Side side, Node terminal) {
  const int64_t before = value_;
  for (uint32_t arc = graph_.first_arc[terminal]; arc < graph_.first_arc[terminal + 1]; ++arc) {
    while (room(side, arc) > 0 && reaches(other(side), graph_.arcs[arc].head) && find_path(side, arc)) {
      fill_path(side, terminal);
    }
  }
  return value_ > before;
}

// Walks down the other side's distances to one of its terminals, and wipes the distances of dead ends.
bool Flow::find_path(Side side, uint32_t first_arc) {
  std::vector<uint32_t>& distance = ends_[other(side)].distance;
  path_.assign(1, first_arc);
  while (!path_.empty()) {
    const Node node = graph_.arcs[path_.back()].head;
    if (distance[node] == 0) return true;
    uint32_t arc = graph_.first_arc[node];
    const uint32_t last = graph_.first_arc[node + 1];
    while (arc < last && (distance[graph_.arcs[arc].head] >= distance[node] || room(side, arc) == 0)) ++arc;
    if (arc < last) {
      path_.push_back(arc);
    } else {
      distance[node] = kUnreached;
      path_.pop_back();
    }
  }
  return false;
}

void Flow::fill_path(Side side, Node terminal) {
  int32_t amount = std::numeric_limits<int32_t>::max();
  for (const uint32_t arc : path_) amount = std::min(amount, room(side, arc));
  value_ += amount;
  const int32_t change = side == kLeft ? amount : -amount;
  Node tail = terminal;
  for (const uint32_t arc : path_) {
    const Node head = graph_.arcs[arc].head;
    uint32_t back = graph_.first_arc[head];
    while (graph_.arcs[back].head != tail) ++back;
    flow_[arc] += change;
    flow_[back] -= change;
    tail = head;
  }
}

}  // namespace kestrel::prepare
