# A backlog filled one node's disk for good

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** The traffic node was lost for 45 s under 800,000 probes a second. The ingest node with the least room went on copying its peers' batches until no byte was left, and was still out 60 s after the backlog had gone.

**Cause.** It is that of [the same fault in a catch-up](vault-disk-filled-in-catch-up-never-recovers.md).

**Fix.** That file has it.

**Tests.** `StoreStory.PeersBatchesFillNoDiskAndItsNodeServesAgainOnceASnapshotHasThem`, in its runs with no restart.

**Cost.** That file has it too.
