// How version 5 of placing tells that a trail has entered a restriction via ways. Snapshots that were published under
// it keep to it, so none of this may change. Later versions have no need of it.
#pragma once

#include <span>

#include "map/map.h"
#include "match/fix.h"

namespace kestrel::match {

// For a driver whom some fixes have led onto an original: its copy for the restriction that they have entered, or else
// itself. The fixes' times rise.
SegmentId entered_by_fifth_rule(const map::Map& map, std::span<const Fix> fixes, SegmentId road);

}  // namespace kestrel::match
