#pragma once

#include "history/week.h"

namespace kestrel::history {

// Adds to `week`, which is of a region of `to`, what a region of another map knows of the same roads and patches. Roads
// are found by OSM identity. One that is not found starts again from its flow.
void carry_week(const map::Map& from, RegionId source, const Week& known, const map::Map& to, RegionId region,
                Week& week);

}  // namespace kestrel::history
