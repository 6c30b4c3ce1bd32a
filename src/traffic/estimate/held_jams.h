#pragma once

#include <vector>

#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Keeps a jam in the estimates after its drivers have fallen silent, for as long as their place is starved and nobody
// is heard to drive the road. Borrows the map.
class HeldJams {
 public:
  HeldJams(const map::Map& map, RegionId region) : map_(map), segments_(map.region(region).segments) {}

  bool is_starved(const Places& places, uint32_t index) const {
    return places.is_starved(Square::at(map_.junction(map_.segment(segments_[index]).tail)));
  }

  // Puts back the jams of the estimate before, where they should stand.
  void apply(const Places& places, Estimate& estimate) const {
    // A quarter of a passage.
    constexpr uint8_t kDrivenEvidence = 4;
    for (const Jam& jam : jams_) {
      if (estimate.evidence[jam.index] >= kDrivenEvidence || !is_starved(places, jam.index)) continue;
      estimate.speeds[jam.index] = jam.speed;
      estimate.waits[jam.index] = jam.wait;
      estimate.evidence[jam.index] = kJamEvidence;
    }
  }

  void remember(const Estimate& estimate) {
    jams_.clear();
    for (uint32_t index = 0; index < estimate.evidence.size(); ++index) {
      if (estimate.evidence[index] != kJamEvidence || estimate.speeds[index].is_closed()) continue;
      jams_.push_back({index, estimate.speeds[index], estimate.waits.empty() ? map::Wait{} : estimate.waits[index]});
    }
  }

 private:
  struct Jam {
    uint32_t index = 0;
    map::Speed speed;
    map::Wait wait;
  };

  const map::Map& map_;
  IdRange<SegmentId> segments_;
  std::vector<Jam> jams_;
};

}  // namespace kestrel::traffic
