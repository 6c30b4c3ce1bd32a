# Traffic nodes that keep crashing stop most regions

Status: fixed. Found by a tester (a model), with real processes. It came with [patience for slow nodes](../slow-is-not-dead.md), and was in no release.

**Seen.** Traffic nodes shared their hosts with the ingest nodes, and died 0.5 s after each start. 29 of 32 regions got no seal, and an acknowledged batch was in no snapshot after 130 s.

**Cause.** Each restart renewed the 15 s for which [all of a machine's memory was kept](t-move-lost-traffic-nodes-delay-closures.md) for its traffic node.

**Fix.** It is that bug's fix, with the same cost. A node that dies before it has restored anything has used next to nothing, so next to nothing is kept for it.

**Test.** `BusyOwners.KeepNoMemoryFromIngestNodesByCrashingAgainAndAgain`.
