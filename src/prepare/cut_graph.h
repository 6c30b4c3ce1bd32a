#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "map/road_network.h"

namespace kestrel::prepare {

// A junction's index within one CutGraph.
using Node = uint32_t;

// The two sides of a cut, which are also the two ends of a flow.
enum Side : uint8_t { kLeft, kRight };
constexpr Side other(Side side) { return side == kLeft ? kRight : kLeft; }

// The junctions of one cell as an undirected graph without loops or parallel arcs.
struct CutGraph {
  struct Arc {
    Node head = 0;
    // How many segments join the two junctions, in both directions together.
    int32_t capacity = 0;
  };

  // Nodes go along a space-filling curve, so that searches stay in cache.
  static CutGraph of(const map::RoadNetwork& network);

  uint32_t size() const { return places.size(); }
  uint32_t weight(Node node) const { return weights.empty() ? 1 : weights[node]; }
  std::span<const Arc> arcs_of(Node node) const {
    return {arcs.data() + first_arc[node], arcs.data() + first_arc[node + 1]};
  }
  // The graph of each side, with nodes in the same order.
  std::array<CutGraph, 2> split(std::span<const Side> sides) const;

  // A coarsened graph has no `junctions`, and only it has `weights`: how many junctions each node stands for.
  std::vector<JunctionId> junctions;
  std::vector<uint32_t> weights;
  std::vector<Coordinate> places;
  std::vector<uint32_t> first_arc{0};
  std::vector<Arc> arcs;
};

}  // namespace kestrel::prepare
