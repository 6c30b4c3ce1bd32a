#pragma once

#include <vector>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

// Cuts a graph of two or more nodes in two, with few segments between the sides for how even they are. Neither side
// is empty. Returns each node's side.
std::vector<Side> bisect(const CutGraph& graph);

}  // namespace kestrel::prepare
