# An old volume ignored a peer that had seen it get further

Status: fixed. Found by a model, testing [an earlier fix](seed-unsound-disk-vouches-for-old-one.md), which had caused it.

**Seen.** Two of five ingest nodes were away. After a power cut, one of the others had an old volume, and one a moved folder. Those three ran for 8 s. Then the old volume's peers stopped, and the two that had been away started. It voted with them, and the store forked, in 9 runs of 9. Three nodes did the same. The rescue brought the batch back once the peers returned.

**Cause.** The survey acted only on its last round of replies. The earlier fix made it wait for more witnesses, so a peer could answer and leave before that round.

**Fix.** A node stops trusting its disk, and stores that, in the round in which a peer remembers more. The checks at the survey's end, of a known copy and for the new epoch, go by all rounds.

**Test.** `DiskStory.AnOldDiskHeedsAPeerThatLeavesBeforeTheSurveyEnds`, which also restarts the old volume's node in between.

**Cost.** None for a sound disk. In that scene, the store waits for a peer that has the data.
