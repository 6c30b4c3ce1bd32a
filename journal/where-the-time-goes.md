# Where the time goes

The load is [a platform's](platform-load.md) at full size: 120 M connected segments, 2 M probes and 52,000 matching calls a second, and the continent's trips, routes and matrices.

## The question

One machine holds a quarter of this load, and there every query node holds the whole map, so no call is passed on and nothing crosses a network. The whole needs about 130 GB and 20 cores of callers.
So only more machines can say: **what share of the load do twelve machines of 8 cores carry, where does the time of a call and of a snapshot go there, and what breaks first under the faults of real platforms?**

The smallest cluster for it has, in each of three zones, three query machines and one for an ingest and a traffic node. Six more make the load, as the tool needs about 20 cores and must be idle half of the time to be punctual.

## Method

`bench/mission platform` ran as six shards, `bench/cores --watch` on every machine, and `bench/time_report` made the tables. Every figure is from one run.
Matching calls and `Place` came from about 1,000 stock clients, half gRPC and half HTTP/1.1, [balanced](platform-load.md#at-full-size) over all nine query nodes. Trips, routes and matrices went through the library.
The phases are those of one call in 50. A *hop* is the time from when the called node passes a call on until it has the answer. A snapshot's steps are seen from outside, to a tenth of a second.

The machines are shared Zen 5 virtual machines with 32 GiB, whose hosts took 2% to 10% of their time, and once 40% of a calling machine's. Their network is a tunnel that runs on their own cores.
It takes one of each busy machine's eight, and waits for a core like any other thread. So the bare round trip, an echo beside a query node, itself grows with the load. Zones have no delay between them.

## The first run

The program was e5e78a04, with the hop added to `Server-Timing`. **The 96 cores did not carry the load.** All rows but the last have all the probes.

| Calls | Fixes placed | Query nodes' cores | Matching p99 in 10 s, worst caller, ms | Result |
|---|---|---|---|---|
| 1% | All, 770,000 a second | 21 | 35 to 60 | `Place` alone takes 16 cores, or 21 µs a fix. Its calls take 12 ms at the median |
| 25% | All | 53 | Over 1% failed | **Collapse.** A fifth of matching calls and most of `Place` failed, and more load got fewer answers |
| 25% | None | 16 | 23 to 51 | None failed |
| 50% | None | 29 | 31 to 50 | None failed. The tables below are of this step |
| 75% | None | 37 | 54 to 83 | None failed |
| All | None | 42 to 47 | 344, and then over 1% failed | The machines were 87% busy. The caller with the hot spot also fell behind, as its host took its cores |
| 40%, with 40% of the drivers | All of theirs | 41 | 126 to over 1% failed | At the edge: 0.02% to 4% of single calls failed. With half of those calls none did |

So the cluster carried **between a fifth and two fifths of the whole load, or three quarters of it without `Place`.** Adding up the parts, the whole would need about 65 busy query cores, or about 15 query machines, and half as many again to outlive a zone.
That is an estimate. On one machine, with one copy of the map and no hop, tunnel or `Place`, the continent's calls take 15 cores.

### The time beside the limit

| At half of the calls, with no `Place` | Measured | The limit | How the limit is counted |
|---|---|---|---|
| A matching call: median; p99 | 4.2; 31 ms | 2.4; 10 ms | One bare round trip in the same seconds, and 69 µs to read the call's 8,347 cache lines if all their addresses were known |
| A round's slowest batch in 10 s | 360 to 470 ms | 27 ms | 26,000 calls of 69 µs on 72 cores, and a round trip |
| A snapshot, from its round's start until it answers | 7.7 s | 1.3 s | Today's work, spread over all cores: 5 s of the owners' 4.8 cores on 24, and of staging's 4.6 on 72 |
| Query cores for calls | 20 | 3.2 | The same reading of memory for each kind of call (2 µs a trip, 9 a route, 965 for 100 x 100), and 8 µs of a bare echo for each request |

### A call

| Single matching call, ms | Median | p90 | p99 | Last | Mean up to p90 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|
| The caller's own lateness | 0.13 | 0.35 | 2.0 | 32 | 0.20 | 1.5 |
| Earlier tries | 0 | 0 | 0 | 80 | 0 | 1.5 |
| Network, and the caller's reading | 2.6 | 6.2 | 15 | 76 | 3.0 | 14 |
| The node's queue | 0.02 | 0.07 | 5.8 | 51 | 0.04 | 6.8 |
| Work | 0.10 | 0.22 | 1.1 | 50 | 0.13 | 2.6 |
| Hop, which 41% took | 0 | 4.9 | 19 | 62 | 1.1 | 16 |
| **All** | **4.2** | **11** | **31** | 87 | 4.4 | 43 |
| A batch of a round: queue | 10 | 104 | 183 | 297 | 32 | 78 |
| Its work, with its shares on other nodes | 85 | 215 | 338 | 418 | 88 | 314 |
| **All of it** | **159** | **271** | **381** | 473 | 137 | 418 |

**Why the last were last: they waited for a core.** Work is 3% of a usual call. Of the slowest 1%, 48% were due in the 200 ms after a round's start, which has 10% of all calls, and 67% took a hop.
No node or caller stands out, and neither do switches of snapshots (6% against 4%). In a round, eight batch threads and up to eight staging threads run beside eight serving threads and the tunnel, with a third of their weight each.

### A snapshot

| Seconds from the round's start, in the median snapshot | Half of the machines | 90% | The last | The last, at worst | The last was |
|---|---|---|---|---|---|
| Sealed | 2.9 | 4.4 | 4.4 | 5.0 | One traffic machine in 62% of rounds |
| Committed | 3.2 | 3.3 | 3.3 | 3.4 | The leader stops waiting for seals at 3 s, so some regions miss each snapshot |
| Staged | 7.6 | 7.7 | 7.7 | 9.1 | In half of the rounds, the node that began with the most regions |
| Switched | 7.6 | 7.7 | 7.7 | 9.1 | Any |

There is no tail here. All machines are slow together, because staging yields to calls and waits for a core longer than it runs.

### The machines

| Cores | Nine query machines, of 72 | Three ingest and traffic machines, of 24, in the first minute |
|---|---|---|
| Computing | 24: serving 10.5, batches 5.1, matrices 1.3, staging 6.8 | 11: owners and followers about 4.7 each, ingest 1.4 |
| In the kernel for the nodes: sockets and page faults | 4.8, with 110,000 faults a second | 2.0, with 320,000 |
| Sending: the tunnel | 8.9, for 165 MB and 100,000 packets a second | 2.1, for 350 MB |
| Waiting for a disk | 0.2 | 0.1 |
| Taken by the host | 3.4 | 1.3 |
| Idle | 28 | 6.9 |
| Threads that were ready, and waited for a core | Serving 6.3, batches 8.1, staging 12, matrices 4.7 | Owners 7.0, followers 7.0, ingest 3.6 |

Staging took 4.6 cores with three copies of each region, and 8.2 once the planner had given hot regions nine, although stock clients kept all nodes equally busy.

### Faults

These ran for 500 s at half of the calls, with no `Place`. None of 332 sampled answers differed from Dijkstra's, none went back, and none was degraded. A jam showed after 107 s, in the midst of the first row.

| Fault | Result |
|---|---|
| All 8 M drivers jump, as the tool's fleet starts again with the same ids | **Nearly all pushes were refused for 100 s, and answers became 240 s old.** Looking for ways to the far fixes took over 30% of a machine. Followers then fell behind and took new copies, each of which paused its owner for up to 5 s. Regions moved between machines that were all full, and the map's pages were pushed out of memory |
| A zone is cut off for 70 s | 14 matching calls failed in the first 20 s. **Then the six nodes collapsed until the zone came back:** 20,400 failed, and 5 M other calls. Batches that were seconds old took over 2 cores of each |
| A second caller, with a fifth of the shares, offers 0.8 continents for 40 s | **5,000 of the first one's matching calls failed,** and their median rose from 6 ms to 60 |
| Every node stalls for 1 s | 11,700 failed. The sampled ones all ended within 1.5 s of its start |
| The leader, a traffic node and two query nodes restart in turn | One matching call failed. The traffic node took 53 s to stop, and a query node 32 s to be ready |
| A map switch | Not run: a machine's disk holds one such map |

Even between faults, ages were 20 to 53 s, for a target of 30.

### What follows

The machines were busy, and the tail is waiting for a core. So: make `Place` cheap and keep it off the threads that read calls; let rounds and staging take only cores that calls leave; add no copies where no node has room;
drop batches that are too old to matter; and let followers, copies and moves rest while an owner is behind.

## The second question

The first run's findings were worked on at once. **What do the same 96 cores carry now, how many carry all of it, and do the faults still break it?** Stock clients learn their URLs at the start,
so the run begins with fifteen query machines and the whole load, and six of them are then stopped. That is also the scale-down. One fleet drives throughout, and its finishing drivers now have a `via`.

## The second run

It lasted 30 minutes, with all probes, on 215b75f6. From the 18th minute the query nodes were restarted as a72b61ef, with `--max-segments 56000000`. Later changes to overload, memory and bursts were not in it.
**These machines were Zen 4, and their hosts took 9% of the query machines' time and up to half of one caller's. With `via` too, the two runs cannot rank the two programs.** That caller is left out of the percentiles in the next table.
Some shards began a second late, so a third of the rounds' batches came between the others, which is gentler than planned.

| Query machines | Share of the calls; of `Place` | Their cores | Matching median; p99, ms | Single matching calls that failed |
|---|---|---|---|---|
| 15, just started | 25% and then 50%; all | 85 | | **23% and then 57%** |
| 15 | 25%; 25% | 42 | 6.4; 51 | 7 of 325,000 |
| 15, doubled within 10 s | 50%; 50% | 82 | 85; over 1% failed | **15%** |
| 15 to 9, three at a time | 20%; 20% | 25 to 47 | 5.9; 53 | 18 of 520,000 |
| **9** | **20%; 20%** | **32** | **6.6; 57** | **61 of 728,000** |
| 9 | 35%; 35% | 53 | 143; over 1% failed | **22%** |
| 9 | 50%; none | 49 | 240; over 1% failed | **39%** |
| 9 | 1%; all | 37 | 21; 266 | 2.6%, and **90% of `Place`** |
| 9, afterwards, with no `via` | 50%; none | 38 | 8.5; 83 | 13 of 780,000 |

**The 96 cores carried a fifth of the load, with no room for a fault, and 144 carried a quarter but not a half. No size that was tried carries all of it.** At a fifth's cost the calls alone would keep 120 cores busy.
The last row is the first run's step again. It took 38 cores for 29, and the traffic nodes, whose work had become cheaper on one machine, took 14 for 13. So these machines were perhaps a quarter slower, and no gain on the query nodes shows.

### The time beside the limit

| At a fifth of the calls and of `Place`, for 140 s | Measured | The limit, counted as before |
|---|---|---|
| A matching call: median; p99 | 7.0; 60 ms | 2.9; 17 ms |
| A round's batch at p99 | 565 ms | 13 ms |
| A snapshot, until it answers | 7.7 s | 2.2 s |
| Query cores for calls | 24 | 1.6, with 2 µs for each fix placed |

| Single matching call, ms | Median | p90 | p99 | Last | Mean up to p90 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|
| The caller's own lateness | 0.15 | 0.65 | 3.5 | 37 | 0.29 | 0.7 |
| Earlier tries | 0 | 0 | 0 | 161 | 0 | 39 |
| Network, and the caller's reading | 3.7 | 10 | 25 | 73 | 4.4 | 13 |
| The node's queue | 0.04 | 0.13 | 13 | 66 | 0.12 | 7.4 |
| Work | 0.25 | 1.0 | 4.2 | 76 | 0.46 | 8.0 |
| Hop, which 47% took | 0 | 9.2 | 33 | 124 | 2.3 | 23 |
| **All** | **7.0** | **21** | **60** | 286 | 7.5 | 91 |
| A batch of a round | 150 | 334 | 565 | 1,311 | 140 | 696 |

| Seconds from the round's start, in the median snapshot | Half of the machines | 90% | The last | The last, at worst | The last was |
|---|---|---|---|---|---|
| Sealed | 4.2 | 4.6 | 4.6 | 5.0 | One machine in 52% of rounds |
| Committed | 3.4 | 3.7 | 3.7 | 4.1 | Always the machine that had built the map most slowly |
| Staged | 7.8 | 7.8 | 7.8 | 10 | One machine in 35% |
| Switched | 7.6 | 7.7 | 7.7 | 10 | Any |

| Cores | Nine query machines, of 72 | Three ingest and traffic machines, of 24 |
|---|---|---|
| Computing | 27: serving 11, batches 5.4, `Place` and matrices 2.9, staging 6.4 | 14: owners 6.9, followers 3.8, ingest 2.0 |
| In the kernel for the nodes | 5.2 | 2.3 |
| Sending: the tunnel | 6.7 | 1.8 |
| Waiting for a disk | 0.4, for 8,400 pages of the map a second | 0.3, for 6,400 |
| Taken by the host | 6.5 | 0.7 |
| Idle | 26 | 4.8 |
| Threads that were ready, and waited for a core | Serving 6.3, batches 7.5, `Place` 4.7, staging 11 | Owners 9.3, followers 6.5, ingest 4.9 |

Of the slowest 1%, 45% had waited 80 ms for an earlier try, 65% took a hop, and 43% were due in the first fifth of a round's period. The period of snapshots never grew: there were 29 in those 140 s. Ages were 20 to 38 s.

### Its faults

These were at a fifth of the load. None of 516 sampled answers differed from Dijkstra's, but only 58 of those were matching calls, and 30 had a `via`. No answer went back, and none was degraded after the first 70 s. The jam's time was lost, as the tool was ended before its summary.

| Fault | Result |
|---|---|
| The query nodes restart, a whole zone at a time | **10% of single matching calls failed,** and ages reached 121 s. Each zone was away for 45 s. In the first run, with one node at a time, one call failed |
| A zone is cut off for 70 s | **11% failed.** Regions without a follower took 10 to 38 s to restore, and ingest nodes adopted some. **Most pushes were refused for two minutes, mostly after the zone was back, and ages reached 203 s** |
| A second caller offers 0.4 continents for 40 s | **17% of the first one's failed** |
| Every node stalls for 1 s | 5,200 failed, of which 98% of those sampled ended within 2 s |
| The leader and a traffic node restart | About 45 failed in 100 s, as in calm. The traffic node again took 53 s to stop |
| All drivers jump | **Mended:** no push was refused, and ages reached 70 s |

For 40 s each, the threads for batches and `Place` had nice 5 as usual, nice 12, and the idle class. The matching p99 was 87, 92 and 83 ms, and a round's 648, 814 and 2,941 ms. So lowering them, as the first run had suggested, does not help.

### What stands in the way

1. **Memory.** Query nodes took 17 to 21 GB, and up to 27 in an overload. The map's pages were then pushed out, and came back 4 KiB at a time: up to 166,000 faults a second, on the threads that serve. With the lower `--max-segments` they still took 15 to 22 GB.
2. **Every node fetched 10 to 13 GB of the map's 14,** and wrote that twice, at up to 1.5 GB/s in all. That filled the disks. Which calls asked for it was not found. A matrix with `via` fetches its roads where others ask a replica, so it is the first suspect.
3. **Regions never came to rest.** Nodes' holdings changed 10 to 36 times in every minute, also under an even load and while all were full. A hot region had 13 copies, and staging took 8 to 13 cores.
4. **`via` doubles a matching call.** With 18% of drivers finishing, one busy machine took 359, 351 and 365 µs, against 161, 160 and 182 without, in turn on 2 M segments.
5. **An overload feeds itself.** Tries that are given up after 80 ms are sent again, and fewer calls are answered than at a lower load. Those are the shipped balancers' rules, without their cap on retries, so the tool is harsher than they are.
6. **Three traffic machines have no room for a zone's loss,** as they are 80% busy in calm.

## Routine changes on one machine

`bench/routine_changes` ran once each on 2 M segments and three cores, beside builds that kept the machine's load average over 100. That is a sixtieth of the size, not the quarter that was planned. No sampled answer differed.

| Change | Result |
|---|---|
| The calls double within 10 s, to 1.2% of the load | No call failed |
| One of three query nodes stops | 53 matching calls failed. In 35 the tool had gone back to the stopped node when the others were late, which has been mended. It was not run again |
| An upgrade from 0.10.0 at 2% of the load, with no `Place` | No call failed in the 112 s that it took. Four matching calls were degraded, and one was 62 s old. [Neither comes from the upgrade](upgrade-under-load.md#from-0100) |

## The third question

The second run's findings were worked on: memory, the map's pages, the planner, `via`, overloads and the traffic nodes. None of that can be judged at a sixth of the size, where a node holds the whole map.
**What share of the platform's load do twelve machines of 8 cores carry now, for 30 minutes and through each of its faults, and how many machines carry all of it?**

The smallest cluster for the first half is the same 18 machines. The second half needs more query and traffic machines, which are added for that step alone.
The last two runs could not be ranked, so this one begins with a short step of a4623a82 on the same machines. It ends with a map switch, at the largest size that the disks hold.

## The third run

**The 96 cores carry 30% of the load, with misses at every target, and a quarter through a zone's loss. They keep no promise of age through a rolling restart or a power cut.
With 30 query machines, 264 cores in all, the whole load was answered, but that step does not show that it is carried.** Every figure is from one run, and every step was sent all 2 M probes. The 30% lasted under six minutes, and the rest of the 30 minutes had a quarter. It all took 260 core-hours.

These machines were the noisiest yet. Their hosts took 9% to 16% of the query machines' time, a quarter of the callers', and up to 73% of one caller's. The bare echo's p99 was 37 ms in the median 10 s.
A caller that gets no core fails its own calls. So a second count is given, of the windows of 10 s in which a caller's own lateness was under 10 ms at p99. It is called *punctual*, and it flatters the cluster where a burst delayed both.
The callers now keep to HAProxy's budget of tries and gRPC's throttle. Traffic nodes had `--whole-map-size 20GiB`, so that they shared the ingest nodes' map file.

| Program | Query machines | Share | Seconds | Their cores | Matching median; p99 in the median window, ms | Single matching calls that failed; of the punctual | Trips and routes that failed |
|---|---|---|---|---|---|---|---|
| a4623a82 | 9 | 20% | 70 | 27 | 12; 90 | 1 in 4,500; 1 in 4,700 | 84 |
| a4623a82 | 9 | 35% | 60 | 39 | 195; over 1% failed | **39%; 39%** | **98%** |
| 407013a0 | 9 | 20% | 30 | 26 | 11; 82 | 1 in 9,200; the same | None |
| 407013a0 | 9 | 35% | 130 | 41 | 15; 114 | 1 in 750; 1 in 2,000 | 0.8% |
| **c99cd89e** | **9** | **30%** | **340** | **34** | **11; 80** | **1 in 310; 1 in 4,800** | **1.2%** |
| c99cd89e | 9, after its faults | 35% | 70 | 42 | 17; 108 | 1 in 210; the same | 0.5% |
| c99cd89e | 9, after its faults | 45% | 60 | 51 | 36; 296 | 1.1%; 0.6%. And 16% of `Place` | 4.5% |
| 407013a0 | 30, with six callers | Half, 75% and all | 320 | 71 to 124 | | The callers were the limit | |
| 407013a0 | 30, with 13 callers | All | 100 | 124 | 13; 93 | 1.4%; 1 in 10,400 | 1.4% |

c99cd89e has the code of the stage's end. **On the same machines, a4623a82 collapsed at 35%, and the new program did not.** At 20% they are alike. That ranking favours the old one:
its traffic nodes filled their disks with parts of the map, so all pushes were refused, and it had little to stage. In its collapse it had 27.5 GB on a node and 136,000 major faults a second. The new one had 21.5 GB and 5.

On 30 machines, 99% of the failed matching calls were those of callers that were themselves late, and a quarter of all calls were such. The nodes formed nine teams, and staging took 34 cores. The step was too short and its callers too weak to say more.
By its cores, 30 machines are 52% busy at the whole load, as nine are at a third of it. A zone's loss was not tried there.

### The time beside the limit

| At 30%, for 340 s | Measured | The limit, counted as before | Target |
|---|---|---|---|
| A matching call: median; p99 | 11; 164 ms | 3.5; 37 ms | Bare + 5 ms: **missed** |
| A round's batch at p99 | 748 ms | 19 ms | 100 ms: **missed** |
| A snapshot, until it answers | 8.5 s | 1.6 s | |
| The oldest answer | 36 s | | 30 s: **missed** |
| Query cores for calls; for staging | 25; 9.0 | 2.4 | Staging 3: **missed** |

| Single matching call, ms | Median | p90 | p99 | Last | Mean up to p90 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|
| The caller's own lateness | 0.19 | 2.2 | 23 | 335 | 0.65 | 36 |
| Earlier tries | 0 | 0 | 83 | 284 | 0 | 114 |
| Network, and the caller's reading | 6.5 | 27 | 75 | 420 | 8.5 | 81 |
| The node's queue | 0.03 | 0.12 | 17 | 69 | 0.31 | 1.7 |
| Work | 0.11 | 0.67 | 3.3 | 115 | 0.32 | 1.9 |
| Hop, which 50% took | 0 | 13 | 38 | 166 | 3.7 | 6.7 |
| **All** | **11** | **45** | **164** | 575 | 13 | 241 |
| A batch of a round | 184 | 397 | 748 | 2,741 | 175 | 916 |

**Why the last were last: a slower machine.** One caller, whose host took half of its time, sent 14% of the calls and 78% of the slowest 1%. Work is 2% of a usual call, and the network and the hop are 90%.

| Seconds from the round's start, in the median snapshot | Half of the machines | 90% | The last | The last, at worst | The last was |
|---|---|---|---|---|---|
| Sealed | 3.1 | 4.0 | 4.0 | 5.5 | The machine whose host took most, in 45% of rounds |
| Committed | 3.6 | 3.7 | 3.7 | 5.5 | One machine in 81% |
| Staged | 8.5 | 8.6 | 8.6 | 14 | One of three, in 79% |
| Switched | 8.5 | 8.5 | 8.5 | 14 | Any |

| Cores | Nine query machines, of 72 | Three ingest and traffic machines, of 24 |
|---|---|---|
| The nodes, with their time in the kernel | 34: serving 14, batches 6.3, `Place` and matrices 3.7, staging 9.0 | 14: owners 4.8, work that yields, such as followers, 6.0, ingest 2.3 |
| Sending: the tunnel | 7.5, for 280 MB a second | 1.7, for 260 MB |
| Waiting for a disk | None, for 1 page of the map a second | 0.2, for 300 |
| Taken by the host | 6.6 | 3.0 |
| Idle | 22 | 5.2 |
| Threads that were ready, and waited for a core | Serving 9.6, batches 12, `Place` 8.1, staging 16 | Owners 8.2, followers 13, ingest 5.3 |

The second run's other findings: a query node fetched 8 to 10 GB of the map for 10 to 13, and wrote it once. In those 340 s nodes took 32 regions and dropped none, while the downtown moved five times. That is 5 changes a minute for 10 to 36, and 4.3 copies of the map.
**The period still seldom grows:** 3 of about 63 rounds had a whole rest. The log's reasons were regions that changed owners, and once a search for orders that took over a second, with no order in the store. Other rests ended with no reason, which leaves a late look for orders.

### Its faults

These were at a quarter of the load, in one run of 30 minutes. No answer went back. None of 2,558 sampled matching calls differed from Dijkstra's, nor of 503 other calls. The checker was behind, and was ended before its verdict, so the last minutes were not checked.
In the other steps of the new program none of 2,256 differed. Of those, 1,630 matching calls had 81,500 distances and 14,650 drivers with a `via`. All matching calls that were checked came from one strip of the map.
**The jam's time is again unknown.** Both jams were ordered from shards that had no drivers at that road, so no fix showed them.

| Fault | Result | In the second run, at a fifth |
|---|---|---|
| The ingest and traffic nodes restart, a machine each minute | **40% of pushes were refused for six minutes, and ages reached 143 s.** 0.7% of matching calls failed, and 1 in 18,000 of the punctual. See below | Not tried so |
| The query nodes restart, one each 35 s | Each took 27 to 64 s, so two were often away. In the half that followed the row above, 1 in 2,700 failed | 10%, a zone at a time |
| A zone is cut off for 70 s | 1 in 730 failed, and 1 in 2,400 of the punctual. **No push was refused,** and ages reached 64 s | 11%; refused for two minutes; 203 s |
| A second caller offers 0.4 continents for 40 s | **1.2% of the first one's failed,** and 12% of its `Place`. Rounds took up to 9 s | 17% |
| Every node stalls for 1 s | 5,500 failed. Of the 109 sampled, 108 ended within 2 s of its end | 5,200 |
| A host takes half of a traffic machine for a minute, unplanned | Its regions went to the two others, with no follower. **Pushes were refused for 40 s, and ages reached 118 s** | |
| All twelve machines lose power, and start again at once | Ingest and traffic nodes were ready in 11 to 15 s, and **query nodes in 32 to 58 s,** for a target of 20. **Matching calls failed in numbers for 80 s, answers were degraded for two minutes, and ages reached 220 s.** Pushes were refused on and off for as long. Only two of the three stores lost their unsynced writes | Not run |

Two faults of the method made the first row worse. The restarts went by the clock, and an ingest node took 47 and 80 s to catch up, so the store lacked a majority for 20 s.
And each store had a disk of 7.8 GB. The third node filled it while catching up, although it needs 4.6 in calm, and started again every second until it was emptied and given a larger one. Its traffic node was not restarted.
But pushes were refused from before the second node stopped, each traffic node took 53 s to stop, and regions then took up to 90 s to restore and catch up.

### A map switch

Twelve other such machines served 50 M segments, at 30% of the platform's calls and 42% of its probes. The next map had 2% of its ways changed. An ingest machine's disk had 5.5 GB left, so 60 M might just have fitted.

| | Measured | Target |
|---|---|---|
| Staging the file of 5.9 GB | 248 s | |
| The switch | **237 s, and it ended only 75 s after the load had.** Regions of the next map took 20 to 60 s to restore, and at least two changed owners and began again | 60 s |
| Traffic nodes: cores; the most memory | 5.0 to 14; 9.0 to 16.1 GB | A quarter more memory |
| Matching calls that failed under it | 326 of 1.25 M, all from late callers. None before it, of 1.9 M | None |
| The oldest answer | 29 s | 30 s |

So no call was made under the new map. Each of those query nodes held the whole map, and the same 30% of calls took 14 cores besides staging, where 120 M in teams of three takes 25.

### What stands in the way

1. **Three traffic machines have no room.** They are 80% busy in calm, the map's pages and their state fill their memory, and at three looks after faults only 4 to 8 of 31 regions had followers. Every long miss of age came from them. More machines for them were not tried.
2. **A split map costs nearly twice as much a call,** and half of the calls take a hop. A node for the whole 120 M would need about 48 GB.
3. **Staging takes 9 cores for a target of 3,** as the period stays at 5 s, and by the profile a quarter of a node.
4. **These hosts hide the tail.** The bare p99 alone is seven times the allowance, so the targets for latency and failed calls need quiet machines to be judged.

Two wrong guesses. Zeroing pages was 7% to 12% of a query node in the first profile, but that was its first labels, and later it was under 1%.
And 17 query nodes began to download the whole map at their start. They had asked a traffic node that held it whole, and so had no index. That has been mended.

## The fourth question

The work on speed for 0.11.1 was measured at an eighth of the size or less, where no network lies between nodes and a region's pages come from the same disk.
**What share of the platform's load do twelve machines of 8 cores carry now, beside 0.11.0 on the same machines, also with a zone lost? How soon are nodes back after a restart and a power cut, and which of the known faults at the limits still break a promise?**

The smallest cluster for it is those twelve and ten callers, as six were short of CPU at half of the load. The query machines join only once the others have built the map.

## The fourth run

**The 96 cores now carry 60% of the load in calm, and 40% of the calls with a zone lost. 0.11.0 carried 30% on the same machines. But the three traffic machines still cannot spare one, and refuse pushes in every large fault.**
Every figure is from one run, with all 2 M probes a second. The query machines were Zen 4, and their hosts took 3% to 6% of their time. The ten callers were about half idle, and both programs had the new load tool.

0.11.0 ran first, for eleven minutes. Then 2372a4db ran for 25, on a new cluster. That showed [a fault that fed itself](bugs/lead-regions-take-turns-after-a-fault.md), and its nodes were killed and started again with the first half of the fix, and eight minutes later with the code of the stage's end.
So the steps in calm are of 2372a4db, and the last column of the faults is of the final code.

| Program | Share | Seconds | Query cores; of those, staging | Matching median; p99, ms | The p99 in the worst 10 s | Single matching calls that failed | A round's median; p99, ms | Trips and routes that failed |
|---|---|---|---|---|---|---|---|---|
| 03246728 | 20% | 60 | 21; 5.8 | 4.2; 31 | 59 | 1 of 312,093 | 96; 285 | None |
| 03246728 | **30%** | 90 | 31; 9.7 | 4.5; 46 | 78 | 7 of 703,127 | 162; 442 | None |
| 03246728 | 45% | 70 | 42; 8.8 | 8.0; 111 | 277 | 448 of 818,449, and 3% of `Place` | 352; 1,191 | 0.7% |
| 03246728 | 60% | 50 | 51; 8.1 | 39; over 1% failed | Over 1% failed | **1.8%** | 675; 1,921 | **19%** |
| 2372a4db | 20% | 60 | 21; 7.7 | 3.8; 20 | 56 | None | 60; 186 | 18 |
| 2372a4db | 30% | 90 | 26; 7.1 | 4.5; 21 | 58 | None | 112; 281 | 13 |
| 2372a4db | 45% | 70 | 35; 9.7 | 4.9; 27 | 65 | None | 168; 440 | 5 |
| 2372a4db | 60%, its first seconds | 50 | 41; 7.0 | 9.4; 70 | **Over 1% failed** | **0.4%** | 308; 885 | **3.4%** |
| 2372a4db | **60%**, after those | 150 | 36; 5.7 | 4.8; 33 | 127 | None of 2.3 M, and 0.05% of `Place` | 234; 621 | 1 |

A median or a p99 is the median of those of each caller's 10 s. The failures at 60% all came in the 20 s after the downtown had moved, 20 s after the step up. Its next two moves failed nothing. Nothing above 60% was tried in calm.
At 30% the rounds fell only to 0.69 and 0.64 of 0.11.0's, and calls took 19 cores for 21. So the gain is smaller here than [on one machine](second-stage-of-0.11.1.md#timed-in-turn) at the same load, and shows as the load rises.

The few trips that failed in calm [waited for far roads](bugs/far-ends-beside-copies-fetch-roads.md). None did with the final code, but by then the nodes had nearly the whole map, so that does not confirm the fix.
**A jam showed after 111 s** at 60%. No answer went back. The checkers reached their verdict: none of 7,845 matching calls from four strips differed from Dijkstra's, nor of 1,155 other calls.
They could not check 99 more, for which the store no longer had a blob. Its snapshots were limited to 2 GiB, which is the likely cause. The step of 0.11.0 was not checked, as its checkers gave up before the first call.

### The time beside the limit

| At 60%, for 150 s | Measured | The limit, counted as before | Target |
|---|---|---|---|
| A matching call, of all callers: median; p99 | 5.2; 48 ms | 2.4; 15 ms | Bare + 5 ms: **missed** |
| A round's batch at p99 | 648 ms | 17 ms | 100 ms: **missed** |
| A snapshot, until it answers | 8.0 s | 1.6 s | |
| The oldest answer | 43 s | | 30 s: **missed** |
| Query cores for calls; for staging | 30; 5.7 | 4.8 | Staging 5: **missed** |

| Single matching call, ms | Median | p90 | p99 | Last | Mean up to p90 | Mean of the slowest 1% |
|---|---|---|---|---|---|---|
| The caller's own lateness | 0.16 | 1.0 | 26 | 125 | 0.40 | 37 |
| Earlier tries | 0 | 0 | 0 | 85 | 0 | 5.0 |
| Network, and the caller's reading | 2.9 | 8.5 | 22 | 87 | 3.5 | 18 |
| The node's queue | 0.01 | 0.06 | 2.9 | 65 | 0.05 | 2.7 |
| Work | 0.12 | 0.42 | 2.1 | 40 | 0.21 | 0.26 |
| Hop, which 45% took | 0 | 6.0 | 20 | 62 | 1.6 | 8.5 |
| **All** | **5.2** | **17** | **48** | 152 | 5.7 | 71 |
| A batch of a round: its queue | 45 | 231 | 430 | 731 | 70 | 333 |
| Its shares on other nodes | 0 | 229 | 459 | 913 | 61 | 261 |
| All of it | 217 | 412 | 648 | 1,109 | 196 | 732 |

**Why the last were last: their caller was late.** The one that had the downtown sent 16% of the calls and 64% of the slowest 1%, and 31% of those were due in the 200 ms after a round's start. The last batches waited for the ones before them.

| Seconds from the round's start, in the median snapshot | Half of the machines | 90% | The last | The last, at worst | The last was |
|---|---|---|---|---|---|
| Sealed | 4.2 | 4.4 | 4.4 | 5.6 | One machine in 60% of rounds |
| Committed | 2.0 | 2.2 | 2.2 | 4.3 | One machine in 75% |
| Staged | 8.1 | 8.1 | 8.1 | | One of two, in 95% |
| Switched | 8.0 | 8.1 | 8.1 | 8.9 | Any |

| Cores | Nine query machines, of 72 | Three ingest and traffic machines, of 24 |
|---|---|---|
| The nodes, with their time in the kernel | 36: serving 17, batches 7.8, `Place` and matrices 4.8, staging 5.7 | 12: owners 4.2, work that yields 4.1, ingest 2.6 |
| Sending: the tunnel | 5.6, for 400 MB a second | 1.0, for 290 MB |
| The machines' own agent | 5.3 | 0.7 |
| Waiting for a disk | 0.1, for 3,200 pages of the map a second | 0.2, for 1,100 |
| Taken by the host | 2.3 | 0.5 |
| Idle | 20 | 9.1 |
| Threads that were ready, and waited for a core | Serving 11, batches 20, `Place` 14, staging 15 | Owners 5.2, work that yields 4.7, ingest 3.4 |

Staging took 5.7 cores while the period was 15 s, and 7 to 10 while it was not. One traffic machine's host took up to 3.6 of its cores in the first minutes. So regions left it about once a minute, and each move ended the rest. With 0.11.0 the longer period did begin here.

### Its faults

These were at a quarter of the load, unless stated. Times after a power cut count from the nodes' start.

| Fault | 0.11.0 | 2372a4db | The final code |
|---|---|---|---|
| A query node restarts: seconds to stop; to be ready | 30; 17 | 11; **9.1 and 9.2,** or 11.2 with a cold cache. No matching call failed | |
| A zone is cut off for 100 s, at 60% | | **3.6% of single matching calls failed,** and 29% of trips. Pushes were refused on and off for four minutes more, and ages reached 168 s | |
| The same at 40% | | | 4 of 1.04 M failed, and no trip. **13% of pushes were refused,** and 18% in the next 70 s. Ages reached 96 s |
| All twelve machines lose power | Query nodes were ready in 16 to 35 s. Answers were degraded for 200 s, and 244 s old. But one traffic node did not start, by a fault of the method, and no writes were lost | Ready in 18 to 20 s, and degraded for 75 s. **It never recovered:** pushes were refused on and off for eight minutes, with ages of up to 197 s | Ready in 20 to 22 s, and calls failed until then. The last region caught up after **46 s.** Answers were **degraded for 70 s** and 172 s old, and pushes were refused for 20 s more |
| The ingest and traffic nodes restart as the runbook says, in five minutes | | | No call failed. **22% of pushes were refused,** most in the last two minutes, and ages reached **165 s** a minute after the end. Ingest nodes were ready in 19 to 37 s, and traffic nodes still took 52 to 58 s to stop |
| 5 M probes from a stadium, with their owner killed | | | It came before the row above had passed, and **97% of its batches were refused.** So it shows only the kill: 57% of all pushes were refused in the next 140 s, and ages reached **226 s.** The run ended before it had recovered |
| 150 departures a second | | 79 of them failed in the first 30 s, and no ordinary call | |
| 150 calls a second with a new `avoid`, for 30 s | | **97% of them failed.** So did 0.2% of the ordinary matching calls, and 15% of trips and of `Place` | |
| Then the whole load, for 30 s | | A third of the matching calls failed. No node was killed, and all was well 10 s after | |
| An ingest and traffic machine loses a quarter of its packets | | Six closures were confirmed in 0.9 to 4.2 s. Their time to answers was not measured, and pushes were being refused already | |

No map switch was run. These disks hold one such map, and the time for a smaller one went into the traffic nodes' memory. It all took 230 core-hours.

### What stands in the way

1. **Traffic nodes' memory.** With the fix they still had 370 to 500 bytes a segment, 150 s after the power cut, and at most one region had a follower. 0.11.0 had about 260 in its first minutes, and 23 followers.
   How much of that is the cluster's age, and how much the state that 0.11.1 keeps for each driver, was not separated. Two nodes then hold about 70% of the map, so regions take turns, and pushes are refused once 2 GiB of probes wait.
2. **Cores after a power cut.** All regions restore at once, in 11 to 18 s each, and then replay for as long. Query nodes are ready about 10 s after the store serves, which is not traced.
3. **Six query machines have about 34 cores for their nodes,** after the tunnel, the agent and the host. The load of 60% needs 36 on nine, so it cannot spare a zone without another quarter off.
4. **Serving takes half of a query node,** and the network and the hop are 90% of a call. The searches are no longer the cost.
5. **A moved downtown** overloads its three replicas until others have loaded it, and query nodes still come to have 13 GB of the map's 14.

## The fifth run

**The question:** does a cluster of the sizing table's machines keep each promise at the brief's own size, through its three failures and the routine faults? That size has not run on separate machines for three releases.
One machine of 32 cores cannot answer it: the table asks for 88 cores and 352 GiB, and the callers need about 30 cores more. The smallest cluster for it has those eleven machines, four for callers, one for the drivers and the checker, and one for the operator's commands.

**It keeps every promise on data and on answers, and refuses no push but in the power cut. It misses three on time:** the 20 s after a power cut, the 10 s for an override, and no failed call in a map switch.
The program was f56f0835, which has this stage's changes to takeovers, memory and switches, but not its keys, its feeds or the last fixes. It is one run, and took about 85 core-hours.

`bench/mission steady --via mixed` sent 145,200 calls a second from 1,000 stock clients that avoid unready nodes and retry twice, and 1.48 M probes. The map had 61 M segments in 38 regions, and the next one 2% of its ways changed.
A further script set a speed override every 15 s, timed it into answers, and checked that all earlier ones were still listed. That kept the period at 5 s throughout. Snapshots were limited to 2 GiB, as these disks are small, so the promise of 15 minutes for exports was not judged.

| Seconds | Event | Matching calls that failed | Their median; p99; worst p99, ms | Trips and routes that failed | Longest to a snapshot, s | Overrides over 10 s |
|---|---|---|---|---|---|---|
| 0 to 40 | The whole load meets a cold cluster | 1.6% | 12; 70; over 1% failed | 2.6% | 23 | 1 of 2 |
| to 130 | Calm, with a jam | 111 of 467,980 | 6.0; 41; 302 | 0.07% | 15 | 1 of 6 |
| to 200 | The hot downtown moves | 26 of 364,493 | 5.3; 43; 149 | 374 | 17 | 1 of 5 |
| to 300 | 5 M probes in 2 s | None of 519,751 | 4.7; 41; 75 | None | 24 | 0 of 7 |
| to 420 | Again, and their owner is killed | 6 of 623,480 | 5.1; 58; 92 | 150 | 27 | 0 of 8 |
| to 570 | A zone is cut off for 100 s | 83 of 778,896 | 3.7; 25; 96 | 0.015% | 25 | 0 of 3 |
| to 1,050 | Every node restarts, the query nodes beside the others | 680 of 2,498,446 | 4.9; 41; over 1% failed | 0.055% | 36 | 5 of 32 |
| to 1,100 | All eleven lose power and their unsynced writes | 32% | | 32% | 51 | 0 of 2 |
| to 1,150 | Calm | None of 260,110 | 4.7; 32; 38 | None | 17 | 0 of 4 |
| to 1,330 | The next map is staged | 3,777 of 936,080 | 5.4; 49; over 1% failed | 0.67% | 20 | 4 of 12 |
| to 1,450 | The switch runs | 2 of 623,583 | 6.6; 43; 141 | 556 | 36 | 5 of 8 |
| to 1,470 | **The new map comes into service** | **1.1%** | 7.9; over 1% failed | **9.3%** | 25 | 1 of 1 |
| to 1,620 | Calm | None of 779,677 | 5.5; 47; 89 | 41 | 21 | 3 of 10 |

| Promise | Verdict |
|---|---|
| Exact under the named snapshot | Held for 5,972 sampled calls, and for 203 more under the new map. The checker had not finished its sample when the cluster was given back, and did not say how many it had passed over |
| Never an older snapshot | No client saw one |
| A batch is durable, and in a snapshot within 120 s | Held for 15,406 sampled batches, in 51 s at most |
| A jam shows within two minutes | The one planted jam showed after 50 s |
| An override is durable | All 101 stayed listed, also through the power cut and the switch. Two that were sent to a node of the lost zone were not confirmed |
| An override shows within 10 s | **Broken for 21 of 101.** The median was 8.6 s, and the slowest 14.1 |
| Recovered 20 s after a power cut | Six query nodes were ready in 15 s, one in 25 and one in 42. Pushes succeeded within 20 s. **Answers were degraded for over 30 s,** and none after 41 |
| No call fails in a map switch | **[Broken](bugs/first-calls-under-new-map-fail.md)** as the new map came into service |
| No call fails in calm, a restart or a lost zone | Not shown. Most failures came in a few windows in which the callers themselves ran 60 to 330 ms late, and the hosts took up to 7 of a query machine's 8 cores. About 2,800 calls failed as the zone came back, and 300 as it went |

About one matching call in 100,000 was degraded in calm, and single ones had ages of many minutes. Those are probably places with few drivers, which was not checked.

| In calm | Measured | The limit |
|---|---|---|
| A matching call: median; p99 | 5; 41 ms | A bare round trip's p99 was 10 to 30 ms |
| Query cores, of 64 | 20 to 24 | |
| Traffic cores, of 24 | 7 to 9, and 16 to 18 in the switch | |
| A traffic node's own memory | 12 to 14 GB after three minutes, 16 to 17 at the end, and 21 to 24 at its peak | 32 GB for the machine |
| An ingest node's | 1.6 GB, then 1.8 to 2.0, and 3.8 at its peak | |

All 38 regions had followers in calm. An ingest node was ready 4 to 6 s after a restart, and a traffic node stopped in 13 to 20 s.
Each restarted traffic node waited its full 100 s to be ready, though the first had its share after about 45. It also waits until no region is behind, and the largest regions' seals were late every few rounds, which is the likely cause. The phases of calls and of snapshots were not recorded this time.
