#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"

namespace kestrel::overlay {

// Adds a region to an ascending list, unless it is there or is none.
inline void add_region(std::vector<RegionId>& regions, RegionId region) {
  const auto place = std::ranges::lower_bound(regions, region);
  if (region.valid() && (place == regions.end() || *place != region)) regions.insert(place, region);
}

inline void add_regions(std::vector<RegionId>& regions, std::span<const RegionId> more) {
  for (const RegionId region : more) add_region(regions, region);
}

}  // namespace kestrel::overlay
