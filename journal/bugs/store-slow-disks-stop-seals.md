# With syncs of 50 ms and 42 regions, batches reached no snapshot

Status: fixed. Found by a tester (a model) while slowing the ingest nodes' syncs.

**Seen.** No batch was covered in the 143 s watched, and pushes got 429 from 65 s on. With 20 ms all was well.

**Cause.** Blobs were written one at a time, with two syncs each. Once a snapshot's blobs took longer than a period, the queue only grew:
callers gave up and sent theirs again, and each repeat was written again.

**Fix.** Sixteen blobs are written side by side, and a repeat waits for the write that is under way. A disk that is slow enough can still
fall behind. Ages show that, but `kestrel status` [names no problem](use-status-silent-on-old-seals.md).

**Test.** `RocksDiskTest.SyncsFilesSideBySideAndOpensOnlyOnceAllAreWritten`.

**Cost.** Fifteen more threads in an ingest node, which mostly sleep. Drafts are named `unfinished-N`.

`SlowDisks.ThatStillTakeTheBatchesHoldNoSnapshotBack` is the expected failure for slower disks. With syncs of 800 ms a batch waits 43 s, on simulated disks that write one file at a time.
