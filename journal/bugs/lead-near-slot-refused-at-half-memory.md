# A slot that took half of the memory was refused

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Half of the calls got 429, with one slot in use that took 11.3 of 15.8 MB.

**Cause.** Its part for a new snapshot needed room beside the old one.

**Fix.** A call's part may take the place of those for other snapshots.

**Tests.** `MetricCacheTest.APartInSteadyUseGivesItsRoomOnlyToItsSuccessor`.

**Cost.** The first call under each snapshot then waits for it.
