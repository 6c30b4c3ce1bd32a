# The matching call as served

## The problem

In turn with 0.8.0, a matching call over HTTP took 1.03 of its CPU, although [placing](placing-speed.md) alone had fallen to 0.62. The targets were 0.6,
0.7 with distances, and 0.35 with hints in a batch.

Unless marked, figures are for the 20 M map on a Zen 5 VM at load averages of 50 to 130. Variants were switches in one process on one core, which took
turns every 50 calls for 10,000 or 15,000 calls each. Times are means without the slowest 5%, and all variants gave the same answers.

## Where placing's gain went

It was about 11 µs of 95, and the three windows that showed no gain ranged from 86 to 141 µs. So noise could hide all of it, and new steps had taken about 3 µs. Benchmarks also flattered placing:

| Cause | Share of a call | Now |
|---|---|---|
| A node's own copy of the map was written 1 MiB at a time, so Linux cached it in small pages. Benchmarks read the original, in huge ones. 0.8.0 pays this too | 2.0 to 2.4 µs | Written 2 MiB at a time |
| The check for unknown fields, by reflection | 1.9% | A scan of the tags comes first |
| Dating an answer by its places | 1.4% | As it was |
| Closures at the ends, trails, hints and the overload's rules | Under 0.5% together | As they were |

Huge pages for files need a file system with large folios. A copy that 0.8.0 wrote keeps its small pages until they leave the cache.

## What memory costs

| Measured alone, in huge pages | |
|---|---|
| A load that depends on the last; the same in small pages | 390 ns; 580 |
| A prefetch whose page is not in the TLB, among other work; in a tight loop of such | 110 ns; 26 to 30 |
| Each further line | 5 to 6 ns, or nothing behind other work |
| Lines that arrive of 64, 128 and 256 prefetched at once, with their pages in the TLB | 62, 95, 103 |

