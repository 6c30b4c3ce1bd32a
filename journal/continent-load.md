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
