# The figures of 0.9.0

Each of the release's targets, measured near its end. Every run is listed, in order. **Bold** marks a miss.

## Traffic

### A new seed

    bench/judge porto.osm.pbf malta.osm.pbf --seed 7306

This is c144d78d, the first run with the learned week. A world lasts 40 minutes, so it shows only that the week does no harm.

| World, and cars sending | Error, s | Over that with no probes | Over twice, % | Time lost, s (with no probes) | Shown, % | False where cars stand, % | False elsewhere, % |
|---|---|---|---|---|---|---|---|
| Target | | 0.85 | 8 | | 95 | 0.5 | 0.5 |
| Porto, calm 5% | 84 | 0.70 | 1.4 | 48.3 (80) | 97.9 | **0.62** | 0.020 |
| Porto, calm 15% | 77 | 0.63 | 0.6 | 47.3 (91) | **90.9** | 0.46 | 0.005 |
| Porto, short 5% | 158 | 0.77 | 6.3 | 65.8 (80) | **92.2** | 0.40 | 0.046 |
| Porto, short 15% | 166 | 0.81 | **8.4** | 52.4 (89) | **93.5** | 0.17 | 0.049 |
| Porto, long 5% | 173 | 0.74 | 1.4 | 105.3 (149) | **83.0** | **0.66** | 0.020 |
| Porto, long 15% | 170 | 0.73 | 2.6 | 80.4 (173) | **94.0** | 0.32 | 0.028 |
| Porto, short 15%, nodes lost | 167 | 0.81 | **8.5** | 56.1 (89) | **91.9** | 0.17 | 0.040 |
| Malta, calm 5% | 156 | **0.86** | 5.6 | 71.5 (100) | **89.2** | **5.57** | 0.102 |
| Malta, calm 15% | 146 | 0.78 | 5.0 | 57.5 (103) | **89.7** | **1.91** | 0.096 |
| Malta, short 5% | 224 | **0.89** | **10.7** | **105.9** (94) | **82.2** | **4.59** | 0.065 |
| Malta, short 15% | 241 | **0.95** | **13.8** | 75.7 (106) | **91.1** | **2.21** | 0.073 |
| Malta, long 5% | 213 | **0.86** | 6.8 | 97.6 (136) | **84.3** | **4.62** | 0.040 |
| Malta, long 15% | 204 | 0.82 | 7.5 | 65.3 (156) | **89.8** | **1.88** | 0.080 |
| Malta, short 15%, nodes lost | 242 | **0.96** | **13.9** | 79.1 (104) | **89.9** | **2.14** | 0.120 |

Malta is worse than on seeds 3 and 5. **The seed does that, and no change of code.** A build from before the week gave the same figures as c144d78d, to every
digit shown here, in Malta's short world on one older map. Nearly all its false jams where cars stand are at taxi ranks, of which 16% to 34% of answers have one; in that world at 15%,
half of those are on trunk roads. The `score` of 0.8.0 finds 6.2% and 1.7% in that world, where this has 4.6% and 2.2%. So seed 5 had flattered, and the range over seeds is what to quote.
b5fcb2dd scored that one world again: 0.90 and 0.95 of the error, as many jams shown, and 5.1% and 2.3% false where cars stand.

### Beside 0.8.0

