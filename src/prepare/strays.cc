#include "prepare/strays.h"

#include <algorithm>

namespace kestrel::prepare {
namespace {

// A piece with less than this share of the nodes is a stray.
constexpr double kStrayShare = 0.01;

std::vector<std::vector<Node>> find_strays(const CutGraph& graph) {
  std::vector<std::vector<Node>> strays;
  std::vector<bool> seen(graph.size());
  for (Node first = 0; first < graph.size(); ++first) {
    if (seen[first]) continue;
    seen[first] = true;
    std::vector<Node> piece{first};
    for (size_t index = 0; index < piece.size(); ++index) {
      for (const CutGraph::Arc arc : graph.arcs_of(piece[index])) {
        if (!seen[arc.head]) piece.push_back(arc.head);
        seen[arc.head] = true;
      }
    }
    if (piece.size() < kStrayShare * graph.size()) strays.push_back(std::move(piece));
  }
  return strays;
}

}  // namespace

void settle_strays(const CutGraph& graph, std::span<Side> sides) {
  const std::vector<std::vector<Node>> strays = find_strays(graph);
  std::vector<bool> is_stray(graph.size());
  for (const std::vector<Node>& piece : strays) {
    for (const Node node : piece) is_stray[node] = true;
  }
  std::vector<Node> others;
  for (Node node = 0; node < graph.size(); ++node) {
    if (!is_stray[node]) others.push_back(node);
  }
  if (std::ranges::all_of(others, [&](Node node) { return sides[node] == sides[others.front()]; })) return;

  for (const std::vector<Node>& piece : strays) {
    // Nodes lie along a space-filling curve, so one of the two beside the piece in that order is nearly always close.
    const auto after = std::lower_bound(others.begin() + 1, others.end() - 1, piece.front());
    const auto away_m = [&](Node node) { return distance_m(graph.places[node], graph.places[piece.front()]); };
    const Node nearest = std::ranges::min(after[-1], after[0], {}, away_m);
    for (const Node node : piece) sides[node] = sides[nearest];
  }
}

}  // namespace kestrel::prepare
