# Releases timed in turn

## The question

Labels and cheaper snapshots were meant to halve the CPU of a call and of the whole cluster. Did they? **No.** Against 0.3.0,
calls take 1.3 to 1.8 times less CPU (2.9 with distances), and the cluster takes 0.75 of the cores.

Old and new ran alternately, three times each, on a VM with 32 threads of a Zen 3 EPYC (AVX2), with the commands in
[Measurements](../docs/measurements.md). Every run is listed, in order. The newer scripts and load tool drove both sides. Each
side built its own maps and verified its own answers in `bench/calls`. In `bench/one_machine` the newer `verify` checks both, and
disagrees with half of 0.3.0's answers, since the versions place points differently.

## The verdict on each target, for `02d21eb`

| Against 0.3.0, medians | Target | Measured | Met |
|---|---|---|---|
| CPU of a matching call | 2.5 times less; 2 at the least | 1.7; the answering thread alone 2.0 | No |
| With distances | 4 times less | 2.9; 3.4 | No |
| A trip | 2.5; 2 at the least | 1.3; 1.6 | No |
| A route | 2.5; 2 at the least | 1.8; 2.1 | No |
| Staging under the mission's probes | No more | 1.18 cores for three copies, against 1.03 | No |
| The whole cluster | Half; 0.6 at the most | 0.75 | No |
| A query node's memory | 260 bytes a segment | 265, against 190 | No |
| On a node that cannot spare it | No more | 241 in one run, with the least memory that holds a copy | No |
| 1,000 x 1,000 | 2 times less | 1.2 | No |
| Nothing slower on Porto and the grid | | Porto is faster through HTTP. The grid's matching call is 12% slower and its route 2%, within 0.3.0's range. The search for 1,000 x 1,000 on Porto and for a route on the grid is slower, by 27% and 18% | No |
| Error, and time to show a jam | No worse | Not measured here; see [the judge](traffic-judge.md) | |
| No sampled answer differs | | None did, nor any of 344 calls with over 300 segments closed at their points | Yes |
| Matching p99 on one machine, worst window | 3 ms | 453 ms at best, with failed calls | No |

**The host was busy, so read these ratios with care.** One side's runs differ by up to 60%. 0.3.0 read up to 38% dearer than
it did beside `547f81f` (below), while the new side's matching calls, trips and routes read about the same as `547f81f` or dearer.
The two commits were not timed in turn, so only the gains in distances and memory are clear.

The limits and the designs tried are in [block labels](block-labels.md), [the matching call](matching-call.md),
[trips and routes](trips-and-routes.md), [cheap snapshots](cheap-snapshots.md) and [shared snapshots](shared-snapshots.md).

## 0.3.0 (`129229f`) against `02d21eb`

Four clusters ran at once on 8 threads each: two at 20 M, Porto with 50,000 drivers, and the grid with 16 calls in flight.
The small maps had 10 s for each kind. The searches ran as each cluster ended.

| µs a call through HTTP | 0.3.0, whole node | New, whole node | 0.3.0, answering | New, answering |
|---|---|---|---|---|
| 20 M, matching | 143, 176, 191 | 105, 133, 101 | 142, 172, 190 | 88, 107, 84 |
| With distances | 874, 739, 1,078 | 271, 301, 322 | 848, 759, 1,053 | 220, 249, 257 |
| Trip | 46.8, 42.0, 59.3 | 33.0, 35.0, 38.1 | 45.6, 43.2, 58.5 | 26.5, 28.9, 30.8 |
| Route | 83.3, 99.6, 111 | 51.3, 79.8, 55.4 | 82.6, 99.7, 110 | 42.8, 70.8, 46.4 |
| Porto, matching | 63.9, 84.0, 97.5 | 52.5, 74.9, 69.2 | | |
| With distances | 444, 540, 589 | 102, 146, 113 | | |
| Trip | 21.2, 24.9, 30.7 | 21.4, 22.8, 25.4 | | |
| Route | 46.5, 38.2, 49.0 | 36.9, 35.3, 40.5 | | |
| Grid, matching | 164, 195, 265 | 174, 246, 217 | | |
| With distances | 911, 1,198, 1,303 | 340, 452, 338 | | |
| Trip | 60.1, 82.3, 96.0 | 77.9, 78.7, 91.4 | | |
| Route | 115, 89.4, 120 | 117, 103, 125 | | |