The last row was new to us. **The processor drops a prefetch when its buffers are full, and does not wait.** So each burst of several hundred was mostly fetched again, a miss
at a time. That may be why [no order of loads](call-bookkeeping.md#what-gained-nothing) had gained anything.

## The budget

Shares are from a profile of a node under live traffic before these changes, and µs are those shares of 90. Instructions are Callgrind's, with AVX2 on the 2 M map.
Rounds of dependent misses and pages are counted from the code. The floor takes 10 instructions a nanosecond, 244 ns a round and 26 ns a page, and hides all other lines.

| Piece | Share | µs | Instructions | Rounds | Pages | Floor, µs |
|---|---|---|---|---|---|---|
| Search | 40% | 36 | 150,000 | 12 | 250 | 24 |
| Placing | 19% | 17 | 100,000 | 8 | 130 | 15 |
| Kernel; a third of it was switching threads on crowded cores | 22% | 20 | | | | 8, [a bare echo](transport.md) |
| HTTP, queue, allocation | 9% | 8 | | | | |
| Protobuf | 6% | 5 | 17,000, without the check | | | 2 |
| Sides, ages, the reply | 4% | 4 | 14,000 | 3 | 10 | 2 |

So the floors alone are over 50 µs, and the target is 57. A search has 57 positions in 16 blocks, 970 lines of tables, 230 columns towards hubs and 180 from them.
Its time is spread over instructions, pages, rounds and mispredicted branches, and halving any one gains under a fifth of it.

## What was kept

| Change | Gain by itself |
|---|---|
| Loads run 36 columns or 112 lines ahead of their use, tables load behind the target's climb, and each round of hubs is a few loops over all groups | The search went from 36.5 to 33.2 µs, 45.6 to 41.7, and 41.1 to 37.5. With AVX2, from 42.2 to 39.8, and 47.0 to 44.4 |
| Hubs' bounds count 8 s and not 16, the second round leaves out the hubs of the first, and a tall column is prefetched once | 2.5% of a call's instructions and 3% of its misses. Too little to time |
| Distances to a target in two blocks run the fan for each, and no longer go through the cells | With distances, the mean of all calls went from 190 to 183 µs, and the p99 from 688 to 433 |
| The map in huge pages | Decoding and placing went from 30.3 to 27.9 µs, in two processes whose searches took 41.8 and 41.7 |

Callgrind ignores prefetches, so `bench/counts` shows no gain: with other features of the same day, instructions rose by 0.7% and misses by 4.2%.
Giving the rounds' lists fixed places, in two ways, raised the misses further.

## In turn with 0.8.0

**All three targets are missed, and no gain shows as served.** 0.8.0 and 8f57625f, which has other new features too, ran in turn on a map that 0.8.0 had made. The drivers' lead was cut to 15 s.
No verified call differed from Dijkstra.

    bench/calls 20m.map --kestrel PROGRAM --tools NEWER_PROGRAM --seconds 15 --kinds matching matching_distances batched_matching_hints

| µs of the answering thread | 0.8.0 | 8f57625f | Ratio of medians |
|---|---|---|---|
| A VM of its own with AVX2: seconds that its cores waited for the host | 40, 0.3, 4.0 | 6.6, 47, 79 | |
| Matching | 160, 106, 123 | 124, 171, 199 | 1.39 |
| With distances | 214, 209, 260 | 246, 300, 337 | 1.41 |
| With hints, in batches | | 81, 106, 98 | 0.80 of a single call |
| Six cores of the crowded VM: matching | 131, 139, 100 | 141, 114 | 0.97 |
| With distances | 244, 266, 275 | 259, 232 | 0.92 |
| With hints, in batches | | 108, 91 | 0.76 of a single call |

On the first machine, the six matching times are in the same order as the waits for the host. So those runs neither show a slowdown nor rule one out.
A fair test needs both nodes up at once, with turns of a fraction of a second.

## What gained nothing

| Tried | Result |
|---|---|
| The descent in the target's block a level at a time, between other steps; prefetching its cuts; touching its pages | Within 1% |
| Loading the target's climb from the leaf up, two to five steps ahead | The same |
| A first round of 15, 50 or 80 s and not 30 | The same. The second round has 208 to 241 hubs with any |
| [Legs by forks](../experiments/leaf_passages.patch) again, with paced loads and one round fewer for each leaf | 45.3 to 43.9 µs in one run, and 38.3 to 42.4 in another. With AVX2, 51.5 to 46.4 |

These layouts were counted and not built. Labels already cost a busy node 10 to 30 µs a call, so what adds a tenth to them must save more than that.

| Layout | Saves | Costs |
|---|---|---|
| A byte for each table entry, and exact times only for the best exits | 400 lines, under 3 µs | A round, 8 bytes a segment, and a tenth more labelling |
| Tables by exit, with a bound for each | About 750 lines, which are now hidden | Two rounds, looser bounds for hubs, and slower trips |
| A leaf's weights and rows beside its table | 60 pages, 1.5 µs | 40 bytes a segment in every snapshot |
| Lengths beside leaves' rows and tables | Most of the legs' 45 µs | We guess 40 ns a segment, which 18,000 calls with distances in each snapshot would repay |

The sources already advance in step, and the hubs' bounds already keep the search to the cells round the call.

## Allocators

The program ran without `cli/small_blocks.cc`, with Debian's libraries preloaded and their defaults. There was one run each, with 200,000 drivers.

| | Ours on glibc | mimalloc 2.0.9 | jemalloc 5.3.0 |
|---|---|---|---|
| Share of the answering thread, single matching calls | 1.6% | 3.8% | 1.2% |
| While hints are fetched and sent in batches | 7.7% | 8.9% | 4.9% |
| Traffic node when ready, MB | 396 | 776 | 497 |
| Ingest node under load; 12 s after it, MB | 1,548; 613 | 1,763; 2,220 | 2,062; 3,263 |

jemalloc is a little faster, but neither gave memory back as soon. Ours stays.

## What makes a call wait

We traced a node's two answering threads for 45 s of mixed calls, with their page faults and switches. The cores were overloaded, so most long turns only waited for one.

- **A route that kept its line in a fresh huge page** held its thread for 9 to 15 ms while the page was cleared. Those were the seven turns with the most CPU. Staging now touches that memory.
- The switch of snapshots and the freeing of the old one were not among the long turns. A call can still be the last to hold labels that a map switch drops, and then frees them itself.
- **A node that wakes from a pause** worked through all calls in its sockets, whose deadlines began when they were read. It now asks the kernel how old the bytes are, if it has not read
  that connection for a second. Two of four nodes were stopped for 12 s under 2,200 gRPC calls a second. Waking cost one of them 302 ms of CPU before and 133 after, and a healthy one
  63 and 11 (one run each). No call to the healthy node took over 20 ms then in either, so this did not reproduce [the audit's misses](audit.md#a-zone-that-thaws).

## Wrong guesses

- That two processes in turn compare fairly. The one that had more turns was 12% faster in the same code, so what first looked like a gain of 18% was one of 5%.
- That placing mostly waits for memory. With decoding it takes 26 µs cold, and 20 when the same call is made again.

## The matching call against 0.8.0, with maps in pages

0.8.0 (33a2b686) and 8bd294ac ran in turn, three times each with no warm-up runs, on an idle machine of 32 cores (AMD EPYC, virtual). Both were built with
`scripts/build`, and each built its own map from one file that 0.8.0 generated. The script and the caller are those of 8bd294ac.
To save time, the script's window with no calls was cut from 15 s to 5 s. That adds noise mainly to the row with labels.

    kestrel map generate --segments 20000000 --seed 1 --out 20m.osm.pbf
    PROGRAM map build 20m.osm.pbf --out 20m.map
    bench/calls 20m.map --kestrel PROGRAM --tools NEWER_PROGRAM --seconds 15 --kinds matching

| | 0.8.0 | 8bd294ac | Ratio of medians |
|---|---|---|---|
| Matching, µs answering | 106.9, 109.1, 144.2 | 97.64, 105.0, 115.0 | 0.96 |
| Matching, µs with labels | 144.1, 128.8, 176.0 | 115.5, 124.8, 138.4 | 0.87 |
| Calls a second; none failed | 9,112; 8,915; 6,755 | 10,002; 9,259; 8,455 | 1.04 |
| Cores with no calls | 0.094, 0.075, 0.091 | 0.086, 0.100, 0.085 | 0.94 |
| Anonymous memory, MB | 4,531; 4,512; 4,527 | 4,601; 4,578; 4,572 | 1.01 |
| Calls verified; none differed from Dijkstra | 117, 116, 119 | 115, 113, 116 | |
| Seconds that all cores together waited for the host | 1.5, 0.2, 2.2 | 0.3, 0.6, 1.0 | |

The call shows no loss, and no gain either: 8bd294ac was cheaper in each pair of runs, but the ranges overlap by both measures.
Each side's slowest run waited longest for the host. An earlier comparison, which was swamped by such waits, gave 1.39; that did not recur.

This is the CPU time of one warm query node that serves all regions. The p99, the first use of a page and `matching_distances` were not timed.

## Fewer instructions in every piece

The whole call was run twice in a row, with a clock between its steps. The second run, which finds all its lines and pages, took 57 µs against 92.
**So three fifths of the work is not memory,** and instructions were cut wherever Callgrind showed them. `bench/counts` fell from 294,000 to 239,000 for a matching call, without the two decoders below.

### The changes

Two programs answered the same calls from their bytes to their replies' bytes, on one core of the crowded Zen 5 VM, in turns of 100 calls. Each figure is the time after
a change over the time before it. Two processes can differ by 3% for no reason that we found, so only the last row is sure.

| Change | Matching | Others |
|---|---|---|
| A tile's pieces are ranked by estimates. The exact sums for the best one run across pins, in vectors, and a tile beside is only ranked | 0.91 | A trip in a batch 0.96 |
| A target's leaf is settled in vectors at every width, by times from the segments' tails. Kernels are chosen without a call into Highway | 1.03; with AVX2 0.94 | That trip 0.96; with AVX2 0.92 |
| Hubs are bounded in bytes. The cells round the target are planned and loaded before they are needed. With AVX2, a column stays in eight registers | 0.97 | |
| Points are read directly (`api/usual_calls.cc`), lists of repeated sizes are reused, and places' ages load during the search | 0.96 | JSON 0.94, hints in a batch 0.95 |
| Pins are placed on the guess that their roads' kinds have no penalty. Plain JSON is encoded in one pass (`net/plain_json.cc`) | 0.98 | JSON 0.97; its reading now takes about 50,000 instructions, and took over 80,000 |
| A leg tries a segment's four turns in one vector | | With distances and AVX2 0.91 |
| Without labels, a batch's ends go down the cells together | | A trip in such a batch 0.95 |
| **All, against c144d78d; then with AVX2** | **0.88; 0.84** | JSON 0.84; 0.81. Distances 0.90; 0.83. In a batch, hints 0.89; 0.86, and a trip 0.90; 0.89 |

Replies were the same byte for byte in 12,000 matching calls on each of the 20 M map and Porto, and in as many with distances, and with positions, kerbs and small radii.

### Against 0.8.0

**The targets of 0.6, 0.7 and 0.35 are still missed.** On an idle Zen 3 VM with AVX2, 0.8.0 and 37db76f9 ran `bench/calls --seconds 5` at the same time, on 16 cores each.
The drivers' lead was 10 s. That commit has the first four changes. No verified call differed from Dijkstra.

| µs answering | 0.8.0 | 37db76f9 | Ratio of medians |
|---|---|---|---|
| Matching | 114, 127, 122 | 104, 83, 88 | 0.72 |
| With distances | 248, 241, 261 | 180, 219, 194 | 0.78 |

On the crowded VM, a node of d2c773cf joined a cluster of 0.8.0. One caller gave it and the old query node turns of 400 calls, on eight HTTP/1.1 connections each. In three windows of 5 s, the
median ratios were 0.77, 0.77 and 0.76. With JSON they were 0.71, 0.70 and 0.72, and with distances 0.77, 0.77 and 0.78. Hints in a batch were not timed against 0.8.0 again.

These are both nodes' profiles in such turns, scaled so that 0.8.0's call is 100 µs.

| Piece | 0.8.0 | d2c773cf | [Floor](#the-budget), as counted before |
|---|---|---|---|
| Search | 42.5 | 34.2 | 24 |
| Placing | 28.7 | 14.8 | 15, and 12 by today's instructions |
| Kernel | 15.6 | 14.3 | 8 |
| HTTP, queue, allocation | 7.9 | 6.5 | |
| Protobuf | 2.5 | 2.1 | 2 |
| Checks, sides, ages, the reply | 2.8 | 3.8 | 2 |
| All | 100 | 75.7 | 55, with HTTP as it is |

The kernel does one `send`, two `recv` and a quarter of an `epoll_wait` for a call, and a quarter of its time goes on waking the caller.

### Why memory does not hide

| Measured alone on that VM | |
|---|---|
| A page that is not in the TLB: in a tight loop; eight at a time among other work; one at a time | 36 ns; 43; 126 |
| The same loop over pages within 400 KB | 14 ns |
| A line of a known page: prefetched just ahead; not prefetched; as the next of a chain | 5 ns; 10; 180 |

A page's look-up was never hidden behind other work. Lines were, in that test, but no order of them helped the search. Its 250 pages and about 2,500 lines so cost some 20 µs, and only a layout with fewer goes lower.
[Those that we counted](#what-gained-nothing) save 1.5 to 3 µs each, and cost about as much in labelling.

| Tried | Time of a matching call |
|---|---|
| Loading each table while the next feet's pages are looked up | 1.03 |
| The same for tiles: two of their rows; all five | 1.00; 1.03 |
| Prefetching five lines of each tile, whatever its size | 1.02 |
| Prefetching only to the second cache; past it, as served | 1.05; 1.00 to 1.04 |
| Other distances for each kind of prefetch | 0.99 to 1.02 |
| Touching a batch's floors, refs and columns for all its trips at once | A trip 1.00, and a route up to 1.13 |

We had guessed that lines could load for nothing during the look-ups of pages. We had also guessed that many calls find no labels, or small pages. A busy node had 93% of its heap and nearly all of its map in
huge pages, and the search of whole regions' cells hardly shows in its profile.
