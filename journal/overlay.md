# The overlay: what to store, and what not to read

Our own figures are from a shared 32-core AMD EPYC VM with AVX-512, which other builds kept at a load of 10 to 100. The same binary
varied by a factor of two, so they compare runs made side by side, and counts of words read are the better evidence.
Quiet figures are in [timings](timings.md). The map has 20 M segments unless named.

## The prototype

An untuned prototype, on the same kind of machine, chose the design: nested cells with dense matrices. Its pickups were
uniform, its sources within 3 km and its trips within 15 km. Each cell reads prototype / RoutingKit's CCH with turns.

| Map | Segments | Bytes a segment | Customize, s | 50 to 1, µs | 1 to 1, µs | Dijkstra 50 to 1, µs |
|---|---|---|---|---|---|---|
| Porto | 146 k | 31 / 58 | 0.008 / 0.037 | 15 / 78 | 5 / 21 | 1,564 |
| 40 generated metros | 2.3 M | 65 / 109 | 0.17 / 1.55 | 83 / 425 | 16 / 92 | 1,944 |
| 40 generated metros | 25 M | 42 / - | 1.5 / - | 102 / - | 38 / - | 1,085 |
| Unbroken 400 x 400 grid | 638 k | 239 / 349 | 0.13 / 4.4 | 426 / 4,193 | 198 / 1,702 | 752 |

In the prototype, prefetching level by level took 50-to-1 from 96 to 51 µs, and leaves of 32 junctions to 43. A guessed
bound halved the time on the grid. Searching from both ends took single trips from 44 to 26 µs.

Our generator's map is harder than the prototype's: 68 bytes a segment against 42. And 30% of our calls start in its
largest downtown, where a cut has up to 392 segments.

## Ties: a canonical path, not the shortest

A pair must have one distance in every call. We weighed three rules on paper and built the third.

| Rule | Cost |
|---|---|
| Least length, stored | A length beside every time: twice the memory and the customization, also for calls that want only times |
| Least length, found by unpacking | Must follow every tied path, and a grid at free flow has masses of them |
| A fixed choice in each cell | Follows one path. Its length can be checked only against the route itself |

The price is that distances need unpacking: about ten times the cost of times alone for a matching call or a table.

## Where the time went

The first version took 103 µs a matching call, 27 µs a trip, 67 µs a route and 71 ns a segment to customize.
Repeating a call at once, with warm caches, took 40 µs and 8 µs. A probe of the machine gave 280 to 340 ns a dependent
miss in 1 GB, and 10 to 15 ns a cache line even in runs of 16 lines. So the limit is lines read.

**A wrong guess: the bound would do it.** With the true longest time as the bound, a matching call fell only from 97 to
80 µs, and a trip from 27 to 24 (grid: 561 to 280, and 110 to 88). With a bound of zero, the call still took 50 µs.
We kept the guessed bound, but it was not the answer.

**Counting words.** For 150 matching calls we counted the matrix words in each descent, and how many of them mattered:

| Cell's segments | Cells visited | All words | Within the bound | Left by the nearest exit's margins | Needed |
|---|---|---|---|---|---|
| 2^8 to 2^10 | 68 | 10,900 | 10,800 | 2,600 | 830 |
| 2^10 to 2^12 | 38 | 21,700 | 21,100 | 4,600 | 980 |
| 2^12 to 2^14 | 17 | 33,400 | 28,100 | 5,900 | 910 |
| 2^14 to 2^16 | 8 | 46,200 | 27,000 | 7,500 | 630 |
| 2^16 to 2^18 | 6 | 54,000 | 23,700 | 6,300 | 250 |
| 2^18 to 2^20 | 3 | 56,600 | 12,900 | 2,200 | 280 |

Nearly all paths out of a cell towards one target use the same few exits. So each large cell now stores margins
between its exits, and the exit nearest to the target rules out four in five. To skip an exit it must own a row, so the
matrices were turned to lie by boundary and not by cut. That made unpacking read rows too, where it had read columns.
Side by side, the median matching call went from 120 to 77 µs, a trip from 24 to 20 and a route from 49 to 43.
Margins cost about 2 ns a segment to customize.

