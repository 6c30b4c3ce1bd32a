// Inertial flow with growing terminals, after FlowCutter. In each of a few directions, the nodes at the two ends of the
// graph are the first terminals. The smaller side then grows across its cut, again and again, which gives a series of
// ever larger and more even minimum cuts. The best of all series wins.
#include "prepare/bisect.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <atomic>
#include <limits>

#include "prepare/flow.h"
#include "prepare/inertia.h"

namespace kestrel::prepare {
namespace {

// The share of the nodes that each side starts with, and so the least that it ends with.
constexpr double kFirstShare = 0.15;
// A side that must raise the flow to grow takes one in this many of the nodes beyond its cut at once.
constexpr size_t kPierceOneIn = 16;
constexpr size_t kDirectionCount = 4;
constexpr uint32_t kMinParallelNodes = 20'000;

struct Cut {
  double cost = std::numeric_limits<double>::infinity();
  Side side = kLeft;
  std::vector<Node> members;
};

// The series of cuts in one direction.
class Cutter {
 public:
  Cutter(const CutGraph& graph, Metres direction)
      : graph_(graph), ranks_(ranks_along(graph.places, direction)), flow_(graph) {}

  // Stops when no later cut can match `best_cost`, which all directions share. Only cuts that lose anyway are skipped,
  // so the winner does not depend on timing.
  Cut best_cut(std::atomic<double>& best_cost) {
    add_first_terminals();
    Cut best;
    size_t best_size = 0;
    while (cut_cost(flow_.value(), graph_.size() / 2.0, graph_.size()) <= best_cost) {
      const Side side = flow_.reach_size(kLeft) <= flow_.reach_size(kRight) ? kLeft : kRight;
      settle(side);
      const size_t size = flow_.terminals(side).size();
      const double cost = cut_cost(flow_.value(), size, graph_.size());
      if (cost < best.cost) {
        best = {.cost = cost, .side = side};
        best_size = size;
        for (double seen = best_cost; cost < seen && !best_cost.compare_exchange_weak(seen, cost);) continue;
      }
      if (2 * size + 1 >= graph_.size() || !grow(side)) break;
    }
    const std::span<const Node> members = flow_.terminals(best.side).first(best_size);
    best.members.assign(members.begin(), members.end());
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

  void add_first_terminals() {
    const auto count = std::max<size_t>(1, graph_.size() * kFirstShare);
    std::vector<Rank> sorted = ranks_;
    std::ranges::nth_element(sorted, sorted.begin() + (count - 1));
    const Rank last_left = sorted[count - 1];
    std::nth_element(sorted.begin() + count, sorted.end() - count, sorted.end());
    const Rank first_right = sorted[sorted.size() - count];
    for (Node node = 0; node < graph_.size(); ++node) {
      if (ranks_[node] <= last_left) flow_.add_terminal(kLeft, node);
      if (ranks_[node] >= first_right) flow_.add_terminal(kRight, node);
    }
    flow_.saturate(kLeft);
  }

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
    std::ranges::sort(contested, {}, [&](Node node) { return side == kLeft ? ranks_[node] : -ranks_[node]; });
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
  std::vector<Rank> ranks_;
  Flow flow_;
  std::array<Fringe, 2> fringes_;
};

}  // namespace

std::vector<Side> bisect(const CutGraph& graph) {
  std::array<Cut, kDirectionCount> cuts;
  std::atomic<double> best_cost = std::numeric_limits<double>::infinity();
  const auto cut_along = [&](size_t index) { cuts[index] = Cutter{graph, kDirections[index]}.best_cut(best_cost); };
  if (graph.size() >= kMinParallelNodes) {
    tbb::parallel_for(size_t{0}, cuts.size(), cut_along);
  } else {
    for (size_t index = 0; index < cuts.size(); ++index) cut_along(index);
  }
  const Cut& best = *std::ranges::min_element(cuts, {}, &Cut::cost);
  std::vector<Side> sides(graph.size(), other(best.side));
  for (const Node node : best.members) sides[node] = best.side;
  return sides;
}

}  // namespace kestrel::prepare
