#include "prepare/cut_graph.h"

#include <tbb/parallel_for.h>
#include <tbb/parallel_sort.h>

#include <algorithm>
#include <numeric>

namespace kestrel::prepare {
namespace {

uint64_t spread_bits(int32_t units) {
  uint64_t bits = static_cast<uint32_t>(units) ^ 0x80000000;
  bits = (bits | bits << 16) & 0x0000ffff0000ffff;
  bits = (bits | bits << 8) & 0x00ff00ff00ff00ff;
  bits = (bits | bits << 4) & 0x0f0f0f0f0f0f0f0f;
  bits = (bits | bits << 2) & 0x3333333333333333;
  return (bits | bits << 1) & 0x5555555555555555;
}

std::vector<JunctionId> in_morton_order(const IdVector<JunctionId, Coordinate>& places) {
  std::vector<std::pair<uint64_t, JunctionId>> keyed;
  keyed.reserve(places.size());
  for (const JunctionId id : places.ids())
    keyed.emplace_back(spread_bits(places[id].x) | spread_bits(places[id].y) << 1, id);
  tbb::parallel_sort(keyed);
  std::vector<JunctionId> order(keyed.size());
  std::ranges::transform(keyed, order.begin(), [](const auto& entry) { return entry.second; });
  return order;
}

// Both directions of every segment that is no loop, as sorted (tail, head) pairs.
std::vector<uint64_t> sorted_links(const map::RoadNetwork& network, const IdVector<JunctionId, Node>& node_of) {
  std::vector<uint64_t> links;
  links.reserve(2 * network.segments.size());
  for (const map::Segment& segment : network.segments) {
    const uint64_t tail = node_of[segment.tail];
    const uint64_t head = node_of[segment.head];
    if (tail == head) continue;
    links.push_back(tail << 32 | head);
    links.push_back(head << 32 | tail);
  }
  tbb::parallel_sort(links);
  return links;
}

}  // namespace

CutGraph CutGraph::of(const map::RoadNetwork& network) {
  CutGraph graph{.junctions = in_morton_order(network.junctions)};
  IdVector<JunctionId, Node> node_of(network.junctions.size());
  for (const JunctionId junction : graph.junctions) {
    node_of[junction] = graph.size();
    graph.places.push_back(network.junctions[junction]);
  }
  const std::vector<uint64_t> links = sorted_links(network, node_of);
  graph.first_arc.resize(graph.size() + 1);
  for (size_t index = 0; index < links.size(); ++index) {
    if (index == 0 || links[index] != links[index - 1]) {
      graph.arcs.push_back({.head = static_cast<Node>(links[index])});
      ++graph.first_arc[(links[index] >> 32) + 1];
    }
    ++graph.arcs.back().capacity;
  }
  std::partial_sum(graph.first_arc.begin(), graph.first_arc.end(), graph.first_arc.begin());
  return graph;
}

std::array<CutGraph, 2> CutGraph::split(std::span<const Side> sides) const {
  std::vector<Node> new_node(size());
  std::array<uint32_t, 2> node_counts{};
  std::array<size_t, 2> arc_counts{};
  for (Node node = 0; node < size(); ++node) {
    new_node[node] = node_counts[sides[node]]++;
    arc_counts[sides[node]] += arcs_of(node).size();
  }
  std::array<CutGraph, 2> halves;
  for (const Side side : {kLeft, kRight}) {
    halves[side].junctions.reserve(node_counts[side]);
    halves[side].places.reserve(node_counts[side]);
    halves[side].first_arc.reserve(node_counts[side] + 1);
    halves[side].arcs.reserve(arc_counts[side]);
  }
  for (Node node = 0; node < size(); ++node) {
    CutGraph& half = halves[sides[node]];
    half.junctions.push_back(junctions[node]);
    half.places.push_back(places[node]);
    for (const Arc arc : arcs_of(node)) {
      if (sides[arc.head] == sides[node]) half.arcs.push_back({new_node[arc.head], arc.capacity});
    }
    half.first_arc.push_back(half.arcs.size());
  }
  return halves;
}

}  // namespace kestrel::prepare
