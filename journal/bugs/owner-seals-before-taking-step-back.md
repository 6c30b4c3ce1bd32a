# Fixes looked younger by a step back of the calendar

Status: fixed. Found by CI, when other fixes changed the timing of a simulation.

**Seen.** After all ingest clocks stepped back by 8 s, a feed that had just stopped was dated 8 s too late, until its next fix.

**Cause.** The owner's clock took the step as a request came, but its tracker only with the next probes. A seal that was drafted between the two had fixes by the old clock, and was dated by the new one. The leader keeps the first date of a fix.

**Fix.** A seal is dated by the later of two clocks: the present one, and that which its draft knew.

**Test.** `WaitingBatch.LooksNoYoungerForAStepBack`, of which three forms fail without the fix. They depend on the order of the two events.

**Cost.** None.

**Wrong guesses.** Three of the latest rules for ages were undone in turn, with no effect.
