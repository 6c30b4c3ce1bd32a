#pragma once

#include <span>
#include <vector>

#include "map/map.h"
#include "traffic/region_traffic.h"

namespace kestrel::traffic {

// The segments into which a new map cuts a jammed one, counted from the region's first.
using CutJam = std::vector<uint32_t>;

// Takes an estimate in which the parts have the old segment's speed, and moves their delay to those on which its cars
// make a queue. Jams are held and capped segment by segment, so delay on any other part would count twice or be lost.
// What the cars do not explain, such as a vendor's speed, stays spread by length.
void move_delays_to_queues(const map::Map& map, RegionId region, std::span<const CutJam> cuts, Estimate& estimate);

}  // namespace kestrel::traffic
