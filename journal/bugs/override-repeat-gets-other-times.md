# A repeated override counted with other times than its replies gave

Status: fixed. Found by a tester (a model) while sending one versioned request through two nodes.

**Seen.** With no fault, the listed times were those of the second copy, 1.7 s later than either reply said. So a wait for `setUnixMs` never ended.

**Cause.** Each node dated and stored its own copy, and the first that was read counted. The publisher and the nodes read the logs in different orders.

**Fix.** A node that finds the version in the table stores no second copy. That left copies that are on their way at once. No rule that only ranks
those can make the first reply final, so the nodes now agree on the times as in Paxos ([`override_desk.h`](../../src/ingest/overrides/override_desk.h)). Its
first step is the claim of a place, which used to be made only from 1,000 overrides on.

A node that dies between the two steps leaves its claim behind. Such a claim used to void its version after three minutes. It now waits while a voter is away and
under 1,000 places are taken, or that voter could not [bring back](store-fork-rescue-gives-up.md) earlier overrides after a fork.

**Tests.** `LateChanges.NorDoesOneThatComesBeforeTheNextSnapshot`, `CopiesThatAreOnTheirWayAtOnceAllGetTheTimesThatCount`,
`ACopyThatWasHeldUpDoesNotChangeTheTimesOfOneThatOvertookIt` and `OverrideTable.AClaimThatWasLeftVoidsNoVersionWhileNamesAreSpared`.

**Cost.** Each `SetOverride` takes one more write and read by a majority: the median of 101 calls rose from 198 to 298 ms, on busy cores of one
machine. Copies that get in each other's way five times fail with `unavailable`, and may be
sent again. Overrides and claims have a new field, `ballot`. A leader or a node of 0.7.0 or earlier ignores it, and then the old bug can show.
