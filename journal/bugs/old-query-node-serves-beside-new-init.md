# An old query node beside a new `init` serves the old cluster's snapshot

Status: it holds only for a node that `init` cannot hear, and no fix is possible there. It is a part of the known fault K16, from the changelog of 0.11.0.

**Seen.** With real processes, once each for a query node of 0.10.0 and of 0.11.0. All ingest folders were emptied, and `init` of this release made a new cluster.

| The old query node | The new cluster's level | What the node answered from |
|---|---|---|
| Was running | The node's own | The new cluster, by 3 s and 8 s |
| Was frozen until 4 s after `init` | 4 | The old snapshot at 30 s. It refused calls at 68 s |

**Why it stays.** An `init` that refused while an old node calls would refuse only in the first row, where all is well. A node that is silent looks like none at all. It answers for as long as its [seat](../expiring-seats.md) lasts, as any query node does that has lost its ingest nodes.

**The rest of K16.** In an upgrade from 0.10.0, `Navigate` and `Match` can differ between nodes. Those of 0.10.0 cannot be changed, so new nodes would have to keep that release's code and give [its wrong answers](../gate.md#navigate-and-match) until the level rises. That was not tried.
