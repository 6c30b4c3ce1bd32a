# A search from leaf to leaf, and what a platform's call costs

## The problem

[At full size](where-the-time-goes.md), `via` doubled the matching call and `Place` took 21 µs a fix for 4 on one machine. No benchmark had the call that a platform sends:
the 50 nearest drivers with hints and distances, nine of them with a drop-off. `kestrel_bench platform` now makes those calls from the load tool's own fleet, and times them from a request's bytes to its reply's.
Such a call took 245 µs, and 67 with no `via`. So a `via` cost 20 µs, or fifteen drivers. A drop-off can be passed in about four ways, as many lie at a junction, and each way had a fan of its own with lengths.

Figures are µs on the 20 M map with AVX-512, on a Xeon VM at load averages of 70 to 180. Times there move by a fifth between runs. So variants took turns call by call in one process, unless a table says otherwise.
The replies' digests were the same in every variant.

## The design

The blocks' lengths already had the times from each leaf's entries to its exits. They are now stored by exit, with the exit that each entry is, in about the same memory.
So a search can go backwards from gate to gate, and each step lowers all of a leaf's entries with one vector. It has no heap: a wave passes all gates below a limit that rises by 16 s.

- **A leg is one search.** Every way to pass the drop-off is a target, whose head start is its time onwards from the call's own search. A tag in the length's high bits tells which has won, and settles ties as a route does.
- The driver's own row is no longer searched.
- It also serves a whole call with distances whose drivers lie in up to three blocks, and trips with distances of up to 1.2 km.
- Within the pickup's block it replaces the walk that descended the cells to each leaf on a path, so lengths within leaves are followed by one piece of code.
- It gives up at a region's border and after 1,200 gates. The labels then answer, and where a drop-off has over two ways, only the best is measured.

## Results

The program before and after the search ran side by side on two cores, for four turns.

| | Before | After |
|---|---|---|
| With `via` | 260, 251, 238, 236 | 153, 153, 148, 141 |
| With no `via` | 69, 64, 66, 62 | 70, 68, 66, 65 |
| Nor distances | 52, 51, 48, 50 | 52, 54, 51, 50 |

That run gave up after 630 gates. In later runs a `via` cost 7 µs, which is six drivers in process. **The target of two is missed.** Calls with no `via` gained nothing that this run could show.
With drivers within 3 km and AVX2, a call with distances takes 9% more instructions than before, as the search of the last block covers more than the paths did.
Its search took 52.6 µs for 54.3 at 20 M, and 52.5, 52.1 and 49.5 for 45.9, 44.2 and 51.3 at 2 M, side by side. So **it may have lost up to a tenth.** Trips and small tables with distances stayed within the noise.
With AVX2 a platform's call went from 950,000 instructions to 621,000, and making labels takes 1.2% more.

Then both programs served `load --platform --placing hints` on the 2 M map at once, on three crowded cores, with 400 matching calls a second and the fleet's `Place`.

| As served, in three windows of 20 s | Before | After |
|---|---|---|
| µs of the serving thread for each matching call, its waking and some of `Place` included | 491, 353, 418 | 373, 272, 323 |
| The matching call's median; p99, ms | 0.76; 53 | 0.57; 19 |

At 1,000 calls a second those cores were too few: 15% of the calls were refused before, and 3.5% after. None of 1,066 calls of that run differed from Dijkstra in a time or a distance, with 9,536 rows by a `via`.

| Each change by itself | Without | With | |
|---|---|---|---|
| A fixed number of prefetches for a leaf | 126.7, 130.6 | 124.2, 127.3 | Kept |
| Only the best way is measured, with every leg left to the labels | 214, 209, 211 | 202, 202, 201 | Kept |
| The same in regions with no lengths | 271, 311, 259 | 235, 270, 226 | Kept |
| [A thread keeps its legs](../experiments/kept_legs.patch), with bounds for the ways that lost | 139.6, 130.3, 131.1 | 133.3, 125.5, 127.5 | Dropped. It gains 3% to 4%, at hot spots only, and makes exact answers rest on a hash |
| [The legs take turns](../experiments/legs_in_turn.patch), five at a time, so that their misses overlap | 118, 123, 122, 131, 130, 115 | 120, 121, 121, 131, 127, 115 | Dropped |
| New leaves are listed with no branch | 126.7, 130.6 | 127.0, 130.2 | Dropped |
| A gate waits a wave for its leaf to load; no `via` | 64.5, and 57.9 on Porto | 74.2, 63.3 | Dropped |
| Waves of 10, 24 and 32 s for 16; all drivers by this search | 133 | 137, 139, 155 | 12 and 22 s were level with 16 for legs |

## One search for all 50 drivers

