# Two seeds of the ledger failed

Status: fixed. Found by a tester (a model), who ran `Ledger.*` on 344 further seeds. Each seed fails again if its fix alone is taken out.

## Seed 205: a second fork before the first was mended

A node came back after a fork, and kept its last manifest in order to give its orders again. Before it had finished, the same volume went back once more.
An override from its own log was by then only in a newer manifest, as a node that starts drops the entries that a snapshot covers. The node had room for one manifest, and still held the first. So the override was lost, though the node's disk was sound.

The first guess was that a query node keeps only its last order. That is why the loss went unnoticed, but not why it happened. Three rules were wrong in the same way, as each let one piece of evidence stand for another:

| Was | Is | Test, seen to fail without it |
|---|---|---|
| A node keeps one manifest that was left behind | It keeps each, until its orders are back | `SecondFork.*` |
| A query node names its last order | It names the last of each run of each ingest node, up to 16 | `OvertakenOrder.*` |
| A rescue excuses every order that followed a snapshot up to its own | It excuses only those that its manifest covered | `PartlyRescuedFork.*` |

No seed of the ledger showed the third, which was found by reading. The first versions of the other two tests passed without their fixes. In one, a checkpoint kept the entry in the log.
In the other, a note that a cut had held up arrived as it healed.

## Seed 339: leaders with no vote

The restores and salvages played no part. A `members set` had failed, which left two nodes in the store with no vote. Such a node reported no problem, so it passed for a fit leader, though it cannot publish.
Each node waits longer after every leader that commits nothing. The only voter had seen the most of those, so the other two took turns before its patience ran out. Seed 469 failed in the same way.

Such a node now reports a problem, which makes it unfit and not ready, and tells the operator to run the command again. The test is `Leader.IsNoNodeThatAnUnfinishedChangeOfMembersHasLeftWithoutAVote`.

Seeds 80 and 114 had failed through the test's own fault: it read the store's manifest while a rival store kept that from committing one.
