# Lengths of a table, cell by cell

## The problem

The search for a table of 1,000 x 1,000 took 11 times as long with distances as without on Porto, and 27 times on the 20 M map. Each pair's path was unpacked
alone, with a lossy memory of 131,072 parts. Such a table at 20 M has 1.0 M different parts, so the memory thrashed, and each step down waited for its own cache misses.

## Options

| Design | 1,000 x 1,000 with distances at 20 M, ms |
|---|---|
| Each path alone, as in 0.8.0 | 1,039 |
| All paths from the top down, one cell at a time, with equal parts merged in each | 516 |
| **And each child's matrices, forks and segments prefetched** | 317 |
| Lengths stored beside the times | Not built. It doubles every snapshot's memory and customization, for all callers |

These are medians of single runs of `kestrel_bench overlay --block-segments 0`, on 32 cores at a load average of 65 to 95, where times alone took 36 to 39 ms.
On Porto old and new ran in turn, with three seeds:

| Median, ms | 0.8.0's search | Now |
|---|---|---|
| 10 x 10 with distances | 0.88, 1.10, 0.93 | 0.44, 0.43, 0.40 |
| 500 x 200 with distances | 35, 31, 31 | 17, 15, 13 |
| 1,000 x 1,000 with distances | 163, 152, 146 | 91, 96, 65 |
| The same without, whose code is the same | 21, 12, 13 | 14, 13, 8 |

## The limit

The aim was twice the time of a table without distances, and the search misses it: it takes 7 to 9 times. Finding each pair's cut segment repeats the product and
scans a cut for each pair, which alone is about two such tables. The million parts take at least 20 ns each with warm caches, which is one more.
So about four times is the floor for any design that unpacks paths.

## A wrong guess

Parts were merged by their two vertices alone. But a region's root and its stand-in in the top overlay are unpacked together, and number their vertices differently.
The property tests caught the wrong lengths.
