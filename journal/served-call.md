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
