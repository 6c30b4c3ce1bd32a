// The sites that are watched in a recording.
#pragma once

#include <vector>

#include "tools/check/score/site.h"
#include "tools/sim/recording.h"

namespace kestrel::check {

// Cuts all the roads that cars used into stretches of 200 m or more, starting where they lost most time. So a queue
// that spills back, or that nobody staged, is judged like any other.
std::vector<Site> recorded_sites(const map::Map& map, const sim::Recording& recording, const sim::RecordedFleet& fleet);

// Borrows the recording, whose time 0 is `start_ms`.
TrueTraffic true_traffic(const sim::Recording& recording, int64_t start_ms);

}  // namespace kestrel::check
