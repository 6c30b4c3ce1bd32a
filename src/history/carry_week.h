#pragma once

#include "history/week.h"

namespace kestrel::history {

// Adds to `week`, which is of a region of `to`, what a region of another map knows of the same roads and patches. Roads
// are found by OSM identity. One that is not found starts again from its flow. Where the maps' clocks differ `now`,
// what probes have taught keeps to the moments at which they drove.
void carry_week(const map::Map& from, RegionId source, const Week& known, const map::Map& to, RegionId region, Slot now,
                Week& week);

// Makes up what a week has lost, on its way to another map and back, of what the region knew before.
void restore_week(const map::Map& map, RegionId region, Week former, Week& week);

}  // namespace kestrel::history
