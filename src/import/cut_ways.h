#pragma once

#include "import/extract.h"
#include "import/timings.h"
#include "map/road_network.h"

namespace kestrel::import {

struct CutWays {
  // Has no turns yet. Roads ascend by OSM way, and segments by road, the forward one first.
  map::RoadNetwork network;
  IdVector<JunctionId, NodeRules::Kind> junction_kinds;
  Timings timings;
};

// Cuts ways into roads, wherever they meet or end, and at barriers, gates, turning places and restrictions' via nodes.
CutWays cut_ways(Extract extract, Report& report);

}  // namespace kestrel::import
