// From closures and banned turns to Barriers: drivers leave by the nearest way, and nobody enters.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "map/barriers.h"

namespace kestrel::map {

// Plans for one region, and takes every road well beyond it that is not closed to be open ground. A plan takes a few
// passes over the region's turns. Use it from one thread at a time.
class BarrierPlanner {
 public:
  BarrierPlanner(Map map, RegionId region) : map_(std::move(map)), region_(region) {}

  // `closed` may lie in any regions, and includes copies. `ruled_out` are turns of this region. Both ascend.
  Barriers plan(std::span<const SegmentId> closed, std::span<const TurnKey> ruled_out);

  // For each segment in or near the region, whether a car can get from it to the main network, and from there to it.
  struct Access {
    std::vector<bool> leaves;
    std::vector<bool> is_reached;
  };

 private:
  const Map map_;
  const RegionId region_;
  // The segments just beyond the region, ascending.
  std::vector<SegmentId> fringe_;
  // With nothing closed.
  std::optional<Access> usual_;
};

}  // namespace kestrel::map