| The search alone | Porto, 0.3.0 | New | Grid, 0.3.0 | New | 20 M, 0.3.0 | New |
|---|---|---|---|---|---|---|
| 50 x 1, µs | 27.3, 24.6, 24.3 | 20.9, 17.6, 17.2 | 151, 130, 136 | 155, 134, 146 | 94.0, 89.3, 88.3 | 41.9, 45.9, 48.9 |
| With distances | 344, 338, 348 | 66, 76, 67 | 1,184, 779, 1,011 | 354, 288, 321 | 681, 689, 959 | 181, 164, 208 |
| Trip | 5.0, 5.0, 5.0 | 4.4, 3.6, 3.8 | 55.8, 39.7, 46.0 | 51.1, 40.6, 42.8 | 25.3, 21.1, 28.3 | 6.3, 6.4, 7.5 |
| Route | 11.5, 11.2, 11.1 | 12.2, 9.8, 10.4 | 59.4, 67.0, 62.1 | 73.1, 62.0, 75.1 | 42.7, 49.1, 55.9 | 25.1, 25.2, 29.3 |
| 1,000 x 1,000, ms | 10.2, 10.0, 9.8 | 14.7, 12.7, 10.3 | 115, 119, 108 | 122, 113, 134 | 38.0, 40.5, 54.3 | 32.7, 34.0, 38.4 |

In the mission load, a p99 is "failed" when over 1% of a window's calls failed. The last column is one run of 50 s with
`--max-segments 20500000`, on another VM of the same kind.

| | 0.3.0 | New | New, short of memory |
|---|---|---|---|
| Cores that the host took | 1.5, 3.8, 1.1 | 8.7, 0.8, 2.8 | 0.6 |
| Cluster, cores | 19.7, 19.0, 19.9 | 13.9, 14.8, 15.0 | 15.6 |
| Query | 15.2, 14.6, 15.5 | 9.4, 10.4, 10.6 | 11.1 |
| Of which staging | 1.03, 1.06, 1.01 | 1.20, 1.11, 1.18 | 1.00 |
| Traffic | 2.26, 2.38, 2.26 | 2.27, 2.10, 2.13 | 2.09 |
| Ingest | 2.08, 1.99, 2.06, and 0.1 for etcd | 2.15, 2.28, 2.29 | 2.39 |
| Largest query node, MiB | 3,678, 3,652, 3,658 | 5,108, 5,124, 5,098 | 4,656 |
| Matching p50, ms | 35, 149, 33 | 864, 2.9, 7.7 | 3.5 |
| Matching p99 in the worst window, ms | 415, failed, 998 | failed, 453, 1,015 | 103 |
| The load tool's own lateness, likewise | 399, 1,007, 973 | 1,040, 449, 1,007 | 99 |
| The bare round trip, likewise | 5.3, 12.8, 9.0 | 21.7, 5.2, 7.9 | 4.2 |
| Failed calls | 301,849, 1,634,983, 698,954 | 1,447,014, 3,402, 12,687 | 0 |
| Failed matching calls | 3, 2,365, 94 | 51,007, 0, 474 | 0 |

The tail is nearly all the load tool's lateness, so these runs cannot show what the cluster's own is.

A rehearsal of one pair against `5c17c69`, with 10 s for each kind, was worse. At 20 M the whole node went from 149 to 134 µs for
matching, 830 to 300 with distances, 41 to 34 for a trip and 70 to 88 for a route. Staging took 0.55 cores during each first kind.

## The baseline (`0e171fd`) against `02d21eb`

