# The CPU of trips and routes

## The problem

Trips and routes are 140,000 of the mission's 145,200 calls a second. They were to take 2.5 times less CPU than in 0.3.0,
and 2 at the least. **They do not.** The answering thread takes about 1.9 times less, and building labels comes on top.

Unless marked, figures are for the 20 M map, plain HTTP/1.1 with protobuf, and one answering thread, on a shared Zen 5 VM at a
load average of 15 to 45. Times there move by a third within minutes, so every ratio comes from one of two methods.

- Two nodes take turns of 100 ms on one core, and each one's thread time is divided by its calls. Two copies of one program
  differed by up to 4% in 4 s, and usually by under 2%.
- One node switches between variants every 10 to 50 ms. That repeats to about 0.5%.

## Where it stands

Each cell has two runs of 4 s, at commit `8aa92e2`. On the 20 M map all regions were made to have labels.

| µs of the answering thread | 0.3.0 | New | Times less |
|---|---|---|---|
| Trips, 32 in flight | 39.6, 38.5 | 20.1, 19.9 | 1.95 |
| Routes, 32 in flight | 60.1, 58.0 | 32.7, 32.0 | 1.8 |
| The mission's mix from 300 clients, 32 in flight | 53.5, 74.5 | 29.8, 40.9 | 1.8 |
| The mix at 8,000 calls a second from 56 clients | 80.0, 82.5 | 53.4, 50.3 | 1.6 |
| Porto, trips | 20.3, 22.7 | 16.2, 18.7 | 1.2 |
| Porto, routes | 33.0, 39.3 | 25.8, 31.6 | 1.25 |
| The grid, trips | 45.5, 47.5 | 43.1, 46.3 | 1.04 |
| The grid, routes | 96.0, 89.0 | 90.7, 86.5 | 1.04 |

## A wrong answer, found on the way

A route by labels came as a finished polyline, so nothing listed the places that it crossed. Its age left them out, and a
route through a town whose feed had stopped was not degraded. The test of that rule had no labels. A kept line now holds its
squares, and the property tests compare them with the plain route's.

## What was kept

| Change | Gain |
|---|---|
| A crossing is planned once and split in place; a fork's four ways are one vector; small cells skip the picking of columns; polyline numbers have no branch | A route took 75,000 instructions on the 2 M map with AVX2, and 93,000 in a first version. With the next two rows, routes took 7% less, and trips 0 to 4% |
| Kept lines are copied with `memcpy`. `std::ranges::copy` had compiled to a loop over single bytes | About 1% of a route, by the profile |
| The first line of each array is asked for in one short run | 1 to 2% |
| A loop's connections share their output buffers | With all the above, 10% for the mix from 300 clients |
| Naps, below | 6% at 8,000 calls a second |

**Naps** [lost before](transport.md#napping-tried-and-lost), because they slowed callers that call in sequence. A loop now
naps only if most requests come on connections that had been idle for 2 ms. A caller that spreads a few calls in flight over
hundreds of connections still looks unhurried, and loses throughput. On an idle Zen 3 VM, `bench/one_machine --seconds 24`
gave these. The first run in a fresh VM always took about 2 cores more, and that was the first without naps.

| Nap | Answering threads, cores | Matching p50, ms | Its p99 in the median window, ms |
|---|---|---|---|
| None | 10.4, 10.0 | 4.1, 5.2 | 104, 125 |
| 500 µs, chosen | 9.9, 9.9 | 2.0, 2.0 | 19, 30 |
| 1 ms | 9.7 | 2.3 | 25 |

So naps save next to no CPU there. The tail is mostly the load tool's own lateness, and later runs with naps had 22 to 64 ms.

## What lost

| Design | Result |
|---|---|
| Calls take turns on 2 to 8 fibers at each prefetch (`experiments/interleaved_calls.patch`) | Routes 3 to 6% less, trips within 2%, and nothing at half load |
| The same, with all fibers' prefetches put off and issued together | No better than no fibers |
| io_uring, in an echo server with 32 connections | 8.7 to 10.1 µs a call with multishot receives, and 7.4 to 8.3 for sends alone. Epoll took 8.1 to 8.9 |
| No second `recv` after a short read (`experiments/short_reads.patch`) | Trips 2.6% less, and 1% at half load. It needs Asio's internals, and misses an end of input that comes with the last bytes |
| Each thread has its own copy of the shelf and the load meter (`experiments/thread_shards.patch`) | 10.2 cores under the profiler, against 9.9 and 10.0, in `bench/one_machine` |
| Quarters prune a trip's second round of hubs | 2% more. More hubs in the first round changed nothing |
| The target's leaf sweeps only forks whose inputs have changed | 1% more |
| Earlier prefetches of ages by place, and of the index of leaves | Under 1% |
| mimalloc | 2 to 4% less at first, and nothing that showed after the changes above |
| Link-time optimization with `-fno-plt` and tuning for Zen | Nothing that showed |

## Where the limit lies

- **The kernel takes 35 to 38% of a trip,** about 7 µs, and a bare echo costs as much. Four fifths of that is `send`, which on
  loopback also delivers the packet and wakes the caller. A trip at 2.5 times less would leave 8 µs for all else, labels included.
- **Misses of the TLB.** A dependent load from 2 GB took 320 ns, and 14 ns when independent. A prefetch hid only 140 ns of that,
  and profiles stall on the prefetch itself, so we think that the page walk holds up all that follows it. We had expected fibers
  to hide these waits.
- **Little is left to skip.** A route has 7 hops, of which 0.5 to 2 are not kept. It unpacks about 40 segments with 60 points,
  mostly at its two ends, and tries 26 hubs. The memory for lines was never full. No function has over a tenth of the time.
- **Many connections.** The same mix cost 9 µs more from 300 clients than over 32 connections, before buffers were shared.
- **Labels come late.** From 13 to 21 s after the mission's load was started, about three quarters of calls still had none.
  So the runs of 24 s above probably overstate the cluster's steady cost. We did not repeat them for longer.