| Drivers' blocks up to which it is used | Never | 2 | 3 | Always |
|---|---|---|---|---|
| With `via` | 131.0 | 126.1 | 124.3 | 128.8 |
| Distances | 62.3 | 59.2 | 56.8 | 64.5 |
| Times only | 45.1 | 44.4 | 43.7 | 57.7 |
| Porto, with distances | 48.6 | 46.9 | 47.7 | 57.9 |
| Porto, times only | 33.9 | 35.9 | 36.5 | 51.1 |

The slowest driver sets the radius. A usual call's search opens 245 leaves of eight gates each, and passes 1,300 gates. That is three times the area in which its drivers stand.
So it is used up to three blocks, and only with distances. Then its lengths cost 7 µs, where those by hubs cost 17.

## The limit

| For one leg | Count | µs |
|---|---|---|
| Lines: 26 leaves of six, and 50 for the ends | 200, at 7 ns | 1.4 |
| Instructions with AVX2, of which two thirds search, and the rest place the drop-off and give its ways rows in the main search | Nearly 30,000, at 3 a cycle and 2.5 GHz | 4 |

So a leg is bound by its instructions and by over 100 mispredicted branches, not by memory. Two drivers' worth would be 8,000 instructions, and the drop-off's own leaf takes half of that to sweep.
The whole call reads about 3,000 lines, or 21 µs, and has 605,000 instructions, or 80 µs. Fewer ways to pass a junction would cut its share of both, but would change a route's rule too.

## `Place` on a map in parts

The guess was misses of the cache and the TLB, which grow with the map. But cold fixes from all over the 20 M map took 4.5 µs, as before. What differs at full size is that a node has only part of the map.
It then checked each of a memory's places against the pages and the road's geometry, twice, and first of all before any prefetch. A segment in a region that is loaded now needs no check.
The node also read the whole memory once more, only for its place.

| µs a fix with `--in-parts` | Three turns |
|---|---|
| Before | 6.16, 5.76, 5.68 |
| Only the memory's place is read | 6.07, 5.63, 5.56 |
| And no check in loaded regions | 4.40, 4.09, 4.04 |
| And each road's last point is prefetched too; dropped | 4.41, 4.10, 4.10 |

That is 1.6 of the 17 µs that were missing. The rest was not reproduced. In that run the map's pages were pushed out and came back 4 KiB at a time, and the cores were shared with a tunnel.
The limit is still about 1.2 µs. The filter has a fifth of the time, cutting pieces a seventh, and allocations a tenth.

## The attempts at each target

All five rows are missed. This lists what was built and measured for each. The limits are in the files that are linked.

| Row | Attempts |
|---|---|
| Plain | [The pickup's block descended with no sorting, and prefetching to the second cache](block-lengths.md#the-limit); [kept placings](kept-placings.md); the search above; kept exits and sorted calls, below |
| Distances | [Lengths in blocks, and measuring in code for each vector width](block-lengths.md); [passages in leaves](call-bookkeeping.md); the search above; kept exits |
| Hints | [The seal and the short form](sealed-hints.md#hints); the search above; kept exits; sorted calls |
| Trails | [Cheaper pieces, four rules for fewer fixes or hypotheses, and no heap](sealed-hints.md#trails). None in this file |
| With `Place` and distances | [The memory's text, loading ahead, and no kept graph](sealed-hints.md#place); the checks above; all those for hints and distances |

| [Kept exits](../experiments/kept_exits.patch), three seeds | Without | With |
|---|---|---|
| Plain | 47.8, 48.9, 47.3 | 56.3, 55.9, 55.0 |
| Hints | 42.5, 43.5, 42.4 | 48.9, 49.0, 48.2 |
| Hints and distances | 57.0, 63.3, 64.4 | 61.1, 67.4, 69.4 |

A thread kept 16,384 drivers' times to their blocks' exits. We think that the drivers who come again are those of hot spots, whose tables are in the cache anyway, and all others pay for a store of six lines.

| Calls sorted by pickup, with `--sorted`; separate runs, three seeds | Not sorted | Within 100 | Within a round of 8,000 |
|---|---|---|---|
| With `via` | 105, 112, 119 | 108, 104, 116 | 111, 95, 109 |
| Hints | 37, 34, 41 | 42, 38, 41 | 40, 39, 34 |

Any gain lies within the noise, so neither nodes nor clients sort.

## `verify`

It now measures every fastest path of a pair, and a matrix's distance must lie between the shortest and the longest. One way to pass a drop-off often cannot be reached, and its search then covered the whole map, which took 150 s at full size.
After 50,000 steps it now looks from the other end, and gives up if that runs dry.

## Wrong guesses

- That a leaf has 45 segments and 12 gates, and a call's search 100 leaves. On that count the search would have taken 14 µs for all drivers.
- That ties between the ways to pass a drop-off are rare. At a junction they are the rule, and three legs in ten fell back to the labels until the tag settled them.
- That the legs wait for memory, as half of their samples lie on loads and prefetches. Taking turns gained nothing.
- That kept exits would gain a fifth, as in the prototype. Most of that was the placing, which hints now keep.
