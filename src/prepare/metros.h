#pragma once

#include <map>
#include <utility>
#include <vector>

#include "prepare/cut_graph.h"

namespace kestrel::prepare {

using MetroId = Id<struct MetroTag>;

// The built-up areas of a map: at least one. Geography finds them, because cut sizes cannot. The bridges over a city's
// river are often fewer than the roads out of the city, yet most calls near the river cross it.
struct Metros {
  struct Membership {
    MetroId metro;
    // In the metro's denser part, which no region border may cut.
    bool core = false;
  };

  IdVector<MetroId, Coordinate> centres;
  IdVector<JunctionId, Membership> of;
  // How many segments join two metros, the lower id first.
  std::map<std::pair<MetroId, MetroId>, int64_t> crossings;
};

Metros find_metros(const CutGraph& whole_map);

}  // namespace kestrel::prepare
