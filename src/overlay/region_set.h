#pragma once

#include <algorithm>
#include <vector>

#include "base/ids.h"

namespace kestrel::overlay {

// Adds a region to an ascending list, unless it is there or is none.
inline void add_region(std::vector<RegionId>& regions, RegionId region) {
  const auto place = std::ranges::lower_bound(regions, region);
  if (region.valid() && (place == regions.end() || *place != region)) regions.insert(place, region);
}

}  // namespace kestrel::overlay
