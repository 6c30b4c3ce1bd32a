# Navigate missed a closure beyond an empty leg

Status: fixed. Found by a random test on more seeds than usual.

**Seen.** In 4 of about 400 towns, a route that set off from a stop along a road that had since been closed was not `closed`.

**Cause.** At a junction, a leg can start at the very end of a closed segment, or follow an empty leg there. The turns on from that segment are allowed as a way out of the closure.

**Fix.** If the last leg with any length ends on an open road, the next may not set off along a closed one (`sets_off_into_closure`).

**Test.** `Progress.AClosedRoadAheadShowsWhetherItsStopIsKeptOrDropped`, with three of those seeds.
