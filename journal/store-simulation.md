# Simulating the store

## The problem

The store's bugs need several faults in one narrow order, such as a vote, then a wiped disk, then a late message. Real
processes reach such orders too rarely, and never twice.

## How

The production replicas and clients run on one thread, against a simulated loop and disk. Each seed picks its own few
kinds of fault and its own small budgets, so that trimming and reading from disk happen in seconds. Besides the clients'
history, a checker looks at the disks themselves, at every acknowledgement and every 50 ms: a reader alone would miss a
batch that is down to one copy. A run takes about a quarter of a second.

Seeds 1 to 10,000 ran with no broken promise: 425,000 faults (6,900 of the rarest kind), 10.2 M acknowledged batches and
200,000 committed snapshots. The simulated disk is atomic, so torn writes are tested on RocksDB itself, in `tests/store`.

## What it found

The first 1,240 seeds found two bugs.

- **A gap that looked like a restart.** The check at a start took an index of 0 as a new epoch, so an entry missing from
  the very end of the epoch before went unnoticed, and a reader passed over an acknowledged batch. The check now follows
  each entry's link to the one before.
- **A client that lost the cluster.** It learnt the members only from calls that succeeded. When all the nodes that it
  knew were removed within seconds, none did. It now asks all of them, and removed nodes point the way.

## Planted bugs

`tests/simulation/plant-store-bugs` changes one line in a copy of the source for each.

| Bug | Caught by a scripted case | First random seed that fails |
|---|---|---|
| A write counts before it is synced | yes | 1 |
| A failed sync is ignored | yes | 1 |
| A wiped node is its own witness | yes | 7 |
| An old disk is believed | yes | 146 |
| The votes of a lost disk stand | yes | none of 400 |
| Another cluster's disk gives out its manifests | no | 13 |
| A read trusts one node's ends | no | 1 |
| Uncovered probes are trimmed | yes | 1 |
| An id may be used again | yes | 2 |
| Coverage may fall | yes | 1 |
| A change of members does not wait for the data | no | 58 |

Random faults alone miss the standing votes: that takes five nodes, and a disk wiped and rebuilt within the 3 s that one
batch waits. So the scripted cases are not decoration.

The first try at a wiped node that counts marked its new roster as trusted, and nothing failed. It was no bug: the check
for an old disk then caught the same node.
