#include "prepare/coarsen.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace kestrel::prepare {
namespace {

constexpr Node kNoNode = std::numeric_limits<Node>::max();

// Each node that is still alone joins the neighbouring cluster that is lightest for the arc between them.
Coarsened merge_neighbours(const CutGraph& fine) {
  Coarsened coarse{.cluster_of = std::vector<Node>(fine.size(), kNoNode)};
  auto& [graph, cluster_of] = coarse;
  // The members of each cluster, as linked lists.
  std::vector<Node> first_member;
  std::vector<Node> next_member(fine.size(), kNoNode);
  for (Node node = 0; node < fine.size(); ++node) {
    if (cluster_of[node] != kNoNode) continue;
    Node partner = node;
    float best_rating = 0;
    for (const CutGraph::Arc arc : fine.arcs_of(node)) {
      const Node cluster = cluster_of[arc.head];
      const auto weight = static_cast<float>(cluster == kNoNode ? fine.weight(arc.head) : graph.weights[cluster]);
      const auto capacity = static_cast<float>(arc.capacity);
      const float rating = capacity * capacity / weight;
      if (rating <= best_rating) continue;
      best_rating = rating;
      partner = arc.head;
    }
    if (cluster_of[partner] == kNoNode) {
      cluster_of[partner] = graph.size();
      graph.places.push_back(fine.places[partner]);
      graph.weights.push_back(fine.weight(partner));
      first_member.push_back(partner);
    }
    if (partner == node) continue;
    const Node cluster = cluster_of[node] = cluster_of[partner];
    graph.weights[cluster] += fine.weight(node);
    next_member[node] = std::exchange(first_member[cluster], node);
  }

  for (Node cluster = 0; cluster < graph.size(); ++cluster) {
    for (Node member = first_member[cluster]; member != kNoNode; member = next_member[member]) {
      for (const CutGraph::Arc arc : fine.arcs_of(member)) {
        const Node head = cluster_of[arc.head];
        if (head == cluster) continue;
        const std::span own = std::span{graph.arcs}.subspan(graph.first_arc.back());
        if (const auto known = std::ranges::find(own, head, &CutGraph::Arc::head); known != own.end()) {
          known->capacity += arc.capacity;
        } else {
          graph.arcs.push_back({head, arc.capacity});
        }
      }
    }
    graph.first_arc.push_back(graph.arcs.size());
  }
  return coarse;
}

}  // namespace

Coarsened coarsen(const CutGraph& graph) {
  Coarsened once = merge_neighbours(graph);
  Coarsened twice = merge_neighbours(once.graph);
  for (Node& cluster : once.cluster_of) cluster = twice.cluster_of[cluster];
  return {std::move(twice.graph), std::move(once.cluster_of)};
}

}  // namespace kestrel::prepare
