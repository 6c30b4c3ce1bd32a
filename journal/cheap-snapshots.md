# Cheaper snapshots, ingest and traffic

## The problem

Every cell was customized every 5 s, on every replica and once more in the sealer, and block labels were about to add
half as much again. The aims were to stage a whole copy, labels included, for no more CPU than 0.3.0 did, and to cut the
ingest and traffic nodes enough to halve the cluster. **Both aims were missed**, the first narrowly.

All cluster figures are for 20 M segments and 1.5 M probes a second, with three ingest nodes, one traffic node and one
query node. The machine had 32 cores and a load average of 30 to 110 from other work, so absolute times are high. 0.3.0
ran at the same moment, and only the ratios should be trusted. Each row is one window of 30 or 60 s.

| | 0.3.0 | Now | Ratio |
|---|---|---|---|
| A query node with no calls, and so no labels, cores | 0.29 | 0.10 | 0.35 |
| Staging with labels, under a third of the mission's calls, ns a segment | 63 | 73 | 1.17 |
| Three ingest nodes, cores | 1.76 | 1.66 | 0.94 |
| The traffic node, cores | 2.15 | 1.99 | 0.93 |
| Customization when all weights change, ns a segment | 77.2 | 77.5 | 1.00 |
| One snapshot's costs, bytes a segment | 69.2 | 77.2 | 1.12 |
| Fixes matched a second on Porto, sharing one core | 1.16 M | 1.15 M | 0.99 |

## Customizing only what changed

We expected the wide cuts at the top to dominate, which would have made scattered changes dear. The profile said
otherwise: all (min, +) products together took 10%, and leaves over half. So a snapshot now keeps the entry-to-exit times
of every cell from about 2,048 segments up, for 8 bytes a segment, with a hash of the cell's source. A small cell's source
is its speeds and waits, and a larger one's is its children's entry-to-exit times, so a change stops climbing by itself.

The hashes make the history of a buffer irrelevant. The sealer reuses one buffer and so works in place. A query node's
spare buffer is two snapshots old, and it copies from the previous snapshot what changed in between. Comparing weights
instead would have needed a walk over the map's segments for every cell.

## Holding small changes back

That alone saves nothing, because a zone's pace moves all of its segments a little with every estimate. So the sealer
passes small changes only every 30 s. It refreshes a whole region at once, and not a sixth of it with each seal, so that
a region with nothing urgent keeps its bytes and its labels. That hope came to little under the simulator: every
region that we looked at had 150 to 900 jammed segments in each seal.

These are means over three seeds of `kestrel score` on Porto. The time to show a jam, the share shown and the false jams
were the same in every row, to 0.01 points.

| Design | Median error of trips | Of times to a pickup | 90th percentile | Share of a mild slowdown's delay |
|---|---|---|---|---|
| Nothing held; paces remembered for 120 s | 3.18% | 3.79% | 12.20% | 87.3% |
| Held for 30 s | 3.32% | 3.94% | 12.42% | 85.6% |
| Held, memory 90 s | 3.20% | 3.83% | 12.22% | 85.1% |
| Held, memory 70 s | 3.21% | 3.76% | 12.08% | 85.1% |
| Held, memory 80 s, prior 0.7 of a passage instead of 1 | 3.13% | 3.75% | 12.09% | 86.3% |
| **Held, memory 90 s, prior 0.65** | 3.21% | 3.79% | 12.16% | 87.0% |

Holding adds delay, and a shorter memory takes it back. With 80 s, a road that one car drives every 70 s showed too
little of its slowdown, and a test failed. The chosen values were tuned on these seeds and that test, and were not scored
against SUMO. On one seed, holding for 15 s cost 0.05 points where 30 s cost 0.15.

The first rule for a large change was 30% and 5 s. In a region of 5 M segments about 1,400 segments met it in each seal,
against some 3,500 small cells, and a query node still took 0.18 cores. The rule is now a factor of two and 10 s.

## Where staging's limit lies

Labels take at least 39 of the 73 ns. A block's own tables are copied when its weights have not changed; staging took
82 ns in a run before that, on a busier machine. But its hub labels depend on every cut above it, and one changed jam near
a main road alters those. So they are made again for every snapshot. Two things are left to try: passing a standing jam's
small changes only with the refresh, and stopping the descent where a cell's labels equal the previous ones.

## Ingest and traffic

| Change | Measured |
|---|---|
| SipHash from libsodium, in place of OpenSSL's set-up for each call. The hashes are the same | From 6% of an ingest node to 3% |
| Up to 16 ms between syncs when many batches share one | The threads that write and replicate fell from 0.22 to 0.19 cores. The median acknowledgement rose from 7.5 to 23 ms, which is too dear, so it was taken out again |
| Reading binary batches one probe at a time | About 9% of a node went on protobuf; the whole packing loop now takes 4% |
| A binary search of the region grid with no branches | Lost: no gain, as the time goes on cache misses |
| The same search over a compact array of columns | Kept, but it is still 7% of a node |
| Inlining the matcher's hot functions, with a second version for AVX2 and FMA | 6% more fixes a core |
| Huge pages for the whole heap | 4% faster in one run and slower in two, so not adopted |

The first profile showed 1.0 core for each ingest node, and the last 0.55. Most of that is not our gain: the first was
taken while the nodes were still faulting in their memory, and 0.3.0 takes 0.59 beside the last.

An ingest node has no single bottleneck. A third is in the kernel, and each node writes every byte twice, to RocksDB's log
and to a blob file. Only a log of our own would halve that. The traffic node spends 58% in the matcher, 9% on jams, 6% on
customizing (over 11% before), 5% on the pass over all segments and 1% on zstd. Halving it needs fewer searches for each fix,
which trades against accuracy and was not tried.

## Not built

- **Narrower costs.** An earlier count found that 16-bit costs in units of 100 ms would save about 40% of the memory, for a
  median error of 0.19 s and 1% overflows. We measured nothing more.
- **Better cuts.** Not tried. They would shrink the labels, which are now most of staging.
- **Customizing once for several replicas.** Counted only. Costs and labels are 155 bytes a segment, so sending them would
  take 630 MB a second for each copy, to save 0.3 cores.
