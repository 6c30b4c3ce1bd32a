# Kept fixes let clocks that started slow make an old jam fresh

Status: open. Found by a tester (a model). It is a gap in [an earlier fix](feeds-all-clocks-slow-at-boot-revive-jam.md).

**Seen.** After 620 s with no power, all ingest clocks started 615 s slow. A sender with a right clock sent the fixes that it had kept, of which 16 were enough.
Once the clocks were right, 12 of 12 answers in three clusters had a jam of about 12 minutes before, unmarked and 5 to 10 s old.
With right clocks, or no kept fixes, the jam was gone.

**Cause.** Fixes from the outage's first minutes fit the slow calendar, and give a place an age. `timeless_part_ms` counts the correction as time that has passed
only while no place has one.

**Test.** `SlowBoot.RevivesNoJamThoughKeptFixesFitTheSlowClocks` has the expected failure.

**Why it is open.** No fix was built. An owner that has taken probes looks like one whose right clock then steps forward, and to count that rise as time
[erases jams that were just acknowledged](../fault-testing.md). To ask only that some place has no age would do so wherever one is quiet after a restart.
Only the evidence from before the outage must age, and checkpoints do not tell it from the rest.
