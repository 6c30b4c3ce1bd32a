// Scores travel times, and the choice of driver that follows from them.
#pragma once

#include <span>

#include "tools/check/score/measure.h"
#include "tools/sim/world.h"

namespace kestrel::check {

// These borrow their argument.
Weights true_weights(const sim::World& world, int64_t unix_ms);
Weights free_flow_weights(const map::Map& map);

// Each inquiry is a trip or a matching call, with one reply.
void score_travel_times(const sim::World& world, Solver& solver, std::span<const Inquiry> calls, pb::Score& score);

}  // namespace kestrel::check
