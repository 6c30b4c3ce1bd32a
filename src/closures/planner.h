// From what is barred to one region's map::Barriers. They depend on no speeds and on no region's border.
//
// - No turn leads from an open road onto a closed one. A car on a closed road takes its way off (ways_off.h).
// - A detour out (detours.h) is made of turns that anybody may take, but that only the cars which start on its streets
//   can get to, as the turns onto those streets are banned.
// - Trips that end on such streets, or that need a detour in, take approaches (approaches.h), which lead nowhere else.
// - A short cut over shut roads (short_cuts.h) is banned, and trips that end on those take approaches too.
#pragma once

#include "closures/barred.h"

namespace kestrel::closures {

struct Plan {
  // If not, closing the segment or banning a turn onto it would give the same plan.
  bool depends_on(SegmentId id) const;

  map::Barriers barriers;
  std::vector<bool> runs_read;
};

// The searches follow roads over the region's borders. The work goes with what is barred or lost, but for one index of
// the turns of each region that they come to.
Plan plan_barriers(const map::Map& map, RegionId region, const Barred& barred);

class Surveys;
// The same, sooner. The plan depends on all that its survey has read.
Plan plan_barriers(Surveys& surveys, RegionId region, const Barred& barred);

}  // namespace kestrel::closures
