#pragma once

#include "base/huge_pages.h"
#include "map/layouts.h"
#include "prepare/build_map.h"

namespace kestrel::prepare {

// As in Map::Arrays.
struct BuiltLayouts {
  std::vector<map::StoredArray> arrays;
  HugeVector<char> bytes;
};

// Follows each of the options' recipes for each region, and throws what any of them throws.
BuiltLayouts build_layouts(const map::Map& map, const BuildOptions& options);

}  // namespace kestrel::prepare
