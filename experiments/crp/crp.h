#pragma once

#include <memory>

#include "experiments/rival.h"

namespace kestrel::experiments {

// Customizable route planning: a few levels of the map's cells, each with entry-to-exit times, searched by Dijkstra.
// Takes the most junctions of a cell on each of one or more levels, ascending.
std::unique_ptr<Rival> make_crp(const map::Map& map, std::span<const uint32_t> cell_sizes);

}  // namespace kestrel::experiments
