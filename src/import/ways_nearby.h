// Shut gates that have an open way round them nearby, where the main network is out of reach.
#pragma once

#include "import/no_through.h"

namespace kestrel::import {

// Bans passing a shut gate while open roads lead from just before it to just behind it, so whatever could be reached
// before still can. It takes the network as keep_out_through_traffic() leaves it for `limits`, which are schedules.
void prefer_ways_nearby(map::RoadNetwork& network, const Copies& copies, const Limits& limits);

}  // namespace kestrel::import
