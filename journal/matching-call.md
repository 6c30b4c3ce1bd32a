# The matching call: hubs in vectors, and distances by labels

## The problem

With labels, a matching call took 1.3 times less CPU than in 0.3.0, and 2.2 times less with distances. The targets were 2.5
and 4. A table of 1,000 x 1,000 was to take half the time.

All figures are for the 20 M map on a Zen 5 VM at a load average of 15 to 35, where one program's time moves by a third from
minute to minute. So variants ran in one process and took turns call by call, on 20,000 calls, which repeats to 0.5%. Compare
only figures within one row or one table.

## What memory costs there

| Measured alone | ns |
|---|---|
| A load that depends on the last, in 2 GB of huge pages | 400 |
| Each of 32 lines prefetched together, and of 512 | 33, 8 |
| A masked vector load whose masked-off lanes lie in a missing line, and one that spans no such line | 140, 27 |

The last row undid an earlier fix. Masked loads were meant to keep a column from waiting for the line after it, and on Zen they
wait all the same. A column's last vectors are now loaded from further back.

## The search for times

A call has 57 positions in 16 blocks. It read 47 leaf tables, 265 columns towards hubs and 190 from them: about 2,700 lines.
Only 27 exits lie on a fastest path. But even if the answers were known beforehand, the four floors of a hub would leave 171
columns and 163, and sixteen floors would leave 75 and 82 while adding as many lines as they save. So the layout stayed.

The fan is now compiled whole for each vector width, and bounds a vector of hubs at a time. As a multiple of the speed of the
search of the cells, in the same process:

| | 20 M | With AVX2 | 1% of segments closed | Porto |
|---|---|---|---|---|
| Before | 2.0 | | | |
| Now | 2.55 | 2.4 | 2.7 | 1.8 |

Stopping it early shows where 31.7 µs go. With warm caches it takes half as long.

| Step | µs |
|---|---|
| The matrix, and finding leaves and groups | 2.2 |
| Leaf tables | 9.3 |
| The target's climb | 2.2 |
| Drivers in the target's block | 4.4 |
| The likely hubs | 5.7 |
| The other hubs | 7.9 |

| Tried | Change in µs | Kept |
|---|---|---|
| Touching every position's pages in one tight loop, so that their look-ups overlap | -1.1 | Yes |
| The same for the hubs' columns | 0 | |
| Choosing the likely hubs without the drivers' times | -0.4 | Yes |
| Prefetching the refs of the other hubs | -0.3 | Yes |
| Prefetching the descent in the target's block | +0.6 | |
| Climbing between the loads of tables; loading columns between groups, in three ways | 0 | |
| Reading only the table rows that a position can reach, which are 76% | +0.1 | |
| Skipping the block's own matrix in the descent | -0.1 | |

## Distances

| Design | µs | Against the tree through the cells, in the same process |
|---|---|---|
| Labels name each hop, and walkers follow the leaves' tables through the blocks | 171 | 1.7 |
| The same with walkers in place, and steps without branches | 178 | 1.9 |
| And hops' lengths kept in the slots of their lines, 72% of them found | 122 | 2.05 to 2.25 |
| Loading only the table entries that a walker can reach, which takes a further round | +4 | |
| Six other orders and reaches of prefetching | 0 to +1 | |

The walkers take 380 turns and enter 116 leaves. They read the map's turns and not the leaves' forks, so they need no new
index. A banned turn can then only look like a tie. One source in 2,500 has a tie, and is searched as a trip. The last block is
still measured by the tree, which takes 21 µs, and so is the whole call if the target lies in two blocks, as 2% do.

## Snapping

One kernel now searches all of a batch's tiles, and prefetches the lines that its whole vectors span. That saves a tenth of 14 µs,
with the same results for 2 M points on this map and on Porto. The rest is flat: scalar scoring is a quarter, and junctions a fifth.

## Tables

The target is missed, and nothing was changed. In three noisy pairs of runs, 0.3.0 took 32 to 46 ms and this code 27 to 34.
Of 20.7 ms in a quieter minute, climbs take 10.6, meetings 7.3, and planning and the result 2.8.

| Design | Result |
|---|---|
| Skipping bands of the cut by their least times (`experiments/bounded_product.patch`) | It skips 73% of the sums, and saves 0 to 3% on every map and with AVX2 |
| Rows an odd number of lines apart; planning 6 or 24 ends together and not 12; joint steps from 21 ends and not 9 | No gain |
| Climbs with a column for each end, which need no gathers or transpositions | Counted only: about 17 ms, since under 64 ends leave most lanes empty |
| Labels | Counted only: about 13 ms before any product, and a node that gets only tables has no labels |

## Through HTTP

    bench/calls MAP --kestrel PROGRAM --in-flight 16 --seconds 30 --kinds matching_distances matching

0.3.0 and the new code ran at the same time, twice at 20 M. Porto and the grid had one run each, of 5 s with 5,000 drivers and
32 calls in flight. With so many in flight at 20 M, some of 0.3.0's calls with distances fail.

| µs a call | 0.3.0 | Now | Times less |
|---|---|---|---|
| Matching, whole node | 124, 128 | 83, 73 | 1.5, 1.8 |
| The answering thread alone | 123, 127 | 73, 64 | 1.7, 2.0 |
| With distances, whole node | 643, 684 | 180, 172 | 3.6, 4.0 |
| The answering thread alone | 642, 683 | 157, 151 | 4.1, 4.5 |
| Porto, without and with distances | 60, 387 | 40, 96 | 1.5, 4.0 |
| The grid, likewise | 146, 950 | 116, 313 | 1.3, 3.0 |

The whole node's figure leaves out what each uses with no calls, which was 0.23 cores in 0.3.0 and is now 0.07.

## Wrong guesses

- **That the search was bound by the lines that it reads.** Nine more lines beside each table cost 1 ns each, while 150 more
  cycles for each table cost their full time. What counts is instructions, pages and dependent rounds, of which a call has about
  fifteen. So tables stored by exit with one-byte bounds, which would save 500 lines and add a round, were not built.
- **That code written once is fast on every width.** With AVX2 the new fan first took twice as long as it does now, because g++
  passes a `memcpy` of a vector through the stack in halves. Time every kernel with AVX-512 turned off.

## Where the limit lies

Of the answering thread's time, the search is now 44%, snapping 20%, the kernel 18%, and decoding and the rest 18%. No function
has a sixth. All but the search takes about 38 µs and building labels 10, while 2.5 times less than 0.3.0 is 50.
So that target needs cheaper snapping and system calls as well as a search that costs next to nothing.
