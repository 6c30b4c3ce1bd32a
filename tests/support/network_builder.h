#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "map/road_network.h"

namespace kestrel::test {

// Puts a RoadNetwork together: junctions, then roads, then all turns at once.
class NetworkBuilder {
 public:
  enum class Flow { kBothWays, kForward, kBackward };
  // The cost of a turn, or nothing to ban it.
  using TurnRule = std::function<std::optional<uint32_t>(const map::Segment& from, const map::Segment& to)>;

  // The junction's OSM node is `node`, or else its id plus one.
  JunctionId add_junction(Coordinate place, int64_t node = 0);
  // Returns the new segments, which run at 36 km/h. The road's OSM way is its id plus one.
  IdRange<SegmentId> add_road(JunctionId from, JunctionId to, Flow flow = Flow::kBothWays,
                              const std::vector<Coordinate>& bends = {});
  // Adds a copy of the newest segment.
  void add_copy();

  map::RoadNetwork& network() { return network_; }
  // Without a rule, turns are free and U-turns take 20 s.
  map::RoadNetwork finish(const TurnRule& rule = {}) &&;

 private:
  map::RoadNetwork network_;
  IdVector<JunctionId, int64_t> nodes_;
};

bool is_u_turn(const map::Segment& from, const map::Segment& to);

}  // namespace kestrel::test
