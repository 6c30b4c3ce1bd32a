// A pin on a street that joins nothing must go to another road. No yard opens onto a motorway, a ferry or a tunnel, so
// it goes to a street even where one of those is nearer. See "Islands" in map/snap_rule.md.
#pragma once

#include "map/placing/pin_scores.h"

namespace kestrel::map {

// Whether the piece that has won is of such a road, and far enough off. It reads at most one segment.
bool may_have_left_island(const Map& map, const Pin& pin, const NearPiece& best);

// Whether, besides, a street of a tiny island is more than kOnIslandM nearer.
bool has_left_island(const Map& map, const Pin& pin, const PinScores& scores, const NearPiece& best);

// Places such a pin again. Its heading does not count, as that says nothing of the direction on another road.
Snap place_from_island(const Map& map, Pin pin);

}  // namespace kestrel::map
