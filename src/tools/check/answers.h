// Checks one recorded answer against the weights of the snapshot that it names.
#pragma once

#include "base/error.h"
#include "map/placing/snap_rule.h"
#include "tools/check/dijkstra.h"
#include "tools/sim/record.pb.h"

namespace kestrel::check {

// What a right answer covered.
struct Coverage {
  size_t pairs = 0;
  size_t pairs_without_answer = 0;
  // Its points, or its path, lie in more than one region.
  bool crosses_regions = false;
  // Among a matrix's pairs.
  size_t distances = 0;
  size_t pairs_by_via = 0;
};

// Each point must be where the map places it, and each time the least possible, or -1 where there is none. A route's
// path must also be legal, and have its stated time, distance and line. A matrix's distance must be that of a fastest
// path. The error describes the first difference. The rule is that of the call's snapshot. A matrix under several
// metrics needs its right `times` given, and its distances are not checked. From version 7 of the rule on, its
// places are left to check_places.
Result<Coverage> check_answer(const map::Map& map, const Weights& weights, Dijkstra& dijkstra,
                              const sim::pb::RecordLine& call, const map::SnapRule& rule = map::kSnapRule,
                              std::span<const int64_t> times = {});

// For each pair of a matrix, or else for the whole route. They have no dwells.
std::vector<int64_t> least_times(const map::Map& map, const Weights& weights, Dijkstra& dijkstra,
                                 const sim::pb::RecordLine& call, const map::SnapRule& rule);

// For each pair of a matrix, whether both of its points have the same positions under the two.
std::vector<bool> placed_alike(const map::Map& map, const Weights& one, const Weights& other, Dijkstra& dijkstra,
                               const v1::MatrixRequest& request, const map::SnapRule& rule);

// For those pairs of a matrix of several slots that are answered under these weights.
Result<> check_places(const map::Map& map, const Weights& weights, Dijkstra& dijkstra, const sim::pb::RecordLine& call,
                      const map::SnapRule& rule, std::span<const int> pairs);

// For a tour whose legs have all been checked.
Result<> check_line(const map::Map& map, const v1::RouteResponse& answer);

// The snapshot that a call was answered under.
SnapshotId snapshot_of(const sim::pb::RecordLine& call);

}  // namespace kestrel::check
