// Checks a route with dwells by what a plain route must do at its waypoints, with each leg under the metric of its own
// time. It uses nothing of how a node joins a tour's legs.
#pragma once

#include "tools/check/snapshot_checker.h"

namespace kestrel::check {

// Each leg must start where the last one leaves the vehicle, name the right metric, and be a fastest path under that.
// No other way to pass the stops may be better as a whole. The legs must fit the points, the segments and their
// arrivals. The snapshot must have version 7 of the rule or a later one.
Result<Coverage> check_legs_of_tour(const SnapshotChecker::Under& under, Dijkstra& dijkstra,
                                    const v1::RouteRequest& request, const v1::RouteResponse& answer);

}  // namespace kestrel::check
