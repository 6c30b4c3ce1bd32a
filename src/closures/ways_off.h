#pragma once

#include "closures/least_costs.h"
#include "closures/open_roads.h"

namespace kestrel::closures {

// The shortest way from each closed segment, along closed ones, to an open road. Borrows the roads.
//
// The way off a road that is only avoided enters no closed one and breaks no timed rule. It takes a road that is barred
// to through traffic only if it has no other.
class WaysOff {
 public:
  // What lies ahead of a car on an open segment, from the best to the worst. A way ends on the best that it can.
  enum class Prospect : uint8_t { kGetsOut, kShutIn, kLeadsNowhere };
  using ProspectOf = std::function<Prospect(SegmentId)>;
  // Whether through traffic must keep off one of the map's own turns, though no rule forbids it.
  using IsFence = std::function<bool(map::TurnKey)>;

  WaysOff(OpenRoads& roads, ProspectOf prospect_of, IsFence is_fence);
  WaysOff(const WaysOff&) = delete;
  WaysOff& operator=(const WaysOff&) = delete;

  // From the segment's head, as in map::Barriers::Stuck.
  uint64_t length_cm(SegmentId closed) { return lengths_.of(closed); }
  // The segment to turn onto, which is not valid if there is no way. Of ways that are equally long, the one with the
  // cheaper turn wins.
  SegmentId next(SegmentId closed);

 private:
  void append_steps(SegmentId id, std::vector<LeastCosts::Step>& steps);

  OpenRoads& roads_;
  const ProspectOf prospect_of_;
  const IsFence is_fence_;
  LeastCosts lengths_;
};

}  // namespace kestrel::closures
