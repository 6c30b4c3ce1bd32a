#pragma once

#include "map/open_turns.h"
#include "map/placing/snap_rule.h"

namespace kestrel::closures {

// The nearest position within Pin::kMaxRadiusM that a car can get to and stop at, and else one that is not valid.
// Each thread remembers where there are none until the barriers change, so
// it passes over a closed district's roads only once.
map::Position nearest_open(const map::Map& map, const map::MapBarriers& barriers, Coordinate place, map::Visit visit,
                           const map::SnapRule& rule = map::kSnapRule);

}  // namespace kestrel::closures
