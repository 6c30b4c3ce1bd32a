# Query nodes that became voters in a node's absence cannot vouch for it

Status: open. Found by a tester (a model), with real processes, before the release.

**Seen.** While an ingest node's machine was down, the query nodes were replaced. Another ingest node crashed, and the first one booted. It waited, so the store had no majority until `--trust-disk` was given.

**Cause.** `QueryWitnesses` takes the voters from the newest manifest on the node's own disk, and a node that waits learns no later one.

**What a fix needs.** The node must fetch a sound peer's newest manifest before it joins. Counting any query node that remembers the cluster would be unsound, as a minority may have missed a change. No fix has been tried. The manual and `status` now say which voters count.

**What prevents it.** An `--anchor` on another disk.

**Test.** `DefaultAnchor.WaitsThoughQueryNodesThatBecameVotersInItsAbsenceAreUp` is the expected failure.
