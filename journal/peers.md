# Beside other engines

The [last section](#with-distances-in-0110) is of 0.11.0, and the other measurements are from before 0.3.0. [The manual](../docs/developing.md#benchmarks) says how to repeat them.

On one core, Kestrel answers at least 91 times as many matching calls as OSRM on each map measured, 25 to 74 times as many
single trips, and 15 to 29 times as many routes. Its 50-to-1 search is 13 to 61 times as fast as RoutingKit's on
generated maps, and 4 to 6 times on Porto.

Each cell below lists three runs, in order. The machine is a shared 32-core AMD EPYC VM with AVX-512 (Zen 5). The first
table is from commit `a65472e`, at a load average of 1 to 5. The others are from `ca2c955`, at 15 to 35, before Kestrel's
searches were last tuned. Contenders take turns and are charged CPU time, but neighbours still slow a core by up to a
factor of two. `bench/maps` makes the maps:

| Map | Directed segments | |
|---|---|---|
| Porto | 153 k | Real, from OpenStreetMap |
| 2 M, 20 M | 1.9 M, 20.2 M | Generated metros |
| Grid | 642 k | Unbroken, so it has no small cuts |

## OSRM, through HTTP

Calls answered for each second of the server's CPU time, snapping included. The ratio is that of the worst run.

| Map | Call | OSRM | Kestrel, native API | Ratio | Kestrel, [OSRM's API](../docs/osrm.md) | Ratio |
|---|---|---|---|---|---|---|
| Porto | Matching, 50 to 1 | 113, 118, 134 | 14332, 15250, 13976 | 104 | 10520, 9746, 11070 | 82 |
| | Single trip | 1991, 1648, 1854 | 50125, 48293, 52171 | 25 | 37222, 30449, 32000 | 17 |
| | Route with geometry | 1586, 1416, 1429 | 24087, 25730, 25518 | 15 | 18490, 19245, 20335 | 11 |
| 2 M | Matching, 50 to 1 | 61, 98, 66 | 9477, 8993, 9356 | 91 | 7188, 7695, 7041 | 78 |
| | Single trip | 586, 509, 590 | 32739, 29177, 31451 | 53 | 26857, 23961, 23376 | 39 |
| | Route with geometry | 595, 800, 591 | 17197, 16778, 17454 | 20 | 13836, 13932, 14995 | 17 |
| 20 M | Matching, 50 to 1 | 48, 58, 50 | 7223, 7205, 6610 | 124 | 5699, 5096, 5709 | 87 |
| | Single trip | 283, 242, 252 | 21013, 21854, 21229 | 74 | 17024, 17898, 17527 | 60 |
| | Route with geometry | 286, 271, 384 | 11321, 11924, 11476 | 29 | 9242, 9790, 9880 | 25 |

- OSRM is version 26.4.1 with MLD, the algorithm that takes traffic updates. Its contraction hierarchies were not
  measured. The profile is its own car profile with `weight_name = 'duration'` and no exclude classes.
- Each server has one thread and 8 calls in flight, for 4 s a run. Both have free-flow speeds. Kestrel's time is its
  query node's; its other nodes answer no calls.
- The calls are the [load tool's](../docs/testing-tools.md), from a fresh seed each run, and ask for times without distances. In
  OSRM's API a trip is a 1 x 1 `table`, a route has `overview=full`, headings are `bearings` with a range of 45°, and
  hints and waypoints are off.
- No call failed. A sample of Kestrel's answers, 84 calls a map from the last run, equalled Dijkstra's. OSRM's were only checked to be `Ok`.

### Customization

Core-seconds to take in a new speed for every segment, on one thread.

| Map | `osrm-customize` with a speed file | Of that, its cells alone | Kestrel |
|---|---|---|---|
| Porto | 0.77, 0.78, 0.86 | 0.21, 0.20, 0.23 | 0.0064, 0.0050, 0.0049 |
| 2 M | 14.2, 15.8, 16.1 | 8.7, 9.6, 10.0 | 0.13, 0.12, 0.09 |
| 20 M | 210, 193, 171 | 147, 132, 112 | 1.19, 1.38, 0.94 |

OSRM's total includes reading and writing its files, so the middle column, a wall time from its log, is the one to
compare. Kestrel's figures are from `kestrel_bench rivals` below, and were not taken in turns with OSRM's.

### Repeating it

Prepare your OSRM and a Kestrel map from the same OSM file, and serve it on this machine with `osrm-routed -a mld -t 1`.
Then this starts a cluster, and prints a line for each figure of the first table in two minutes:

    bench/beside-osrm city.map http://127.0.0.1:5000 OSRM_PID

To load an OSRM on another machine, use `kestrel load --osrm --url URL --map city.map`.

### Answers beside OSRM's

Kestrel's free-flow route over OSRM's, for 2,000 random pairs of points within 30 m of a road in Porto:

| Percentile | 1 | 5 | 50 | 95 | 99 |
|---|---|---|---|---|---|
| Time | 0.89 | 0.91 | 1.00 | 1.16 | 1.27 |
| Distance | 0.83 | 0.96 | 1.00 | 1.25 | 1.46 |

Both found a route for every pair, and 83% of the times are within 10%. Neither is the truth: the engines assume
different [speeds and turn costs](../docs/maps.md). Of the four largest ratios, 1.5 to 1.9, three began with a point that the
engines [snapped](../docs/snapping.md) to different roads, and in two OSRM, with duration weights, cut through a driveway, which
Kestrel forbids.

Of 80 right and wrong calls to `table`, `route` and `nearest`, 66 got the same status and `code` from both. Kestrel's
replies had every field of OSRM's but a step's `ref` and `rotary_name`, an intersection's `classes`, and the `modifier`
of a departure or arrival. The other 14:

| Calls | OSRM | Kestrel |
|---|---|---|
| A point over 10 km from a road (2) | Snaps it | `NoSegment` |
| `approaches=opposite`, a negative radius, the profile `foot` | Answers | Refuses |
| A table of one point, an empty query, `alternatives=9` or `=x`, `number=1.5` | Refuses | Answers |
| An unknown service, and the path `/` | HTTP 400 | HTTP 404, and the live map |
| `exclude=toll` | `InvalidValue` with this profile | `InvalidQuery` |

## The search alone

The overlay beside RoutingKit's customizable contraction hierarchy (CCH), and beside two rivals in
[experiments/](../experiments/README.md): a CCH of our own, and a multilevel overlay searched by Dijkstra (CRP). All four
have the same cuts, turn costs, speeds and snapped points, on one thread.

    build/release/kestrel_bench rivals --map MAP

| Map | Engine | 50 to 1, µs | 1 to 1, µs | Customization, ns a segment | Bytes a segment: fixed + a snapshot |
|---|---|---|---|---|---|
| Porto | Kestrel | 33, 24, 24 | 5.4, 4.3, 6.3 | 41, 33, 32 | 29 + 35 |
| | Our CCH | 58, 40, 37 | 9.6, 8.8, 11.5 | 80, 60, 55 | 41 + 34 |
| | Our CRP | 318, 250, 282 | 30, 26, 32 | 123, 100, 74 | 65 + 17 |
| | RoutingKit | 130, 105, 133 | 27, 22, 28 | 316, 304, 252 | 150 + 55 |
| 2 M | Kestrel | 79, 58, 54 | 15, 13, 9 | 68, 62, 45 | 30 + 61 |
| | Our CCH | 349, 212, 187 | 50, 39, 35 | 130, 122, 97 | 51 + 51 |
| | Our CRP | 938, 726, 670 | 125, 99, 100 | 172, 153, 99 | 73 + 32 |
| | RoutingKit | 1145, 756, 743 | 143, 101, 106 | 690, 598, 517 | 214 + 85 |
| 20 M | Kestrel | 76, 79, 94 | 32, 28, 27 | 59, 69, 47 | 31 + 69 |
| | Our CCH | 769, 866, 755 | 217, 176, 146 | 142, 146, 116 | 53 + 56 |
| | Our CRP | 1074, 991, 865 | 279, 236, 213 | 152, 160, 113 | 74 + 38 |
| | RoutingKit | 2752, 2337, 2379 | 784, 485, 469 | 659, 679, 749 | 233 + 94 |
| Grid | Kestrel | 139, 115, 190 | 58, 68, 65 | 346, 184, 302 | 35 + 272 |
| | Our CCH | 2342, 1820, 2274 | 538, 490, 563 | 664, 462, 715 | 127 + 194 |
| | Our CRP | 1539, 1230, 1344 | 529, 455, 580 | 424, 350, 601 | 102 + 178 |
| | RoutingKit | 7363, 7029, 7821 | 2108, 2380, 2084 | 15430, 9338, 17453 | 736 + 340 |

A run has new speeds on every segment, 3,000 matching calls and 6,000 trips, each made once. All four engines gave the same
156,000 answers in every run, and the 240 of a run that were checked equalled Dijkstra's. Bytes leave out the map itself.

The command times the first three. RoutingKit is no part of this repository, and was added to the same loop as a fourth
`Rival`: the turn graph, the order of `dissection_order`, always-infinite arcs filtered out, `-O3 -march=native`, and
`pin_sources` with `run_to_pinned_sources` for each matching call.

## With distances, in 0.11.0

`bench/beside-osrm` ran with ea3ea773, OSRM 26.4.1 (MLD, built with no link-time optimization) and Valhalla 3.9.2, on three cores of a Xeon VM at a load of 45 to 65. These are calls for each second of CPU time, in three turns.

| Map | Call | OSRM | Valhalla, the better of two algorithms | Kestrel | Kestrel, OSRM's API | Worst ratio to OSRM |
|---|---|---|---|---|---|---|
| Porto | Matching | 129, 130, 125 | | 8579, 12692, 13225 | 7457, 7885, 8418 | 66 |
| | With distances | 127, 124, 139 | 9.7, 8.9, 9.0 | 6853, 8924, 9193 | 5995, 5999, 6448 | 54 |
| | Single trip | 1516, 1388, 1434 | | 67966, 66690, 71019 | 32488, 32320, 33392 | 45 |
| | Route | 1332, 1340, 1390 | | 31162, 29579, 29981 | 15031, 14297, 14301 | 22 |
| 2 M | Matching | 67, 63, 67 | | 7025, 10697, 8957 | 6157, 7470, 6254 | 105 |
| | With distances | 66, 65, 66 | 3.3, 2.1, 2.8 | 2672, 6592, 2512 | 5593, 6074, 5000 | 38 |
| | Single trip | 458, 511, 427 | | 68836, 59258, 55489 | 33112, 32194, 29870 | 116 |
| | Route | 711, 681, 721 | | 28406, 26977, 25370 | 14416, 13797, 13405 | 35 |

No call failed, and 224 sampled answers of Kestrel equalled Dijkstra's. The others' answers were not checked. Valhalla ran in its caller's process, on a sample of the same calls, with its default settings and its own costing.
Kestrel's own API went through the C++ library, which gathers small calls, so the column with OSRM's API is the like-for-like one.

Each kind ran for only 4 s. Two runs with distances at 2 M are less than half as fast as the others, probably as the region had no [lengths](block-lengths.md) yet. That case has been made cheaper since. The 20 M map was not compared.
