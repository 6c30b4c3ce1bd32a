// Scores how far a slow centre's speeds spread into suburbs that have no probes.
#pragma once

#include "tools/check/score/measure.h"
#include "tools/sim/places.h"

namespace kestrel::check {

// Drives a crowd around the largest downtown at half of free flow, in this process, and reads the roads 5 to 9 km away.
// Adds nothing for a map that has none.
void score_suburbs(const sim::Places& places, uint64_t seed, pb::Score& score);

}  // namespace kestrel::check
