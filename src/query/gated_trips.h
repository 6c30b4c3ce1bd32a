// Trips that pass a gate, and end on an arrival copy. See closures/arrival_copies.h.
#pragma once

#include "closures/approaches.h"
#include "query/regions/across_regions.h"

namespace kestrel::query {

// The fastest such trip for each pair of points. Of gates that tie, the lowest segment wins, so that a pair has one
// path in every call. Borrows the costs' map.
class GatedTrips {
 public:
  // Null unless a gate leads to one of the targets.
  static std::unique_ptr<GatedTrips> to(const overlay::Costs& costs, const Side& targets, bool with_lengths);
  GatedTrips(const map::Map& map, closures::Approaches approaches, size_t targets, bool with_lengths);

  // These two follow the contract of a Job's methods of the same names.
  bool solve_here(const overlay::Costs& costs, overlay::Search& search, const Side& sources);
  net::Task<Result<>> solve(AcrossRegions& regions, const Side& sources);

  // The rest is for once it is solved. This puts its trips in a matrix of points, where they are faster.
  void improve(overlay::Matrix& matrix) const;

  // For one pair: the gate to drive to, unless `direct` is as fast.
  std::optional<Side> gate_that_beats(const std::optional<overlay::Route>& direct) const;
  // Takes a route to that gate on to the target, and returns the index of the first segment that it has added.
  size_t extend(overlay::Route& route);

 private:
  void start(std::span<const map::Weight> weights, const Side& sources);
  // From `first` on, and so few that their matrix is no larger than a call's may be.
  Side some_gates(size_t first, const Side& sources) const;
  void add_trips(const Side& sources, size_t first_gate, const overlay::Matrix& to_gates);

  const map::Map& map_;
  closures::Approaches approaches_;
  const size_t columns_;
  const bool with_lengths_;
  overlay::Matrix trips_;
  // For each pair that has a trip, the index of its gate.
  std::vector<uint32_t> gates_;
};

}  // namespace kestrel::query
