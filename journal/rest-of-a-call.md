# The rest of a call: snapping, distances and tables

Block labels cut a matching call's search to about 35 µs, which left three other costs in plain view. The junction rule
had made snapping a third dearer than in 0.3.0. Distances cost eight times as much as times. Tables had not moved.

All figures are from a Zen 5 machine with 32 threads and a load average of 40 to 110, where one program's time varied by
a factor of two. So they are the best medians of runs in turn, unless a table says otherwise. Differences under 10% mean
nothing. "Before" is 0.3.0 for searches at 20 M and on Porto, and otherwise the code just before these changes.

## Snapping

Each point used to score every piece within 12 m in scalar code. Now a kernel gives each piece the score that it would
have as a plain two-way street, which is a lower bound, and exact to the bit if it is one. The least piece is scored in
full, and if it keeps its score, and no other tile is as near, the point is settled. That holds for 99% of a matching
call's points. Each step is taken for all points before the next, and a matrix's sources and targets are now one batch,
so the two points of a travel time overlap their misses.

Old and new code ran in one process, in alternating runs of 5,100 points. None of 1.6 M points on each map was placed
differently, with and without headings, kerbs and small radii.

| µs, before and after | 20 M | 20 M, AVX2 | Porto | Grid |
|---|---|---|---|---|
| 51 points | 16.8, 11.4 | 16.8, 11.8 | 21.3, 16.7 | 17.3, 12.7 |
| Two points with headings | 1.58, 1.43 | 1.79, 1.66 | 0.96, 0.78 | 0.85, 0.59 |
| Two without | 1.89, 1.55 | 2.24, 1.78 | 1.40, 1.09 | 1.31, 1.01 |
| 51 points about 100 m off the road | 52, 33 | 55, 38 | 38, 27 | 30, 16 |

The aims were 8 µs and 1 µs. In `kestrel_bench snap`, 0.3.0's best run took 14.3 µs for 51 points and ours 13.0, and two
points took 1.14 and 1.35. The first version took 13.8 µs, spent as below. Storing the directions without a branch and
finding a lone tile directly then saved about a tenth.

| Step | 51 points | Two points |
|---|---|---|
| Headings, blocks and tiles | 2.9 | 0.33 |
| Loading and measuring pieces | 5.0 | 0.76 |
| Scoring the likeliest | 3.3 | 0.17 |
| Wider searches | 0.3 | 0.05 |
| Junctions, which 17% of points are near | 2.6 | 0.29 |

Two points wait for three misses in a row, so getting under 1 µs needs an index with fewer levels. We had planned to
mark kinds of road in the tiles, and did not: the way words have no spare bit, and a target's segment is loaded anyway to
find its copies. The jobs now keep a trip's lists in place, which we did not time apart.

## Distances in a matching call

| Search in µs | 20 M | Porto | Grid |
|---|---|---|---|
| Times alone, without labels | 70 | 22 | 80 |
| Each driver searched again as a trip, as in 0.3.0 | 519 | 288 | 634 |
| Each driver as a trip by labels, with kept lengths of block crossings (single runs) | 460 to 530 | | |
| One tree of paths, chosen | 206 | 94 | 181 |

Labels did not help, even after 50,000 calls had filled their kept lengths. A driver is only two or three blocks away, so
most of the work is in the blocks at the two ends, and that was repeated 50 times.

The tree follows every turn that uses up exactly its time, and extends the fan into the cells that it enters. We expected
to have to rebuild the four rules for ties in it. It needs none: if all fastest paths have one length, that is the length
under any rule. Otherwise the driver is searched as a trip, which happened once in 500 searches at 20 M and never on
Porto. The property tests fail if the tree ignores a tie.

Through HTTP, `bench/calls` gave 297 µs of CPU against 0.3.0's 884 in one pair of runs. That is 3.0 times less, and the
target was 4. A tree has 690 segments, enters leaves 188 times and takes 655 steps down the cells, and we estimate that it
reads twice as many cache lines as the fan. Testing a fork's four ways in one kernel, going at once through cells that
are open, and loading a leaf's weights on entering it made no difference that we could measure. The first two stayed.
The next design would take each leaf's times from its label table, which spares the steps down, and skip whole blocks by
their kept lengths.

## Tables

A table planned all 2,000 climbs first, so each step had left the cache before it ran, and no matrix was prefetched. Now
a cell's children are planned when the search gets there, and twelve climbs or fewer are planned and loaded together.
Both transpositions are in vectors.

| ms, before and after | 20 M | Porto | Grid |
|---|---|---|---|
| 1,000 x 1,000 | 34.5, 23.9 | 10.8, 7.7 | 80, 58 |
| 500 x 200 | 5.4, 4.6 | 1.9, 1.8 | 19.7, 13.3 |
| 10 x 10 | 0.24, 0.23 | 0.062, 0.054 | 0.96, 0.88 |

That is 1.4 times less, and the target was 2. Planning alone gave about two thirds of the gain. A quarter of the rest is
the (min, +) product, and no other function has a tenth. Taking steps jointly from 4 ends on, and not from 9, was no
faster, and on the grid perhaps slower. A table by labels was not built.

## One to many

It is still slower than its mirror: 120 µs against 71 at 20 M, and 65 against 24 on Porto. A leaf stores no times from
its entries, so each target costs a Bellman-Ford search, which is a third of the time. Entries have no margins either, so
a fifth goes on rows that the mirror skips. Both cures cost memory and customization in every snapshot, and were not
built. Searching a leaf once for all of a target's positions took Porto from 75 µs to 65. 0.3.0, whose points had fewer
positions, took 61 there and 108 at 20 M.
