# A node whose disk hung stayed ready, and refused pushes for a backlog that did not exist

Status: fixed. Found by a tester (a model) while freezing an ingest node's file system.

**Seen.** For five minutes `status` named no problem and `/ready` gave 200. From 65 s on, pushes to the node got 429 and were not passed on.

**Cause.** Nothing timed a write. The node learns of snapshots only after a sync, so its backlog seemed to grow.

**Fix.** While a write to the table has been under way for 10 s, the node reports that it does not count and why, as after a failed write.

**Test.** `DiskStory.ANodeSaysThatItsDiskHangs`.

**Cost.** A node whose sync takes over 10 s refuses batches that its peers alone could have confirmed.
