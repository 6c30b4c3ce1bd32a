#pragma once

#include "traffic/estimate/survey.h"

namespace kestrel::traffic {

// The time beyond free flow that a car which enters a cell now can expect to lose, within the description's bounds.
// A small neural network chooses between them. bench/fit_jams fits it to the true delays in simulated traffic.
float lost_seconds_per_metre(const Survey::Description& cell);

}  // namespace kestrel::traffic
