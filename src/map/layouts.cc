#include "map/layouts.h"

namespace kestrel::map {

std::span<const StoredArray> stored_arrays(const Map& map, RegionId region) {
  return std::ranges::equal_range(map.arrays().layouts, region, {}, &StoredArray::region);
}

Layout LayoutRecipe::stored(const Map& map, RegionId region) const {
  Layout layout;
  for (const StoredArray& array : stored_arrays(map, region)) {
    if (array.kind == kind && array.version == version) layout.emplace_back(map.bytes_of(array), map.file());
  }
  return layout;
}

Layout LayoutRecipe::of(const Map& map, RegionId region) const {
  Layout layout = stored(map, region);
  return layout.empty() ? build(map.of(region), region) : layout;
}

}  // namespace kestrel::map
