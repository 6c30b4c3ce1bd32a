#include "overlay/layout.h"

#include "base/side_by_side.h"
#include "overlay/cells/cell_tree.h"

namespace kestrel::overlay {

RegionLayout::RegionLayout(map::Map map, RegionId region, std::shared_ptr<const map::Barriers> barriers,
                           uint32_t leaf_segments)
    : map_(std::move(map)),
      region_(region),
      barriers_(std::move(barriers)),
      tree_(CellTree::of_region(map_, region, barriers_, leaf_segments)) {}

RegionLayout::RegionLayout(const RegionLayout& earlier, std::shared_ptr<const map::Barriers> barriers)
    : map_(earlier.map_),
      region_(earlier.region_),
      barriers_(std::move(barriers)),
      tree_(CellTree::with_barriers(map_, earlier.tree_, barriers_)) {}

size_t RegionLayout::bytes() const { return tree_->bytes; }

TopLayout::TopLayout(map::Map map) : map_(std::move(map)), tree_(CellTree::above_regions(map_)) {}

size_t TopLayout::bytes() const { return tree_->bytes; }

void check_limits(const map::Map& map) {
  CellTree::above_regions(map);
  side_by_side(map.regions().size(), [&](size_t region) {
    CellTree::of_region(map, RegionId{region}, nullptr, RegionLayout::kLeafSegments);
  });
}

}  // namespace kestrel::overlay
