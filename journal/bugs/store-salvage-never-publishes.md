# A salvaged node might never publish a snapshot

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** In 1 of 1,500 simulated salvages. A longer test then showed that after an ordinary salvage, too, ordering a
switch of maps could stop all snapshots.

**Cause.** The next manifest must cover as much of the orders as every accepted one, and a switch as much as any region.
Only reading moved that coverage, and the node did not have those entries.

**Fix.** If a read has all that a majority holds and still falls short, the publisher takes over the orders of the
accepted manifests. A node that is the only voter also counts the rest of the lost logs as read. Otherwise no unread
order counts as covered, and a switch waits while snapshots go on.

**Test.** `Salvage.ANodeWhoseLogsLagPublishesAgain`.
