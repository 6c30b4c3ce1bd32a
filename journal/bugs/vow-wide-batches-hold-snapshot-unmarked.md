# In a split, a client with only wide batches gets old answers that are not degraded

Status: fixed. Found by a tester (a model), and seen twice.

**Seen.** A C++ client sent only batches of 80 calls. It stayed on the old snapshot for all 32 s of a split, with answers marked `noLease`. Other clients were degraded or refused within 16 s.

**Cause.** By reading, each batch needs a region that the newer side lacks, so that side answers none. The client never learns of a newer snapshot, like one that cannot reach that side.

**Fix.** The client's view names the snapshot in service, so it now degrades any answer with `noLease` that is older than that.

**Test.** `Client.DegradesAnswersWithNoLeaseThatAreOlderThanTheSnapshotInItsView`.

**Cost.** A client that reaches no node of the newer side learns of no newer snapshot. Its answers have only `noLease` and their age.
