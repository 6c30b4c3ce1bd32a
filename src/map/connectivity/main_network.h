// How the roads of a map hang together, whatever is closed.
#pragma once

#include <span>
#include <vector>

#include "map/map.h"

namespace kestrel::map {

// A group of streets that all lead to one another and is this large, not counting copies, is a network of its own, like
// a town beyond a closed bridge. Trips within it go on.
constexpr uint32_t kOwnNetworkSegments = 1000;

// The map's turns backwards. It indexes a region when first asked about it, and borrows the map.
class Predecessors {
 public:
  explicit Predecessors(const Map& map) : map_(map), indexes_(map.regions().size()) {}

  std::span<const SegmentId> of(SegmentId id);

 private:
  struct Index {
    std::vector<uint32_t> first;
    std::vector<SegmentId> from;
  };
  Index index_of(RegionId region) const;

  const Map& map_;
  IdVector<RegionId, Index> indexes_;
};

// The region itself, its neighbours, and those beyond a neighbour that is small, ascending. The relation holds both
// ways.
std::vector<RegionId> regions_near(const Map& map, RegionId region);

}  // namespace kestrel::map
