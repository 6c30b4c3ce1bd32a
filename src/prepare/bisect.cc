// Inertial flow with growing terminals, after FlowCutter. In each of a few directions, the nodes at the two ends of the
// graph are the first terminals. The smaller side then grows across its cut, again and again, which gives a series of
// ever larger and more even minimum cuts. The best of all series wins.
//
// The flow's cost grows faster than the graph. So a large graph is coarsened and cut there, and at each finer level
// the cut may move only within a band.
#include "prepare/bisect.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <limits>
#include <optional>

#include "prepare/coarsen.h"
#include "prepare/flow.h"
#include "prepare/inertia.h"

namespace kestrel::prepare {
namespace {

// The share of the nodes that each side starts with, and so the least that it ends with.
constexpr double kFirstShare = 0.15;
// A side that must raise the flow to grow takes one in this many of the nodes beyond its cut at once.
constexpr size_t kPierceOneIn = 16;
// A graph that is cut directly tries only so many.
constexpr size_t kDirectDirections = 4;
// A graph of more nodes is coarsened.
constexpr uint32_t kMostDirectNodes = 20'000;
// The share of each side's nodes that the band takes.
constexpr double kBandShare = 0.1;
// How many of the best directions go on to the next finer level.
constexpr int kRefinedDirections = 3;

constexpr double kNoCost = std::numeric_limits<double>::infinity();

struct Cut {
  double cost = kNoCost;
  std::vector<Side> sides;
};

// The side that each node starts on, if any.
using Terminals = std::vector<std::optional<Side>>;

Terminals ends_along(const CutGraph& graph, Metres direction) {
  std::vector<Rank> ranks = ranks_along(graph.places, direction);
  const auto count = std::max<size_t>(1, graph.size() * kFirstShare);
  std::ranges::nth_element(ranks, ranks.begin() + (count - 1));
  std::nth_element(ranks.begin() + count, ranks.end() - count, ranks.end());
  Terminals terminals(graph.size());
  for (const Rank rank : std::span{ranks}.first(count)) terminals[index_of(rank)] = kLeft;
  for (const Rank rank : std::span{ranks}.last(count)) terminals[index_of(rank)] = kRight;
  return terminals;
}

// The nodes of the finer graph, but for those in a band along a cut of the coarse one.
Terminals beyond_band(const Coarsened& coarse, std::span<const Side> sides) {
  Terminals clusters{sides.begin(), sides.end()};
  std::array<size_t, 2> room{};
  for (const Side side : {kLeft, kRight}) room[side] = std::ranges::count(sides, side) * kBandShare;
  std::vector<Node> band;
  const auto take = [&](Node node) {
    if (!clusters[node] || room[sides[node]] == 0) return;
    --room[sides[node]];
    clusters[node].reset();
    band.push_back(node);
  };
  for (Node node = 0; node < sides.size(); ++node) {
    const auto is_cut = [&](CutGraph::Arc arc) { return sides[arc.head] != sides[node]; };
    if (std::ranges::any_of(coarse.graph.arcs_of(node), is_cut)) take(node);
  }
  for (size_t done = 0; done < band.size();) {
    for (const CutGraph::Arc arc : coarse.graph.arcs_of(band[done++])) take(arc.head);
  }
  Terminals terminals(coarse.cluster_of.size());
  std::ranges::transform(coarse.cluster_of, terminals.begin(), [&](Node cluster) { return clusters[cluster]; });
  return terminals;
}

// The series of cuts from one pair of terminal sets.
class Cutter {
 public:
  Cutter(const CutGraph& graph, Metres direction) : graph_(graph), rank_of_(graph.places, direction), flow_(graph) {}

  // Stops when no later cut can match `best_cost`, which directions may share. Only cuts that lose anyway are skipped,
  // so the winner does not depend on timing.
  Cut best_cut(const Terminals& first, std::atomic<double>& best_cost) {
    size_t total = 0;
    for (Node node = 0; node < graph_.size(); ++node) {
      total += graph_.weight(node);
      if (const std::optional<Side> side = first[node]) flow_.add_terminal(*side, node);
    }
    flow_.saturate(kLeft);
    Cut best;
    Side best_side = kLeft;
    size_t best_size = 0;
    while (cut_cost(flow_.value(), total / 2.0, total) <= best_cost) {
      const Side side = flow_.reach_weight(kLeft) <= flow_.reach_weight(kRight) ? kLeft : kRight;
      settle(side);
      const double cost = cut_cost(flow_.value(), flow_.reach_weight(side), total);
      if (cost < best.cost) {
        best.cost = cost;
        best_side = side;
        best_size = flow_.terminals(side).size();
        for (double seen = best_cost; cost < seen && !best_cost.compare_exchange_weak(seen, cost);) continue;
      }
      if (2 * flow_.reach_weight(side) + 1 >= total || !grow(side)) break;
    }
    best.sides.assign(graph_.size(), other(best_side));
    for (const Node node : flow_.terminals(best_side).first(best_size)) best.sides[node] = best_side;
    return best;
  }

