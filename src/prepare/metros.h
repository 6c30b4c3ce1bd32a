#pragma once

#include <array>
#include <vector>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

using MetroId = Id<struct MetroTag>;

// The built-up areas of a map. Geography finds them, because cut sizes cannot: the bridges of a city's river are often
// fewer than the roads out of it, yet most calls near the river cross it.
class Metros {
 public:
  struct Parting {
    std::vector<Side> sides;
    std::array<std::vector<MetroId>, 2> metros;
  };

  Metros() = default;
  explicit Metros(const CutGraph& whole_map);

  // At least one.
  std::vector<MetroId> all() const;
  // Divides two or more metros into two groups, and `graph`, which holds their cores, by a minimum cut between those.
  Parting part(const CutGraph& graph, const std::vector<MetroId>& metros) const;
};

}  // namespace kestrel::prepare