Three clusters at 20 M ran at once, with one kind each, for 10 s and with 32 calls in flight. This VM's host was quiet. The new side
answered 10,278 to 10,696 matching calls, 39,767 to 41,803 trips and 19,260 to 22,762 routes a second.

| µs a call | Baseline, whole node | New | Times less | Baseline, answering | New | Times less |
|---|---|---|---|---|---|---|
| Matching | 203, 279, 279 | 113, 118, 111 | 2.5 | 194, 251, 250 | 94, 97, 93 | 2.7 |
| Trip | 55.2, 68.9, 80.7 | 30.3, 31.2, 28.9 | 2.3 | 54.9, 64.6, 70.9 | 25.1, 24.7, 23.9 | 2.6 |
| Route | 121, 145, 159 | 52.4, 64.0, 55.3 | 2.6 | 118, 139, 146 | 43.7, 51.6, 44.9 | 3.1 |

The baseline's first run was its best, and against it the whole node's gains are 1.8, 1.8 and 2.3.

## 0.3.0 (`129229f`) against `547f81f`

Through HTTP at 20 M, two clusters at once, 10 s for each kind.

| µs a call | 0.3.0, whole node | New, whole node | 0.3.0, answering | New, answering |
|---|---|---|---|---|
| Matching | 138.6, 153.9, 125.5 | 103.0, 114.9, 105.4 | 137.6, 152.8, 124.2 | 86.1, 94.4, 82.8 |
| With distances | 758, 783, 744 | 342, 373, 343 | 753, 771, 733 | 308, 339, 296 |
| Trip | 45.3, 44.3, 38.7 | 33.0, 30.5, 27.7 | 44.2, 43.7, 39.3 | 24.4, 23.2, 22.5 |
| Route | 75.7, 71.9, 70.7 | 58.6, 57.5, 52.2 | 74.2, 70.8, 70.8 | 44.5, 43.6, 42.6 |

With 200,000 drivers and no calls, a node took 0.24 to 0.26 cores in 0.3.0, and 0.04 to 0.05 now. With calls, and so with
labels, staging took 0.24 to 0.26 against 0.14 to 0.39. The whole-node column subtracts each side's own idle cost, so it
gives the new side no credit for that saving.

The search alone:

| | Porto, 0.3.0 | New | Grid, 0.3.0 | New | 20 M, 0.3.0 | New |
|---|---|---|---|---|---|---|
| 50 x 1, µs | 27.6, 29.5, 33.6 | 15.8, 16.5, 15.9 | 123, 129, 110 | 127, 112, 116 | 84.6, 77.6, 90.2 | 42.7, 41.7, 45.4 |
| With distances | 414, 485, 469 | 136, 120, 131 | 787, 757, 755 | 257, 256, 254 | 678, 668, 753 | 252, 271, 254 |
| Trip | 5.5, 5.0, 4.8 | 4.7, 3.2, 2.9 | 40.3, 38.0, 38.4 | 37.2, 40.9, 38.0 | 19.9, 18.2, 19.0 | 6.3, 6.5, 6.1 |
| Route | 11.9, 11.6, 10.9 | 14.5, 10.5, 9.8 | 66.4, 69.3, 64.4 | 62.1, 63.5, 54.4 | 40.7, 38.2, 39.2 | 26.3, 26.5, 26.0 |
| 1,000 x 1,000, ms | 11.2, 10.6, 9.6 | 13.0, 9.9, 9.5 | 115, 149, 130 | 108, 134, 133 | 37.0, 35.3, 35.5 | 33.1, 32.9, 32.2 |

The mission load on one machine, for 50 s, through 1,000 HTTP/1.1 clients:

| | 0.3.0 | New |
|---|---|---|
| Cluster, cores | 20.5, 19.6, 19.9 | 14.8, 14.3, 14.5 |
| Query | 15.5, 15.2, 15.5 | 10.8, 10.8, 11.0 |
| Traffic | 2.25, 2.18, 2.23 | 1.81, 1.77, 1.78 |
| Ingest | 2.59, 2.08, 2.10, and 0.1 for etcd | 2.24, 1.75, 1.75 |
| Largest query node, MiB | 3,651, 3,646, 3,641 | 7,010, 7,026, 7,036 |
| Matching p50, ms | 20.5, 11.4, 11.9 | 3.5, 4.3, 6.2 |
| Matching p99 in the worst window, ms | 302, 235, 201 | 110, 310, 212 |
| The bare round trip's, ms | 4.2, 4.2, 4.1 | 3.9, 3.8, 4.2 |
| Failed calls | 185,387, 82,389, 118,382 | 391, 77, 6,430 |
| Failed matching calls | 7, 0, 3 | 12, 0, 36 |

The callers used 5.4 of their 6 threads, so we guessed that the tail was theirs. Two runs of `150ab6a`, of 30 s each with
`--load-cores 10`, did not bear that out, though they changed the commit too. On 22 threads the answering threads waited for
a core for 4.6 to 5.8 seconds in each second, against 1.7 on 26. Over HTTP/1.1, the cluster took 17.4 cores and 223,042 calls
failed, 4,916 of them matching calls. Over gRPC it took 15.8, and 165,931 trips and routes failed; no matching call did, and
their worst p99 was 22 ms. The cause of the tail was not isolated.

## The baseline (`0e171fd`) against `150ab6a`

The same, with `--seconds 5`. That is one snapshot period, so the whole-node figures are noisy: in the first run the
baseline's idle cost read 0.9 to 1.0 cores against 0.6 later, and the new side's staging during matching calls 0.85 against
0.2 to 0.3. The baseline's `up` has no `--json`, so a wrapper printed its `cluster.json`.

| µs a call | Baseline, whole node | New | Times less | Baseline, answering | New | Times less |
|---|---|---|---|---|---|---|
| Matching | 121, 170, 189 | 201, 115, 104 | 1.5 | 195, 183, 193 | 113, 92, 90 | 2.1 |
| With distances | 800, 1,161, 1,166 | 466, 398, 319 | 2.9 | 1,204, 1,192, 1,200 | 335, 340, 292 | 3.6 |
| Trip | 35.5, 47.7, 47.0 | 31.4, 29.1, 28.2 | 1.6 | 56.5, 48.5, 46.7 | 25.8, 23.7, 25.4 | 1.9 |
| Route | 73.7, 103.6, 99.1 | 86.5, 60.0, 56.7 | 1.7 | 119, 108, 103 | 56.2, 53.7, 45.4 | 2.0 |

## `547f81f` against `68bfb7f`

Did the last changes make one machine worse? `bench/one_machine --via grpc --seconds 20` ran on the development machine, in the order
old, new, new, old. The load tool ran 120 to 190 ms late at p99, so the latencies say nothing.

| | `547f81f` | `68bfb7f` |
|---|---|---|
| The cluster's cores | 17.5, 17.8 | 18.8, 19.7 |
| Failed trips and routes; no matching call failed | 44,146, 22,710 | 66,840, 57,630 |

Both pairs point the same way, so the later commit may well be dearer. In between, the store went back from a sync every 16 ms to
0.3.0's 4 ms, answers began to share packets, and the jam rules changed. We did not find out which it is.

## 0.3.0 against `6a7e296`

This earlier run had four clusters at once. They fought for memory bandwidth, so later runs had at most two.

| Answering thread, µs, plain HTTP | 0.3.0 | `6a7e296` |
|---|---|---|
| Matching | 134.6, 159.3, 129.9 | 105.7, 105.7, 102.1 |
| Trip | 42.7, 48.2, 42.4 | 25.7, 27.1, 25.1 |
| Route | 80.9, 86.0, 72.8 | 63.1, 58.0, 63.3 |
| Staging, cores | 0.25 to 0.31 | 0.39 to 0.82 |


## The figures before labels

Here, "now" means the code before labels.

