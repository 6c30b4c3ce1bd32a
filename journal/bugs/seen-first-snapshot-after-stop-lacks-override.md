# The first snapshot after a stop lacks the override that was rescued

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** An old disk had [stopped the store](plain-cp-over-own-files.md). When the peer with the override returned, a new snapshot served for about 2 s without it, in 3 of 3 runs. The cluster had no probes, so its answers were degraded anyway.

**Cause.** Snapshots are committed during such a stop. It ended once a log had the order, or a peer had noticed the fork, so the newest of those came into service.
The peer that returned was never stopped, and could choose one too.

**Fix.** The roster records the missing order, and then the first snapshot that covers it or its rescue. Every node is stopped until it has that snapshot.
So the stop also outlasts restarts and the loss of its witness.

**Rejected.** Choosing no snapshot that lacks the last order would hold up a sound store under a stream of changes.

**Tests.** `LostOrder.IsInTheFirstSnapshotAfterTheStop` and `IsRememberedWhenTheWitnessIsGoneAndAllRestart`. On real processes, two runs of two failed before and passed after.

**Cost.** The stop lasts until every region has a newer seal, usually one more snapshot. After such a loss, each header between members has about 40 more bytes, which 0.9.0 drops.
