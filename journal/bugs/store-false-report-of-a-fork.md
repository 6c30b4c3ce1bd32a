# A fork can be reported where none was

Status: open.

**Seen.** Found by a tester (a model) while running 1,500 new seeds of the store's simulation. In one, a node started from
a copied folder with its clock set back, and rebuilt as it should. A peer then reported that it had gone on from an old
disk. Nothing was lost: the peer only stored some batches twice, and `status` warns for an hour.

**Cause.** The copy's start took an epoch below that of a start which the peer had missed. When the peer heard of that
one, it looked like a later start from an older disk.

**Why it stays.** The peer cannot tell this from a true fork in which a damaged disk is started once, and then replaced by
a volume's snapshot. Ignoring starts that never finished their rebuild would miss that fork, and lose its overrides. A
fix must keep the progress from before such a start, or take no epoch until enough peers have answered. Neither was tried.

**Test.** `DiskStory.ACopyThatStartsWithItsClockBehindIsNoFork` is expected to fail.
