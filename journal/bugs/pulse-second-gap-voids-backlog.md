# A second gap voids a backlog

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** A gateway's backlog of 140 s was acknowledged and changed no speed, if its link had failed once more since.

**Cause.** Only a driver's latest gap was remembered, so fixes from an earlier one were taken for repeats.

**Fix.** `FixLedger` keeps up to 16 gaps of each driver, and a summary four.

**Test.** `FixOrder.ABacklogCountsOnceWhateverGapsCameAfterIt`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
