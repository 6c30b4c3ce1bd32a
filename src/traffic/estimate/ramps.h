#pragma once

#include <unordered_map>

#include "map/map.h"
#include "traffic/estimate/observations.h"

namespace kestrel::traffic {

// The ramps that run within GPS error of a motorway or trunk road. The matcher puts many of their cars on that road, so
// these weigh on which of the two its passers and its held cars are. Borrows the map.
class Ramps {
 public:
  // What is known of a road and the ramp beside it, other than the road's passes.
  struct Cars {
    int held_on_road = 0;
    int held_on_ramp = 0;
    float passers_on_ramp = 0;
  };

  // What a held car's fixes say of whether it is on a road or on the ramp beside it, whichever they are matched to.
  struct Side {
    // Where it is along the road. Not valid unless the two run side by side there.
    map::Position on_road;
    // The log of the odds for the road, in a sum that fades.
    float odds = 0;
    // Likewise: how much those odds would fall if the car moved from the road's line to the ramp's.
    float weight = 0;
    bool is_matched_to_ramp = false;
  };

  // The cars that are held up near one another, on a road or beside it.
  class Line {
   public:
    void add(const Side& car);
    // Takes one of its cars.
    bool is_on_ramp(const Side& car) const;

   private:
    // The log of the odds that the road has a share of them, against none.
    float share_odds_ = 0;
    float odds_ = 0;
    float weight_ = 0;
    // How many more are matched to the ramp than to the road.
    int lead_of_ramp_ = 0;
  };

  explicit Ramps(const map::Map& map) : map_(map) {}

  // The result is not valid if no ramp runs the same way beside the segment's middle.
  SegmentId ramp_beside(SegmentId road);
  // Whether a pass of a segment that has a ramp beside it is to be believed. Takes each pass once.
  bool weigh(const Pass& pass, int32_t time, const Cars& cars);
  // Adds a report of a car that is matched to `position`.
  void note_side(const Hold& hold, map::Position position, Side& side) const;

  void serialize(auto& serializer) { serializer(besides_); }

 private:
  struct Beside {
    map::Position position;
    float left_m = 0;
    // The log of the odds that the road has had passers while cars were held up on it, and the time of the last.
    float evidence = 0;
    int32_t weighed = 0;
  };

  // Finds the ramp beside a road, or the road beside a ramp.
  Beside find_beside(map::Position from) const;

  const map::Map& map_;
  // The key is the road's segment.
  std::unordered_map<SegmentId, Beside> besides_;
};

}  // namespace kestrel::traffic
