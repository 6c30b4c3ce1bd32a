# A batch that waited while all clocks were set back looked younger by the step

Status: partly fixed. Found by a tester (a model) while trying to break the fixes for wrong clocks.

**Seen.** All clocks were 50 s ahead, and were corrected while every machine was paused for 60 s with a batch waiting. `ageMs` was then 18 s for a fix
of 64 s before, and the answer was not marked under `--degraded-after 45`. 0.7.0 did the same.

**Cause.** A batch has only stamps of the calendar. Those of a step that is shorter than its wait do not lie in the future, so nothing showed them to be wrong.

**Fix.** The leader knows the age of each region's latest fixes on a clock that does not step. If the calendar makes them over 10 s younger, its requests are
`undated`, as after a restart of every node. A new owner then lets only later batches make a place fresh. The tester's case now gives degraded answers. So did one run of it on 0.7.0, so it does not always show the bug.

**Test.** `AllClocks.ThatAreSetBackInAPauseMakeNoWaitingBatchFresh`.

**Cost.** After such a step, a region that changes owner is degraded until its next probes come. A smaller step cannot be told from the time that ages take
to pass between nodes, and can still make an age too low by that much.

**The fix can degrade a quiet region needlessly.** A second tester (a model) found that, in 4 of 4 runs. With one ingest node away, a leader that restarts with a clock 15 or 30 s behind
trusts its own, and takes that for a step. If the owner then changes, a region with no new probes is degraded until some come. The fix stays, as the old bug passed
stale traffic off as fresh. `OneSlowClock.ThatLeadsWhileANodeIsAwayDegradesNoQuietRegion` is expected to fail.
