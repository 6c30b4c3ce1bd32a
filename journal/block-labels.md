# Block labels

## The problem

Tuning the search of the cells had run out. Its time goes on cache misses: a trip reads about 1,400 lines. A prototype of
hub labels on mid-level cells read a tenth of that, but it was AVX-512 only, fell back whole when one driver had no path,
and took another, equally fast path in one route in 100,000.

All figures are for one thread on the generated map of 20 M segments, on a shared Zen 5 VM at a load average of 30 to 70.
Times there move by a factor of two, so each ratio is from one process that took turns, in 20 slices, with and without
labels. [Timings](timings.md) has whole calls on a quiet machine.

## One rule for ties

| Option | |
|---|---|
| Make the labels break ties as the cells do | The rule looks at every level of the tree, which is just what labels skip |
| Make weights unique | It changes the exported weights, and needs more bits |
| **Notice a tie, and leave the call to the cells** | Chosen. Within a block both unpack the same crossing by the same code. Between blocks the labels count the hubs, exits and entries that attain the time |

0.6% of the routes that met at a hub had such a tie. A map at free flow with equal blocks has many more, but its labels are
too large to be built anyway.

## What was tried, in order

| Step | Matching | Trip | Route with its line |
|---|---|---|---|
| Labels, with one floor for each hub | 1.8 | 3.0 | 1.7 |
| Blocks of 1,024 segments: 103 bytes a segment, not 75 | 1.9 | 3.4 | 1.8 |
| Blocks of 4,096, but at most 32 exits: 99 bytes | 2.2 | 3.2 | 1.8 |
| Four floors for each hub, and labels between regions: 78 bytes | 1.6 to 1.8 | 3.2 | 1.9 to 2.0 |
| The same with blocks of 4,096: 59 bytes | 1.3 | 2.4 | 1.7 |
| Masked loads, so that no line past a column is read | 1.6 | 2.9 to 3.0 | 1.9 |
| A guessed bound for a driver that the first hubs do not reach | 1.9 to 2.1 | 2.8 to 3.1 | 1.8 |

Each cell is the time without labels over the time with. On Porto, which fits in the cache, the ratios were 1.6, 1.6 and
1.2 at the fourth step. Blocks stayed at 2,048 segments, since the faster shapes cost a third more memory.

- Labels take 78 bytes a segment for each snapshot, and 40 to 60 ns a segment to build, where customizing took 50 to 80.
  The prototype's 25 ns was not reached. Half the time is the (min, +) products.
- A route has 6.5 hops. With 100,000 routes under one snapshot, 75% of the hops' lines were already kept.
- 8% of trips have both ends in one block, and go to the cells. 0.3% of matching calls had a driver that did.

## Wrong guesses

- **That the bounds were too loose.** A matching call tried 523 columns, so each hub got four floors. That left 455.
  Printing each group showed the cause: in about half the calls one driver had no time after the first round, and its group
  then tried all 900 hubs. Most groups try under 20.
- **That a guessed bound needs only a smaller slack.** The group's offsets for its quarters were still those of the unreached
  driver, so hubs that another driver needed were left out, and times came out too long. The property test caught it.
- **That a column's prefetch covers its loads.** A vector load reads 64 bytes for 48, so it waited for one more line.
  Mending that gave nothing measurable.

## Where the limit lies

The profile is flat, and every part waits for memory. In a matching call, the 57 positions' leaf tables alone are about
1,200 cache lines, because blocks downtown have 60 exits and not the 24 of the mean block. A route spends more on unpacking
its two ends and its unkept hops, and on their geometry, than on finding its hub.

Labels are made again for every snapshot, since one jam anywhere changes some hub's times for nearly every block. So they
repay a node from about 12,000 calls a second on this map, and they double its memory. Two designs were counted and not built:

- **One copy of the labels,** built region by region after each switch. It needs 260 bytes a segment and not 340, but a
  node would answer at half speed for a part of every 5 s, which shows in the p99.
- **Skipping dominated rows in the products,** by bounds for each 16 hubs. The bounds cost 40% of the products that they
  would thin out.
