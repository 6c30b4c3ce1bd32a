#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

// A maximum flow between two growing sets of terminals. Each side *reaches* the nodes that it could still exchange
// flow with; once the flow is saturated, the edge of either side's reach is a minimum cut. Borrows the graph.
class Flow {
 public:
  explicit Flow(const CutGraph& graph);

  // `node` must be free, and not reached by `side`. Call saturate after the last.
  void add_terminal(Side side, Node node);
  // Adds a terminal that neither side reaches, so that the flow stays a maximum.
  void annex(Side side, Node node);
  // Makes the flow a maximum, after terminals were added to `side`, or the first ones to both.
  void saturate(Side side);
  // Makes a terminal of everything that `side` reaches.
  void settle(Side side);

  int64_t value() const { return value_; }
  bool is_free(Node node) const { return !is_terminal(kLeft, node) && !is_terminal(kRight, node); }
  bool is_terminal(Side side, Node node) const { return ends_[side].distance[node] == 0; }
  bool reaches(Side side, Node node) const { return ends_[side].distance[node] < kOpposed; }
  size_t reach_weight(Side side) const { return ends_[side].terminals_weight + ends_[side].reached_weight; }
  // In the order in which they were added.
  std::span<const Node> terminals(Side side) const { return ends_[side].terminals; }

 private:
  static constexpr uint32_t kUnreached = std::numeric_limits<uint32_t>::max();
  // The distance of the other side's terminals, which a search never enters.
  static constexpr uint32_t kOpposed = kUnreached - 1;

  struct End {
    // The free nodes with a distance.
    std::span<const Node> reached() const { return {queue.data(), reached_count}; }

    // In arcs from the terminals.
    std::vector<uint32_t> distance;
    std::vector<Node> terminals;
    // The terminals that may have room on an arc to a node outside.
    std::vector<Node> open;
    std::vector<Node> queue;
    size_t reached_count = 0;
    size_t terminals_weight = 0;
    size_t reached_weight = 0;
  };

  // How much more can go along an arc, away from `side`.
  int32_t room(Side side, uint32_t arc) const {
    return graph_.arcs[arc].capacity - (side == kLeft ? flow_[arc] : -flow_[arc]);
  }
  void flood(Side side);
  void weigh_reach(Side side);
  bool push_from(Side side, Node terminal);
  bool find_path(Side side, uint32_t first_arc);
  void fill_path(Side side, Node terminal);

  const CutGraph& graph_;
  // From left to right is positive.
  std::vector<int32_t> flow_;
  std::array<End, 2> ends_;
  std::vector<uint32_t> path_;
  int64_t value_ = 0;
};

}  // namespace kestrel::prepare
