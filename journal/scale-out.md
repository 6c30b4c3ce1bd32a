# Teams, labels and ordinary clients on separate machines

The question was whether whole copies and home nodes scale in a straight line, and whether ordinary clients get the
mission load without a failed call. [Measurements](../docs/measurements.md#on-many-machines) has the method and the closing figures. This page has the
commits, the comparisons with 0.3.0, and the runs that went worse. Four clusters ran at once on up to 125 machines.
The hosts grew busier during the hour: the same load tool took 1.0 cores at first and 1.8 later. So compare only runs
that are next to each other in a table.

## A packet for each slice

Four saturated small nodes were a third slower than 0.3.0's. My first guesses were the missing labels (a node of 8 GiB
has little room for them) and hedged trips. A build that hedged no queued trip gave the same rate. The answering thread
got only 60% to 80% of a core, while the network tunnel took 0.9. The call queue ended every slice of 250 µs with a
packet, which held three or four answers.

| Design | Calls/s of four nodes | Matching p50, p99, ms |
|---|---|---|
| 0.3.0 | 54,700 | 2.2, 22 |
| A packet for each slice (333425d, 4fdcc3a, b092269) | 36,000, 38,500, 38,600 | 3.4, 25 |
| Slices grow to a sixth of the queue's wait, up to 3 ms | 52,500 | 5.5, 25 |
| **Short slices, with answers held as long, or until a matching call's leaves** (66fcdf4) | 47,500, later 43,700 and 50,600 | 3.9, 22 |
| 0.3.0 again, between those two later runs | 49,700 | 4.2, 24 |

Long slices may be faster still, but a matching call then waited 4 ms in the queue's test, which promises 1 ms. Held
answers keep that promise. The first run of all (6a7e296), before staging skipped unchanged cells, gave 31,000, and a
snapshot took 3.3 to 9.6 s to reach the nodes.

## Scale-out

All runs are of 66fcdf4. The first round lasted 50 s, and rates are of its last 30 s. That was too soon after a cold
start: on 4 and 16 nodes a snapshot took up to 8.8 s to stage, and the oldest region was 14 s old.

| Nodes | First round, calls/s | Of linear | Second round, of 80 s | Of linear | 0.3.0's page, on other machines |
|---|---|---|---|---|---|
| 4 | 43,700 | 100% | 50,600 | 100% | 100% |
| 16 | 166,000 | 95% | 173,000 | 85% | 74% |
| 64 | 715,000 | 102% | 685,000 | 85% | 58% |

In the second run of 64 the load began 17 s early by a fault of my script, before the probes. When those began, the rate
fell to 508,000 for a while. The last 30 s gave 770,000, or 95%.

The base is four particular machines, so a ratio is good to about 15%. Two requests for the machines for 200 nodes
were refused. A small node spends about 70 µs on a call, most of it in overlay searches without labels. The target of
12 M travel times needs 21,800 calls a second from each.

## The mission load

Half of the calls went over HTTP/1.1, and half over gRPC.

| Map, query nodes, commit | Length | Failed matching, other | Matching p99: median, worst window, ms | Bare p99, median | Query cores |
|---|---|---|---|---|---|
| 20 M, 4, 6a7e296 | 290 s | 29, 800 | 8.2, 109 | 7.8 | 9.5 |
| 20 M, 4, 333425d | 290 s | 15, 452 | 10.6, 170 | 9.3 | 10.1 |
| 60 M, 4, 333425d | 290 s | 7, 82,541 refused | 20, 29 | 13 | 15.9 |
| 20 M, 6, 4e29595 | 110 s | 0, 0 | 11, 14 | 7.4 | 12.6 |
| 60 M, 6, 4e29595 | 110 s | 0, 0 | 14, 16 | 9.2 | 18.1 |
| 20 M, 6, b092269 with long slices | 1,500 s | 23, 599 | 23, 172 | 19 | 13.5 |
| 60 M, 6, the same | 1,500 s | 290,503, 7.8 M | Over 1% failed | 22 | 20.1 |

- On four nodes, calls timed out on two machines whose tunnel was at 84% to 93% of a core. The echo on one of them
  stalled for 202 and 272 ms in two of the windows with failures. The echo waits for each reply, so a stall is one sample
  in 2,000 and does not move the bare p99. That flatters the bare round trip.
