# Switching maps under load

A node held one map for life. Probes were packed by its regions, and manifests, placement, the client's grid and the
pieces of a call all named regions by number. A newer extract has other segments and other regions, so every one of
those numbers needed a map beside it, and the five promises had to hold at each step.

## The shape of a switch

Only the chosen design was built. The others were ruled out on paper.

| Option | Verdict |
|---|---|
| Commit a manifest of the new map, and let nodes catch up | Snapshots stand still while owners replay and query nodes build layouts. If the new map cannot be loaded, the cluster is stuck on an ageing snapshot |
| Seal and stage both maps in every manifest from `stage` until an operator retires one | The fastest roll-back. But it doubles CPU and memory for days, needs a fourth command, and puts two sets of seals into every reader of manifests |
| **Warm both only during a switch; commit one** | A manifest still has one map, so exports, receipts and the store's trimming hardly change. The next map's seals are offers in the publisher's memory, which a new publisher orders again. A roll-back is the same switch, and takes as long |

Query nodes need no snapshot of the next map to get ready: layouts are the slow part, and depend on the map alone. They
are built on a thread of their own, since a stager that is 2 s late is taken out of the rotation.

The controller plans each map alone. A new region's load is unknown until it has calls, and a hot one would start with
three replicas, so it is given the load of the old regions in proportion to where their junctions lie.

## Batches of the other map

| Option | Verdict |
|---|---|
| Pack for both maps, and fence off nodes that have not heard | Twice the storage, and the fence puts a check of manifests into every acknowledgement |
| Key parts by geographic square | Changes the hot path and the backlog per region for the sake of a weekly event |
| **Tag each entry with its map** | An owner reads the overlapping regions' parts, or all parts of a map that it does not know, and keeps the fixes near its region. That is right however stale the writer is |

The tag fills four bytes of the entry's head that were always zero, and the cluster's first map has the tag 0. So what
0.1.0 wrote needs no migration, and nothing that it cannot read is written before the first switch.

The store had a rule for a change in the number of regions: cover what all earlier regions did. That is not transitive
through a roll-back, and lets a receipt become uncovered again. Now each new region must cover what any old one did. The
price is that a switch waits for a backlog.

## Orders

Orders go through the log of overrides, where the highest version wins, so publishers agree in whatever order they read.
At first a roll-back named its target, taken from the status. Interrupting a switch and rolling back within one period
then went to last week's map. Now it is only a version that outvotes the last switch, which also makes it safe to repeat.

## What went wrong

- **The first map had one copy.** Replacing or deleting the `--map` file and restarting everything left no node with the
  served map. A hard link into the data folder seemed free, until the fault that damages one node's folder garbled the
  link, and with it the map of every node on the machine. Now the file can be staged again, a node starts from any map
  that it has fetched, and a forced switch starts from free flow.
- **Owners read their neighbours.** Regions that overlap on the grid include every neighbour, so a village beside the
  largest metro read all of that metro's probes. On one machine it went unnoticed. On separate machines at 20 M segments
  the next map's owners asked for 6.15 times the stream, counted by segments, which is more than an ingest node's link
  carried. The served map's owners fell behind, their regions were adopted, and the adopters' replays kept it so. A fix
  near a border is stored for both sides, so it is enough to read one region for each square: 1.38 times the stream.
  A switch with no faults then took 29 s in place of 170.
- **Evidence is kept for three snapshots.** An owner fetched it after its set-up had queued for a worker, and on a busy
  node could have missed it every time. It now fetches first.
- **Every switch added to the heap.** Anonymous memory in MB at 2 M segments and 300,000 drivers, at rest:

| | Query, before | After six switches | Traffic, before | After six switches |
|---|---|---|---|---|
| As it was | 315 | 584 | 669 | 2,649 |
| A fixed `mmap` threshold of 256 kB | 308 | 319 | 588 | 988 |
| **`malloc_trim` after a switch** | 315 | 331 | 650 | 967 |

The threshold cost a traffic node 12% more CPU at all times, and lowered its peak only from 2.1 to 1.9 GB (600,000
drivers). Trimming takes 18 to 33 ms on a query node, once, and nodes take turns.

## Checks

`KESTREL_SEEDS=100-499 ingest_test --gtest_filter='*MapSwitch*:*ToAndFro'` passed: the production store, publisher and
owners in simulation, with switches and roll-backs among kills, pauses, cuts and clock steps. Dropping the other
map's parts, or the inherited speeds, each fails the one test that is meant for it.

## Measured

Commit 1a07a94, on a shared 32-core machine: `kestrel up --query 4 --traffic 2 -- --threads 1` on 2 M segments, under
`simulate --drivers 600000` and `load --scale 0.1`. Staging took 6 s, the switch 18 s and the roll-back 16 s. None of
about a million calls failed, and no batch waited over 9.4 s for a snapshot. The manual's memory figures are from six
switches in a row on the same map. At 20 M segments under the mission load, on separate machines (commit b35af9d),
staging took 192 s: 50 s for the upload and about as long for each round of copies. A switch there (commit 044657f) took
29 s, and no recorded call failed.

## Using the followers' memory

The aim was a switch in 60 s, with a quarter more memory than owners and followers have in calm. Two changes were made.

- **There are no followers while two maps are placed.** An owner that is lost in that minute starts from a checkpoint, as all of the next map's owners do anyway.
- **A region takes drivers and ended spells only from regions that had some of its roads.** It had taken those of every neighbour on the grid, so each village got the whole metro's, and passed them on in a roll-back.
  Those who had been near its roads are known to the region that had them.

These are 2 M segments with 400,000 drivers and 4,000 calls a second, on five busy cores. The switch came after 70 s, and the roll-back 45 s after it. Memory is that of both traffic nodes, which had 1,800 MB before the switch, and 1,956 after 125 s with none. Each row is one run.

| | Switch, s | Its peak, MB | Roll-back, s | Its peak, MB | Failed calls |
|---|---|---|---|---|---|
| No followers during the switch | 30 | 3,732 | 71 | 5,633 | 0 |
| And no neighbours' drivers | 29 | 2,767 | 30 | 3,478 | 0 |
| And no neighbours' ended spells, on busier cores | 35 | 2,784 | 45 | 3,684 | 0 |

**The time is met, and the memory is missed:** the peak is 1.4 times the calm, and a roll-back that follows at once takes 1.8 to 1.9 times. The floor is 1.0, as two owners are the size of an owner and its follower.
The peak is no passing cost of the start. A minute later the new owners and their followers still have 2,700 MB, and a roll-back adds only 150 to that. Whether that is inherited state or holes in the heap was not traced. No week had been learned, and nothing was run at 20 M.
