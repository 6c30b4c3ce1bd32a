# `status` names no problem while regions' seals are old

Status: fixed. Found by a tester (a model) while [slowing the ingest nodes' syncs](store-slow-disks-stop-seals.md).

**Seen.** Snapshots go on, but repeat seals that are minutes old. Ages show that, but `kestrel status` had no `PROBLEM` line for it.

**Cause.** `src/cluster/control/status.cc` checked the time since the last commit and that each region has an owner, but no region's age.

**Fix.** Ingest nodes report how far the newest snapshot's slowest region is behind, and a minute is a problem. A silent feed does not count.

**Test.** `LateSeal.IsAProblemInTheStatus`, which was an expected failure. It holds up every node's workers for over two minutes.

**Cost.** One more field in a node's report.
