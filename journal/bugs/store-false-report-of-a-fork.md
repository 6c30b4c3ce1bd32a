# A fork was reported where none was

Status: fixed.

**Seen.** Found by a tester (a model) while running 1,500 new seeds of the store's simulation. In one, a node started from
a copied folder with its clock set back, and rebuilt as it should. A peer then reported that it had gone on from an old
disk. Nothing was lost: the peer only stored some batches twice, and `status` warned for an hour.

**Cause.** The copy's start took an epoch below that of a start which the peer had missed. When the peer heard of that
one, it looked like a later start from an older disk.

**Fix.** A node confirms nothing while it rebuilds. So rosters also keep how far each node was seen to get while it trusted
its disk, and forks are judged by that. Merely ignoring the unfinished start would miss a true fork, in which a damaged disk
is started once and then replaced by a volume's snapshot.

**Tests.** `DiskStory.ACopyThatStartsWithItsClockBehindIsNoFork`. `DiskStory.AForkIsNoticedThoughARebuildWasBegunBeforeIt`
holds the true fork.

**Cost.** Rosters have one more field, which is set only for a node that was last seen rebuilding. Release 0.5.0 drops it, so
the false report is still possible while a node runs that.
