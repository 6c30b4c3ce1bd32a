#pragma once

#include <unordered_map>

#include "map/map.h"
#include "traffic/estimate/observations.h"

namespace kestrel::traffic {

// The ramps that run within GPS error of a motorway or trunk road. The matcher puts many of their cars on that road, so
// these weigh on which of the two its passers have been. Borrows the map.
class Ramps {
 public:
  // What is known of a road and the ramp beside it, other than the road's passes.
  struct Cars {
    int held_on_road = 0;
    int held_on_ramp = 0;
    float passers_on_ramp = 0;
  };

  explicit Ramps(const map::Map& map) : map_(map) {}

  // Not valid if no ramp runs the same way beside the segment's middle.
  SegmentId ramp_beside(SegmentId road);
  // Whether a pass of a segment that has a ramp beside it is to be believed. Takes each pass once.
  bool weigh(const Pass& pass, int32_t time, const Cars& cars);

 private:
  struct Beside {
    SegmentId ramp;
    float left_m = 0;
    // The log of the odds that its latest passers were on the road, in a sum that fades, and the time of the last.
    float evidence = 0;
    int32_t weighed = 0;
  };

  Beside find_beside(SegmentId road) const;

  const map::Map& map_;
  // By road.
  std::unordered_map<SegmentId, Beside> besides_;
};

}  // namespace kestrel::traffic
