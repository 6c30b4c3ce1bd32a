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

**It did not run.** The cluster took the 2 M probes a second, and at most 30% of the calls, without routes. Query nodes ran 81770e92, and the others eb271fbf.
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

## The second whole run

The four causes were worked on at a quarter of the size, where one machine can hold them. The whole still fits no one machine, so two questions are left:
**what share of the load do the same 72 cores carry now, and how many carry all of it for 15 minutes, with a zone lost and back?**
The run starts with the first one's machines, and adds query and traffic machines only as far as the first step shows them to be needed.

The machines are shared, take back idle memory, and talk through a tunnel. Every figure is from one run, and a percentile is that of the worst calling machine.
Eight machines of 8 cores each built the map, to the same id. The six whose times were read took 557 to 719 s.

### 72 cores still carry a quarter

At ed2612f7 with default settings, and now with routes, 25% of the calls ran with no failure after 30 s, at a matching p99 of 33 to 37 ms. The query nodes took 25 cores, the traffic nodes 6.8 and the ingest nodes 2.1.
At 30% calls failed. Each traffic node had 7 to 9 GB, where it had 20. Empty query nodes were ready after 91 s.

The query machines were about 80% busy, half of it in the kernel and the tunnel. Staging took 16% of a machine, and half of that was clearing fresh pages for labels.
[Regions also kept moving](copies-by-demand.md#nodes-that-load-slowly) among the full nodes.

### A late region made every call dear

The query nodes became 24 of 8 cores. A file in memory took 16 of each machine's 32 GiB, and `--max-segments 42000000` is the default for what was left. They were ready after 58 s.
Three calling machines could not send the load: their bare round trip rose to 20 ms. Nine could.

The first 15 minutes, at c8c9a790, had two collapses. One was in the first 90 s, while the traffic nodes recovered from a restart. The other began about 25 s after a zone was cut off, and lasted a minute.
The query nodes went from 55 or 65 cores to all that they had, and answered a third of the calls. In all, 52,000 single matching calls failed, and over 25 M others.

I first suspected the labels, which late nodes had just been allowed to skip. But the time was in user code, the node whose log I read had kept its labels, and both collapses ended as the ages fell.
The cause was found by reading, with no profile. A matrix is as old as any stale place that its paths could pass, and a place is stale if it is 30 s behind the newest.
That was meant for a town whose feed fails. A region that changes owner makes *all* its places stale. So each call, even a single trip, sorted hundreds of squares twice, and found lengths too.
Tests on one machine had too few squares, and takeovers there took under 30 s.

| Option | Verdict |
|---|---|
| Judge staleness within each region | A path through a late neighbour could then pass as fresh |
| Ignore places that are only a little older than the call's own | It can miss the limit of ten minutes by that much |
| Keep each row of squares oldest first, and look only at those older than the call's own points and the best so far | **Chosen.** It gives the same age. In a test with 3,600 late squares, under ten are tried against the paths |
| Find lengths only for a place that is two minutes older than the call's own | **Chosen too.** Near a late region, ages can now be overstated by up to that |

The two were not timed apart. The run also had degraded answers whenever the zone came back: 65,000 matching calls in a short trial, and 2,800 after a first fix.
Returning query nodes had fetched a snapshot from an ingest node that had missed its ages. Such a snapshot is now dated by the one before it.

With a zone lost, two machines of 8 cores could hardly match the probes, and ages reached 77 s. So each zone got a further traffic machine.

### The whole load

Query and ingest nodes ran 04c84e50 with these fixes, and the three older traffic nodes c8c9a790. The cluster had 30 machines and 240 cores.
One zone's nodes were cut off for 120 s from about the 305th second, and its callers went on with the other two. From about the 680th, 4 M more drivers sent a fix each second for a minute.
Beside the library's calls, 300 matching calls a second went through HAProxy, with one retry.

| In 15 minutes | Aim | Measured |
|---|---|---|
| Travel times a second; calls | 4 M | 3.995 M; 407 M |
| Failed calls | No matching call | One single trip, in the first minute. None of 46.8 M matching calls, nor of 270,514 through HAProxy |
| Degraded matching calls, and answers that went back | None | None |
| Slowest single matching call with the zone lost; at all through HAProxy | 300 ms | 109 ms; 185 ms |
| Busy cores in the median 10 s: query, traffic, ingest | 25, of 72 | **67 + 8.4 + 2.2, of 240** |
| Matching p99 in the median 10 s; in the worst | Within 3 ms of the bare network's | **27 ms against 11; 260 ms,** in which the caller was itself 256 ms late |
| The slowest call of a burst | 250 ms | **730 ms.** Each caller's p99 was 229 to 331 ms |
| The oldest answer: in calm; with the zone lost | 20 s | 16 to 21 s; **41 s** |
| Batches of probes that failed, also at 6 M a second | None | None. The acknowledgement's p99 was at most 0.42 s |
| Answers that differ from Dijkstra's | None | None of 499. The check was ended before the last 49 |

A further minute from 1,000 plain HTTP/1.1 clients took 82 to 92 query cores, at a matching p99 of 96 to 302 ms. **1,815 single matching calls failed,** and 0.7% of the others, most in the first 10 s.

Why the rest is missed:

- **Cores.** One machine's quarter had suggested 38. In a profile of one query node at ed2612f7, about two fifths of its time was in the kernel, which here pays for the tunnel and for memory that the host had taken back. Staging and labels took a quarter of it, or over 15 cores in all.
  Each caller's calls are also spread over eight nodes, so few share a packet: with a zone lost, the same load took 57 cores.
- **The wait.** The nine callers' own p99 over the run was 14 to 23 ms, and 57 on one whose machine stalled. A node's share of that was not separated from the tunnel's.
- **Ages.** The lost zone's twelve regions were restored at once. The slowest took 17 s to restore and 9 s to catch up. A second owner that keeps warm would spare that, for twice the traffic nodes' CPU.
- **The bursts of time-outs of 0.5.0** did not come through the library. Single machines did stall for up to 250 ms, which would fail calls in just that way. That is a likely cause, and not a proven one.

Not run: the full load through HAProxy, a zone lost under plain HTTP, and any size between 72 and 240 cores.