- At 60 M, one machine of HTTP/1.1 clients lost 8.09 M calls, about 9,000 a second from second 640 to the end. They timed
  out on all six nodes, and mostly on one. That machine's host had been taking time from it. The other machine of such
  clients lost 4,862. A collapse that outlives its trigger suggests that timeouts and reconnections feed each other, but
  I did not trace it. That run's `verify` had not finished when the machines were given up.
- The runs of 110 s were to last 30 minutes. I stopped two query nodes of each by mistake, and 5 M calls then failed on
  each map. That left time for only 25 minutes. Those last runs had the long slices above, not the held answers.
- A cold cluster that is given the whole load at once lost 46 to 220 calls in three of the first runs at 20 M. The last
  runs began with 10 s at half the load.
- From acknowledgement to a snapshot in service takes 9 to 10 s, against 5.7 to 6.1 s with 0.3.0 on the same machines.
  About 3 s of that lie between the commit and the moment when all nodes switch to it.

## Cores, against 0.3.0

Three query nodes, so three copies in both versions. The same machines ran each in turn.

| Calls | 0.3.0: query + traffic + ingest | 66fcdf4 |
|---|---|---|
| All, through each version's library | 11.4 + 2.1 + 2.0 = 15.5 | 7.1 + 2.2 + 2.2 = 11.5 |
| All, over gRPC | | 10.1 + 2.1 + 2.2 = 14.4 |
| All, over HTTP/1.1 | 34% failed | 52% failed |
| Half, over HTTP/1.1 | 8.5 + 2.3 + 1.9 = 12.7 | 6.3 + 2.0 + 2.1 = 10.4 |
| A query node's own memory, bytes a segment | 185 | 352 with labels; 195 to 245 on nodes of 8 GiB |

At 48,000 HTTP/1.1 calls a second for each node the echo stalled for up to 1.6 s. A client that gives up a call closes its
connection, so reconnecting probably keeps the network down. The new `verify` rejects 0.3.0's answers, saying that points are
not where it places them; 0.3.0's own `verify` found no difference.

## Balancers and the lost owner

The balancers ran at 4e29595, each on a callers' machine. At the full rate 6.1 M of 21.8 M calls failed. HAProxy never
carried its 36,000 gRPC calls a second. nginx rode out the kill, the freeze and the cut, but collapsed for 5 to 40 s at
the start, once after the cut, and after the restarts, while the echo stalled too. Retries after 80 ms probably feed such
a stall. The manual's table is a second run at a lower rate, so it is not the test at peak.

The owner of the region of 4.9 M segments was killed twice. At 4e29595 its probes were in no snapshot when the run ended,
after 30 s. At 66fcdf4 they took 39 s, where 0.3.0's page has 15 s, on traffic machines twice as large.

| After the kill | Event |
|---|---|
| 2 s | Another traffic node owns the region. It soon owns 12.8 M segments, and uses 1.1 to 1.6 cores |
| 14 s | There is no seal yet, so an ingest node adopts the region, and makes none either |
| 27 s | The region goes back to the traffic node, with 9 M probes waiting |
| 49 s | 3.6 M probes still wait |

The cause was not found. The hot region and the backlog ran at 4e29595, and the overload at 66fcdf4. Its capacity was
measured on a cluster that was still warming up, and the load tool ran up to 240 ms late during the overload.

## The figures of 0.3.0

These are from its manual, on other machines, through the library.

### The test machines

Shared AMD EPYC virtual machines, one for each node. Their network is a tunnel that runs on their own cores. Their hosts
have other tenants, so on different days the same four nodes have answered from 46,000 to 120,000 calls a second: compare
only figures of one table. Latencies are timed at the client from the intended send time, and include the network. `verify`
found no difference in any run.

| Cluster | Ingest with etcd | Traffic | Query | Load comes from |
|---|---|---|---|---|
| 20 M segments | 3 of 4 cores | 2 of 8 cores | 8 of 4 cores | 3 machines; a percentile is the worst one's |
| 60 M segments | 3 of 4 cores | 2 of 8 cores | 10 of 4 cores | The same |
| 20 M, small nodes | 3 of 2 cores | 1 of 6 cores | 2 cores, `--threads 1` | 1 to 16 machines |

### The mission load

`steady` for 30 minutes on a new cluster, once on each map, at commit 0723cdb. A cell with two figures gives the median
window of 10 s and the worst.

