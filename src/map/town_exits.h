// Lets shut-in towns out over closed roads, wherever that is of no use to a trip that has a way by open roads.
#pragma once

#include <vector>

#include "map/barrier_planner.h"
#include "map/lazy_times.h"

namespace kestrel::map {

// For each of the plan's towns, the shortest exit that is safe under these weights, if any is. Other regions are sealed
// at other times, so it must be safe whatever their speeds.
std::vector<ShutInTown::Exit> choose_exits(const Map& map, RegionId region, const BarrierPlan& plan,
                                           const WeightOf& weight_of);

// Those of the plan's detours that may be opened while these exits are.
std::vector<Detour> detours_beside(const BarrierPlan& plan, std::span<const ShutInTown::Exit> exits);

// A car that is on an exit follows it to its end.
Barriers with_exits(const Map& map, RegionId region, Barriers barriers, std::span<const ShutInTown::Exit> exits);

}  // namespace kestrel::map