 private:
  // The free nodes just beyond one side's cut.
  struct Fringe {
    std::vector<Node> untried;
    // Those that the other side reached when they were tried. Taking one raises the flow.
    std::vector<Node> contested;
    size_t terminals_seen = 0;
    // Where take_stray goes on.
    Node next_stray = 0;
  };

  void settle(Side side) {
    flow_.settle(side);
    Fringe& fringe = fringes_[side];
    const std::span<const Node> terminals = flow_.terminals(side);
    for (const Node node : terminals.subspan(fringe.terminals_seen)) {
      for (const CutGraph::Arc arc : graph_.arcs_of(node)) {
        if (flow_.is_free(arc.head)) fringe.untried.push_back(arc.head);
      }
    }
    fringe.terminals_seen = terminals.size();
  }

  bool grow(Side side) { return take_uncontested(side) || take_contested(side) || take_stray(side); }

  bool take_uncontested(Side side) {
    Fringe& fringe = fringes_[side];
    while (!fringe.untried.empty()) {
      const Node node = fringe.untried.back();
      fringe.untried.pop_back();
      if (!flow_.is_free(node)) continue;
      if (!flow_.reaches(other(side), node)) {
        flow_.annex(side, node);
        return true;
      }
      fringe.contested.push_back(node);
    }
    return false;
  }

  // Takes the nodes that lag furthest behind, which keeps the cut straight.
  bool take_contested(Side side) {
    std::vector<Node>& contested = fringes_[side].contested;
    std::erase_if(contested, [&](Node node) { return !flow_.is_free(node); });
    if (contested.empty()) return false;
    std::ranges::sort(contested, {}, [&](Node node) { return side == kLeft ? rank_of_(node) : -rank_of_(node); });
    contested.erase(std::ranges::unique(contested).begin(), contested.end());
    for (const Node node : std::span{contested}.first(1 + contested.size() / kPierceOneIn))
      flow_.add_terminal(side, node);
    flow_.saturate(side);
    for (Fringe& fringe : fringes_) {
      fringe.untried.insert(fringe.untried.end(), fringe.contested.begin(), fringe.contested.end());
      fringe.contested.clear();
    }
    return true;
  }

  // A side with nothing beyond its cut goes on in another piece of the graph.
  bool take_stray(Side side) {
    for (Node& node = fringes_[side].next_stray; node < graph_.size(); ++node) {
      if (!flow_.is_free(node) || flow_.reaches(other(side), node)) continue;
      flow_.annex(side, node);
      return true;
    }
    return false;
  }

  const CutGraph& graph_;
  Ranker rank_of_;
  Flow flow_;
  std::array<Fringe, 2> fringes_;
};

using Cuts = std::array<Cut, kDirections.size()>;

bool is_worth_refining(const Cuts& cuts, size_t index) {
  const double cost = cuts[index].cost;
  const bool is_repeat = std::ranges::find(cuts, cost, &Cut::cost) != &cuts[index];
  const auto better = std::ranges::count_if(cuts, [cost](const Cut& cut) { return cut.cost < cost; });
  return !is_repeat && cost != kNoCost && better < kRefinedDirections;
}

// The best cut in each direction, or none for a direction that was not refined.
Cuts cut_by_levels(const CutGraph& graph) {
  std::optional<Coarsened> coarse;
  if (graph.size() > kMostDirectNodes) coarse = coarsen(graph);
  // Nodes with no arcs cannot be merged.
  if (coarse && 2 * coarse->graph.size() > graph.size()) coarse.reset();
  const Cuts rough = coarse ? cut_by_levels(coarse->graph) : Cuts{};
  Cuts cuts;
  const auto cut_along = [&](size_t index) {
    if (coarse && !is_worth_refining(rough, index)) return;
    const Metres direction = kDirections[index];
    const Terminals first = coarse ? beyond_band(*coarse, rough[index].sides) : ends_along(graph, direction);
    std::atomic<double> own_best = kNoCost;
    cuts[index] = Cutter{graph, direction}.best_cut(first, own_best);
  };
  tbb::parallel_for(size_t{0}, cuts.size(), cut_along);
  return cuts;
}

Cuts cut_directly(const CutGraph& graph) {
  Cuts cuts;
  std::atomic<double> best_cost = kNoCost;
  for (size_t index = 0; index < kDirectDirections; ++index)
    cuts[index] = Cutter{graph, kDirections[index]}.best_cut(ends_along(graph, kDirections[index]), best_cost);
  return cuts;
}

}  // namespace

std::vector<Side> bisect(const CutGraph& graph) {
  Cuts cuts = graph.size() > kMostDirectNodes ? cut_by_levels(graph) : cut_directly(graph);
  return std::move(std::ranges::min_element(cuts, {}, &Cut::cost)->sides);
}

}  // namespace kestrel::prepare
