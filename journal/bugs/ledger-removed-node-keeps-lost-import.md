# An import that waits for an upgrade is lost with the one node that has it

Status: open. Found by seed 301 of `WideLedger.AgreesInAllThatWasWitnessed`, at e5a8e7f8.

**Seen.** In the simulation, at feature level 3. A machine was rolled back whole, and the fork lost an import. The node that had it came back, and brought back all else. It was then removed from the members before the upgrade had ended. The import never came back, and only that node's log had said that it was waiting.

**Cause.** Owners of 0.11.0 would misread a rescued table, so below level 4 the store goes on, and the returning node keeps its manifest [for later](vault-returning-peer-brings-no-import.md). Until then no other node has it. A node that is no member can give no order.

**Why it stays.** Keeping the store stopped was the first design, and [stopped it for good](rescue-in-upgrade-stays-stopped.md), as the level cannot rise without snapshots.
Refusing the removal would not help where the node is down, as in this seed, and would keep a dead node from being replaced. Copying the manifest and its blobs to a majority would mend it, if most members are upgraded. That has not been built.

**Test.** `LostImportInAnUpgrade.ComesBackThoughItsOnlyHolderIsRemovedBeforeThat` is expected to fail.
