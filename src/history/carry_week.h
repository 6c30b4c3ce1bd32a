#pragma once

#include <set>

#include "history/week.h"

namespace kestrel::history {

// Adds what another week of the region has learned of other roads, over the same hours. Each road keeps its pace.
void join_week(const map::Map& map, RegionId region, const Week& more, Week& week);

struct Carried {
  Week week;
  // The keys of those whose hours were moved to another clock.
  std::set<uint32_t> shifted_patches;
};

// Adds to the week of a region of `to` what a region of another map knows of the same roads and patches. Roads
// are found by OSM identity. One that is not found starts again from its flow. Where the maps' clocks differ `now`,
// what probes have taught keeps to the moments at which they drove.
void carry_week(const map::Map& from, RegionId source, const Week& known, const map::Map& to, RegionId region, Slot now,
                Carried& carried);

// Makes up what a week has lost, on its way to another map and back, of what the region knew before.
void restore_week(const map::Map& map, RegionId region, Week former, Carried& carried);

}  // namespace kestrel::history
