#pragma once

#include "overlay/costs.h"

namespace kestrel::overlay {

// Times that no way through the region beats, whatever its speeds and turns. They have no lengths.
BorderCosts border_floor(const map::Map& map, RegionId region);

}  // namespace kestrel::overlay
