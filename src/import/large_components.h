#pragma once

#include <vector>

#include "map/connectivity/strong_components.h"

namespace kestrel::import {

// For each component, whether it is a road network in its own right: it has 1,000 segments, or is the largest on its
// island. An island is whatever the `present` turns join, in either direction.
std::vector<bool> large_components(const map::RoadNetwork& network, const map::StrongComponents& components,
                                   const map::TurnFilter& present);

}  // namespace kestrel::import
