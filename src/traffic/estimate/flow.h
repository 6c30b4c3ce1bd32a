#pragma once

#include <functional>
#include <vector>

#include "traffic/arithmetic.h"
#include "traffic/estimate/observations.h"
#include "traffic/estimate/zones.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// Ordinary traffic: each segment's mean time, from those who drove it and from the roads around it. It moves smoothly
// and no driver can pull it far. Sudden, deep slowdowns are left to Jams.
//
// A segment's time is its moving time, which changes by the minute, plus the wait at its end, which varies so much from
// car to car that it is averaged for far longer. The wait is net of what the router charges for the turn.
class Flow {
 public:
  static constexpr uint8_t kMostEvidence = 254;

  Flow(const map::Map& map, RegionId region);

  // Takes passages on any segments, and keeps the region's.
  void add(const std::vector<Passage>& passages);
  void pass_time(float elapsed_s) { unfaded_s_ += elapsed_s; }

  // Takes what an estimate knows of the segments whose evidence is at most kMostEvidence. Call it first.
  void restore(const Estimate& estimate);
  // Whether a pace is so far above what is expected of a segment that it is more than the luck of a few drivers.
  bool is_unusual(uint32_t index, float pace) const;
  // Drops the recent evidence on a segment. Both count it from the region's first.
  void forget(uint32_t index) { roads_[index].pace = {}; }

  // Evidence does not fade where the feed is away, so the last speeds stand there.
  Estimate estimate(const Places& places);

 private:
  struct alignas(32) Road {
    float free_flow_s() const { return length_m / metres_per_second(free_flow); }

    Tally pace;
    Tally wait_s;
    float length_m = 0;
    // As of the last estimate.
    float expected_pace = 1;
    // The latest two drivers, and in 1/100 how much of the pace's weight each still has.
    std::array<DriverTag, 2> drivers{};
    std::array<uint8_t, 2> driver_weights{};
    map::Speed free_flow;
    uint8_t group : 2 = 0;
    bool signal : 1 = false;
  };
  static_assert(sizeof(Road) == 32);

  struct Fading;

  void add(const Passage& passage, Road& road);
  static float admit(Road& road, DriverTag driver, float weight);
  Estimate estimate_zones(const std::function<float(Zones::Zone&)>& seconds_to_fade);
  void estimate_zone(Zones::Zone& zone, const Fading& fading, Estimate& out);

  IdRange<SegmentId> segments_;
  HugeVector<Road> roads_;
  Zones zones_;
  // The usual wait of each group of roads, without and with traffic lights.
  std::array<std::array<Tally, 2>, kRoadGroups> usual_wait_s_{};
  // Evidence fades when an estimate is made.
  float unfaded_s_ = 0;
};

}  // namespace kestrel::traffic
