// Shut gates that have an open way round them nearby. Which those are depends on the hours and on all closures.
#pragma once

#include <span>
#include <vector>

#include "base/features.h"
#include "map/connectivity/reach.h"
#include "map/hours/timed_rules.h"

namespace kestrel::map {

// Whether a search of bounded size gets from just before a gate to just behind it: to `to`, or to its `model`, which
// leads wherever a copy does.
bool has_way_round(SegmentId from, SegmentId to, SegmentId model, const Reach::Steps& steps,
                   FeatureLevel level = kOwnFeatureLevel);

// Also bans each of `gate_turns` that has a way round by turns which are neither shut nor barred. So whatever could be
// reached before still can. `closed` is of the whole map.
InForce with_needless_gates_banned(const Map& map, InForce in_force, std::span<const SegmentId> closed,
                                   FeatureLevel level = kOwnFeatureLevel);

}  // namespace kestrel::map
