// The place at which tools can try another estimator of jams. Nodes always use Jams.
#pragma once

#include <span>
#include <vector>

#include "traffic/estimate/jams.h"
#include "traffic/match/leg.h"

namespace kestrel::traffic {

// Its jams take the place of those of Jams. They are held, and raised to the floor, in the same way. It is no part of
// a summary or a checkpoint. Times are seconds on a clock that never steps.
class JamEstimator {
 public:
  virtual ~JamEstimator() = default;

  // Takes each driver's legs in order.
  virtual void add(const PieceGraph& graph, std::span<const DriverLeg> legs, int32_t now) = 0;
  // Returns the region's jammed segments, each once. `ordinary` has the speeds of traffic apart from jams.
  virtual std::vector<Jams::Jammed> find(const Estimate& ordinary, int32_t now) = 0;
};

}  // namespace kestrel::traffic
