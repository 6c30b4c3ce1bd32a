# Kept fixes let clocks that started slow make an old jam fresh

Status: fixed. Found by a tester (a model). It is a gap in [an earlier fix](feeds-all-clocks-slow-at-boot-revive-jam.md).

**Seen.** After 620 s with no power, all ingest clocks started 615 s slow. A sender with a right clock sent the fixes that it had kept, of which 16 were enough.
Once the clocks were right, 12 of 12 answers in three clusters had a jam of about 12 minutes before, unmarked and 5 to 10 s old.
With right clocks, or no kept fixes, the jam was gone.

**Cause.** Fixes from the outage's first minutes fit the slow calendar, and give a place an age. The correction counted as time that has passed only while no place had one.

**Fix.** [Every step forward counts in the ages](../clocks.md#a-step-forward) of all that was heard before it.

**Tests.** `SlowBoot.RevivesNoJamThoughKeptFixesFitTheSlowClocks`, and the four after it.