| | Target | 20 M | 60 M |
|---|---|---|---|
| Matching p50, ms | | 2.2, 3.0 | 2.9, 3.4 |
| Matching p99, ms | 5 | 5.0, **9.0: missed in 89 of 180 windows** | **6.4, 29: missed in all** |
| The bare round trip's p50, ms | | 2.1, 2.5 | 2.9, 3.3 |
| Its p99, ms | | 4.4, 6.2 | 6.1, 13 |
| What Kestrel adds to the p99 in the median window, ms | | 0.5 | 0.4 |
| Other calls' p99, ms | 10 | 5.4, 8.8 | 6.8, **27: missed in 5 windows** |
| Failed calls | 0 | 0 of 261 M | 0 of 261 M |
| Busy cores: query + traffic + ingest | 16 at 20 M | 7.9 + 1.3 + 1.1 = 10.4 | 9.7 + 2.2 + 1.3 = 13.1, and 0.06 for etcd |
| Acknowledgement p99, ms | 50 | 12, 14 | 16, 22 |
| The longest from acknowledgement to a snapshot, s | | 5.5, 5.8 | 5.8, 6.1 |
| Age of the oldest region on a typical query node, s | 10 | 5.5, 7.0 | 6.3, 8.9 |
| The one simulated jam showed in answers after, s | 120 | 11 | **153: missed** |
| Answers that differ from Dijkstra | 0 | 0 of 10,801 | 0 of 10,797 |

