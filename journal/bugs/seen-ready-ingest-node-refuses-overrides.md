# A restarted ingest node is ready before it takes overrides

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** For about a second after `/ready`, `kestrel override` through it exits with 3, in 9 of 9 restarts.

**Cause.** Only a query node waits for its first snapshot before it is ready.

**Fix.** An ingest node waits too, if its store had a snapshot when it joined. Those of a new cluster do not wait for its first.

**Tests.** `Vitals.ANodeThatNeedsASnapshotForItsCallsIsNotReadyWithoutOne`, and `Restart` in `ingest_disks_test.py`.

**Cost.** A node that no peer gives the snapshot is ready about a second later.
