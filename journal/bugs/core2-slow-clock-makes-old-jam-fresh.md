# One slow clock after a long power cut made an old jam fresh

Status: fixed. Found by a tester (a model).

**Seen.** After 620 s with no power, one ingest node started with a slow clock and the third came late. A jam of 12 minutes before was answered as seconds old.

**Cause.** Until a majority agrees, the calendar is only a lower bound. Owners took its later rise for a step of the clock, and moved their evidence forward with it.

**Fix.** Requests for seals say that the calendar may be behind, and no rise from such a calendar is a step.

**Test.** `OwnerClock.TakesTheRiseOfACalendarThatWasOnlyALowerBoundForTimeThatHasPassed`. Only the tester's case shows the jam itself.

**Cost.** One field between nodes. Owners of 0.9.0 ignore it.
