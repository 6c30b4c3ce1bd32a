// Where two OSM roads, from different extracts, may be one and the same.
#pragma once

#include <vector>

#include "map/identity/same_road.h"

namespace kestrel::map {

// Nodes that have moved further than this between extracts are not recognised.
constexpr double kMaxMoveM = 20;

struct CommonStretch {
  // Shares of each road's length from its first point. `from` is below `to`. If the roads run against each other,
  // `other_from` is above `other_to`.
  double from = 0;
  double to = 0;
  double other_from = 0;
  double other_to = 0;
  // Of two stretches that claim the same part of a road, the one with less is right.
  double doubt = 0;
  // The roads have a way or a node in common. Without that, only their lines agree.
  bool has_identity = false;
};

// The stretches may overlap each other.
std::vector<CommonStretch> common_stretches(const OsmRoad& road, const OsmRoad& other);

}  // namespace kestrel::map
