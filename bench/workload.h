// The mission's calls as a search sees them, for any engine to be timed on.
#pragma once

#include <vector>

#include "overlay/dijkstra.h"
#include "overlay/search.h"
#include "tools/sim/demand.h"
#include "tools/sim/world.h"

namespace kestrel::bench {

// Points that are snapped already. Moving a call keeps its ends valid.
struct Call {
  std::vector<map::Position> positions;
  std::vector<overlay::End> sources;
  std::vector<overlay::End> targets;
};

// Draws calls as the load tool does, and speeds from the simulator's world. The same seed gives the same of both.
class Workload {
 public:
  Workload(const map::Map& map, uint64_t seed);

  // Every segment's speed differs from minute to minute.
  IdVector<SegmentId, map::Speed> speeds(int minute) const;
  test::Weights weights(const IdVector<SegmentId, map::Speed>& speeds) const;

  // 50 drivers to one pickup, and the other way round.
  Call matching();
  Call scattering();
  // As a platform asks: the 50 nearest of a fleet that has one free driver for so many segments, with busy venues.
  std::vector<Call> nearest(size_t calls, uint32_t segments_a_driver);
  Call trip();
  // Points from all over the largest metro.
  Call metro_table(int sources, int targets);
  // Drivers and pickups within 8 km of one place.
  Call dispatch(int drivers, int pickups);

 private:
  Call snap(const google::protobuf::RepeatedPtrField<v1::Point>& sources,
            const google::protobuf::RepeatedPtrField<v1::Point>& targets) const;

  const map::Map& map_;
  sim::Places places_;
  sim::World world_;
  sim::Demand demand_;
  Random random_;
};

}  // namespace kestrel::bench