- The limit of the p99 is the way to the node. The bare round trip is a `GET /live` to one query node's express thread,
  50 times a second from each load machine, and includes Python's own time. The journal has
  [eight designs](tail-latency.md#designs) for the rest.
- At 60 M every batch was in a snapshot within 6.1 s, so the late jam was the [traffic model's](../docs/traffic.md)
  doing. That map has a third as many drivers to a road.
- From the 15th minute on, a query or ingest node's memory grew by at most 2%. A traffic node's grew by up to 5%, ever more slowly.

### On one machine

    bench/maps && bench/one_machine --map build/maps/20m.map

This is the mission load at 20 M segments with no network: 3 query nodes of 6 threads, 1 traffic node, 3 ingest nodes and
the drivers share 26 hardware threads, and the calls come from 6 others. The machine is a 32-thread VM on a Zen 3 EPYC
(AVX2), whose host has other tenants. The commits ran in turn for 60 s, each with its own tools. A cell lists the three runs,
and windows are 10 s.

| | Target | 0.2.0 (7be375c) | 0.3.0 (fddbbbb) |
|---|---|---|---|
| Matching p50, ms | | 0.96, 0.93, 0.81 | 0.79, 0.93, 0.84 |
| Matching p99 in the median window, ms | | 8.6, 7.9, 5.1 | 3.9, 6.8, 4.0 |
| The same in the worst window | 5 | 17, 43, 13 | **5.4, 10, 9.3: missed** |
| Other calls' p99 in the worst window, ms | 10 | Over 1% failed, 58, 29 | **36, 31, 16: missed** |
| Failed trips and routes; no matching call failed | 0 | 21,520, 23, 0 | **344, 538**, 0 |
| The load tool's own lateness, p99 in the worst window, ms | | 12, 39, 9.7 | 2.3, 6.4, 6.4 |
| Cores that the host took away | | 0.83, 0.68, 0.24 | 0.28, 1.02, 0.37 |
| The cluster's busy hardware threads | 16 cores | 19.4, 18.9, 17.9 | **17.6, 18.5, 18.2** |
| Answers that differ from Dijkstra | 0 | 0 of 1,156 | 0 of 1,305 |

- 11 of 0.3.0's 18 windows were within 5 ms, and 4 of 0.2.0's. Part of that gain is the tools': 0.2.0 verifies on the
  callers' cores.
- Give the callers cores of their own, or they set the p99: sharing all 32 threads, it was three times as high. The
  [journal](tail-latency.md) has that and the designs tried.

### The three failures of scale

#### Stale overlay

`stale-overlay` at 60 M segments, commit fddbbbb. Every region's speeds change in every snapshot, so every cell is
customized again. From 20 s to 60 s, 100 busy loops share the cores of a replica of the hot region.

| Target | Measured |
|---|---|
| Snapshots keep their pace | Met: 18 were served in 90 s, and the typical node's oldest region was at most 7.0 s old |
| The slow node skips ahead or leaves the rotation | Met: it left after 8 s, and was back 8 s after the end |
| No answer mixes snapshots | Met: 0 of 542 differ. No call failed, and the slowest matching call took 89 ms |

#### Hot region

`hot-region --scale 1.2` on 16 small nodes, three times, at commit fddbbbb.
Three replicas cannot carry the hot region, which keeps about five threads busy. The load starts from nothing with 30% there.
That goes to 60% at 30 s, and moves to another metro at 70 s.

| Target | Measured |
|---|---|
| Replicas follow within 10 s, without flapping | Met: 3 became 13 within 8 s of the start. After the move the new region had 14 to 16 within 8 s, and then kept 16 |
| The busiest node is then within 1.3x of the mean | Met: at most 1.22x, 1.27x and 1.24x in a window of 10 s. Of the 135 windows of 2 s, one had 1.33x |
| No matching call fails or passes 300 ms | Met: none failed, and the slowest took 44, 66 and 73 ms. Until replicas had followed, 79,000 to 163,000 of 18 M other calls were refused |

#### Probe backlog

`backlog` and `backlog-x10` at 20 M segments, commit 72034ab.

| Target | Measured |
|---|---|
| 5 M probes in 2 s are all in answers within 15 s | Met: in a snapshot within 5.6 s |
| Other regions are not delayed | Met: their owners stayed within 0.9 s |
| Ages and metrics show the backlog | Met: 0.4 M probes waited at its peak. The crowd uploads its last minute of fixes, so its region's age rose to 32 s for one snapshot |
| At ten times that, senders wait and no batch misses 120 s | 50 M in 20 s were in a snapshot within 6.6 s, with at most 3.7 M waiting, so nobody had to wait. Senders are told to once a region has [30 s of work](../docs/snapshots.md) |

### Losing a node

`kill`, `freeze` and `cut` at 20 M segments: a replica of the hot region, then the ingest node that is controller, then the
hot region's owner, each for 20 s. The targets are no matching call failed or over 300 ms, p99 within 30 ms in that window,
and snapshots again within 15 s. All are met.

| Case | Failed calls | Slowest matching call | Worst p99 in 2 s | Longest between snapshots | Longest from acknowledgement to a snapshot |
|---|---|---|---|---|---|
| `kill`, 72034ab | 0 | 29 ms | 8.9 ms | 5.0 s | 15.4 s, in the lost owner's regions |
| `freeze`, 72034ab | 0 | 26 ms | 12 ms | 5.6 s | 11.3 s, likewise |
| `cut`, 2150860 | 0 | 23 ms | 11 ms | 5.0 s | 15.6 s, likewise |

### Large matrices and overload

| Case | Target | Measured |
|---|---|---|
| `dispatch`, 20 M, 72034ab | The matching p99 holds | Met: 5.1 ms in the median window and 5.4 in the worst, as without them. The matrices take 10 ms at the median, and 82 ms at most |
| `overload --scale 0.66`, 4 small nodes, fddbbbb, twice | Clear refusals, matching calls last; 80% of capacity still served; normal 5 s after | The capacity was 95,000 calls/s, and 192,000 were offered. **75% and 76% of the capacity was served: missed.** In travel times it was 155%, as every matching call was answered, the slowest in 149 ms. The rest were refused with `resource_exhausted`. After 5 s, rates and the p99 were as before |

At 70% of the capacity, before and after the overload, those nodes refused 3% to 8% of calls. The journal has
[the limit and the designs tried](overload.md#what-is-left-of-80).

#### Small nodes at 60 M

36 query nodes of one core and 4 GiB served 60 M segments, with all the probes, at commit 1798cd0. None held more than 11 M
segments at rest, or more than 2.3 GB of its own after an overload. The map was built on machines of 16 GiB.

| Calls | Matching calls failed | Matching p99 in the median window | Other calls refused |
|---|---|---|---|
| 40% of the mission's, 4 minutes | 0 | 24 ms | 0.2% after the first 10 s, and 0.08% with the client of e1ee29c |
| All, 50 s, which is more than they can take | 219 of 260,000 | 53 ms | 36% |

A node with one core stages on the core that answers, so give a query node two.

### Scale-out

`capacity --seconds 80` on a new cluster of small nodes at 20 M segments, with the probes flowing, ingest nodes of 4 cores, and
one load machine with 512 calls in flight for every four nodes. Rates are of the last 40 s, from one run of each commit on
the same machines. The targets are 85% of linear, and 4 M travel times a second at 200 nodes. **Both are missed.**

| Query nodes | Calls/s, d411715 | Travel times/s | A node | Of linear | Age of the oldest region, s | Ingest nodes' cores | Calls/s with 0.2.0 | Matching calls failed: now, and 0.2.0 |
|---|---|---|---|---|---|---|---|---|
| 4 | 102,000 | 282,000 | 25,500 | 100% | 7.1 | 1.1 | 93,000 | 0, 0 |
| 16 | 303,000 | 834,000 | 18,900 | 74% | 6.5 | 1.1 | 310,000 | 0, 66 |
| 64 | 948,000 | 2.6 M | 14,800 | 58% | 6.9 | 1.1 | 939,000 | 0, 13,419 |

- The limit is the cost of a packet. With many clients and many nodes, few calls share one, so each pays for a thread's
  wake-up and for the tunnel. A node's time in the kernel rose from 0.54 cores at 4 nodes to 0.75 at 64, for far fewer calls.
  The [journal](balancing.md) has the designs that were tried.
- Trips and routes failed too: 37,000 at 16 nodes and 278,000 at 64, against 433,000 and 3.5 M with 0.2.0.
- 200 nodes have been measured only with 0.1.0 (1453b02), on slower machines that also ran the load. They answered 519,900
  calls a second, or 1.45 M travel times, which was 18% of linear. A snapshot reached a node in about 2 s, against 1 s at 16,
  a fifth of the nodes skipped it, and 165 of about 560,000 matching calls failed. Coordination took 0.3% of a node's core,
  against 0.12% to 0.13% from 4 to 64 nodes at commit 309f0ad.
- [Placement](teams.md) is simulated up to 1,000 nodes.

## The figures of 0.4.0

Query nodes had 8 cores, and the ingest and traffic nodes shared machines of 4, or 8 at 60 M. Four machines made the calls.

### Its mission load

`steady` ran for 25 minutes on six query nodes, with half of the calls over HTTP/1.1 and half over gRPC. A cell with two
figures gives the median window of 10 s and the worst.

| | Target | 20 M segments | 60 M segments |
|---|---|---|---|
| Failed calls, of 218 M | 0 | **622**, 23 of them matching | **8.1 M**, 291,000 of them matching |
| Windows with a failed call, of 150 | 0 | 4 | 100 |
| Matching p99 over gRPC, ms | | 22, 172 | 32, 218 |
| Matching p99 over HTTP/1.1, ms | | 20, 69 | Over 1% failed |
| The bare round trip's p99, ms | | 19, 31 | 22, 137 |
| Windows with a matching p99 over 2 ms above that | 0 | **102** | **143** |
| Busy cores: query + traffic + ingest | | 13.5 + 2.4 + 2.0 | 20.1 + 3.3 + 2.5 |
| The longest from acknowledgement to a snapshot, s | | 9.9, 12 | 9.9, 14 |
| Answers that differ from Dijkstra | 0 | 0 of 8,998 | Not collected |

**Both targets are missed.** At 60 M, one machine's HTTP/1.1 clients began to lose about a quarter of their calls in the
11th minute, and never recovered. The cause is not known. The other three machines lost 10,318 calls in all.

#### CPU

This table is for three query nodes, in runs of 30 s. Traffic and ingest nodes took 2.2 cores for each role.

| Busy query cores | Library | gRPC | HTTP/1.1 |
|---|---|---|---|
| The mission's calls | 7.1 | 10.1 | Half of the calls failed, as the network stalled |
| Half of them | 4.7 | 6.9 | 6.3 |

HTTP/1.1 costs 1.34 times what the library does, within its target of 1.4. gRPC costs **1.4 to 1.5 times**, against a
target of 1.15. That target assumes equal numbers of clients, but here the library had only a few threads, whose calls
share packets.

### Its scale-out

`capacity` ran for 80 s with all probes flowing, on query nodes of 2 cores with `--threads 1`. For every four nodes, one
machine of 4 cores kept 1,024 calls in flight through the library. Rates are those of the last 60 s.

| Query nodes | Calls/s | Travel times/s | Of linear | Trips and routes refused | From commit until all nodes have a snapshot, s |
|---|---|---|---|---|---|
| 4 | 50,600 | 137,000 | 100% | 0.4% | 0.9 to 2.6 |
| 16 | 173,000 | 471,000 | **85%** | 2% | 1.5 to 2.7 |
| 64 | 685,000 | 1.9 M | **85%** | 4% | 1.5 to **4.3** |

No matching call failed. The targets of 90% and 3 s are missed in these runs. Machines differ enough to move a ratio by
about 15%: shorter runs gave 95% and 102%.

**200 nodes have not been run**, as that many machines were not available. At these nodes' rate they would answer about
half of the target of 12 M travel times a second.

### Failures

Four query nodes served 70% of the mission's calls: 11,000 a second through each of four balancers with the
[shipped settings](../docs/balancers.md), and 58,000 through the library. One node was killed, one frozen and one cut off, for
10 s each. Then two were restarted in turn. The target is that no matching call fails or passes 300 ms.

| Through | Failed matching calls | Other failed calls | Slowest answered matching call |
|---|---|---|---|
| nginx, HTTP/1.1 | 0 | 0 | 168 ms |
| nginx, gRPC | 0 | 0 | 101 ms |
| HAProxy, HTTP/1.1 | **6**, in the freeze and the cut | 67 | Not recorded |
| HAProxy, gRPC | **7**, in the freeze and the cut | 263 | Not recorded |
| The library | 0 | 4,571 refused | 62 ms |

- The library's matching p99 was 18 to 33 ms with or without a fault, so its target of 15 ms is **missed**.
- With the whole mission load through those balancers, 36,000 calls a second each, **28% of calls failed**. HAProxy
  saturated its 8 cores, which it shared with the callers. Both balancers stalled for seconds after restarts.
- When the busiest region's owner was killed, its probes took **39 s** to reach a snapshot, against a target of 10 s.
  The region had a new owner after 2 s, but that node was slow to catch up on its 4 shared cores. No call failed.

## The runs for 0.5.0

These machines were Zen 5.

| Run | Build | Notes |
|---|---|---|
| Scale-out | 8aa92e2 | The nodes of 8 GiB had room for only some labels, as 54599ab came later. Three sets of four gave 61,082, 83,382 and 68,344 calls a second. Against the best set alone, 16 and 52 nodes are at 85%, so one set is no base. That may explain 0.4.0's 85%. 0.3.0 was not run beside them |
| 30 minutes | 99b5f1b | See below |
| Balancers | 1ea1de5 | The cut that was planned did not take place |

We asked for 64 query nodes and got 53. A request for 200 was refused, and so were the machines for 60 M segments.

In the 30 minutes, calls failed in 12 windows. In four of them, many callers timed out at one and the same query node,
and those four hold 5,062 of the failures. A loop that sleeps for 5 ms on that machine was never over 27 ms late, so its
host had not paused it. Either its tunnel or the node stalled. Twelve other nodes ran the same code without that, but the bare
round trip was timed to another machine, so we cannot clear the node. In most other windows one calling machine timed out at
several nodes, and in two of those the bare round trip stalled too, for up to 897 ms. No overload fed itself.

### Their tables

Rates are those of the last 40 s of 70. For every four nodes, one machine of 4 cores kept 1,024 calls in flight through the library.

| Query nodes | Calls/s | Travel times/s | Of linear | Failed calls | From commit until all nodes have a snapshot, s |
|---|---|---|---|---|---|
| 4 | 70,900 | 196,000 | 100% | 0 | 1.3 to 2.1 |
| 16 | 284,000 | 773,000 | 100% | 46, none matching | 2.0 to 2.4 |
| 52 | 927,000 | 2.6 M | 100% | 0 | 1.7 to 2.4 |

The targets of 90% and 3 s are met at these sizes. **64 and 200 nodes have not been run**, as that many machines were not
available. At these nodes' rate, 200 would answer about 10 M travel times a second, against a target of 12 M.

For failures, nine query nodes of 4 cores served 12,000 calls a second through each of four balancers, and the rest of the mission's through the library.
One node was killed and one frozen, for 10 s each. Then two were restarted in turn.

| Through | Failed matching calls | Other failed calls | Slowest matching call |
|---|---|---|---|
| HAProxy, over HTTP/1.1 and gRPC | 0 | 0 | 102 ms |
| nginx, likewise | **12**, on one balancer between the restarts | 588 | |
| The library | 0 | 0 | 58 ms |

- The library's matching p99 was 4 to 30 ms by calling machine and window, with or without a fault. The target is 15 ms.
- When the busiest region's owner was killed, a new one sealed its probes after **11 s**, against a target of 10 s.
