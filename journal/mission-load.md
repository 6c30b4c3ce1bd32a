# Holding the mission load

Each part had been tuned alone. This is what the whole cluster showed on separate machines, in the order it was found.
`docs/measurements.md` has the present figures.

## The first failure was the test's

With all 145,000 calls a second from one machine, 1% to 9% timed out while the query nodes were a quarter busy. That
machine's network tunnel was at 82% of a core, carrying 100 MB/s of routes. From three machines nothing failed. Before
that, on a shared box with a load average of 130, the load tool itself had fallen a second behind. Its `own lateness` row
told the two apart from a slow cluster.

## Why 60 M was overloaded

At 60 M segments the query nodes ran at 95%, which also showed that they [shed nothing](overload.md). There the largest metros exceed the cap on a region, so many short trips cross a border of about 300 segments. A route's
label carried a length for each of them, and a length means tracing a path: a third of all CPU in a profile on a map cut
the same way.

| Change | Effect |
|---|---|
| Labels for routes carry no lengths; the route's is added up from its segments | The tracing left the profile |
| The client prefers a replica that holds both ends' regions | No second node for most such calls |
| Both together | From over 38 cores and failing to 16 cores and no failure |
| A higher cap, so that metros stay whole | Not tried: one region would no longer fit a node of 4 GiB |

## Staging in the p99

Windows of 2 s with a swap had a p99 of 15 to 20 ms, and those without 7 to 9 ms. On one core with 1,500 matching calls a
second, two runs each, on a shared box:

| Scheduling | p99, ms | With large matrices |
|---|---|---|
| Staging and large calls at nice 5 | 3.6, 2.9 | 26, 4.1 |
| The same, and server threads ask for 100 µs slices | 1.7, 1.8 | 3.3, 2.0 |
| Staging and large calls in the idle class | 1.5, 1.8 | 23, 1.7 |

The short slice was chosen, since the idle class lets calls starve staging for good. On nodes of four cores these and nice
19 made no difference that showed, at 8 to 22 ms each, so the guess that the scheduler was the cause there was wrong.
Staging now takes a quarter of the threads. A swap still shows on those machines; memory bandwidth and shared physical
cores are the suspects, unproven.

## Scale-out

| Query nodes | Load on the same machines: calls/s a node | Load on other machines |
|---|---|---|
| 4 | 10,500 | 14,200 |
| 16 | 4,900, while 184 neighbours built their maps | 8,600 |
| 64 | Not valid: only 53 had joined | 6,550 |
| 200 | 2,630 and 2,600 | No machines left |

Offered ten times the mission's rate in open loop, the 200 nodes answered 585,000 calls a second, which were 2.95 M travel
times because matching calls go last, and refused most of the rest. Calls for each core of the query process fell from
17,000 at 4 nodes to 7,600 at 200, as calls stopped sharing packets and wake-ups.

[Balancing](balancing.md) has what was tried against that. With it, and with 128 calls in flight for each node from
fewer load machines, 16 nodes reached 91% of linear and 64 reached 73%. Part of that gain is the fewer clients: the old
balancing also reached 14,000 calls a node at 16 nodes, from 8 client threads. A second run on 200 nodes was planned, and
the machines could not be had.

## Memory

Query nodes held about 300 bytes a segment, for three sets of costs: the one in use, the one before, and the one being
staged. By the time staging starts, the one before has served no call for seconds, so it is now let go first and its pages
are reused. On a map of 2 M segments under load, a node's own memory went from 423 to 307 MB.

## On one machine

Twice we tried for a p99 with no network in it, and twice the load tool was the limit. On an idle 32-core Zen 3 with four
load threads, its own lateness was 26 to 205 ms at p99, the matching p99 31 to 218 ms, and 0, 101 and 20,374 calls
failed in three runs; the baseline failed so many that its percentiles were infinite. On a Zen 5 shared with other work,
with six load threads, it was up to a second late. The cluster, the simulator and the load need about 25 cores between
them, and these are hardware threads. [The third try](tail-latency.md) worked.

## Still open

- A region's new owner takes about 10 s to catch up when the old one is lost: [see why](probe-backlog.md#where-a-takeovers-time-goes).
