# Lengths in blocks

## The problem

A matching call with distances took 176 µs as served, and one without 67. The search walked every driver's path turn by turn: 380 turns in 116 leaves, and a tree
of paths in the pickup's block. It read 2.6 times the cache lines of a plain call. The targets were 0.5 of 773cd518's time with distances, and 0.75 without.

Figures are for one thread of a Xeon VM with AVX-512, at load averages of 70 to 130, on the 20 M map unless marked. Everything there takes about 1.3 times as long as
on the EPYC of earlier files, so compare only within a table. In-process figures are from `kestrel_bench overlay`. *Matching* has the old load's 50 drivers within 3 km.
*Nearest* has the 50 nearest of a fleet with one free driver for 30 segments, with the platform's hot spot and venues.

## Options

| Design | Result |
|---|---|
| One backward search from the pickup | Not built again. The prototype took 1.5 times a plain search to reach its 50 fastest, and the 50 nearest lie further off in time. Blocks' lengths now cost about the same, at any density |
| Lengths in the hubs' columns | Counted only. Columns are made anew for every snapshot, and would double |
| Lengths for every cell of a block | Counted only. It is a second customization, and a driver would still climb five cells, each a round of misses |
| Remembering a path by its segments, and checking its time under the next snapshot | That shows it to be fastest, but not that no other is. A pair could then have two distances |
| Remembering lengths as calls find them | Hops did so, and 72% were found. A block lives for some 30 s, in which the mission's calls touch nearly all its leaves. So it would do the same work, in calls, and keep the walkers |
| **Lengths from each segment to its leaf's exits, and from those to the block's** | Chosen. They depend only on the block's own weights, so snapshots share them |

The rule for ties is untouched. A stored length is marked as untold if two steps use up exactly its time, and that driver is searched as a trip.
In the pickup's block a path goes from leaf to leaf by the times that the search has found anyway, and takes every step that is in time. It gets a length if all agree.

## What each step gained

Median µs of the search. The first two rows are separate runs; the last two ran side by side.

| | Matching | With distances | Nearest | With distances |
|---|---|---|---|---|
| Before | 38.6 | 139.9 | 29.9 | 72.7 |
| Lengths in blocks | 36.2 | 71.7 | 29.4 | 45.6 |
| The same, again | 35.3 | 71.9 | 28.9 | 44.2 |
| And the pickup's block descended, and paths measured, in code for each vector width | 33.3 | 62.0 | 25.0 | 38.6 |

Then before and after ran side by side, with up to three seeds. No sampled time differed from Dijkstra's.

| | Matching | With distances | Nearest | With distances |
|---|---|---|---|---|
| 20 M, before | 37.9, 37.1, 40.0 | 132.1, 144.1, 148.6 | 28.6, 30.0, 32.9 | 73.6, 75.7, 80.6 |
| 20 M, after | 35.8, 38.1, 39.1 | 67.6, 69.5, 76.8 | 25.9, 27.1, 28.8 | 43.0, 43.3, 45.3 |
| 20 M, AVX2, before | 40.4 | 143.7 | 32.3 | 80.0 |
| 20 M, AVX2, after | 41.2 | 74.1 | 28.7 | 50.0 |
| Porto, before | 22.8, 22.1, 22.5 | 84.1, 77.9, 82.7 | 23.2, 23.4, 22.5 | 66.0, 66.1, 64.7 |
| Porto, after | 20.0, 19.7, 21.1 | 40.5, 37.9, 39.5 | 18.9, 17.0, 19.0 | 32.9, 32.2, 31.7 |
| Porto, AVX2, before | 24.2, 23.8, 23.2 | 89.0, 84.9, 81.4 | 23.6, 23.9, 24.0 | 65.9, 68.6, 66.9 |
| Porto, AVX2, after | 20.9, 20.9, 19.1 | 39.7, 40.8, 39.5 | 19.9, 19.9, 18.9 | 34.5, 33.9, 32.9 |

