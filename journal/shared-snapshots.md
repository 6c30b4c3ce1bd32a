# Snapshots that share their memory

## The problem

A query node held two whole copies of the costs and the labels, 363 bytes a segment against a target of 260. Staging with
labels took more CPU than 0.3.0's, which had no labels. [Cheaper snapshots](cheap-snapshots.md) has the earlier attempt.

The figures are for 20 M segments on a shared Zen 5 VM at a load average of 15 to 50. Two cores there differed by 30% at the
same moment, so two versions were always run at once. Pinned to one core, each timing its own thread, they agreed to 1 or 2%.
The replays use 14 snapshots that were archived under the mission's probes, on eight regions with 3 M segments in all.

## What changes between two snapshots

| Outside a region's refresh | Share |
|---|---|
| Segments whose speed or wait changed | 0.07% |
| Cache lines of costs | 7% |
| Blocks with a changed weight | 21% |
| Labels; their columns; runs of 16 columns | 11%; 28%; 50% |

Every region had changes that doubled a segment's time in every seal, 800 of them in the largest. So whole regions cannot be
shared, cells can, and hub labels change too widely to be patched.

## What was built

1. **Costs lie in a heap, unit by unit.** A snapshot has its own weights and its own copy of the cells, whose offsets lead to
   the units. So sharing adds no step to a search. Blocks share their leaves' tables in the same way.
2. **The refresh sweeps through each region,** a sixth in each seal. A region that changed all at once would need its second
   copy every 30 s. A new owner goes on from the last seal for the same reason.
3. **Equal columns are computed and stored once.** The ways to far hubs merge, so only 26% of a block's columns in the largest
   region are distinct up to a constant, and 60% in a small one. They are merged at cells of 131,072 and 16,384 segments and
   in each block. Labels fell from 78 to 48 bytes a segment. Trips became 9% faster, routes 3%, and matching calls no slower.
4. **Units have 1,024 segments,** and an unchanged leaf in a changed unit keeps its times.
5. **A region's first labels are made after its snapshot is staged,** on every thread. They fault in fresh memory, which once
   held snapshots back by 8 s. Calls now have labels about 6 s after they begin.
6. **Labels may use the room for a map switch,** and are dropped when the next map is placed.

| Replay, ns a segment | Customizing before | After | Labels before | After |
|---|---|---|---|---|
| AVX-512 | 24.9 | 22.8 | 32.1 | 26.0 |
| AVX2 | 30.5 | 27.0 | 49.5 | 38.3 |
| AVX-512, all weights changing in every snapshot | 56.3 | 59.3 | 41.9 | 31.9 |

On two seeds of `kestrel score` on Porto, the sweep left the time to show a jam as it was. The median error of trips was 3.10%
and 3.18%, against 3.17% and 3.23% with a refresh all at once.

When all weights change, nothing is shared, and a node takes about 46 more bytes a segment. Whole pages that then stay unused
for twelve snapshots go back to the system.

## In a cluster

One node of each role took 1.5 M probes a second and a third of the mission's calls, beside the same cluster of 0.3.0. Each row
is one window of 45 s. A new estimator of queues arrived between the first row and the second.

| Load average | Staging, cores | 0.3.0 | Query node, bytes a segment | 0.3.0 | Traffic node, cores | 0.3.0 |
|---|---|---|---|---|---|---|
| 47 | 0.247 | 0.245 | 255 to 261 | 184 | 1.84 | 1.89 |
| 92 | 0.292 | 0.263 | 263 to 266 | 185 | 2.20 | 2.07 |
| 49 | 0.294 | 0.261 | 260 to 266 | 183 | 2.02 | 1.86 |

So both targets were just met with the old estimator, and are **just missed** with the new one. Over five minutes with the old
one, memory settled at 260. With no calls, and so no labels, a node took 164 bytes a segment and 0.12 cores. The median time
from acknowledgement to service was 6.4 to 7.0 s, against 3.5 s for 0.3.0, which has no lease of 1.5 s to wait out.

## Where the limits lie

Staging is now spread thin: the (min, +) products for labels are 19% of it, finding equal columns 9% and Bellman-Ford 8%. The
products run at half of the processor's peak. Jams that start or end change a sixth of all units in each seal, which is as
many as the refresh does. Fewer false or flickering jams would therefore save both CPU and memory.

| Tried or counted | Result |
|---|---|
| No labels for hubs beyond a horizon | At 40 minutes it saves 14% of the labels. At 20 it saves 33%, and 23% of trips lose theirs |
| Labels only for busy blocks | Half of the bytes serve 80% of trips' ends, and the other calls would cost more than the saving |
| One copy of the labels, rebuilt after each switch | Not built. A busy node would starve the rebuild just when its calls cost double |
| All of a snapshot's hub labels in one piece ([patch](../experiments/one_piece_labels.patch)) | Labels 4% faster, for 6 more bytes a segment in the replay |
| Holding back a standing jam's changes of under a tenth | 18.7% of units changed either way |
| Units of 2,048, 1,024 and 512 segments | 23.2, 20.9 and 20.3 ns, and 204, 204 and 207 bytes |
| Prefetching in the decoding of speeds | 1.97 to 1.83 ns |
| Prefetching a column's ref whenever a matching call might want it | Matching calls 5% slower |

## The traffic node was not made cheaper

The matcher's search is 40% of the node. A visit to a piece of road takes about 200 cycles, whether or not the piece is in
the cache, and a fix needs 3 visits under an open sky and 21 downtown. We take mispredicted branches to be the limit, since
nothing that removed sums or loads helped. The machine has no counters to prove it. On 2 M segments:

| Change | Time to match a fix |
|---|---|
| A beam of 4.6 in place of 6.4 under an open sky | 2% less, and not scored |
| Prefetching in loops of a fixed length | The same |
| Skipping pieces that a car has clearly passed ([patch](../experiments/passed_pieces.patch)) | 2% more |
| Hypotheses in a pool of huge pages | 1% less |
| Huge pages for the whole heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 5% and 7% less. A program cannot set that for itself |

What is left is to match many fixes at once in vectors, which means rewriting the search.

## Wrong guesses

- **That merging columns would speed up labelling by itself.** It halved the products, and finding the twins took all of that
  back. The gain came from comparing columns only after all are written, and from a kernel for the leaves' tables.
- **That the sealer customized everything.** It worked in place, through the hashes in its one buffer.
- **That a full heap was a simple retry.** The throw cancelled other tasks, which returned as if they were done.
