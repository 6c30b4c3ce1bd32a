#pragma once

#include <vector>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

// A graph whose nodes are clusters of another's. Each of its cuts has the same size in the other.
struct Coarsened {
  CutGraph graph;
  // For each node of the finer graph.
  std::vector<Node> cluster_of;
};

// Merges nodes along the thickest arcs, so that narrow places such as bridges stay between clusters.
Coarsened coarsen(const CutGraph& graph);

}  // namespace kestrel::prepare
