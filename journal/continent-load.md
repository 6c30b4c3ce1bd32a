# The continent load

The load is 4 M travel times and 2 M probes a second on [120 M connected segments](continent-map.md): `bench/mission continent`. The aims are 25 busy cores,
a matching p99 within 3 ms of the bare network's, bursts within 250 ms, and no matching call failed when a zone is lost.

## On one machine

`bench/one_machine --case continent --seconds 40 --load-cores 8 --up '--query 3 -- --threads 6'` at c91292fa, on 32 idle cores without AVX-512. One run each.
Each query node held the whole map. None of about 41 answers in each run differed from Dijkstra's.

| Map, share of the load, callers | Cores | Small calls | Large calls | Staging | Traffic | Ingest | Matching p99, worst 10 s | Bare p99 | Bursts' p99 |
|---|---|---|---|---|---|---|---|---|---|
| 12 M, a tenth, library | 3.3 | 0.9 | 0.7 | 0.6 | 0.6 | 0.5 | 2.9 ms | 3.3 ms | 138 ms |
| 30 M, a quarter, library | 9.6 | 2.5 | 2.2 | 1.9 | 1.8 | 1.2 | 11.3 ms | 3.8 ms | 411 ms |
| 30 M, a quarter, HTTP/1.1 | 11.2 | 4.7 | 2.2 | 1.4 | 1.7 | 1.1 | 4.4 ms | 2.9 ms | 319 ms |
| 30 M, a half, library, under a profiler | 16.1 | 5.0 | 4.9 | 1.9 | 2.9 | 1.2 | 32 ms | 4.4 ms | Over 1% failed |

Costs grow a little faster than the size, so the whole would take about 38 cores. I took the ingest nodes' share for a cost of the map. Their profile shows
wake-ups and syncs, which follow the number of batches. The bursts led to [a change of the queue](bursts.md).

## What only more machines can say

Half of the load on a quarter of the map already fails calls on 32 cores, beside its own tools. The whole needs about 84 GB for three copies and 50 GB for
traffic, which one machine of 125 GB lacks. So the question is: **does the whole load run when no query node holds over a third of the map, what does it cost,
and what fails when a zone is lost?** The smallest cluster for it has, in each of three zones, four query machines of 4 cores and 16 GiB, and one of 8 cores for an
ingest and a traffic node. Calls come from one machine in each zone, and the drivers and the check from one more.

## The first whole run

**It does not run yet.** The cluster took the 2 M probes a second, and at most 30% of the calls, without routes. Query nodes ran 81770e92, and the others eb271fbf.
The machines are shared, and their network is a tunnel that takes a third of a core or more on each. Every figure is from one run.

| Step | Result |
|---|---|
| `map build` of 120.8 M segments, on 8 cores and 32 GiB | 588 s, and 1,696 s of CPU. 31 regions, 14.3 GB |
| Twelve query nodes with empty disks | Ready after 100 to 135 s. With their disks kept, after 36 s |
| The same start, at eb271fbf | Two nodes crashed, and five more after a restart: [half-made layouts](maps-in-parts.md#wrong-guesses) made `customize` recurse without end. None crashed after the fix |
| 15% of the calls, with default settings | A seventh of trips and routes failed, and 0.1% of matching calls. Each node held 33 to 46 M segments in 6 to 11 GB, had fetched up to 13.9 GB of the map, and read up to 1.2 GB/s from its disk |
| 30% without routes, and `--max-segments 34000000` | Some calls failed in a first run of 30 s, and none in a second. In its last window matching p50 was 3.4 ms and p99 20 ms, and bursts took up to 772 ms. Query nodes took 25 cores, and traffic nodes 9.7 |
| 10% without routes, likewise | Matching p99 12 to 14 ms, against a bare 5.6 to 6.4. Bursts up to 235 ms. Query nodes took 10 to 12 cores, traffic 9 and ingest 2.1. Of 37 answers, none differed from Dijkstra's |

At 30% the query nodes' cores went to batches (10.1), small calls (9.2), staging (3.8) and tables (1.2). The kernel had 7.1 of them, and checks for absent pages 1.1.
No labels show in the profile, probably as that setting leaves them too little memory. The hot region had nine copies.

**With a zone cut off for 50 s, at 10%, no call failed, and no single matching call took over 78 ms. But traffic did not recover in the 50 s that followed.**
Each traffic node had 20 to 21 GB before. Taking on a half more, the two that were left pushed the map out of memory. Ingest nodes on the same machines then adopted late regions,
which took more. Nearly all pushes were refused from 20 s after the cut, and ages reached 118 s. Up to a quarter of the matching calls in a window were degraded; I did not record why, and `load` now does.
Freezing one traffic and one ingest node at a tenth of the size, with memory to spare, degraded none, and ages stayed under 17 s.

What must change, in the order of its cost:

1. Traffic nodes' memory. Two zones must hold the map, and a node should not be given regions that it has no room for.
2. Query nodes read far regions' roads, so that the map does not stay in memory.
3. Labels need room, which 16 GiB lack while a node holds over 30 M segments.
4. Batches sent [a share for each region](bursts.md#a-share-for-each-node).

Not run: the full load, 15 minutes, plain HTTP, HAProxy, the minute of 6 M probes a second, and the bursts of time-outs that 0.5.0 had.
