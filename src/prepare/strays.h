#pragma once

#include <span>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

// Moves each tiny disconnected piece of a cut graph to the side that lies around it. No cut cares where such a piece
// goes, but a region that got it would be sent the probes of the whole neighbourhood. Leaves neither side empty.
void settle_strays(const CutGraph& graph, std::span<Side> sides);

}  // namespace kestrel::prepare