On a map of 20 M segments, one core searches a matching call in about 90 µs, a single trip in 22 µs and a route in 44 µs.
Through HTTP, with speeds changing, one thread answers about 7,000 matching calls, 15,500 trips or 10,400 routes a
second. Of the project's targets, those for map matching, memory and `map build` are met on that map. Most others are
missed, by 1.2 to 3 times.

[Beside other engines](peers.md) compares Kestrel with OSRM, RoutingKit and two rival designs. [Measurements](../docs/measurements.md#on-many-machines) has the
whole cluster under load.

### How it was measured

*Now* is commit `3eba204` and *0.1.0* is `4e78cae`, run in turn three times each, with fresh seeds. Each cell is the median,
and the range of the runs. The machine is an otherwise idle 32-core VM on an **AMD EPYC of family 25 (Zen 3: AVX2, 512 KB
of L2 a core)**. *Baseline* is [the first whole Kestrel](baseline.md), from an earlier run on the same kind of
machine. The targets were set for a newer EPYC with AVX-512, which is [below](#with-avx-512).

    KESTREL_REAL_DATA=FOLDER bench/maps                                         # the maps; FOLDER holds maps/porto.osm.pbf
    build/release/kestrel_bench overlay --map build/maps/20m.map --threads 16   # searches and customization
    build/release/kestrel_bench traffic --map build/maps/2m.map                 # map matching
    bench/calls build/maps/20m.map                                              # calls through HTTP, and memory

The calls are the [load tool's](../docs/testing-tools.md): 30% start in one downtown, drivers have headings and are within 3 km
(8 km in a tenth of the calls), and trips are 1 to 30 km. Each call is made once, so caches are as cold as in service.
Every run of *now* checked 300 searches on each map, and 105 calls through HTTP, against Dijkstra. None differed.

### Against the targets

For one core and the 20 M map, unless marked.

| | Target | Baseline | 0.1.0 | Now | Met |
|---|---|---|---|---|---|
| Matching calls a second, HTTP with protobuf | 12,000 | 3,191 | 3,943 (3,545-3,983) | 7,043 (6,757-7,101) | No |
| Their p99 with 8 in flight, ms | 2 | 4.7 | 3.38 (3.38-3.67) | 1.95 (1.93-2.06) | In two runs of three |
| The same with JSON | 7,000 | 2,349 | 3,072 (2,801-3,316) | 5,753 (5,619-6,628) | No |
| The same in [OSRM's API](../docs/osrm.md) | | 4,078 | 5,414 (4,975-6,038) | 5,942 (5,777-6,329) | |
| Single travel times a second, HTTP | 40,000 | 11,735 | 13,269 (12,953-13,900) | 15,518 (14,892-17,967) | No |
| Routes with geometry a second, HTTP | 20,000 | 7,419 | 8,977 (8,615-9,189) | 10,375 (10,003-11,871) | No |
| 50-to-1 search, µs | 30 | 133 | 98 (92-99) | 91 (84-92) | No; yes on Porto |
| The same on the grid, µs | 100 | 349 | 153 (151-164) | 124 (121-125) | No |
| The same, as a multiple of RoutingKit's speed | 10 | | | See [peers](peers.md#the-search-alone) | Yes; no on Porto |
| 1,000 x 1,000 matrix in a metro, ms | 30 | 55 | 38 (37-39) | 38 (37-39) | No; yes on Porto and 2 M |
| Customization, ns a segment | 40 | 126 | 123 (121-125) | 58 (58-59) | No |
| The same on 16 cores, ns a segment | Near a 16th | 11.5 | 10.2 (10.1-10.4) | 5.1 (4.6-5.5) | No: 11 times as fast |
| Fixes matched a second, on 2 M, in thousands | 1,000 | 788 | 1,140 (1,134-1,152) | 1,092 (1,073-1,131) | Yes |
| Bytes a held segment, live snapshots included | 200 | 246 | 176 (175-190) | 177 (177-177) | Yes |
| `map build` on 16 cores, one run | 180 s, 12 GB | 43 s, 4.2 GB | 43 s, 4.2 GB | 46 s, 4.2 GB | Yes |

**The rise in matching calls since 0.1.0 is mostly the load tool's, not the server's.** The older tool
[left the server idle](baseline.md#the-tool-was-the-limit) for much of the time. The other rows through HTTP come
from the same tool. The clear gains are customization, which takes half the time, and the searches on the grid. Map
matching is 4% slower. A 10 x 10 matrix on the 20 M map is 15% slower, though the ranges overlap.

0.3.0 is no different through HTTP. In turn with 0.2.0 it answered 5,419, 7,794 and 7,286 matching calls a second, against
6,806, 7,344 and 8,013.

The node has `--threads 1`, so one thread answers each kind of call; others stage its snapshots. Its memory leaves out the
map file, which is mapped and shared by all processes on a machine. Of that memory, the overlay's arrays are 30.7 bytes a
segment of layout and 69.2 for each snapshot, of which two are live. Porto's take just over half as much, and the grid's
three and a half times.

### Every search, on every map

Means, on one core, without snapping or HTTP. The 10 x 10 and 500 x 200 points lie within 8 km of one place.

| | Porto | 2 M | 20 M | Grid |
|---|---|---|---|---|
| Customization, ns a segment | 46 (44-55) | 51 (50-52) | 58 (58-59) | 348 (345-356) |
| 50 x 1, µs | 26 (26-31) | 62 (55-63) | 91 (84-92) | 124 (121-125) |
| 50 x 1 at p99, µs | 58 (57-62) | 157 (119-166) | 290 (265-302) | 372 (337-386) |
| 50 x 1 with distances, µs | 380 (351-457) | 563 (537-596) | 730 (678-804) | 804 (764-827) |
| 1 x 50, µs | 73 (73-80) | 105 (104-112) | 141 (136-148) | 188 (184-190) |
| Single trip, µs | 5.0 (4.9-5.1) | 9.8 (9.6-13.4) | 22 (19-23) | 43 (41-43) |
| Trip with distance, µs | 11.2 (11.0-11.6) | 22 (22-24) | 42 (38-44) | 63 (58-65) |
| Route, µs | 11.2 (11.0-11.2) | 22 (22-23) | 44 (40-45) | 63 (60-64) |
| 10 x 10, µs | 70 (69-87) | 148 (146-155) | 423 (376-426) | 1,261 (1,190-1,358) |
| 500 x 200, ms | 2.2 (2.2-2.5) | 4.5 (4.5-4.5) | 8.0 (7.9-12.4) | 28 (27-28) |
| 1,000 x 1,000, ms | 10.0 (9.9-11.4) | 22 (20-23) | 38 (37-39) | 113 (112-124) |
| The same with distances, ms | 90 (87-94) | 188 (165-190) | 494 (471-499) | 459 (453-492) |

### With AVX-512

The 20 M map on a shared 32-core EPYC VM of family 26 (Zen 5), at a load average of 6 to 19. One program's runs differ by
up to half there, so all three are shown. 0.1.0 and commit `a65472e` took turns.

| | 0.1.0 | `a65472e` |
|---|---|---|
| Customization, ns a segment | 66, 67, 67 | 45, 68, 72 |
| 50-to-1 search, µs | 123, 85, 121 | 83, 81, 111 |
| Single trip, µs | 36, 23, 32 | 22, 21, 29 |
| Route, µs | 76, 59, 74 | 46, 44, 56 |
| 1,000 x 1,000, ms | 66, 39, 63 | 41, 40, 61 |

Through HTTP, `a65472e` answered 6,157, 6,138 and 4,716 matching calls a second there. So this machine, shared as it is,
meets no more targets than the idle Zen 3.

### Where the limits lie

The journal has every attempt with its numbers, under [the overlay](overlay.md) and
[the CPU of a call](tail-latency.md#the-cpu-of-a-call).

| Miss | Limit | Other designs tried |
|---|---|---|
| 50-to-1 search, trips and routes | Cache misses. A call reads rows scattered over a snapshot of 1.4 GB, and a line from memory cost 10 to 15 ns. On Porto, which fits in the cache, the same code is three to four times as fast | A guessed bound, margins between exits and floors for climbs, all shipped. A sparse CCH and a multilevel Dijkstra, both [slower](peers.md) |
| 10 times RoutingKit on Porto | Cuts there are a few segments wide, so the time goes on branches and not on vector work | Larger leaves; unrolled loops |
| Calls through HTTP | The same cache misses, made worse by sharing caches with everything else. In a profile of the server thread at the baseline, the search was about four fifths of a matching call, snapping 9%, the kernel 4% and protobuf 1% | The search's, above; and for the rest see the journal on [transport](transport.md) and [snapping](snapping.md) |
| 1,000 x 1,000 | Half is the 2,000 climbs, which write their times at every level | Targets in cell order; one product for all climbs in a cell |
| Customization | Over a third is Bellman-Ford in the leaves, bound by loads and stores. The rest is spread over moving small matrices | Turns in groups of four and no masked stores, both shipped. Sweeps in both directions; half-width vectors |

## What the fixes of 0.6.0 cost

    bench/calls 20m.map --seconds 20 --in-flight 32 --kinds matching

0.5.0 (`d59228b`) and `5d26fd3` ran in turn, three times each, on an otherwise idle VM with 32 threads of an EPYC. No answer differed from Dijkstra.

| | 0.5.0 | `5d26fd3` |
|---|---|---|
| Calls a second | 11,780, 10,719, 11,235 | 9,579, 9,665, 8,901 |
| Answering thread, µs a call | 85, 93, 89 | 104, 103, 112 |
| Whole node, µs a call | 102, 110, 107 | 134, 123, 134 |
| The whole run, which differs mostly in the cluster's first start, s | 111, 102, 102 | 131, 113, 122 |

Which fixes cost the CPU was not traced. The first start is slower at least in part because each node now copies the map into its
folder: 20 GB for nine nodes on one disk. A later start copies nothing. The next table
has both starts, timed apart. The 3 s more until answers are fresh after a power cut were not traced.

    bench/power_cut --map build/maps/20m.map --scale 0.5 --before 60 --after 40

Three nodes of each role share an otherwise idle machine of 32 hardware threads with all of the mission's probes and half
of its calls. Every node is killed, and started again 28 s later. Their files stay in the page cache, so a real start
also has to read the map. The releases ran in turn, three times each.

| | 0.5.0 | 0.6.0 (`98501a2`) |
|---|---|---|
| Failed calls in the minute before, of 4.4 M | 0 | 0 |
| From the start to the last failed call, s | 9.4 (8.4-9.5) | 9.6 (7.6-9.6) |
| To the last failed push, s | 0.9 (0.6-1.6) | 2.0 (1.7-2.7) |
| To the last degraded answer, s | 12.6 (10.7-12.9) | 15.5 (13.6-16.5) |
| The cluster's first start, s | 6.7 (6.3-8.3) | 25.4 (18.6-25.6) |

## The matching call against 0.8.0

0.8.0 (33a2b686) and 42aa9c66 ran in turn, three times each, on an idle machine of 32 cores (AMD EPYC, virtual). Both were built with
`scripts/build`, and 0.8.0 made the map. The script and the caller are those of 42aa9c66, which also ran the kind `batched_matching_hints`.

    kestrel map generate --segments 20000000 --seed 1 --out 20m.osm.pbf
    kestrel map build 20m.osm.pbf --out 20m.map
    bench/calls 20m.map --kestrel PROGRAM --tools NEWER_PROGRAM --seconds 5 --kinds matching matching_distances

| | 0.8.0 | 42aa9c66 | Ratio of medians |
|---|---|---|---|
| Matching, µs answering | 99.35, 99.57, 113.2 | 102.6, 140.9, 86.0 | 1.03 |
| With distances, µs answering | 197.6, 218.8, 211.0 | 195.9, 182.6, 194.5 | 0.92 |
| 8 together with hints, µs answering | | 85.97, 55.17, 61.62 | 0.62 of 0.8.0's single call |
| Matching, µs with labels | 139.6, 109.3, 138.4 | 119.1, 181.7, 100.3 | 0.86 |
| With distances, µs with labels | 231.5, 237.3, 245.4 | 225.8, 204.8, 227.0 | 0.95 |
| 8 together with hints, µs with labels | | 108.9, 62.27, 72.18 | 0.52 of 0.8.0's single call |
| Matching, calls a second | 9,822; 9,776; 8,637 | 9,552; 6,969; 11,358 | |
| With distances, calls a second | 5,022; 4,536; 4,713 | 5,078; 5,415; 5,118 | |
| 8 together with hints, calls a second | | 11,494; 18,016; 16,203 | |
| Cores with no calls | 0.074, 0.162, 0.073 | 0.077, 0.095, 0.064 | |
| Memory without the map, MB | 4,512; 4,559; 4,520 | 4,494; 4,489; 4,496 | |
| Calls verified; none differed from Dijkstra | 114, 111, 115 | 115, 112, 115 | |
| Seconds that all cores together waited for the host | 0.1, 13.3, 0.1 | 6.4, 4.5, 0.2 | |

The single matching call shows no gain: its ranges overlap by both measures. With distances they do not overlap, narrowly. Windows of 5 s are noisy,
and three runs waited for the host. Whether that caused the 140.9 and the 85.97 was not traced.

`map build` of that file took 52.8 s, and 333 s of CPU, in 0.8.0. In 42aa9c66 it took 34.4 s and 215 s. That is one run each.
Before the next benchmark, 0.8.0 took 56.7 s and 346 s.

## A probe against 0.8.0

0.8.0 and ad6c7107 ran in turn, three times each, on an idle machine of 32 cores (AMD EPYC, virtual, without AVX-512). Builds and map were made as above.
The script is that of ad6c7107, and each side used its own simulator.

    bench/probe_costs --map 20m.map --kestrel PROGRAM --up '--query 1 --traffic 4' --simulate '--drivers 6000000' --idle 3 --seconds 80 --timed 30

| Each role's nodes together | 0.8.0 | ad6c7107 | Ratio of medians |
|---|---|---|---|
| Traffic, µs a probe | 2.98, 2.76, 3.03 | 1.92, 2.02, 1.98 | 0.66 |
| Ingest, µs a probe | 1.64, 1.38, 1.59 | 0.69, 0.75, 0.74 | 0.47 |
| Query, µs a probe | 0.15, 0.11, 0.12 | 0.10, 0.10, 0.10 | 0.83 |
| Traffic, idle MB | 8,195; 7,532; 7,470 | 691; 753; 710 | 0.09 |
| Ingest, idle MB | 43, 42, 43 | 67, 66, 67 | 1.56 |
| Query, idle MB | 2,425; 2,426; 2,425 | 2,378; 2,377; 2,377 | 0.98 |
| Traffic, MB at the end | 21,196; 21,283; 21,683 | 18,068; 18,176; 18,085 | 0.85 |
| Ingest, MB at the end | 4,583; 4,569; 4,647 | 4,309; 4,416; 4,227 | 0.94 |
| Query, MB at the end | 3,338; 3,404; 3,406 | 3,280; 3,286; 3,256 | 0.96 |
| Probes a second; none failed | 1,478,427; 1,478,488; 1,478,245 | 1,474,128; 1,473,601; 1,473,854 | |
| Slowest receipt, s | 0.09, 0.05, 0.06 | 0.05, 0.05, 0.05 | |
| Slowest way into a snapshot, s | 15.03, 9.93, 14.90 | 8.05, 8.25, 8.19 | 0.55 |
| Seconds that all cores together waited for the host | 1.9, 1.2, 5.4 | 0.7, 1.4, 1.0 | |

The traffic nodes miss both targets: a third of the CPU, and 12 GB, which was set for a map three times as large. Only seconds 50 to 80 of driving count.
Spells pile up for five minutes, so these runs flatter both sides.
