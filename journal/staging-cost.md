# What staging a segment costs

## The problem

A snapshot's bytes could be written in 6 ns a segment, and staging took 59 to 70 on a Zen 5. **Nothing here made it cheaper for each snapshot.** The gain came from [the period](snapshot-period.md).

`kestrel_bench staging` timed a region of 4.9 M segments on a shared Xeon with AVX-512, at a load average of 80 to 120. That machine takes twice as long.

| ns a segment | A sixth refreshed, as at 5 s | Half, as at 15 s |
|---|---|---|
| Customizing | 43 to 46 | 66 to 78 |
| Labels | 97 to 106 | 104 to 111 |
| For each second of service | 29 | **12** |

## The roofline

Bytes are the wrong limit. Labels take 4.83 G sums here, which is 980 a segment, or 61 vectors. Each needs an addition and a minimum, and this core has two ports for such vectors.
That is 61 cycles, or about 22 ns at an assumed 2.8 GHz, and twice that if the core's other thread is as busy. The products take 44.

| Labels, by the profile | ns | Customizing half | ns |
|---|---|---|---|
| Products | 44 | Products, margins and closing | 17 |
| Finding equal columns | 18 | Leaves' weights, forks and sweeps | 20 |
| Tables within blocks | 8 | Placing and copying matrices | 16 |
| Storing hubs and columns | 13 | Hashes | 4 |
| The descent, and the rest | 20 | The heap, and the rest | 13 |

Over half of the sums are in the three levels just above the blocks, where a product has 9 to 15 rows, a depth of 33 to 52, and about 280 columns.

## Tried

| Attempt | ns a segment | Verdict |
|---|---|---|
| Merging equal columns at 8 and 64 blocks, as today | 94, 99, 99, 95, 100 | Stays |
| At 4 and 32 | 103, 99, 97, 104, 102 | Fewer sums, but more columns to compare |
| At 4 and 64; 6 and 48 | 100, 95, 122, 102, 99; 94, 97, 99, 106, 107 | Likewise |
| At 3 and 24; 4, 24 and 192 | 105, 95, 104, 103, 103; 93, 94, 105, 98, 103 | Likewise |
| Minima as floats, which both ports can take | Medians of 98 and 99, against 98 and 102 | Within the noise |
| Customizing as today, means of eight | 65.3 | Stays |
| Weights by a reciprocal, with no division | 65.5, or 62 without one outlier | At most 4% |
| Loading the next leaf's segments ahead; both | 63.7; 64.2 | Within the noise |

The merges and the customizer's variants took turns in one process. The code is in [a patch](../experiments/staging_kernels.patch). None was timed with AVX2.

## Counted, and not built

- **Leaving out exits that lead to none of a panel's hubs.** Bounding an exit for 64 columns takes about 30 instructions, and its products about 100. [An earlier count](block-labels.md#where-the-limit-lies) found the same.
- **Labels only for the blocks that have calls.** A block's labels take about 150 µs, so a few calls in a period repay them. But the blocks that have most calls have the widest cuts, and every call elsewhere would search the cells,
  which lengthens just the tail that we measure. Labels are still chosen by region, now against the calls of the whole period.

## What stands in the way

One jam changes some hub's times for nearly every block, so all 980 sums are done for each snapshot. They run at half of the core's peak or better, and no other part has a fifth.
Only narrower cuts, or fewer levels of hubs, would lower that count.

Staging's effect on the tail of calls was not measured, as this machine's own tail was far longer. On the continent at half load, calls near a switch were 4% of all matching calls, and 6% of the slowest hundredth.

## A second attempt

Staging took 9 cores at full size, for a target of 5, and labels and lengths were about to be made for far more regions.
The figures are ns a segment from `kestrel_bench staging --lengths`, on one region of 4.0 M segments and a shared Xeon with AVX-512. Old and new ran side by side, and each figure is the median of seven snapshots.
A neighbour on the core makes a run up to 1.4 times slower. A digest of all costs, all labels, and the lengths of all ways that exist was the same in every pair, also on Porto.