## Every attempt

Those marked *counted* were judged from counts on real searches, and not built.

| Attempt | Result | Kept |
|---|---|---|
| Margins for descents | Above | Yes |
| More rounds of margins (counted) | Two rounds leave 15% fewer words than one, and each costs a dependent miss | No |
| Four fixed rivals for each exit (counted) | Leave 1.2 times as many words as one round of margins | No |
| Margins in cells of 128, 512 or 2,048 words and up | 121, 109, 107 µs | From 1,024 |
| Margins for climbs (counted) | One round leaves 66% of the words. Eight rounds leave 26%, at eight dependent misses a cell. Needs a second copy of each matrix | No |
| Top-down pass that makes costs global (counted) | A trip reads 72,000 words: 51,000 below the lowest common cell, 12,000 in it and 9,000 above. Half the trips go above it and 8% gain there. So it could save a quarter at most, for a second pass in every customization | No |
| Stop a pair when no path that leaves the cell can win | Gets part of that saving for nothing | Yes |
| 16-bit costs where a cell's fit (counted) | On 2 M, under 0.1% of the words are in cells whose times all fit in 65 s. It would need weights in units of about 50 ms | No |
| Merge thin levels: leaves of up to 64 or 96 segments | On 2 M, 216 bytes a segment fell to 213 and 210. At 96 a target's leaf costs more: 21 µs a trip against 17 | 64 |
| Merge inner levels, or labels for the top cells | On paper the same or more words a call, and half as much memory again or more | No |
| Turns in groups of four | No branch in a leaf's sweep. With the larger leaves, 82 ns a segment fell to 61 | Yes |
| Sweep leaves in both directions | 6.0 relaxations a segment against 4.3 | No |
| Half-width vectors in leaves of up to 8 exits | 25.6 to 23.2 ns for the sweeps, at the price of a second kernel | No |
| Prefetch 256, 2,048, 8,192 or 32,768 bytes of each step | 23.6, 22.3, 21.6, 22.2 µs a trip | 4,096 |
| Prefetch 0, 16, 32 or 64 rows ahead in a climb | 24.5, 21.7, 21.6, 22.4 µs | 32 |
| Walk all of a route's leaves in step, without making new pieces | 47 to 43 µs | Yes |
| Tables: targets in cell order, so that updates are whole vectors | Median 75 to 57 ms for 1,000 x 1,000, under heavy load | Yes |
| Tables: one product for all climbs in a cell | Median 32 to 29 ms | Yes |
| Unrolled loops in the descent through small cells | 32 to 30 µs on Porto, within the noise | No |
| Remember 2^15, 2^18 or 2^20 part lengths | 1,610, 595, 585 ms for 1,000 x 1,000 with distances | 2^17 |

## What went wrong

- g++ deletes a call to a function that does nothing but prefetch. See `base/prefetch.h`.
- g++ compiled nested `std::min` in the sweep over a target's leaf into branches. A version that returns by value took a
  trip on Porto from 6.8 to 4.4 µs, with two smaller changes.
- A fan first traced every path whenever three other regions were near, to name the regions exactly. On the 2 M map that
  was 9% of the matching calls, at several times the cost. Now only calls with times over an hour are traced.
- We took the leaf sweeps, a third of customization, to be bound by latency. With all dependencies removed they ran only
  a sixth faster: they are bound by loads and stores.
- A tidy-up made the list of nearby regions skip large cells. The property tests caught it on a grid with tiny regions.

## What is left

- Climbs through a downtown's large cells are half of a trip, and a quarter of a matching call. Weights in coarser units
  would halve those bytes and the memory, but change what a snapshot exports.
- A fifth of a leaf's rows are its exits', which say nothing. Dropping them would save about 5 bytes a segment in each
  snapshot, but add a dependent miss for every source.
- One-to-many runs Bellman-Ford in each target's leaf and has no margins, so it takes over twice as long as many-to-one.
