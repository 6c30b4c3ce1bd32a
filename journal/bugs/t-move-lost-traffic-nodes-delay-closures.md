# Closures take 17 s after all traffic nodes are lost

Status: fixed. Found by a tester (a model), with real processes. It came with [patience for slow nodes](../slow-is-not-dead.md), and was in no release.

**Seen.** Three hosts had an ingest node and a traffic node each, and much free memory. After all traffic nodes were killed, seven of ten closures took 17 s, where 0.11.0 took 4 s.

**Cause.** For 15 s after a traffic node had gone, the ingest node beside it got none of the machine's memory, however much was free. So the regions lacked room, and nobody sealed them.

**Fix.** Only what the traffic node had used is kept for it, and nothing if no other traffic node is left.

**Test.** `BusyOwners.LeaveTheirMemoryToIngestNodesAtOnceIfNoneIsLeft`. `BusyOwners.KeepTheirMemoryFromTheIngestNodeBesideThemWhileTheyRestart` expected the ingest node to take no region, and now expects it to take just those that fit beside the traffic node's own.

**Cost.** If all traffic nodes restart at once, ingest nodes begin their regions meanwhile, as in 0.11.0. If one is lost and no node has room for its regions, those still wait 15 s for it.