| | Customizing, before | After | Labels and lengths, before | After |
|---|---|---|---|---|
| Half refreshed, as at 15 s | 32.4, 33.2, 32.2 | 34.8, 31.3, 31.1 | 82.9, 83.0, 82.3 | 72.1, 65.7, 64.7 |
| A sixth, as at 5 s | 20.3, 22.0 | 19.3, 21.3 | 65.8, 67.8 | 50.0, 62.2 |
| Half, on Porto | 28.0, 21.4 | 29.2, 20.0 | 49.7, 39.5 | 39.3, 29.2 |
| Half, on 0.7 M segments of another map | 30.3, 28.6 | 30.4, 27.1 | 65.9, 63.9 | 53.5, 49.7 |

So 15 s of service took three snapshots of 86 ns, and now takes one of 96. **Most of that is [the longer period](snapshot-period.md#why-it-seldom-began-at-full-size).** With no labels, it is three of 20 against one of 31.

| Change | Its gain by itself |
|---|---|
| Lengths from gates by pointer jumping, and unchanged leaves' lengths copied | Measuring blocks fell from 38.6 to 26.5, by the profile. The two were not timed apart |
| Where gates lead is worked out once for a layout, for 0.7 bytes a segment | 2.5 |
| A leaf's sweeps all go one way | About 2. Going to and fro, the second sweep settled only a fifth of what the first had left |
| Weights in vectors, by a float's quotient that is then corrected | 34.0 to 36.2 fell to 31.2 where a quarter of the segments have waits, and about 1 with none. Owners use the same code |
| Labels that a slow staging puts off share blocks with the last ones | 84 fell to 66, and at 5 s 84 to 50. Staging at full size was always that slow. The bench stood in for the node |
| A region keeps its spare pages while an extra snapshot stages the others | About 4, though one snapshot without it took 192. I had expected far more, but few holes span a huge page. The bench stood in for a node that is short of memory |

Counting visits showed where lengths lost their time: sweeps took each vertex of a leaf 2.5 times, and each gate 4.2 times. A gate's step is now chosen once. A length and the gate at which it ends share a word, so one gather doubles 16 stretches.
The price is range. In a block with 256 to 511 gates, a way of over 84 km is untold and is searched instead, and each doubling of the gates halves that. No length on these three maps was lost so.

| Tried | Result |
|---|---|
| The list of waiting vertices made after a sweep, so that no store's address waits for a sum | No gain |
| [Half vectors](../experiments/half_vectors.patch) for the 65% of segments whose leaves have at most eight exits | About 1, which is not worth two copies of each loop |
| No prefetching in leaves; or to the second cache, and further ahead | All within 1.5. The time only moves between functions |
| Four threads, alone and beside four busy ones | 14% and 10% more CPU than one thread. So waiting threads are not what made the full size dear |

Counted, and not built:

- **Labels or lengths on a block's first use.** At 60% of a platform's load, each copy of a block has about 1.3 pickups in 15 s, and each call touches several blocks. A region with labels has more than that, so few of its blocks would be spared, and calls would do the work.
- **Labels on one replica of three.** That needs calls to prefer that replica, and so more hops.
- **Keeping free-flow speeds for decoding.** At 15 s a seal's speeds come whole, and decoding reads the map's segments for 5% of a node's staging. A copy would cost a byte a segment.
- **Reporting a snapshot as staged a second before its labels are done,** as the switch takes 1.5 s. A full node does so already, once staging has taken 2.5 s.

The profile is flat again: lengths 24, the labels' products 16, equal columns 9, settling leaves 7, and nothing else over 5. A region's first two snapshots take 200 to 500 each on this machine, most of it for pages that the host has yet to give.
**The time from a round's start until its snapshot answers was not shortened.** Of its 8.5 s, seals take 3.6 and the lease 1.5, and a snapshot of 15 s has more to customize than one of 5 s.