The program of 0.8.0 lacks this score. So c144d78d replayed the worlds and maps on which [that estimator was scored](real-trips.md#the-bound): seed 3, and the calm ones of seed 1. Each cell has 0.8.0 first.

| World, and cars sending | Error over that with no probes | Over twice, % | Time lost, s | Shown, % | False where cars stand, % | False elsewhere, % |
|---|---|---|---|---|---|---|
| Porto, short 5% | 1.18 → **0.90** | 10.6 → 7.3 | 34.6 → 33.3 | 90 → **94** | 0.41 → 0.45 | 0.010 → 0.007 |
| Porto, short 15% | 1.44 → **0.90** | 12.7 → 7.8 | 25.5 → 24.5 | 98 → 97 | 0.14 → 0.14 | 0.030 → 0.019 |
| Malta, short 5% | 0.82 → 0.73 | 9.3 → 6.9 | 49.9 → 50.9 | 88 → **88** | 1.09 → 1.12 | 0.105 → 0.097 |
| Malta, short 15% | 1.15 → 0.80 | 13.3 → **9.2** | 49.6 → 47.5 | 89 → **89** | 0.41 → 0.36 | 0.149 → 0.127 |
| Porto, long 5% | 0.72 → 0.75 | 2.0 → 1.9 | 19.1 → 19.9 | 96 → 95 | 0.26 → 0.31 | 0.012 → 0.010 |
| Porto, long 15% | 0.79 → 0.76 | 3.0 → 2.5 | 13.6 → 14.4 | 98 → 98 | 0.12 → 0.11 | 0.028 → 0.025 |
| Malta, long 5% | 0.70 → 0.73 | 3.8 → 2.9 | 75.0 → 78.5 | 78 → **78** | 1.46 → 1.45 | 0.050 → 0.048 |
| Malta, long 15% | 0.82 → 0.68 | 6.0 → 3.8 | 47.9 → 50.7 | 84 → **83** | 0.66 → 0.56 | 0.107 → 0.090 |
| Porto, calm 5% | 0.73 → 0.71 | 2.3 → 2.0 | 38.3 → 37.8 | 82 → **82** | 0.30 → 0.38 | 0.055 → 0.067 |
| Porto, calm 15% | 0.66 → 0.62 | 2.1 → 1.5 | 19.3 → **21.4** | 85 → **85** | 0.15 → 0.14 | 0.016 → 0.013 |
| Malta, calm 5% | 0.77 → 0.78 | 1.7 → 1.5 | 65.9 → 66.2 | 73 → **73** | 1.78 → 1.25 | 0.073 → 0.070 |
| Malta, calm 15% | 0.72 → 0.73 | 2.3 → 1.5 | 29.1 → **32.1** | 83 → **83** | 0.23 → 0.22 | 0.106 → 0.094 |

Time lost may be 10% more than with 0.8.0. It is from 4% less to 11% more, and misses in two runs of twelve. The attempts at all these misses are
[the bound](real-trips.md#the-bound) and [the refit](real-trips.md#refitting).

### A real feed, lost or late

`kestrel_bench feed-loss` of c144d78d, on [San Francisco's cabs](manual.md#ages), with a pickup wherever a fare begins. All targets are met.

| Pickups that are degraded | 0.8.0 | Target | First week | Second week |
|---|---|---|---|---|
| The feed as it was | 0.01% | 0.1% at most | 0.016% | 0.010% |
| 95% of the cabs lost | 4% to 11% | 98% | 98.6% | 98.6% |
| 95% of the cabs 12 minutes late | 4% to 11% | 98% | 98.6% | 98.6% |

0.8.0's shares were taken earlier, before this tool.

## Probes

0.8.0 (33a2b686) and 161b877c ran in turn, three times each, on an otherwise idle virtual AMD EPYC of 32 cores, with AVX2. 0.8.0 generated (`--seed 1`) and built the maps;
the metro has 2 M segments. The newer scripts and simulator drove both, and each node's folder had a hard link to the map. Three clusters ran at once, on 10, 14 and 8 cores,
each with its simulator. The last command followed the third.

    bench/probe_costs --map 20m.map --up '--query 1 --traffic 2' --simulate '--drivers 6000000' --idle 1 --seconds 300 --timed 30
    bench/freshness --map 60m.map --drivers 6000000 --zone --lead 45 --steady 150 --fault 30
    bench/probe_costs --map metro.map --simulate '--drivers 4000000' --idle 1 --seconds 90 --timed 60
    bench/node_start 20m.map --query 1 --traffic 1 --max-segments 100000000 --given

**Only the first pair ran that long.** The others had `--seconds 200` and `--steady 60`, which flatters memory and seals. 0.8.0 had half the steady time, and faults of 50, 40 and 40 s.
In the first pair all cores together waited 189 and 104 s for the host, and in the others under 2. A *zone* is one of three ingest nodes and one of two traffic nodes. Ratios are of medians.

| At 60 M segments unless marked | 0.8.0 | 161b877c | Target | Attempts |
|---|---|---|---|---|
| Traffic nodes, µs a probe, at 20 M | 3.24, 2.94, 2.89 | 2.03, 1.93, 2.00: **0.68** | A third | [Roofline](probe-costs.md#the-profile-and-the-roofline) |
| Ingest nodes, µs a probe, at 20 M | 1.37, 1.30, 1.25 | 0.72, 0.69, 0.71: **0.55** | Half | [The log](probe-log.md) |
| Traffic nodes with no drivers, GB | 22.5, 22.1, 22.3 | 3.5, 1.4, 1.4 | 4 | |
| With 6 M drivers | 32.7, 31.0, 30.6 | **17.0, 15.0, 15.1** | 12 | [Memory](probe-costs.md#where-the-memory-is) |
| Seals, MB a snapshot | 156, 137, 137 | **21.3, 18.6, 18.5** | 15 | [Checkpoints](checkpoints.md#measured) |
| A query node with no calls, cores | 0.56, 0.40, 0.42 | 0.41, 0.36, 0.36: **0.86** | Half | Likewise |
| Its input, MB/s | 7.0, 6.2, 6.2 | 0.92, 0.69, 1.11: 0.15 | A quarter | |
| From acknowledgement to answers at worst, s | 16.6, 10.8, 10.0 | 8.8, 8.4, 8.3 | 9 | |
| The same at 20 M, by the simulator | 20.7, 21.2, 21.5 | **9.5, 9.3, 9.3** | 9 at 60 M | |
| While a zone is lost | 23.5, 19.2, 21.5 | **18.2, 19.1, 19.4** | 15 | [Takeovers](checkpoints.md#takeovers-at-the-missions-density) |
| While it returns | 25.1, 18.7, 18.5 | 9.6, 8.9, 9.1 | 15 | |
| Batches that failed meanwhile | 0; 5,622; 0 | 0, 0, 0 | None | |
| Acknowledgement's p99 in the worst 5 s meanwhile, s | 0.18, failed, 4.26 | 0.07, 0.19, **0.76** | 0.5 | Not traced |
| One metro: of 983,000 probes a second, accepted | 44%, 53%, 45% | All | All | |
| Their slowest way into a snapshot, s | 41.9, 35.4, 35.4 | **12.5**, 9.7, 9.7 | 10 | [Threads](probe-costs.md#what-was-changed) |
| A restarted query node until it serves, s | 12.8, 12.9, 13.5 | **12.7, 12.3, 13.5** | 10 | [Takeovers](checkpoints.md#takeovers-at-the-missions-density) |
| One with an empty folder and the map's file, at 20 M | 12.8, 24.9, 23.2 | 5.0, 4.8, 5.0 | | |
| A traffic node, likewise | 3.4, 4.1, 4.0 | 1.1, 1.4, 5.4 | | |
| Traffic nodes with 6 M drivers at 20 M, GB | 19.1, 17.8, 17.7 | 10.8, 10.6, 10.6 | | |

The ingest nodes' target was set from 1.7 µs, and 0.71 is under half of that. But 0.8.0 was cheaper here, so it is a miss. 0.8.0 also lost a zone and restarted a query node much sooner than
when the targets were set, at 46 to 52 s and 31 s. So those two rows have gained little or nothing. A batch has failed only once the library gives it up; refusals that it sent again are not counted.

## Calls

0.8.0 and de87237d ran in turn on the same kind of machine, with 0.8.0's map of 20 M segments and the newer tools. Four clusters of `bench/calls` on 3 or 4 cores each ran beside three of
`bench/overload` on 6, so calls cost more than on an idle machine. The mission load then had all cores; through the library, 0.8.0 got it only once.

    bench/calls 20m.map --kinds KIND...
    bench/overload 20m.map --seconds 5 --callers CALLERS
    bench/one_machine --map 20m.map --via VIA --seconds 30 --load-cores 9

**In the last run of de87237d the cores waited 276 s for the host,** and in the others at most 13. No sampled answer differed from Dijkstra's, of about 115 for each cluster of `bench/calls`
and 255 for each mission load, and none went back. A batch is set against 0.8.0's single call.

| µs of the answering thread | 0.8.0 | de87237d | Ratio | Target | Attempts |
|---|---|---|---|---|---|
| Matching call | 125, 110, 107 | 86, 89, 97 | **0.82** | 0.6 | [The budget](served-call.md#the-budget) |
| With hints, in a batch | | 53, 48, 76 | **0.48** | 0.35 | [Batches](batches.md#what-a-batch-gains) |
| With distances | 247, 217, 219 | 161, 184, 184 | **0.84** | 0.7 | [The limits](call-bookkeeping.md#the-limits) |
| In JSON | | 92, 89, 138 | | | |
| Trip | 39, 31, 32 | 33, 38, 46 | 1.20 | | |
| In a batch | | 8.2, 8.4, 11.9 | 0.26 | 0.35 | |
| Route | 73, 58, 64 | 61, 71, 73 | 1.11 | | |
| In a batch | | 23, 23, 46 | 0.37 | 0.5 | |
| Matching call, with labels counted | 165, 130, 126 | 102, 107, 120 | 0.82 | | |

| The mission load | 0.8.0 | de87237d | Target |
|---|---|---|---|
| Library: busy cores | 12.0 | **9.1, 9.1, 9.3** | 6.5 |
| Of those, query + traffic + ingest in the first run | 6.6 + 3.2 + 2.2 | 5.2 + 2.6 + 1.2 | |
| Matching p99 in the worst 10 s, ms | 4.3 | **3.6, 3.4, 3.8** | 3 |
| The same without the first 10 s | 1.7 | 1.5, 1.6, 3.8 | |
| A bare echo's worst | 3.1 | 3.1, 3.7, 3.2 | |
| Failed calls | 0 | 0, 0, 0 | 0 |
| HTTP/1.1: busy cores | 16.1, 15.8, 16.3 | **14.5, 14.3, 14.1** | 11 |
| Of those, query + traffic + ingest in the first run | 10.2 + 3.5 + 2.3 | 10.4 + 2.8 + 1.3 | |
| Matching p99 in the worst 10 s, ms | 12.5, 11.4, 12.6 | **9.4, 7.9, 66.6** | 3 |
| The same without the first 10 s | 8.7, 6.0, 9.0 | 6.2, 4.5, 10.4 | |
| A bare echo's worst | 4.1, 3.8, 4.1 | 3.8, 3.7, 9.7 | |
| Failed calls, none of them matching | 12,762; 3; 16,244 | **1,597**; 0; 0 | 0 |

| Overload | Served at twice, % (90) | At three times (80) | Normal after a stall, s (0.5) | Calls failed in it |
|---|---|---|---|---|
| 1,000 gRPC channels, 0.8.0 | 67, 49, 57 | 6, 14, 11 | 0.35, 0.35, 0.35 | 573; 98; 532 |
| de87237d | 108, 118, 109 | 134, 110, 169 | 0.35, 0.45, **never** | 4; 0; 145 |
| 1,000 pools of 1, 0.8.0 | 49, 29, 24 | 2, 3, 29 | 0.45, 1.55, 0.55 | 297; 268; 278 |
| de87237d | **80**, 94, **87** | 94, 87, 143 | **1.05, 0.85, 1.55** | 1,918; 1,552; 131 |
| 1,000 pools of 4, 0.8.0 | 5, 0, 0 | 0, 0, 0 | 0.55, 0.65, 0.95 | 1,302; 2,344; 4,655 |
| de87237d | **83, 69, 82** | 103, **75, 60** | **0.95, 0.55, 0.85** | 6,856; 2,251; 1,201 |

In the overloads 0.8.0 failed five matching calls on connections of their own, and de87237d none of 12,800. "Never" is within the 2.75 s that a run has left. Capacity drifts,
so the true multiples were 1.5 to 2.2 and 2.6 to 4.3, and calls that share packets can pass 100%. Pools recover from a stall no sooner than with 0.8.0, and mostly lose more calls.
[Overload](overload.md#opening-on-demand) has the limits and attempts for those rows, [the tail](tail-latency.md) for the p99, and [the served call](served-call.md) for the cores.
Query nodes take as many cores for plain HTTP as in 0.8.0: single trips and routes are no cheaper.

### Single trips and routes are dearer

b5fcb2dd and 0.8.0 ran `bench/calls --kinds trip route` in turn again, on four cores of a machine with a load average of 3 to 29. A trip took 42, 39 and 35 µs in 0.8.0, and now **48, 38 and 45**.
A route took 70, 66 and 76, and now **83, 72 and 85**. The ranges overlap, but both comparisons give medians 11% to 20% higher. The cause was not traced.

## The matching call against the baseline

[The baseline](baseline.md) (0e171fd) and b5fcb2dd ran in turn on 32 idle cores, each on its own map of one file of 20 M segments. Three clusters of `bench/calls` ran at once.
No call failed, and no sample differed. In the newer side's second run the cores waited 77 s for the host, and in the others under 3.

| Through HTTP, on one thread | Baseline | b5fcb2dd | Times better |
|---|---|---|---|
| µs answering, with 8 in flight | 234, 247, 188 | 92, 101, 81 | 2.5 |
| With labels counted | 261, 262, 182 | 111, 126, 96 | 2.4 |
| Calls a second | 4,263; 4,040; 5,283 | 10,610; 9,503; 12,057 | 2.5 |
| p99 in the median second, ms | 3.60, 4.00, 2.79 | 1.20, 1.26, 1.05 | 3.0 |
| The same with one in flight | 1.29, 1.23, 0.86 | 0.70, 0.89, 0.57 | 1.8 |
| With distances, µs answering | 1,323; 1,263; 1,104 | 177, 200, 160 | 7.1 |
| Their p99, ms | 18.6, 17.3, 13.9 | 2.16, 2.72, 2.00 | 8.0 |

## Every feature

After each of those runs, b5fcb2dd ran these side by side, on 6 or 8 cores each.

    bench/features 20m.map
    bench/second_hop 2m.map; bench/kafka 2m.map --rounds 1
    bench/metrics 5m.map --drivers 30000 --seconds 5 --rounds 1
    bench/overload 20m.map --seconds 5 --stalls 0 --callers CALLERS

| | Three runs | Target | Attempts |
|---|---|---|---|
| 1,000 x 1,000 in a city: the wait with distances, over that without | **3.3, 3.5, 3.1** | 2 | [The limit](table-lengths.md#the-limit) |
| A call's CPU when each node holds half the map, over all of it | **1.33, 1.46, 1.29** | 1.15 | [The second hop](second-hop.md) |
| Kafka's consumer, µs a probe: flat; nested | 1.43, 1.66, 1.66; 1.44, 1.79, 1.65 | 2 | |
| Its thousands a second, on one core | 514, **424, 363**; **278, 308, 447** | 500 | [Kafka](kafka.md#speed) |
| The first call for a slot, of ten slots with no learned week, ms | 27 to 214; 27 to 247; 31 to 215 | 300 | |
| The first with no tolls; no motorways, ms | 636, 753, 673; 765, 985, 689 | | |
| A matching call under four ready metrics, µs | 236 to 246; 265 to 484; 249 to 254 | | |
| A live one | 185, 202, 206 | | |
| Overload by channels with three retries: % served at twice; three times | 117, 113, 98; 120, 58, 104 | | |
| By pools with no bound, with the tool late in 43% to 73% of windows | 57, 112, 66; 75, 46, 65 | Within a tenth of the next row | |
| What a bare server's refusals allow them | 47, 65, 22; 10, 33, 20 | | |

Neither overload failed a matching call. Kafka's consumer left a quarter to over half of its core idle, with a mock broker and a topic that lasts under 4 s.

04c84e50 had run the first three lines on four cores of a machine with a load average of 20 to 98. There the table's ratio was 1.9, 3.2 and 3.6, in turn with 5.3, 5.1 and 5.0 for 0.8.0.
The second hop cost 1.45, 1.28 and 1.54, Kafka took 2.1 to 2.9 µs, and a node's first four slots waited 0.70 to 0.76 s.

These are `bench/features`' waits in ms, with [its terms](feature-table.md). Two runs were stopped at 110 s. It has no rows for gRPC, isochrones, alternatives or other profiles.

| Call | Through | Run 1 | Run 2 | Run 3 | CPU in run 1 |
|---|---|--:|--:|--:|--:|
| Start-up | `up` | 11,209 | 12,197 | 12,847 | 44,346 |
| 1 x 1, city | protobuf | 0.36 | 0.28 | 0.33 | 0.24 |
| 1 x 1, city | JSON | 0.36 | 0.28 | 0.35 | 0.26 |
| 1 x 1, city | OSRM | 0.33 | 0.32 | 0.33 | 0.21 |
| 1 x 1, city | Python | 0.92 | 0.71 | 0.83 | 0.36 |
| 50 x 1, city | protobuf | 0.73 | 0.59 | 0.63 | 0.70 |
| 50 x 1, city | JSON | 0.65 | 0.62 | 0.61 | 0.62 |
| 50 x 1, city | OSRM | 0.80 | 0.66 | 0.67 | 0.82 |
| 50 x 1, city | Python | 1.64 | 1.18 | 1.55 | 0.90 |
| 1 x 50, city | protobuf | 0.76 | 0.70 | 0.82 | 0.71 |
| 50 x 1, city, distances | protobuf | 1.26 | 1.04 | 1.39 | 1.31 |
| 10 x 10, city, distances | protobuf | 3.45 | 2.69 | 3.30 | 4.86 |
| 1 x 10,000, city | protobuf | 18 | 20 | 18 | 21 |
| 1 x 10,000, city | JSON | 23 | 19 | 22 | 27 |
| 1 x 10,000, city, distances | protobuf | 256 | 298 | 401 | 343 |
| 1,000 x 1,000, city | protobuf | 91 | 85 | 127 | 110 |
| 1,000 x 1,000, city | JSON | 109 | 97 | 108 | 129 |
| 1,000 x 1,000, city | OSRM | 137 | 133 | 157 | 161 |
| 1,000 x 1,000, city | Python | 256 | 213 | 229 | 132 |
| 1,000 x 1,000, city, distances | protobuf | 302 | 296 | 388 | 341 |
| 1,000 x 1,000, city, distances | JSON | 395 | 395 | 515 | 533 |
| 1,000 x 1,000, city, distances | OSRM | 350 | 396 | 469 | 430 |
| 1,000 x 1,000, city, distances | Python | 480 | 545 | 449 | 376 |
| 1 x 1, country | protobuf | 0.33 | 0.28 | 0.30 | 0.21 |
| 50 x 1, country | protobuf | 1.24 | 1.32 | 1.62 | 1.33 |
| 50 x 1, country, distances | protobuf | 5.85 | 5.76 | 6.78 | 7.97 |
| 1,000 x 1,000, country | protobuf | 42 | 42 | 57 | 48 |
| 1,000 x 1,000, country | JSON | 66 | 63 | 72 | 73 |
| 1,000 x 1,000, country, distances | protobuf | 186 | 176 | 177 | 209 |
| 1,000 x 1,000, country, distances | JSON | 301 | 287 | 370 | 364 |
| 1,000 x 1,000, country, distances | OSRM | 308 | 284 | 280 | 364 |
| 50 x 1, 5 to 10 km from a road | protobuf | 2.35 | 1.92 | 2.74 | 2.76 |
| 50 x 1, 5 to 10 km from a road | OSRM | 2.39 | 2.18 | 3.04 | 2.57 |
| 10,000 x 1, 5 to 10 km from a road | protobuf | 283 | 293 | 303 | 342 |
| 50 x 1, off the map | protobuf | 0.49 | 0.42 | 0.47 | 0.41 |
| 10,000 x 1, off the map | protobuf | 25 | 36 | 35 | 31 |
| Route of 2, city | protobuf | 0.44 | 0.35 | 0.41 | 0.32 |
| Route of 2, city | JSON, segment times | 0.43 | 0.41 | 0.43 | 0.35 |
| Route of 2, city | OSRM | 0.40 | 0.37 | 0.39 | 0.30 |
| Route of 2, city | OSRM, steps, annotations | 0.56 | 0.56 | 0.62 | 0.53 |
| Route of 2, city | Python | 1.04 | 1.09 | 1.09 | 0.33 |
| Route of 500, city | protobuf | 32 | 30 | 32 | 36 |
| Route of 500, city | JSON, segment times | 39 | 29 | 44 | 43 |
| Route of 500, city | OSRM | 29 | 32 | 40 | 37 |
| Route of 500, city | OSRM, steps, annotations | 125 | 135 | 167 | 147 |
| Route of 500, city | Python | 43 | 42 | 50 | 34 |
| Navigate, city | JSON | 0.41 | 0.50 | 0.49 | 0.33 |
| Route of 2, country | protobuf | 0.50 | 0.62 | 0.60 | 0.43 |
| Route of 2, country | JSON, segment times | 0.69 | 0.83 | 0.83 | 0.66 |
| Route of 2, country | OSRM | 0.76 | 1.01 | 0.87 | 0.72 |
| Route of 2, country | OSRM, steps, annotations | 2.50 | 3.92 | 3.39 | 2.80 |
| Route of 2, country | Python | 1.72 | 1.92 | 1.86 | 1.56 |
| Route of 50, country | protobuf | 13 | 17 | 19 | 16 |
| Route of 50, country | JSON, segment times | 20 | 36 | 30 | 27 |
| Route of 50, country | OSRM | 27 | 48 | 34 | 33 |
| Route of 50, country | OSRM, steps, annotations | 175 | 194 | 228 | 202 |
| Route of 50, country | Python | 53 | 46 | 45 | 29 |
| Navigate, country | JSON | 1.02 | 1.08 | 1.16 | 0.96 |
| Nearest 100, city | OSRM | 0.47 | 0.49 | 0.50 | 0.37 |
| Nearest 100, 5 to 10 km from a road | OSRM | 0.57 | 0.60 | 0.66 | 0.52 |
| Batch of 64 trips, city | protobuf | 2.75 | 2.61 | 2.95 | 2.91 |
| Batch of 64 trips, city | JSON | 2.15 | 2.70 | 2.96 | 2.39 |
| Batch of 64 trips, city | Python | 7.65 | 8.40 | 8.73 | 3.90 |
| Batch of 10,000 trips, city | protobuf | 316 | 120 | 301 | 586 |
| Batch of 10,000 trips, city | JSON | 312 | 118 | 138 | 363 |
| Batch of 10,000 trips, city | Python | 647 | 634 | 765 | 196 |
| Batch of 64 trips, country | protobuf | 2.56 | 1.90 | 2.57 | 2.71 |
| Batch of 64 trips, country | JSON | 2.50 | 2.76 | 2.26 | 4.39 |
| Batch of 64 trips, country | Python | 8.10 | 9.25 | 7.82 | 4.14 |
| Batch of 10,000 trips, country | protobuf | 254 | 268 | 231 | 295 |
| Batch of 10,000 trips, country | JSON | 250 | 331 | 232 | 300 |
| Batch of 10,000 trips, country | Python | 862 | 967 | 1,033 | 490 |
| Batch of 20 routes, city | protobuf | 0.88 | 0.91 | 0.87 | 0.85 |
| Batch of 20 routes, city | JSON | 0.83 | 0.99 | 0.92 | 0.74 |
| Batch of 20 routes, city | Python | 3.54 | 4.03 | 3.41 | 1.72 |
| Batch of 10,000 routes, city | protobuf | 193 | 300 | 244 | 234 |
| Batch of 10,000 routes, city | JSON | 233 | 278 | 237 | 365 |
| Batch of 10,000 routes, city | Python | 1,020 | 1,249 | 1,147 | 561 |
| Batch of 8 matching calls, city | protobuf | 1.16 | 2.32 | 1.28 | 1.17 |
| Batch of 8 matching calls, city | JSON | 1.31 | 2.71 | 1.26 | 1.42 |
| Batch of 8 matching calls, city | Python | 4.55 | 6.91 | 4.72 | 1.93 |
| Batch of 1,000 matching calls, city | protobuf | 97 | 155 | 98 | 113 |
| Batch of 1,000 matching calls, city | JSON | 108 | 173 | 105 | 141 |
| Batch of 1,000 matching calls, city | Python | 320 | 522 | 310 | 168 |
| 50 x 1, city, hints | protobuf | 0.36 | 0.71 | 0.34 | 0.22 |
| 1 x 10,000, city, hints | protobuf | 18 | 23 | 20 | 22 |
| 50 x 1, city, trails of 4 | protobuf | 1.14 | 0.97 | 1.04 | 2.37 |
| 50 x 1, city, hints | JSON | 0.40 | 0.35 | 0.42 | 0.37 |
| 1 x 10,000, city, hints | JSON | 19 | 21 | 26 | 21 |
| 50 x 1, city, trails of 4 | JSON | 1.05 | 1.14 | 1.07 | 0.99 |
| Match of 100 fixes | protobuf | 0.66 | 0.63 | 0.58 | 0.64 |
| Match of 100 fixes | JSON | 0.51 | 0.54 | 0.51 | 0.60 |
| Match of 100 fixes | OSRM | 0.84 | 0.68 | 0.84 | 0.78 |
| Match of 100 fixes | Python | 1.33 | 1.25 | 1.34 | 0.64 |
| Match of 1,000 fixes | protobuf | 2.07 | 2.26 | 2.33 | 2.61 |
| Match of 1,000 fixes | JSON | 2.53 | 2.52 | 3.24 | 3.08 |
| Match of 1,000 fixes | OSRM | 3.88 | 5.10 | 5.36 | 4.45 |
| Match of 1,000 fixes | Python | 5.42 | 7.22 | 7.34 | 3.65 |
| One trip | `eta` | 27 | 26 | 27 | 5.75 |
| A snapshot | `snapshot export` | 3,625 | 3,301 | 3,706 | 811 |
| One trip, country | `explain` | 1,804 | 5,585 | 3,400 | 259 |
| 500,000 speeds | `override load` | 4,195 |  | 4,387 | 4,701 |
| 1,000 probes | JSON | 4.12 |  | 4.13 | 8.55 |
| 1,000 probes | Python | 6.48 |  | 8.05 | 21 |
| 500,000 probes, CSV | `probes push` | 2,385 |  |  | 2,272 |
| 500,000 probes, JSON Lines | `probes push` | 887 |  |  | 1,315 |