Lengths also serve other shapes, by one fan to each target. These are mean µs without the slowest 2%, from variants that took turns in one process.

| | 20 M, before | After | Porto, before | After |
|---|---|---|---|---|
| A trip with its distance | 27.6 | 17.3 | 17.5 | 9.6 |
| A trip without; those within one block now take a fan | 6.35 | 6.17 | 4.10 | 3.93 |
| 1 x 50 with distances | 855 | 505 | 683 | 363 |
| Within 8 km, with distances: 10 x 10 | 1,900 | 372 | 562 | 209 |
| 50 x 3 | 2,634 | 297 | 851 | 155 |
| 60 x 20 | 6,346 | 2,312 | 1,904 | 1,011 |
| All over a metro: 10 x 10 | 5,455 | 3,519 | 814 | 248 |
| 30 x 30 | 15,465 | **25,822** | 2,268 | 1,341 |
| 200 x 16 | 36,462 | **95,722** | 5,006 | 2,973 |
| 16 x 200 | 33,225 | **93,564** | 5,014 | **6,217** |

Because of the bold ones, fans are used up to 5 pairs for each end, and up to 16 only within 20 km. So the last three rows are tables again at 20 M. At 100 x 100 within 8 km the two are level.

## As served

**Both targets are missed.** The whole cluster and its caller shared three crowded cores. 773cd518 and the code of this file, which had other changes of the same day, ran in turn.
The script's warm-up was raised to 40 s, and its lead and its window with no calls were cut to 5 s.

    bench/calls 20m.map --kestrel PROGRAM --tools NEWER_PROGRAM --seconds 15 --kinds matching_distances matching

| µs a call | 773cd518 | Now | Ratio of medians |
|---|---|---|---|
| With distances, the answering thread | 197, 232, 226 | 136, 159, 166 | 0.70 |
| The same with all staging | 280, 383, 344 | 193, 230, 242 | 0.67 |
| Plain, the answering thread | 94, 107, 96 | 95, 108, 106 | 1.10, and 1.01 in two of the three pairs |
| What distances add to that | 102, 125, 130 | 42, 51, 60 | 0.40 |
| Anonymous memory, MB | 4,631; 4,756; 4,775 | 7,077; 7,091; 7,129 | 1.49 |

A plain call alone took 0.43 to 0.48 of the old call with distances there, so 0.5 would need lengths for next to nothing, or a cheaper plain call. About half of that is not the search.
Memory grew by more than one snapshot's lengths, which are 1,000 MB. Two snapshots share few blocks in this run, we think, but did not check.
Over 95% of the node's anonymous memory and nearly all of its map were in huge pages, so no gain lies there.

A first run with the script's own warm-up of 12 s took 193 µs with distances. Most likely many regions had no lengths yet. In it, none of 113 calls differed from Dijkstra,
nor any of 237 on Porto, of which half had closures. The platform's load was timed only in process.

## What it costs

Lengths take 50 bytes a segment beside the labels' 48. Making them takes 105 ns a segment there, where labels take 72, but only for blocks that have changed.
If each block changes every 30 s, that is 0.07 cores for a copy of the 20 M map. So about 1,000 calls a second repay it on the old load, and 2,200 on the platform's.
A region therefore gets lengths only while its measured calls repay them, and only if they fit beside its labels.

A labelled region of 600,000 segments has no lengths if it has under about 150 measured matching calls a snapshot, or no memory to spare. When lengths come or go, a region is without labels for as long as making them takes.

| Making them | Time, as a multiple of settling the leaves' times |
|---|---|
| [A list of the steps that are in time](../experiments/lengths_by_steps.patch), swept until all lengths are known | 5.7 |
| A vertex at a time, with ties counted in the sums' high bits | 3.8 |

The two figures are from the 20 M and the 2 M map, and at 20 M the whole fell only from about 116 ns to 105. The first design stalled on loads that followed masked stores.
In the second, sweeps in leaves take 30%, sweeps over gates 32%, and reading and packing the rest.

