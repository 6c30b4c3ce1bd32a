// Scores travel times, and the choice of driver that follows from them.
#pragma once

#include <span>

#include "tools/check/score/measure.h"
#include "tools/check/score/true_drive.h"
#include "tools/sim/world.h"

namespace kestrel::check {

// Borrows the world.
Weights true_weights(const sim::World& world, int64_t unix_ms);

// Each inquiry is a trip or a matching call, with one reply.
void score_travel_times(const sim::World& world, Solver& solver, std::span<const Inquiry> calls, pb::Score& score);

}  // namespace kestrel::check
