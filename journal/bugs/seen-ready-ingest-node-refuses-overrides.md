# A restarted ingest node is ready before it takes overrides

Status: open. Found by a tester (a model). 0.9.0 has it.

**Seen.** For about a second after `/ready`, `kestrel override` through it exits with 3, in 9 of 9 restarts.

**Cause.** Only a query node waits for its first snapshot before it is ready.

**Tried.** Nothing yet. Waiting on ingest nodes too would keep those of a new cluster unready until its first snapshot.

**Test.** `Vitals.ANodeThatNeedsASnapshotForItsCallsIsNotReadyWithoutOne` has the expected failure.
