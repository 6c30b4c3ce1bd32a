# Clocks that were briefly ahead tripled a young standstill's delay

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** All nodes' clocks were 700 s ahead for 30 s. Afterwards a trip through a new standstill took 870 to 972 s, unmarked, against at most 430 s with right clocks.

**Cause.** A fix's age is read from the owner's calendar. A car that halted while that was ahead seemed to have halted one step earlier, and its later fixes made that a long wait.
Large steps did it too, as an owner believes a step back only once a second request bears it out, and fixes are on time again before then.

**Fix.** Each report says for how long its track has seen the car held up. After a step back, a spell whose start is early by just that step is moved forward by it.
Only a car that is heard again is moved, so no old jam gets younger.

**Test.** `Calendar.AStepAheadAndBackAddsNothingToAStandstill`.

**Cost.** None seen.

**Left.** By reading, a spell keeps its early start if its track is lost meanwhile, or its region changes owner before its next fix. The step is in no checkpoint.

**Since then.** With [one time](../one-time.md), a spell keeps its device's own time, also in a summary. `Calendar.NoWaitIsTooLongWhateverItDoesAndWhoeverOwnsTheRegion` tests that.
