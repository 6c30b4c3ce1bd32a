# Behind a narrow link, right clocks looked slow

Status: fixed. Found by a tester (a model) in the check of the promises.

**Seen.** A vendor's file that was set through a node whose incoming link queued for 100 ms had an age that was 82 to 100 ms too low.

**Cause.** A peer's clock was dated at the middle of the round trip. A delay on the way back made both peers look slow, and they outvoted the node. That was found by reading.

**Fix.** A reading that may agree with the node's own clock is taken to. Any other is still dated at the middle, as clamping it would double the error of a node whose own clock is wrong.

**Cost.** A node whose own clock is wrong by less than the round trip no longer learns that.

**Test.** `CalendarSteps.RightClocksMakeNoneThoughTheDelaysOfEachWayDiffer`. The run that showed it was not repeated.
