#include "prepare/part_metros.h"

#include <algorithm>
#include <optional>

#include "prepare/flow.h"
#include "prepare/inertia.h"

namespace kestrel::prepare {
namespace {

// Nothing for the metros outside the group.
using MetroSides = IdVector<MetroId, std::optional<Side>>;

int64_t crossings_between(const Metros& metros, const MetroSides& sides) {
  int64_t count = 0;
  for (const auto& [pair, crossings] : metros.crossings) {
    if (sides[pair.first] && sides[pair.second] && sides[pair.first] != sides[pair.second]) count += crossings;
  }
  return count;
}

// Tries every straight line of a few directions.
MetroSides best_grouping(const Metros& metros, std::span<const MetroId> group) {
  std::vector<Coordinate> centres;
  for (const MetroId id : group) centres.push_back(metros.centres[id]);
  MetroSides best;
  double best_cost = 0;
  for (const Metres direction : kDirections) {
    std::vector<Rank> ranks = ranks_along(centres, direction);
    std::ranges::sort(ranks);
    MetroSides sides(metros.centres.size());
    for (const MetroId id : group) sides[id] = kRight;
    for (size_t left = 1; left < group.size(); ++left) {
      sides[group[index_of(ranks[left - 1])]] = kLeft;
      const double cost = cut_cost(crossings_between(metros, sides), left, group.size());
      if (!best.empty() && cost >= best_cost) continue;
      best = sides;
      best_cost = cost;
    }
  }
  return best;
}

}  // namespace

Parting part_metros(const CutGraph& graph, const Metros& metros, std::span<const MetroId> group) {
  const MetroSides sides = best_grouping(metros, group);
  Flow flow{graph};
  for (Node node = 0; node < graph.size(); ++node) {
    const auto [metro, core] = metros.of[graph.junctions[node]];
    if (core) flow.add_terminal(*sides[metro], node);
  }
  flow.saturate(kLeft);
  flow.settle(kLeft);
  // Of all minimum cuts, take one that follows the geography: halfway along a motorway, and islands to their
  // neighbours.
  for (Node node = 0; node < graph.size(); ++node) {
    if (sides[metros.of[graph.junctions[node]].metro] != kLeft || !flow.is_free(node) || flow.reaches(kRight, node))
      continue;
    flow.annex(kLeft, node);
    flow.settle(kLeft);
  }
  Parting parting{.sides = std::vector(graph.size(), kRight)};
  for (const Node node : flow.terminals(kLeft)) parting.sides[node] = kLeft;
  for (const MetroId id : group) parting.groups[*sides[id]].push_back(id);
  return parting;
}

}  // namespace kestrel::prepare
