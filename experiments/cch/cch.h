#pragma once

#include <memory>

#include "experiments/rival.h"

namespace kestrel::experiments {

// A sparse customizable contraction hierarchy on the map's cuts, searched along its elimination tree.
std::unique_ptr<Rival> make_cch(const map::Map& map);

}  // namespace kestrel::experiments