## Regions without lengths

At first the walkers were deleted, and such a region measured by the tree of paths through the cells. That was slower than 773cd518, for callers who seldom ask for distances and on nodes that are full.
The first calls lost nothing, as they have no labels in either program.

| Option | Verdict |
|---|---|
| Lengths for every labelled region that is ever measured | It doubles the labels' memory for a call a second, and does nothing for a full node |
| **The walkers, behind the same trails** | Chosen. `FanMeter` follows the hubs for both, and only the parts within blocks are read or walked. It costs about 500 lines |

| Served | 773cd518 | By the tree | By walkers |
|---|---|---|---|
| Porto with room for labels alone: µs of CPU a call with distances, in batches of 10, in turn | 151, 135, 146 | 175, 183, 192 | 126, 127, 137 |
| 2 M, 15 measured calls a second beside 1,500 plain ones: µs that distances add to the median latency, in three windows of 20 s | 221, 217, 229 | 426, 352, 573 | |
| The same, in a second run | 246, 160, 123 | | 197, 106, 184 |

**Labels now come before lengths.** The busiest region used to take both before the next had any, so a full node could label only half as many regions as 773cd518.

**The budget holds.** It counts two snapshots' lengths, which is 2.0 GB of the 2.4 that they added at 20 M. The rest, which may be a third snapshot's, comes out of the 150 bytes a segment that are kept for the map's pages.
A node of the 2 M map had 30,000 drivers, measured calls all over the map, and closures that came and went. With `--max-segments` for 920 MB its anonymous memory peaked at 635 MB, and with 1,120 at 744.

Batches compared matching calls, tables, trips, routes and `via` under 40 changing snapshots with closures, on Porto and on a grid, each with ample and with little memory. None of 700,000 pairs differed in time or distance.

## The limit

One core reads 6.4 to 7.3 ns a line there in runs of 20 lines, and 7 to 12 in single lines, however they are prefetched.

| | Lines | Memory alone, µs | Search now |
|---|---|---|---|
| Matching | About 2,700 | 18 | 33 to 39 |
| Lengths on top: 230 for the drivers, 600 for hops, 350 in the last block | About 1,200, counted from the code | 8, and 3 for 15 rounds of misses | 29 to 38 |

Under Callgrind a call with distances went from 9,668 misses and 556,000 instructions to 3,941 and 380,000 with the first step. A plain call has 2,200 and 243,000.
What is left is flat. Finding each driver's exits and hubs again takes 10 µs, the hops 11, and the last block 11. The plain search misses its target by itself, after these attempts:

| Tried | Time of the search |
|---|---|
| The pickup's block descended with no sorting and no calls of kernels; kept | 0.94 to 1.03 at 20 M, and 0.87 to 0.91 for the nearest |
| Prefetching to the second cache only: the tables; all ranges; everything | 0.99, 0.97, 0.99. [It cost 5% on Zen](served-call.md#why-memory-does-not-hide), so it was dropped |
| Sorting a batch by place | Not built. Its prototype gave 0.95 to 0.98 within a batch of 100 |
| Keeping a driver's times to its block's exits | Counted only. The tables take a fifth of the search, and a replica sees a fix 1.6 times, so at most 0.93. Hints already keep the placing, which was most of that prototype's gain |

Routes were not changed. Their ends must be unpacked for the line in any case.

## Wrong guesses

- That lengths would take 30 ns a segment to make. Leaves are small, so most lanes are empty, and each vertex is visited more than once.
- That gathers would find a way's hub faster than a plain loop. The two were level, at 80.95 and 80.85 µs, as both wait for the second cache.
- That a trip within a block could be handed to the search for thin matrices. That names all regions nearby, and a trip must name only its own. The property tests caught it.
- That small tables with distances were a minor case. They gained more than the matching call did.
