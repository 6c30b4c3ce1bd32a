// How the roads of a map hang together, whatever is closed.
#pragma once

#include <span>
#include <vector>

#include "map/layouts.h"

namespace kestrel::map {

// A group of streets that all lead to one another and is this large, not counting copies, is a network of its own, like
// a town beyond a closed bridge. Trips within it go on.
constexpr uint32_t kOwnNetworkSegments = 1000;

extern const LayoutRecipe kPredecessorsRecipe;

// The map's turns backwards. Unless the file has their index, it makes a region's when first asked about it. Borrows
// the map.
class Predecessors {
 public:
  explicit Predecessors(const Map& map) : map_(map), indexes_(map.regions().size()) {}

  std::span<const SegmentId> of(SegmentId id);

 private:
  struct Index {
    SharedArray<uint32_t> first;
    SharedArray<SegmentId> from;
    bool is_in_file = false;
  };

  const Map& map_;
  IdVector<RegionId, Index> indexes_;
};

// The region itself, its neighbours, and those beyond a neighbour that is small, ascending. The relation holds both
// ways.
std::vector<RegionId> regions_near(const Map& map, RegionId region);

}  // namespace kestrel::map
