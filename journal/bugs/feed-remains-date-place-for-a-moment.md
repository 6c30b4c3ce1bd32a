# The remains of a lost feed could date their place for a moment

Status: fixed. Found by a seeded test that a model wrote, in a simulated cluster. It has not been shown on real nodes.

**Seen.** A street lost 34 of its 40 cars, which took an id for each trip. On seed 6 of `ProfilesOnSeeds`, answers were unmarked and 181 s old, over 700 s after the loss.

**Cause.** A fix's ticks were moved back to its receipt. Fixes that were stamped on a tick came 50 ms before it, so their cars counted again in the tick before.
That tick had 12 drivers, for a quorum of 10. Any sender whose clock is slightly fast can do that.

**Fix.** A fix that is under 15 s early keeps its ticks. Those of a clock with a known lead all move by that lead.

**Tests.** `PlacesTest.TheRemainsOfAFeedCountOnceIfTheirFixesBeginToComeEarly` and `ProfilesOnSeeds.*`.

**Cost.** The ticks of such a sender end up to 15 s later. Its sightings are still no later than their receipt.

**Wrong guess.** That a restart counted the ticks twice.

**Not traced.** Seed 9 failed too, but passed without this fix once other changes had been merged. By the code, ticks can still move onto counted ones where a driver's lead changes,
or the calendar is set back. No test shows that.
