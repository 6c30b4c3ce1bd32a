// The sites that are watched in Kestrel's own simulated world.
#pragma once

#include <span>
#include <vector>

#include "tools/check/score/site.h"
#include "tools/sim/fleet.h"

namespace kestrel::check {

// Planted jams start within one snapshot period, and the run goes on for a while after they end.
constexpr int64_t kJamSpreadMs = 5'000;
constexpr int64_t kPlantedJamMs = 330'000;
constexpr int64_t kJamTrialMs = kJamSpreadMs + kPlantedJamMs + 180'000;

// Plants jams of every kind on every class of road from `from_ms` on, one for every 1,000 segments but at most 200.
// Returns their sites, and others that only look jammed: the `ranks`, lights, and the roads of the parked cars and
// lying phones among `first_uploads`.
std::vector<Site> plant_sites(sim::World& world, int64_t from_ms, std::span<const sim::Stretch> ranks,
                              std::span<const sim::Upload> first_uploads);

// Borrows the world.
TrueTraffic true_traffic(const sim::World& world);

// The part of a segment that ends well before its light. Nothing if it has no light or is short.
std::optional<sim::Stretch> before_light(const map::Map& map, SegmentId id);

}  // namespace kestrel::check
