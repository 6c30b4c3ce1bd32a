# The second stage of 0.11.1

This stage was for speed. [The run at full size](where-the-time-goes.md#the-fourth-run) has the cluster's figures, and each design has its own entry with what it gained by itself.

## The targets

| | 0.11.0 | Target | Now | What stands in the way |
|---|---|---|---|---|
| Matching calls for a query core on a split map | 1 | 2 | **Missed:** 1.79, or 1.50 to 1.74 on a smaller map | Flat profiles in [search](calls-near-borders.md#what-stands-in-the-way), [`Place`](place-by-region.md#what-stands-in-the-way) and [the kernel](slabs.md#what-stands-in-the-way) |
| A round's batches: median; p99 | 386; 499 ms | Half of each | Met: 73; 168 ms. The p99 was 0.60 through gRPC on a smaller map, and at full size they were 0.69 and 0.64 | [The busiest node's CPU](batches-in-order.md) |
| The share that twelve machines carry | 30% | 60%, also with a zone lost | **Met only in calm,** but for 20 s after one move of the downtown. With a zone lost they carry 40% of the calls, and refuse 13% of the pushes | [Traffic nodes' memory, and query cores](where-the-time-goes.md#the-fourth-run) |
| Staging there | 9 cores | 5 | **Missed:** 5.7 while the period is long, and 7 to 10 otherwise | [A flat profile](staging-cost.md), more labels, and [moves that end the rest](snapshot-period.md) |
| A query node's restart | 27 to 64 s, or 17 in this run | 10 s | Met when warm: 9.1 and 9.2 s. **Missed** with a cold cache, at 11.2 s, and after a power cut of all, at 18 to 22 s | [Reading the pages](restarts.md), and a wait that is not traced |
| Restore and replay, at an eighth of the size | 30 s | 12 s | **Missed:** 22 to 28 s on a busy machine, which is no clear gain. At full size it took 46 s | [The counted least is 15 s](restore-and-replay.md) |

## What testers found

All testers were models. Six tested this stage's changes on real processes, and found five bugs. The run at full size showed two more.

| Bug | Caused by | Status |
|---|---|---|
| [A small batch in a large body was never answered](bugs/load-small-batch-in-large-body-hangs.md) | This stage | Fixed |
| [A short batch waited for a long one](bugs/load-short-batch-waits-for-long-one.md) | This stage | Fixed |
| [The load tool needed a gigabyte of addresses](bugs/load-load-needs-a-gigabyte-of-addresses.md) | This stage | Fixed |
| [A restart regrouped the teams](bugs/t-nodes-restart-regroups-teams-and-others-load.md) | This stage | Fixed |
| [A gRPC call that times out cuts the others on its channel](bugs/grpc-timeout-cuts-other-calls.md) | It is in 0.11.0 | Open |
| [Regions took turns long after a fault](bugs/lead-regions-take-turns-after-a-fault.md) | The first stage | Fixed in part |
| [Far trips waited for roads](bugs/far-ends-beside-copies-fetch-roads.md) | The first stage | Fixed, but not confirmed at full size |

None of them lost data or answered wrongly. In about 400,000 comparisons with the earlier programs, no time, distance, position or hint differed.
Of 78 cases of this round that need no idle machine, 74 passed near the stage's end. `back-untimed-match-bills-stray`, `pulse-motorbike-hides-plain-jam` and `tally-lossy-ingest-node-makes-closures-late` still fail, and the control of `vault-returning-peer-brings-no-import` still does.
The cases at the limits and of the door were run only in part, and the earlier rounds' cases not at all. `brink-longer-period-never-begins` reached no verdict, as its control failed on a crowded machine.

## What the work costs

- A query node of 2 M segments or more that is told to stop is awaited for a minute. Its regions have two replicas meanwhile, and its zone may lack one.
- On a map of 15 M segments, staging takes 56% more, as more regions have labels. A traffic node takes 15% more than with 0.11.0, which is not traced. The first stage's 2% to 3% of instructions on plain calls were not won back.
- While the period is long, ages near the borders of regions are up to 45 s.
- Three tests of memory [are weaker by design](changed-tests-of-0.11.1.md).

## Leads that are not traced

- With 45 closed segments, five nodes of a split map each fetched the whole map within 8 s of far matrices. With 2,100, their threads stalled on pages.
- A restart of the leader ends the wait for a stopped query node. A drain or a kill in another team regroups the teams meanwhile.
- Beside a stale place, a matrix with `via` can state a much older age on a split map than on a whole one.
- Beside a busy process on its core, a batch of 8 ms took 210 ms in its first second, where it had taken 28.
- The labels' loan may count evicted pages as spare when processes share a cgroup. Slabs have had no run of hours.
- One run of `bench/split_map` had 1,480 failed pushes while all checks were running beside it. Its logs were not kept.

## The runs of all checks

The first ran beside testers and builds, at a load average of up to 120. Its fault runs, sanitizers and linters passed, and five tests of real processes failed: `ages_test`, `anchor_test`, `one_snapshot_test`, `platform_load_test` and `voters_test`.
They all ran in the same six minutes. The logs of three have pushes or calls that took 3 s or timed out, so the cause is probably the machine or its disk, but that is not proved. All five passed unchanged on the same build once the load had fallen.

## Timed in turn

The machine was a virtual one with 32 cores of an AMD EPYC, 128 GiB and Linux 6.18, and it ran nothing else. Its host had other tenants. The release (03246728) and 866db508 were each built by `scripts/build` and ran in turn, three times each, with no run discarded. Later commits were not timed.

Within a run the measures ran side by side, each on its own cores and in its own network namespace, so they shared the memory's bandwidth and the disk. Both versions were measured by the scripts of 866db508, with its program as `--tools`. So the figures for the library are those of the new library with either version's nodes. Runs 1 to 3 of `bench/split_map` had the seeds 871 to 873 for both versions, and `bench/calls` draws a fresh seed each time.

The release's program made the maps. The continents have 15,102,627 segments in 30 regions and 4,056,031 in 29, and Porto has 157,359.

    kestrel map generate --continent --segments 15000000 --seed 4242 --out c15.osm.pbf
    kestrel map build c15.osm.pbf --region-segments 750000 --no-layouts --out c15.map
    kestrel map generate --continent --segments 4000000 --seed 4343 --out c4.osm.pbf
    kestrel map build c4.osm.pbf --region-segments 200000 --no-layouts --out c4.map
    kestrel map build porto.osm.pbf --out porto.map

Each of these commands also had `--kestrel PROGRAM --tools NEW_PROGRAM`, and each of `bench/split_map` had `--seed SEED`. The third followed the second on the same cores.

    taskset -c 0-10  bench/split_map c15.map --cores 2 --warm-up 40 --seconds 50
    taskset -c 11-16 bench/split_map c4.map --via library --warm-up 40 --seconds 30
    taskset -c 11-16 bench/split_map c4.map --via library --others --share 1 --warm-up 30 --seconds 30
    taskset -c 17-21 bench/split_map c4.map --via grpc --warm-up 40 --seconds 60
    taskset -c 22-26 bench/split_map c4.map --via http --warm-up 40 --seconds 60
    taskset -c 27-31 bench/calls porto.map --drivers 20000 --kinds matching trip route

In `bench/split_map`, a median or a p99 is the median of those of the 10 s windows. The load is fixed, so the calls for a core are the calls answered over the cores used, and not the most that the nodes can carry. In no run was an answer degraded, a round's call failed, or the load tool behind.

A window is stamped just after its end, such as at 10.0008 s, and the script takes those with `warm_up < second <= last`. So its times and failures most likely cover a span that begins and ends 10 s before that of its cores. We saw such stamps in a small trial, which found no window at all with `--warm-up 0 --seconds 10`. Both versions were measured alike, and the script has since been mended.

### 15 M segments, with mixed clients

Three query nodes of two cores got about 1,210 single matching calls a second, as many in rounds, and 147 calls of `Place`. In each run, none of the 122 sampled answers differed from Dijkstra's.

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Matching calls a second for a query core | 1,082; 1,040; 955 | 1,892; 1,859; 1,735 | 1,040 → 1,859 |
| Query cores | 2.239; 2.330; 2.534 | 1.280; 1.304; 1.395 | 2.330 → 1.304 |
| Of those, the threads `io` | 1.142; 1.214; 1.328 | 0.558; 0.580; 0.662 | 1.214 → 0.580 |
| The threads `batch` | 0.518; 0.534; 0.605 | 0.187; 0.193; 0.212 | 0.534 → 0.193 |
| The threads `short` | 0.336; 0.350; 0.364 | 0.162; 0.165; 0.164 | 0.350 → 0.164 |
| The threads `stager` | 0.208; 0.199; 0.203 | 0.320; 0.316; 0.302 | 0.203 → 0.316 |
| The threads `feed` | 0.012; 0.011; 0.012 | 0.015; 0.012; 0.012 | 0.012 → 0.012 |
| In the kernel, over all threads | 0.242; 0.252; 0.263 | 0.214; 0.220; 0.243 | 0.252 → 0.220 |
| A round's calls: median, ms | 297.8; 385.9; 448.8 | 68.2; 73.4; 95.4 | 385.9 → 73.4 |
| A round's calls: p99, ms | 402.7; 499.1; 587.2 | 151.0; 167.8; 178.3 | 499.1 → 167.8 |
| A round's calls: p99 in the worst 10 s | 474.0; 629.1; 922.7 | 203.4; 247.5; 364.9 | 629.1 → 247.5 |
| Single matching calls: median, ms | 1.0; 1.0; 1.1 | 0.7; 0.7; 0.7 | 1.0 → 0.7 |
| Single matching calls: p99, ms | 11.0; 15.9; 21.8 | 3.7; 3.5; 3.7 | 15.9 → 3.7 |
| Single matching calls: p99 in the worst 10 s | 11.4; 27.8; 94.4 | 4.0; 3.8; 4.3 | 27.8 → 4.0 |
| Single matching calls that failed | 0; 0; 20 | 0; 0; 0 | 0 → 0 |
| `Place`: median, ms | 5.4; 5.6; 6.4 | 2.5; 2.7; 2.8 | 5.6 → 2.7 |
| `Place`: p99, ms | 22.3; 29.6; 44.6 | 7.5; 8.5; 9.3 | 29.6 → 8.5 |
| `Place`: p99 in the worst 10 s | 24.1; 144.7; over 1% failed | 7.9; 9.8; 10.6 | 144.7 → 9.8 |
| `Place` calls that failed | 2; 1; 22 | 0; 0; 0 | 2 → 0 |
| The oldest answer, s | 13; 13; 14 | 13; 13; 18 | 13 → 13 |
| Traffic cores | 0.829; 0.794; 0.788 | 0.882; 0.911; 0.966 | 0.794 → 0.911 |

A query core carries 1.79 times the matching calls (1.75, 1.79 and 1.82 by pair), which misses the target of 2. The rounds' median fell to 0.19 of the release's and their p99 to 0.34, so both meet the target of a half.
Two costs rose in every pair. The stager takes 56% more, and the traffic node 15% more (6% to 23% by pair). We did not look for the causes.

### 4 M segments, through each interface

Three query nodes of one core got about 325 single matching calls a second, as many in rounds, and 39 calls of `Place`. No sampled answer differed from Dijkstra's, of 96 in each run through the library and 136 in each of the others.

#### The library

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Matching calls a second for a query core | 937; 1,062; 1,040 | 1,786; 1,808; 1,811 | 1,040 → 1,808 |
| Query cores | 0.690; 0.617; 0.628 | 0.362; 0.362; 0.360 | 0.628 → 0.362 |
| A round's calls: median, ms | 230.7; 176.2; 201.3 | 37.7; 54.5; 54.5 | 201.3 → 54.5 |
| A round's calls: p99, ms | 318.8; 211.8; 253.8 | 69.2; 119.5; 110.1 | 253.8 → 110.1 |
| A round's calls: p99 in the worst 10 s | 352.3; 237.0; 289.4 | 71.3; 127.9; 111.1 | 289.4 → 111.1 |
| Single matching calls: median, ms | 0.7; 0.7; 0.7 | 0.6; 0.6; 0.6 | 0.7 → 0.6 |
| Single matching calls: p99, ms | 9.4; 7.4; 8.0 | 2.0; 2.0; 1.8 | 8.0 → 2.0 |
| Single matching calls: p99 in the worst 10 s | 9.8; 7.9; 8.1 | 2.5; 2.3; 1.9 | 8.1 → 2.3 |
| Single matching calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| `Place`: median, ms | 3.2; 3.4; 3.3 | 2.1; 2.1; 2.0 | 3.3 → 2.1 |
| `Place`: p99, ms | 12.5; 8.7; 13.0 | 7.3; 6.9; 9.3 | 12.5 → 7.3 |
| `Place`: p99 in the worst 10 s | 14.2; 9.2; 13.1 | 11.5; 7.3; 10.4 | 13.1 → 10.4 |
| `Place` calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| The oldest answer, s | 12; 12; 13 | 12; 13; 11 | 12 → 12 |
| Traffic cores | 0.252; 0.246; 0.258 | 0.293; 0.287; 0.301 | 0.252 → 0.293 |

#### gRPC

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Matching calls a second for a query core | 980; 1,054; 1,043 | 1,563; 1,591; 1,532 | 1,043 → 1,563 |
| Query cores | 0.662; 0.617; 0.626 | 0.415; 0.409; 0.426 | 0.626 → 0.415 |
| A round's calls: median, ms | 165.7; 153.1; 163.6 | 59.0; 45.4; 59.8 | 163.6 → 59.0 |
| A round's calls: p99, ms | 191.9; 197.1; 198.2 | 117.4; 93.8; 130.5 | 197.1 → 117.4 |
| A round's calls: p99 in the worst 10 s | 253.8; 230.7; 249.6 | 121.6; 142.6; 140.5 | 249.6 → 140.5 |
| Single matching calls: median, ms | 0.9; 0.9; 0.9 | 0.7; 0.7; 0.8 | 0.9 → 0.7 |
| Single matching calls: p99, ms | 7.2; 5.9; 5.9 | 2.2; 2.4; 2.5 | 5.9 → 2.4 |
| Single matching calls: p99 in the worst 10 s | 7.7; 6.6; 6.7 | 2.6; 2.6; 2.7 | 6.7 → 2.6 |
| Single matching calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| `Place`: median, ms | 3.7; 4.0; 4.3 | 2.2; 2.3; 2.4 | 4.0 → 2.3 |
| `Place`: p99, ms | 10.4; 10.4; 11.1 | 8.1; 7.0; 8.3 | 10.4 → 8.1 |
| `Place`: p99 in the worst 10 s | 12.5; 12.5; 16.4 | 8.5; 8.1; 9.0 | 12.5 → 8.5 |
| `Place` calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| The oldest answer, s | 13; 13; 13 | 13; 14; 13 | 13 → 13 |
| Traffic cores | 0.259; 0.247; 0.258 | 0.285; 0.285; 0.298 | 0.258 → 0.285 |

#### HTTP

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Matching calls a second for a query core | 942; 1,014; 1,060 | 1,629; 1,642; 1,657 | 1,014 → 1,642 |
| Query cores | 0.689; 0.642; 0.616 | 0.398; 0.396; 0.394 | 0.642 → 0.396 |
| A round's calls: median, ms | 268.4; 160.4; 151.0 | 49.8; 43.8; 42.2 | 160.4 → 43.8 |
| A round's calls: p99, ms | 304.1; 190.8; 199.2 | 87.6; 83.9; 87.0 | 199.2 → 87.0 |
| A round's calls: p99 in the worst 10 s | 415.2; 207.6; 289.4 | 98.6; 98.6; 100.7 | 289.4 → 98.6 |
| Single matching calls: median, ms | 0.9; 0.8; 0.8 | 0.7; 0.7; 0.7 | 0.8 → 0.7 |
| Single matching calls: p99, ms | 7.2; 7.1; 6.0 | 2.0; 2.1; 2.1 | 7.1 → 2.1 |
| Single matching calls: p99 in the worst 10 s | 7.7; 8.1; 7.1 | 2.4; 2.7; 3.0 | 7.7 → 2.7 |
| Single matching calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| `Place`: median, ms | 3.6; 3.5; 4.0 | 2.1; 2.1; 2.2 | 3.6 → 2.1 |
| `Place`: p99, ms | 10.8; 9.8; 11.7 | 7.3; 7.3; 7.2 | 10.8 → 7.3 |
| `Place`: p99 in the worst 10 s | 12.3; 12.8; 15.5 | 7.7; 7.7; 8.5 | 12.8 → 7.7 |
| `Place` calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| The oldest answer, s | 13; 13; 13 | 13; 13; 13 | 13 → 13 |
| Traffic cores | 0.266; 0.248; 0.254 | 0.278; 0.282; 0.295 | 0.254 → 0.282 |

A query core carries 1.74 times the calls through the library, 1.50 times through gRPC and 1.62 times through HTTP. Through gRPC the rounds' p99 fell only to 0.60 of the release's. The traffic node took more in every pair here too.

### 4 M segments, with tables, trips and routes beside the rounds

This is the map's whole share of a platform's load, through the library. Each second it had about 875 single matching calls, 879 in rounds, 107 calls of `Place`, 2,700 trips, 2,035 routes and 19 tables. The query cores include the work for all of them. None of the 82 sampled matching answers of a run differed from Dijkstra's, and the other kinds were not checked.

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Matching calls a second for a query core | 704; 701; 681 | 1,070; 1,056; 1,049 | 701 → 1,056 |
| Query cores | 2.491; 2.504; 2.573 | 1.639; 1.663; 1.670 | 2.504 → 1.663 |
| A round's calls: median, ms | 922.7; 645.9; 629.1 | 178.3; 180.4; 172.0 | 645.9 → 178.3 |
| A round's calls: p99, ms | 1,879.0; 1,308.6; 1,308.6 | 356.5; 415.2; 402.7 | 1,308.6 → 402.7 |
| A round's calls: p99 in the worst 10 s | 2,281.7; 1,342.2; 1,677.7 | 419.4; 461.4; 499.1 | 1,677.7 → 461.4 |
| Single matching calls: median, ms | 0.9; 0.8; 0.7 | 0.5; 0.5; 0.6 | 0.8 → 0.5 |
| Single matching calls: p99, ms | 54.5; 21.2; 15.6 | 2.3; 2.3; 2.3 | 21.2 → 2.3 |
| Single matching calls: p99 in the worst 10 s | 55.6; 28.8; 21.2 | 2.9; 2.6; 3.0 | 28.8 → 2.9 |
| Single matching calls that failed | 1; 0; 0 | 0; 0; 0 | 0 → 0 |
| `Place`: median, ms | 8.9; 6.8; 5.8 | 2.7; 2.6; 2.7 | 6.8 → 2.7 |
| `Place`: p99, ms | 99.6; 72.4; 60.8 | 32.5; 38.3; 31.7 | 72.4 → 32.5 |
| `Place`: p99 in the worst 10 s | 107.0; 77.6; 64.5 | 34.1; 39.8; 37.2 | 77.6 → 37.2 |
| `Place` calls that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| The oldest answer, s | 13; 13; 12 | 13; 12; 13 | 13 → 13 |
| Traffic cores | 0.252; 0.244; 0.242 | 0.280; 0.270; 0.282 | 0.244 → 0.280 |

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| Tables: median, ms | 41.9; 35.1; 34.1 | 33.0; 32.5; 30.7 | 35.1 → 32.5 |
| Tables: p99, ms | 176.2; 209.7; 188.7 | 105.9; 114.3; 92.3 | 188.7 → 105.9 |
| Tables: p99 in the worst 10 s | 182.5; 224.4; 190.8 | 113.2; 115.3; 118.5 | 190.8 → 115.3 |
| Tables that failed | 0; 0; 0 | 0; 0; 0 | 0 → 0 |
| Trips: median, ms | 0.6; 0.4; 0.4 | 0.3; 0.3; 0.4 | 0.4 → 0.3 |
| Trips: p99, ms | over 1% failed; 13.9; 10.7 | 2.2; 2.2; 2.3 | 13.9 → 2.2 |
| Trips: p99 in the worst 10 s | over 1% failed; 21.2; 11.5 | 2.4; 2.2; 2.4 | 21.2 → 2.4 |
| Trips that failed | 840; 0; 0 | 0; 0; 0 | 0 → 0 |
| Routes: median, ms | 0.7; 0.5; 0.6 | 0.4; 0.4; 0.4 | 0.6 → 0.4 |
| Routes: p99, ms | over 1% failed; 19.7; 14.5 | 2.4; 2.5; 2.7 | 19.7 → 2.5 |
| Routes: p99 in the worst 10 s | over 1% failed; 27.3; 17.6 | 2.5; 2.6; 2.7 | 27.3 → 2.6 |
| Routes that failed | 662; 0; 0 | 0; 0; 0 | 0 → 0 |
| Batched trips a second, with those that failed | 8,783; 8,760; 7,833 | 8,790; 8,903; 8,413 | 8,760 → 8,790 |
| Batched trips: median, ms | 897.6; 23.1; 49.8 | 4.5; 4.6; 4.7 | 49.8 → 4.6 |
| Batched trips: p99, ms | over 1% failed; 1,627.4; 1,627.4 | 297.8; 327.2; 318.8 | 1,627.4 → 318.8 |
| Batched trips: p99 in the worst 10 s | over 1% failed; 2,147.5; 2,449.5 | 381.7; 331.4; 474.0 | 2,449.5 → 381.7 |
| Batched trips that failed | 81,500; 0; 0 | 0; 0; 0 | 0 → 0 |

Tables are faster than in the release at the same load. The release's nodes were 83% to 86% busy and the new ones 55% to 56%, so this does not show what yielding to calls costs tables by itself, or on equally busy nodes.

### Plain calls on a whole map

One thread of one node answered calls on Porto through HTTP, with eight in flight and 20,000 drivers. After each run, the version's own checker found all of 1,432 to 1,883 travel times and 41 routes right.

| | 03246728, runs 1 to 3 | 866db508, runs 1 to 3 | Medians |
|---|---|---|---|
| A matching call's CPU, µs | 74.6; 70.82; 79.08 | 65.57; 71.66; 75.45 | 74.6 → 71.66 |
| A trip's CPU, µs | 30.1; 28.1; 27.58 | 28.15; 28.73; 26.82 | 28.1 → 28.15 |
| A route's CPU, µs | 39.71; 45.33; 43.48 | 40.57; 44.61; 45.73 | 43.48 → 44.61 |
| Matching calls a second | 13,123; 13,888; 12,404 | 14,948; 13,681; 12,988 | 13,123 → 13,681 |
| Trips a second | 31,291; 33,145; 34,048 | 33,262; 32,580; 35,144 | 33,145 → 33,262 |
| Routes a second | 24,536; 21,390; 22,254 | 23,761; 21,654; 21,247 | 22,254 → 21,654 |
| Matching calls: p99 in the median second, ms | 0.93; 0.88; 1.02 | 0.84; 0.92; 1.05 | 0.93 → 0.92 |
| Matching calls: p99 in the worst second | 1.39; 1.18; 1.18 | 1.10; 1.15; 1.26 | 1.18 → 1.15 |
| Trips: p99 in the median second, ms | 0.49; 0.45; 0.45 | 0.47; 0.44; 0.43 | 0.45 → 0.44 |
| Trips: p99 in the worst second | 0.60; 0.91; 0.51 | 0.48; 0.57; 0.50 | 0.60 → 0.50 |
| Routes: p99 in the median second, ms | 0.57; 0.63; 0.62 | 0.57; 0.65; 0.66 | 0.62 → 0.65 |
| Routes: p99 in the worst second | 0.71; 0.67; 0.67 | 0.69; 0.71; 0.73 | 0.67 → 0.71 |
| Cores with no calls, mostly staging | 0.0092; 0.0092; 0.0097 | 0.0102; 0.0104; 0.0102 | 0.0092 → 0.0102 |
| Anonymous memory, MB | 32.2; 32.2; 32.1 | 33.6; 33.7; 33.6 | 32.2 → 33.6 |

Each median of a call's CPU lies within the release's range. Like runs differ by up to 15%, so a change of a few percent would not show. The median route takes 2.6% more.
