// A toll booth or gantry that lies on no toll road has a short road of its own, which has the toll.
#pragma once

#include "map/placing/snap_rule.h"

namespace kestrel::map {

// That road ends this far from the booth on either side, or at a junction up to twice as far. If it were shorter,
// placing would take its ends for one junction, and a stop there would skip the toll. In maps from before 0.11.0 it can
// be of any length.
constexpr double kBoothReachM = 6.5;
static_assert(kBoothReachM > kSnapRule.junction_m);

// A stretch of toll that is no longer than this is a booth, or two in a row.
constexpr double kLongestBoothM = 30;

}  // namespace kestrel::map
