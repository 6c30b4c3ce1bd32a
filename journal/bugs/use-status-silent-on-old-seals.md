# `status` names no problem while regions' seals are old

Status: open. Found by a tester (a model) while [slowing the ingest nodes' syncs](store-slow-disks-stop-seals.md).

**Seen.** Snapshots go on, but repeat seals that are minutes old. Ages show that, but `kestrel status` has no `PROBLEM` line for it.

**Cause.** `src/cluster/control/status.cc` checks the time since the last commit and that each region has an owner, but no region's age.

**Test.** `LateSeal.IsAProblemInTheStatus` is the expected failure. It holds up every node's workers for over two minutes.
