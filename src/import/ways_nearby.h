// Shut gates that may have an open way round them nearby, also where the main network is out of reach.
#pragma once

#include "import/no_through.h"

namespace kestrel::import {

// Adds the timed rules by which map/hours/shut_gates.h knows such gates, and closures/short_cuts.h and
// map/hours/shut_ways.h what is shut. It takes the network as keep_out_through_traffic() leaves it for `limits`, which
// are schedules. `no_way_round` gives the index of TimedRule::kNoWayRound.
void mark_ways_nearby(map::RoadNetwork& network, const Copies& copies, const Limits& limits,
                      const std::function<Limit()>& no_way_round);

}  // namespace kestrel::import
