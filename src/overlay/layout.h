// The part of the overlay that follows from the roads alone. Keep it from one snapshot to the next, until the
// map changes.
#pragma once

#include <cstddef>
#include <memory>

#include "map/barriers.h"
#include "map/layouts.h"

namespace kestrel::overlay {

struct CellTree;

// This recipe lays out cells whose leaves have the size RegionLayout::kLeafSegments.
extern const map::LayoutRecipe kCellsRecipe;

// One region's cells. Immutable, and safe to share between threads. Keeps the map open.
class RegionLayout {
 public:
  // Below about this size, one matrix for a whole cell is smaller and faster than its subtree's.
  static constexpr uint32_t kLeafSegments = 64;

  // Runs in parallel, in the caller's TBB arena. All nodes must agree on `leaf_segments`, or they break ties
  // differently.
  RegionLayout(map::Map map, RegionId region, std::shared_ptr<const map::Barriers> barriers = nullptr,
               uint32_t leaf_segments = kLeafSegments);
  // The same region with other barriers. It lays out only the leaves that those change, and customize() can share
  // cells between the snapshots of the two.
  RegionLayout(const RegionLayout& earlier, std::shared_ptr<const map::Barriers> barriers);

  const map::Map& map() const { return map_; }
  RegionId region() const { return region_; }
  // The layout lacks the turns that these ban. If there are any, they alone say which closed segments may be entered.
  const std::shared_ptr<const map::Barriers>& barriers() const { return barriers_; }
  IdRange<SegmentId> segments() const { return map_.region(region_).segments; }
  size_t bytes() const;

  const CellTree& tree() const { return *tree_; }

 private:
  map::Map map_;
  RegionId region_;
  std::shared_ptr<const map::Barriers> barriers_;
  std::shared_ptr<const CellTree> tree_;
};

// The few cells above the regions. Immutable, and safe to share between threads. Keeps the map open.
class TopLayout {
 public:
  explicit TopLayout(map::Map map);

  const map::Map& map() const { return map_; }
  size_t bytes() const;

  const CellTree& tree() const { return *tree_; }

 private:
  map::Map map_;
  std::shared_ptr<const CellTree> tree_;
};

// Lays out the whole map. Throws a Failure if it passes a limit of the overlay, and so cannot be
// served.
void check_limits(const map::Map& map);

}  // namespace kestrel::overlay
