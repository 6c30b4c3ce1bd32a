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
