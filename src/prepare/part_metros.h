#pragma once

#include <array>
#include <span>
#include <vector>

#include "prepare/metros.h"

namespace kestrel::prepare {

struct Parting {
  std::vector<Side> sides;
  std::array<std::vector<MetroId>, 2> groups;
};

// Divides a group of two or more metros in two, and `graph`, which holds their cores, by a minimum cut between those.
Parting part_metros(const CutGraph& graph, const Metros& metros, std::span<const MetroId> group);

}  // namespace kestrel::prepare
