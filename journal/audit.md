# An audit from outside

The promises had been checked only by tests that grew up with the code, and faults had met the mission load only one at
a time. So a second recorder and checker were written from the user docs alone (now part of [one harness](one-harness.md)),
and run at 20 M segments on separate machines.

## Telling that a batch counts

A receipt cannot show that a batch was kept, since a coverage takes in everything before it, lost or not. So each marked
batch carries a jam that nothing else reports. Under the simulator's traffic, passing cars rightly clear some of them:

| Made-up drivers at a site | Sites that showed after 6 s | After 26 s |
|---|---|---|
| 8, for 32 s at 1 m/s | 72% | 66% |
| 4, likewise | 78% | 53% |
| 8, for 12 s at 0.5 m/s | 32% | 23% |
| **8, for 16 s at 1 m/s** | 91% | 70% |
| 24, likewise | 91% | 72% |

Those are about 50 sites a row on a map of 200 k segments. With ten sites to an area, a batch that counts showed at three
or more in over 1,400 areas of the first run, and in three areas at none, and the line was drawn at two. It then went to
[three](#a-review-of-those-changes), and is now at [four of twenty](#jams-that-wait-out-an-outage).

## What it found

No run gave a wrong time, a snapshot below a floor, or too low an age. All findings here but two were about keeping up.
The [latest](#the-mission-load-for-050) are further down.

| At | Finding | Cause | Mended in |
|---|---|---|---|
| b35af9d | An ingest node that had been down for 12 s refused pushes for the 26 s that it took to catch up, though the others were serving | It did not pass them on, as every other role does | d95ee5f |
| b35af9d | A map switch with faults in it never ended, and took the served map down with it: ages reached 184 s, pushes were refused, and only `map rollback` ended it | Each new region's owner read all probes of its old neighbours, six times the stream. That filled the ingest nodes' links, owners fell behind, ingest nodes adopted their regions, and each change of owner read more | 3eba204, 8f47387, a4b5977 |
| b35af9d | In that state, 2 of 703 marked batches counted in one of their two regions, although their receipts were covered | Under a backlog, the log of a writer that had been away ran minutes ahead of the others, and the matcher aged the jam away. This was found by reading, and not reproduced | 965479f |
| b35af9d | A node that had no snapshot yet said that a batch was not covered, 90 s after it had been | It answered where it should have been `unavailable` | 965479f |
| b35af9d | After all machines lost power, nothing was answered for about 28 s, against the promised 20 | Each ingest node first read 2 GB of probes from a cold disk | 07061bd |
| b35af9d | After 40 s without a majority, the oldest region kept ageing for another 35 s | Owners gave up their regions while the store was down, and then all replayed at once | 9a40246: 12 s in one run, and 23 s in the next |
| 044657f | One call of 117 M was refused in a rolling restart | A query node was ready before it held any region, so several were out at once | 309f0ad |
| 309f0ad | Two calls whose floor was a snapshot only just committed failed, in a quiet switch and a rolling restart | They did not wait for replicas to stage it | 98b2c76 |
| 309f0ad | After all machines lost power, calls failed for 53 s and were degraded for 62 s | Not found. The first answers came within 10 s, and then nodes were overloaded and probes backed up. Cold disks and the whole load at once are the suspects | [Mostly](#two-runs-for-030): 10 s and 21 s at d411715 |
| 309f0ad | With an ingest node killed during a switch, 16 pushes to the other two timed out | Not found. Owners of both maps were replaying from those two | [Not seen](#two-runs-for-030) at fddbbbb or d411715 |
| 98b2c76 | In a rolling upgrade from 309f0ad, two matching calls timed out, and a removed override stayed for 13 s | Not found for the calls. The road's region was 22 s old, as its owner had just restarted | [Not seen](#two-runs-for-030) in the rolling restarts of fddbbbb or d411715. No upgrade was tried |

A rehearsal of the same switch on one machine, at 2 M segments, had found nothing: loopback has no link to fill. With
8f47387 alone a quiet switch took about 170 s, with a4b5977 87 s, and with 3eba204 29 s.

## Where the audit itself was wrong

| Mistake | Now |
|---|---|
| On a small map, planted jams landed on each other, and refused batches seemed to have been stored | Sites of different jams keep 450 m apart |
| A connection that a restart had closed failed its next call, long after | Closed and long idle connections are dropped before use, and nothing is retried |
| An override was expected on a map that lacks its road | That is accepted only if the cluster lists the road as missing |
| The load's first seconds were judged, before any fault could be recorded | Only the record's time is. Going from no calls to the whole load at once had 4,400 trips and routes refused in 4 s |

Counting recovery from the last batch that senders had held back, and not from the end of the fault, was tried and
withdrawn. It was looser, and it excused none of the findings.

## A review of those changes

Each was made after a rule had fired, so each was later held against the promise.

| Change | Verdict | Since |
|---|---|---|
| Sites keep 450 m apart | Sound: it changes what is planted, not what is demanded. But a refused batch still needed six sites to be convicted, where two proved an acknowledged one | Three prove either. Of 432 areas of covered batches none showed under four, and of 25 batches that failed one showed two by stray traffic |
| Closed and idle connections are dropped | Sound: a restart is documented to close them, and no failed call is hidden | |
| A map may lack an override's road | Looser: the cluster's word alone excused every look on that map, also after the removal | The answer's own positions must show that the road is gone or turned round |
| Only the record's time is judged | Looser: it dropped matching calls and pushes too, and late reports of missed snapshots | All reports are judged, but for single trips and routes in a load's first 20 s, before the record begins |
| Recovery counted from a surge | Withdrawn in full | |

The rule for matching calls also counted restarted query nodes as failed, so two restarts in one window excused a slow
call. It now counts failures only.

## Closures, other fronts, snapping and members

- Dijkstra on an export would agree with a closure that was left out of it, or that took too much. So the answers must
  show the road closed, and the export must have just that many fewer segments that can be entered.
- A closure makes some `not_found` right. An error names no snapshot, so a matrix of the same pair follows each.
- Snapping is scored over every road of the map file, so that a hole in the spatial index would show. Scores are taken
  for each straight piece of a road, which the docs leave open.
- A library object stays with one node, so its floor is seldom needed. Hence its `floor` is read after each answer, and
  new objects are given a floor that was only just published.

Two runs of about 10 minutes tried these on one machine: 192 k segments, `load --scale 0.01`, 8 kills and
freezes, 5 restarts, a switch and a roll-back, and three changes of members that replaced every ingest node. No new rule
fired. Between them they judged 11,953 routes under a closure, 16,436 OSRM answers, 9,771 of the library and 101,595
points. Only 6 of 211 early floors had to wait over 20 ms, as so small a map is staged at once.

| Run | What did fire | Cause |
|---|---|---|
| First | Two restarted ingest nodes answered 988 calls with `unavailable`, for the last two minutes, while their stores were serving | Their `--ingest` named only former members. The docs say to correct it. The second run did, and had none |
| Second | 3 routes were `not_found` on the revised map | The cluster was right: they started on a tiny island, and Dijkstra finds no way either. The rule takes the map to be connected. It now accepts that only where Dijkstra finds no way between the same positions, far from any closure |

Two pages say that a target on a closed road gets no route. From a point behind it on the same segment it does get a
time, as the formula in the API's page has it. The audit holds that pair to the formula.

## Jams that wait out an outage

Under the mission load, a batch showed in only one of its areas in each of two runs. Both were acknowledged just before
an outage, and looked at 37 and 55 s later. The rule was wrong: by then passing cars have cleared half of the sites, with
or without a fault.

These runs were on one machine, with 2 M segments and 600,000 simulated drivers. Each area had a batch of its own, and the
faults began within 8 s of the pushes. With ten sites to an area, on any road:

| Fault | Areas | Sites showing after 35 s | 45 s | 55 s | Areas under three sites after 35 s | 45 s | 55 s |
|---|---|---|---|---|---|---|---|
| None | 120 | 68% | 61% | 55% | 1 | 2 | 9 |
| None, with 16 drivers at a site and not 8 | 120 | 66% | 58% | 52% | 1 | 4 | 10 |
| All ingest and traffic nodes killed for 18 s | 240 | 67% | 59% | 50% | 1 | 11 | 35 |

So a restored owner shows as much as an undisturbed one at 35 and 45 s. At 55 s it shows a few points less. That was not
traced; an inherited jam lasts 45 s, and a replay rebuilds each witness from two fixes.

More witnesses do not help, as two passers void them all. The road does: with no fault, sites that took 3 to 4 s for 20 m
showed in 81% of cases after 55 s, and those that took 1.5 to 2.5 s in 42%. So an area now has twenty such slow sites,
and four must show. The window is still 60 s.

| Fault, for 45 s | Batch | Areas | Sites showing after 55 s | After 59 s |
|---|---|---|---|---|
| Two of three ingest nodes frozen, and the traffic nodes killed | Pushed | 42 | 9 to 20 | 8 to 20 |
| | Not pushed | 21 | 0 | 0 |
| All ingest and traffic nodes killed | Pushed | 34 | 8 to 19 | 7 to 19 |
| | Not pushed | 17 | 0 | 0 |

The first run searched for sites a fifth as long, and took two and not three from each tour.

Such sites are scarcer. A search takes about 0.09 s of the recorder's processor time, and 51 of 86 in a row found an area
on this map. A record of 12 s judged 5 jams. A small map, or a region with few back streets, gets fewer jams than before.
At 20 M segments, two runs of 20 minutes judged 870 and 929 jams.

## Two runs for 0.3.0

Both had the same faults, timetable, load and seeds, and took 20 minutes and 180 M calls of the load. Before them,
d708810, fa6a430, acffc89 and 72034ab had [worked on](takeover-under-load.md) the findings of 309f0ad and 98b2c76.
Neither gave a wrong time. The first recorded 168,740 calls, and the second 169,129.

| Finding | At fddbbbb | At d411715 | State |
|---|---|---|---|
| An export failed in calm | 1 of 130, for a snapshot 666 s old after the power loss. Free space was not measured | 0 of 135. The history was again cut after the power loss, but no export met that. Each ingest disk was under 1.5 GiB for part of 25 s, and at least 1,064 MiB | Closed: it is the documented budget. Why the disks fill after a power loss was not traced |
| `status` understated the history after a restart | "Only the last" so many seconds "can be exported" | It says "may no longer be", which is true. The figure is still about the time since the start: 40 s with 839 s kept, and 100 s with 368 s | No longer false, but of little use |
| The last degraded answer after every node lost power | 19.8 s after the start | 21.0 s, so 26 calls broke `recovers`. Regions 8 and 11 had "no recent probes". Skipping the replay did not shorten it | [**Open**](#a-third-run-for-030) |
| One slow ingest disk failed batches of `simulate` | About 45%, for 18 s | None. The slowest took 302 ms | Mended in d411715 |
| A batch showed in one of its areas | 0 of 870 | 1 of 929 | [Not seen](#a-third-run-for-030) at c3d700b |
| With both traffic nodes killed, batches were refused for a backlog | None | 6,457, from about 15 s after the kill. The refusals said "region 8 has 46 s of probes to match", while no answer was over 22 s old | Allowed by `live`; not traced |

The second run differed in one way. To compare `status` with the history, a loop asked each ingest node to export the
cluster's first snapshot, which should have been gone. It was still there after the restart, so three exports of about
4 s each ran during the recovery. They may have cost some of the 1.2 s.

### The batch that showed in one area

| Second | |
|---|---|
| 490 to 510 | Both traffic nodes are down. They then take their regions back |
| 538.7 | `ingest-0` acknowledges the batch, with all 1,600 probes accepted |
| 540.1 to 580.2 | `ingest-0` is killed, and `ingest-2` frozen |
| 583.5 | `CheckReceipt` gives a snapshot of second 580.7. Under it, region 11 shows 20 of 20 sites, at 20.5 s each. Region 8 shows none: its sites take 3.0 to 3.3 s, as before the push |

Passing cars do not explain it. The other 1,857 areas of this run showed at 11 sites or more, and so did both areas of a batch
that was acknowledged 0.4 s later. The client stops at the first covering snapshot, so the record cannot tell a jam that was lost from
one that came late. It also puts in doubt the [earlier verdict](#jams-that-wait-out-an-outage) that the rule was wrong:
those two batches too were acknowledged just before an outage.

### Reviews of changed rules

| Change | Verdict | Since |
|---|---|---|
| 189eaf4: twenty sites on back streets | As strict as the promise | |
| acffc89: Dijkstra may excuse a `not_found` | Looser: no way under one snapshot excused calls under any | b0869cd: each call needs its own snapshot's |
| f20f336: a budget may excuse a lost export | Looser: the nodes' own warnings were enough, so a store that trimmed for no reason and said so would pass. A node that `status` did not list as alive was not asked, and the newest three snapshots had no protection | Every member must warn, its disk must have been measured as short, and three newer snapshots must have been seen. The second run did not need the exception |
| 5322a46: the stricter rule for exports just above | Sound: it only narrows the exception, and its limits are the documented ones. One short reading of each disk, at any time in the snapshot's life, is still enough | The third run did not need the exception either |

## A third run for 0.3.0

The [run at c3d700b](#the-result-at-c3d700b) had the same timetable, load and seeds, but **two faults were
missed**: the order for them was given too late, so no query node was cut off and there was no one-way partition. They were
last tried at d411715, and broke nothing there. The record named both, which would have excused calls, so the figures are
from a check without those two entries. The verdict is the same with them. The other faults were on time.

| Finding at d411715 | Cause | At c3d700b | State |
|---|---|---|---|
| A batch showed in one of its areas | Under a backlog, a late batch took the matcher's present back. The outage then aged the evidence twice, and a busy region lost its jams. A unit test covers that; the old record cannot prove that it was the cause | 0 of 897. The 5 batches acknowledged in the 5 s before the majority left showed at 18 to 20 sites in each area, 43 to 47 s later. The 13 that waited out another outage showed at 16 or more. The fewest of the run was 10, in two areas that waited under 10 s | Mended in c3d700b, and not seen again. The record alone is weak proof, as fddbbbb had 0 of 870 without the change |
| Degraded until 21.0 s after every node lost power | A region's age was unknown until its owner had reached the logs' ends as of its first read, which waited for the restore. c3d700b reads first | 21.8 s, and 22 calls broke `recovers`. No extra exports ran this time | **Open**: the change did not shorten it |
| Batches were refused with both traffic nodes down | Not traced | None | Seen in one run of three |

After the power loss, in seconds from the start:

| Snapshot of second | Served | Degraded for |
|---|---|---|
| Before the loss | 8.2 to 11.2 | Unknown ages |
| 6.4 | 10.6 to 13.1 | No recent probes in many regions |
| 11.4 | 12.3 to 18.5 | Region 8's unknown age, and no recent probes in 11 and 13 |
| 16.4 | 17.5 to 21.8 | No recent probes in region 8 |
| 17.8 | 19.8 to 24.1 | Nothing |

So region 8's age was known by 16.4 s, but its probes were still too old. The next snapshot took until 21.8 s to replace
that one everywhere. "No recent probes" depends on `--degraded-after 40`; the default of 10 minutes was not tried.

New in this run, 12 trips and routes of the load failed as a switch ended, 6 s after a killed ingest node was started.
Two recorded calls were refused as overloaded just then. That is inside the 20 s, and was not traced.

## The result at c3d700b

**No time was wrong, no batch was lost and no client went back, but one promise was broken.** After every machine had lost
power, answers were degraded until 21.8 s after the start, and not 20. **This run had no network partition.**

The run took 20 minutes at commit c3d700b, under the [mission load](../docs/measurements.md) on 20 M segments, with
`--degraded-after 40`. It had 3 ingest nodes of 4 cores, 2 traffic nodes of 8 and 8 query nodes of 4, each on a shared AMD
EPYC virtual machine with 8 GB for its data. The load made 180 M calls and 1.9 M pushes, and the recorded clients 171,336
calls. No burst was ordered.

| Done to it | |
|---|---|
| Quietly | Staging a map, a switch, a roll-back, and a rolling restart of all 13 nodes |
| Processes | Kills and freezes in every role, both traffic nodes, a majority of ingest nodes for 40 s, and all of etcd with its data |
| Clocks | Stepped by hours both ways |
| Disks | Empty, old, full and slow; power loss of one ingest node, and of every node |
| Together | Up to three of those at once; a switch with a kill in it; a roll-back that loses the majority |

| Promise | Result |
|---|---|
| Exact | Kept: 95,862 times and 2,798 routes, under all 228 snapshots and both maps. All 147 exports in calm worked |
| One meaning | Kept: 73,765 repeated trips and 40 repeated exports |
| Durable | Kept: 897 acknowledged jams showed, and 28 refused ones did not |
| Monotonic, honest | Kept: 101,028 and 128,164 answers, 1,137 of them degraded |
| Whole | Kept: 897 jams, 67,914 matrices, 2,798 routes and 9,003 pushes. Each area showed at 10 or more of its 20 sites |
| Fresh | Kept: 8,986 batches. The longest wait was 47 s, counting time without a majority |
| Live | Kept: 6,321 pushes, and 2,069 trips' windows of 10 s |
| Seamless | Kept: 1,789 reports of 2 s. The slowest matching call took 72 ms |
| Recovers | **Broken** by 22 of 90,469 recorded calls. Kept by 3,151 reports of the load, and all 16 steps of routine work |
| Overrides, closures | Kept: 5,524 looks at overrides, and 12,800 routes under a closure |
| OSRM, library, snapping | Kept: 19,121 and 9,152 answers, and 98,781 positions |

The 22 calls came after the power loss of every node. They were degraded, or refused under `refuseDegraded`, as the largest
region had "no recent probes". The first snapshot without that mark was first served at 19.8 s, and the one before it last
at 21.8 s.

| Seconds from the end of the fault | Last failure of `load` | Of `simulate` | Last failed recorded call | Last degraded answer |
|---|---|---|---|---|
| Both traffic nodes killed for 20 s | None | None | 0 | None |
| A majority away for 40 s | None | 2 | 5.9 | 6.2 |
| A majority frozen for 25 s in a roll-back | None | 3 | 0 | None |
| An ingest node killed for 16 s in a switch | 6 | None | 4.1 | None |
| Every node without power for 25 s | 10 | 9 | 20.2 | 21.8 |

No other fault failed a call of `load` or a batch of `simulate`. Their reports are 2 s apart.

Two more things were seen, which break no rule:

- As the switch with a kill in it ended, 12 trips and routes of `load` failed, and two query nodes each refused a recorded
  call as overloaded. No matching call failed.
- After the power loss, each ingest node's free space fell to 1.2 GB, where [old snapshots go early](../docs/store.md#budgets).

## One snapshot for all clients

The promise became that no client goes back behind what *any* client has seen, so the audit now holds every answer and every
receipt against all that had been named when the call was sent. Three clients race from node to node with no floor. Other new
rules are that a covered receipt is never denied, in calm or not, that ages grow while the feed is frozen, and that an admin's
call needs a token.

Two runs of 10.5 minutes had 3 ingest, 2 traffic and 5 query nodes, each on its own shared virtual machine of 4 cores, with
`--degraded-after 40`. The map had 2 M segments, with a tenth of the mission's drivers and a quarter of its calls. **The mission
load at 20 M segments was not run**, so the 21.8 s above has been neither repeated nor disproved.

| Done to it | |
|---|---|
| Partitions | One query node, both ways and one way; each ingest node in turn; the query nodes from each other; most ingest nodes from most query nodes; ingest to query nodes one way; no majority for 40 s, with a query node killed in it |
| Processes | The leader frozen; a query node killed and one frozen; a traffic node killed; three of five query nodes frozen with an ingest node dead; the drivers frozen (second run only) |
| Disks and clocks | Power loss of one ingest node and of all nodes; wiped and old disks; clocks stepped by two hours both ways |
| Maps | A switch in which the leader is killed, and a roll-back |

The first run was at ee9b309. No time was wrong, and none of 121,403 answers and 7,334 receipts went back. Its rules for closures and
snapping were still those of 0.3.0, so their verdicts meant nothing. It found these:

| Finding | Cause | State |
|---|---|---|
| 13 covered receipts were denied, after a wiped disk and after the power loss | A node that had heard of no switch took that to mean that no snapshot was in service. A node that was cut off answered from what it had | Mended: it says `unavailable` unless it hears the query nodes or a majority. Giving ingest nodes leases of their own was considered, and left out because it changes the protocol for a call that is only polled |
| After each cut or freeze, a query node marked 27 to 234 answers as degraded, for "no recent probes" | A snapshot that it fetched by id, having missed the announcement, had no index of places | Mended after the second run, with a unit test. No rule fired, as it was within the 20 s; it showed only in the table of faults |
| None of 121 planted jams showed | The new detector took cars that it had never seen driving for a taxi rank. One batch of 16 or 32 s at 1 m/s showed at 0 of 20 sites, and one of 48 s, or with 36 m of driving first, at all 20 | Mended in the detector, where 16 s show again. The audit's cars now drive in, which also makes a site 5.6 times slower and not 4.5, against the 4 that it demands |
| One matching call of 836,649 timed out, 10 s into the loss of the majority and with no query node struck | **Not found.** No other call of those 2 s failed, and the slowest trip took 49 ms. A pickup on a closed road was suspected, but takes 2 ms | **Open**. It broke `seamless`, and did not recur |

The second run had the first mend, and **broke no rule**:

| Promise | Cases |
|---|---|
| Exact | 44,373 times and 1,355 routes, under all 127 snapshots |
| Monotonic | 124,604 answers and 7,444 receipts |
| Durable, whole | 107 acknowledged jams, but only 2 refused ones; 3,267 receipts asked again |
| Honest | 130,966 answers, 322 of them while the feed was silent |
| Seamless | 264 reports of 2 s. The load made 849,763 matching calls, and lost some only in the power loss |
| Recovers | 35,173 calls in calm. After all nodes lost power, calls failed until 4.9 s from the start, and were degraded until 5.5 s |

In both runs, 14 routes of the load failed just as the query nodes were cut from each other, before calls took the detour.

### Replaced tests

| Test | Verdict | Since |
|---|---|---|
| `LimitsTheBodiesBeingReceived` | Looser: nothing checked the status or `Retry-After` of a refusal, or that room comes back | Both are checked |
| `test_bodies_being_received_at_once` | Looser: a node with no limit at all would have passed | The node's memory must stay within the allowance |
| `AtTheConnectionLimitNodesAndMonitoringGetIn`, `AWipedNodeFetchesTheHistoryAgain`, `takeover_test.cc` | As strict, or stricter | |
| `carry_over_test.py` | Looser: what closures leave open was read from the cluster, so closing too much passed | Every way that can be reached and left without the closed ones must stay open |
| `overrides_test.py` | Looser: any time above 0 passed for a driver on a closed road | The route must start where the driver is, and be no quicker than before |
| `tests/faults` | As strict: only etcd's faults are gone, and `monotonic` holds calls with no floor against all clients | `no-floor` is planted again, as a node with no lease that takes any floor for met. The run catches it |
| `Shedder`, now `call_queue_test.cc` | Looser: nothing showed that a burst costs no large call, or that a late matching call is dropped | Both are checked |
| `express_test.cc` | Express threads are gone. A matching call must now pass 7,000 queued trips, on a simulated loop | No test does that over sockets |
| `Streaks`, now `Teams` and `Homes` | As strict | |
| `RefusedTripsStayWithTheClient` | Looser, and so is the client. It has one throttle and not one for each region, so an overloaded region holds other regions' trips back: 2 of 100 passed in 3 ms | **Open**. It costs nothing where each node holds the whole map |
| The two tests of a hot region's replicas | Dropped, though teams of several still copy hot regions | Both are back, with small nodes. The limits on the number of copies are not, as idle copies now stay |
| 1,000 nodes | Looser: 40 regions for 200, and no limit on messages | 200 regions are tried too. A node's messages went from at most 11 a second to 20, as the view takes a call of its own. The limit is 22 |
| `LeftOverNodesReinforceTheTeams` | Looser, and the miss was no noise. Five of eight seeds pass 1.3 for a moment, and one reaches 1.85. In 4 of 16 runs of 100 s, regions moved about while a node had 1.29 to 1.55 times the mean load for up to 30 s | **Open**, in teams of several only. A margin before a copy is pushed out did not help |
| `ALastingFallBecomesUsualOnlyAfterHours` | Looser by design: a feed at 1% is old for an hour and not for three | A fall to 5% must age at first, and a stopped feed is still old after 10 hours |
| `in_effect` in `pipeline_test.cc` | Looser: it no longer showed that an override is in effect within 10 s | It must be, under the newest snapshot |
| The audit's jam cars drive in | Sound: it changes what is planted. Jams are now judged for 100 s, and not 60 | |
| The audit's routes and navigation at closures | Looser: a driver who was shut in could come back to the closed road, and with no export of the open road no route was judged | A route must leave for good. With no export, only drivers within 3 km are excused |

### Closures and changes of map

A roll-back, and a closure that was set during a switch, could reopen a road. Having the publisher hold the switch would see every
closure, but it would match every probe twice for as long as the closure lasts, and would still miss one that reached a node
which had not heard of the switch. So whichever order comes second is refused, after a read from a majority.

Two orders that were checked at the same moment could still both pass, as they did for two of four seeds in simulation. Now each side writes first
and reads second, so one must see the other. A change of maps writes a *proposal*, which moves no map. Writing the order itself and taking it back
would leave it standing if its node died in between. A check by the leader would be as safe, but its refusal would have to travel through the manifest
to the command. In a true race both orders may fail, and the closure's error then says that it is set.

## The mission load at 68bfb7f

**No time was wrong, no batch was lost and no client went back. But the cluster did not recover within 20 s, and after a power cut
it stayed behind for the rest of the run.** [The next runs](#the-mission-load-for-050) say what became of each finding.

One run of 10.7 minutes had the mission load on 20 M segments, with `--degraded-after 40` and `--snapshot-disk 3GB`. It had 3 ingest nodes
of 4 cores, and 2 traffic and 5 query nodes of 8, each on a shared AMD EPYC virtual machine with 8 GB for its data. The network's
tunnels took about a quarter of each ingest machine. The load made 96 M calls through the library, and 1.0 M pushes.

| In this order | Seconds from its end to the last failed call of `load` | Failed push | Degraded answer |
|---|---|---|---|
| While a map was staged: a query node killed, cut off, and cut one way; an ingest node killed; the leader and a traffic node frozen | None | None | None |
| Each ingest node cut off in turn, 25 s | None | None | **23**, when the next fault began |
| Query nodes apart, a split, and a one-way cut, 31 s | **25** | Before it | Before it |
| No majority for 41 s, with a query node killed | Before it | 1 | 14 |
| A switch of 50 s, with the leader killed for 16 s | None | None | None |
| Every node without power for 29 s, and a roll-back 45 s later | 15, and again in the roll-back | **Over 86** | **Over 91** |
| A wiped and an old ingest disk, a traffic node killed and a query node frozen, all during that backlog | 9 | 7 after the last | 22 after the last, when the drivers were frozen for 21 s |

| Promise | Result |
|---|---|
| Exact | Kept by 29,250 times and 872 routes, under 106 of 118 snapshots. 2 of 29 exports in calm failed. Two disks had been under 1.5 GiB and warned of it, but the third was being rebuilt and did not, so the exception for budgets does not apply |
| Monotonic, one meaning | Kept: 78,298 answers, 3,767 receipts and 56,085 repeated trips |
| Durable, fresh | Kept: 377 acknowledged jams, 29 refused ones and 2,414 batches |
| Seamless | Kept: 560 reports of 2 s. No matching call failed but in the power cut, so the one lost without a majority did not recur |
| Closures, OSRM, library, snapping, tokens | Kept |
| Recovers | **Broken** by 3,206 of 31,337 recorded calls and 45 of 655 reports. `map rollback` ended with exit 3 after 20 s, though the cluster did go back |
| Live | **Broken** by 95 of 1,881 pushes, from 20 s after the power cut on. They timed out |
| Overrides | **Broken** by 18 of 239 looks, from the end of the switch on |
| Honest | Kept as promised, but 518 of 1,394 answers **broke** the rule for a silent feed. Their ages counted from 2.2 s after the drivers froze, which is 0.8 s more than it allows. Not traced |
| Whole | **Broken** by 1 of 377 jams. In one area of the first covering snapshot, 2 sites were over five times slower and 7 twice as slow, where the rule needs four times at 4. So the batch counted there, weakly. Not traced |

The largest regions catch up barely faster than their probes come. A minute after the restart, the largest was 37 s and 19 M fixes behind.
Both traffic nodes were 78% idle, and the ingest machines 82% busy with no thread near its limit. So reading the store is the limit, and not matching.
The ingest nodes also took 6 to 12 s to open their disks, and one then caught up for 21 s. Two suspects are untested: the purge that now flushes and
compacts every 2 s, and the small size of each read. The run at c3d700b had ingest nodes of the same size, and was degraded for 21.8 s.

The failures at 25 s were 1% of one load machine's trips and routes for 6 s, which its own throttle refused. The other load machine had none, and the
cause was not found. The 12 failures after a switch with a kill in it did not recur, so they too were not traced.

### Three of those findings, traced

| Finding | Cause | Now |
|---|---|---|
| Ages under a silent feed | The product was wrong. A place took the time of the latest fix in a round, so a pusher's probe just after the freeze dated it, up to a round late | The last tenth of a round's fixes does not date a place |
| Overrides took over 10 s | An owner seals without catching up. But a seal that took over 3 s waited for the next round, and a busy owner was not told of the change until the round after. In simulation that gave up to 11.9 s | The owner is asked again at once, and an extra snapshot follows. A seal still needs one read of the store to succeed |
| `map rollback` ended with exit 3 | By reading: it gave up after 15 s of failed calls, whatever `--timeout` said | It tries until the timeout, and then says whether the order is stored |

## The mission load for 0.5.0

**The last of three runs broke no rule. But it recovered from the power cut with only 1.2 s to spare, and closures in large regions can
still take over 10 s.** In no run was a time wrong or a batch lost, and no client went back.

Each run had the machine sizes, faults, timetable, load and seeds of [the one above](#the-mission-load-at-68bfb7f), and the code changed between
them. One shorter trial at 1ea1de5 had only the switch and the power cut. The figures are seconds from the end of the fault.

| Fault | Last of | 4897c12 | 1ea1de5 | 8255b7c |
|---|---|---|---|---|
| Query nodes apart, a split, and a one-way cut | Failed call of `load` | None | None | 0.9 |
| | Failed push | Before it | Before it | 2.7 |
| | Degraded answer | None | None | None |
| No majority for 41 s, with a query node killed | Failed call of `load` | None | None | None |
| | Failed push | 7.7 | 6.8 | 7.8 |
| | Degraded answer | 14.5 | 16.4 | 14.8 |
| Every node without power for 28 s | Failed call of `load` | 10.0 | 9.2 | 8.2 |
| | Failed push | 4.0 | 3.1 | 2.1 |
| | Degraded answer | **24.7** | **21.5** | 18.8 |

No other fault failed a call of `load` or degraded an answer, and no recorded call or push failed more than 1 s after one.

| Promise | Cases kept at 8255b7c | Broken before |
|---|---|---|
| Exact | 38,255 times and 1,104 routes, under 120 of 124 snapshots; 41 exports | |
| Monotonic, one meaning | 90,758 answers, 6,072 receipts and 70,382 repeated trips | |
| Durable, whole, fresh | 455 acknowledged jams, but only 4 refused ones; 3,598 batches | |
| Honest | 96,164 answers, but only 139 under a silent feed. The first run had 1,324 of those | |
| Live | 2,367 pushes | |
| Seamless | 561 reports of 2 s | One report, in the trial |
| Recovers | 39,136 recorded calls and 659 reports; the roll-back ended with exit 0 | 123 calls at 4897c12, 64 at 1ea1de5, and 37 calls and 3 reports in the trial |
| Overrides | 352 looks that were due | 5 looks at 1ea1de5, and 10 in the trial |
| Closures, OSRM, library, snapping, tokens | All | |

So the timed-out pushes, the failed roll-back, the low ages, the failed exports and the weak jam of 68bfb7f did not recur.

| Finding | Cause | State |
|---|---|---|
| Degraded for 24.7 s after the power cut | The first round began 0.6 s before the traffic nodes had reopened the switched map. So the ingest nodes adopted all 33 regions, and each was restored twice | dafe5dc waits a round: 21.1 s in the trial, and 21.5 s |
| Still degraded for 21 s | The first snapshot with every age known existed at 13.9 s, and took 7 s to replace the last. Query nodes staged it on a quarter of their threads | 5f8bfa5 uses all: 18.8 s, in one run |
| A closure took 12 to 16 s in the region of 4.9 M segments, 9 to 13 s in that of 4 M, and 5 to 11 s elsewhere | New barriers have the whole region laid out again, first by its owner and then by the query nodes | **Open.** After 5f8bfa5 two took 12.2 and 12.8 s in the second region. Both were near faults, so the rule did not judge them. None fell in the largest |
| In the trial, one speed override took 10.7 s while a map was being fetched | Its snapshot took 7.7 s to come into service. Not traced further | Not seen again |
| In the trial, one load machine lost 283 matching calls and 15,000 other calls within 2 s, in calm | **Not found.** It timed out to several nodes while its own tool ran up to 39 ms late. The other load machine saw nothing over 16 ms | Not seen again |
| At 8255b7c, 15,169 pushes of `simulate` failed, nearly all in 10 s around the split, though it could reach the two ingest nodes that had a majority. As the last cut healed, 58,563 calls failed, 770 of them matching calls | **Not traced.** The errors name the cut-off ingest node, and one query node that did not answer. The two earlier runs had neither | **Open.** No rule judges it: `live` looks only at pushes sent straight to a node, and all query nodes count as struck |

The failed pushes of the split were traced afterwards. For 11 s the minority had a leader of its own, whose view named one
ingest node, and the client followed it. Clients now fall back on every ingest node that they have heard of (aee7669). A unit
test covers that, but **the audit was not repeated after it**, as no machines were to be had. The calls that failed as the cut
healed all timed out at one query node, and are still not traced.

The audit itself was wrong once. At 1ea1de5 it expected a closure to leave one segment too few, in 21 looks. A partition had kept the
previous closure in effect under the snapshot that it took for the open map. It now takes the open look with the largest network, which
is as strict, and that record then keeps the rule.

### Tests that changed since 0.4.0

| Test | Verdict |
|---|---|
| The floor test in `one_snapshot_test.py` | Stricter: it asks all four query nodes at once while three are slow to stage, and allows no refusal |
| `OneIngestNodeThatRefusesCostsNoBatch` | As strict: it pushes as the library now does, and all 10,000 must still pass |
| `AStartKeepsOnlyTheProbesThatMayBeNeeded` | Looser, as is the store: three snapshots' probes are no longer kept for replay. A batch that is in no snapshot must still survive, which is the promise. Neither version tries a batch that only some regions cover |
| `RefusesNothingAfterAStallWhenThereIsRoom` | Stricter about refusals, with stalls of up to 290 ms. Looser about delay, as its calls may wait 3 s and not 300 ms |
| `many_callers_test.cc`, `barriers_test.cc`, `steady_speeds_test.cc`, `label_keeper_test.cc`, `timed_rules_test.cc`, `property_test.cc`, `upgrade_test.py` | As strict, or stricter |
| `links.py`, and the wait for restarted nodes in `one_snapshot_test.py` | As strict: a cut is in force when `cut` returns, and only a connection's failure is tried again |
| `ARankThatOthersHavePassedIsNoJamForTheNextOwner`, `ParkedCarsAndKerbStopsAreNoJam` | **Looser**, and the old ones fail. They skip the seconds in which the [delay model](delay-model.md) gives 1 to 2 km/h on a road of 54, for 10 to 15 s. The manual now says so |
| `ShowSoonAfterTheThirdDriverAndSpareTheOtherDirection` | **Looser**, and the old one fails: a jam of 7.2 km/h is given 5. The road ahead must be under 27 km/h, and not 12 |
| The judge leaves U-turns out of recorded sites | Sound, as the recording has no true time for one. But it lowers Porto's false jams from 0.69% to 0.20%, so compare models by one judge |

## Checking the promises for 0.9.0

A tester (a model) who wrote none of the product compared the manual with [the list](../tests/promises/promises.md), added 13 promises to that, and ran
[the one harness](one-harness.md) on new seeds. Up to five runs at once had nine cores of a shared machine. Every run closes roads, and spoils the towns' feeds after two or three minutes.
*Nodes* are ingest and query nodes, with * for teams of several. *Pace* is `--timing` and `--load`.

| Seed | Commit | Nodes | Pace | Faults | Broken |
|---|---|---|---|---|---|
| 1, 5 | a1a11f90 | 3, 3 | Loose, 0.2 | CI's `pools`, which lets S6 pass, and `feeds` | Both passed |
| 2 | a1a11f90 | 3, 5* | None, 1 | CI's `power` | E6 3, a [false alarm](#false-alarms) |
| 4 | a1a11f90 | 3, 3 | Loose, 0.2 | CI's `disks` | O4 13, a false alarm |
| 2 | A draft of 135be107 | 3, 6* | None, 1 | CI's `power`, by a developer | E6 1: [coincident roads](#coincident-roads) |
| 9101 | 80608efd | 3, 3 | Loose, 0.2 | Twelve minutes of spoiled feeds, through three lost zones, a lost pool, a restored volume, a power cut and three switches | S6 3 |
| 9102 | a1a11f90 | 3, 5* | Strict, 1 | Random, for 700 s | S6 3, and [time limits](#the-time-limits-in-9102): M1 5,259, L5 2,128, B14 1,465, L3 719, B11 57, R5 54, O2 29, N8 24, C1 23, B13 13, C2 13, O3 4, L4 3, L1 2 |
| 9103 | a1a11f90 | 5, 5* | Strict, 0.5 | Random, for 420 s | None |
| 9104 | a1a11f90 | 3, 3 | Loose, 0.2 | Cuts, and 75 s with no majority, under `--without-lease answer` | O4 340, O10 292, O1 123, O7 110, E2 88, O11 6, all false alarms. None by the mended rules, on the same record |
| 9107 | a1a11f90 | 5, 6* | Loose, 0.2 | Three lost pools, two lost zones, two restored volumes, two switches, a wiped last holder | S6 2 |
| 9114 | e085fb19 | 3, 5* | Strict, 0.3 | Four switches, a cut-off query node, an overload, 70 s with no majority | None |
| 9110 | 7c419d4b | 3, 3 | Loose, 0.2 | Fifteen minutes of spoiled feeds, through restarts, an old disk, new members, a power cut and two switches | Once [starved](#two-starved-runs): M1 26,055, L5 2,058, B14 1,490, C1 694, L6 683, C2 96, L12 5, B11 4, B12 2 |
| 9201 | 135be107 | 5, 5 | Strict, 0.3 | Random, for 290 s | None |
| 9202 | 135be107 | 3, 6* | Strict, 0.3 | Four lost zones, a lost pool, a restored volume, two switches, an overload | S6 5 |
| 9204 | 135be107 | 3, 3 | Loose, 0.2 | Cuts, a power cut, bad disks, a switch and a drain, under `--without-lease answer` | Starved: L5 2,661, B14 2,579, R3 2,280, L3 2,162, M1 246, L6 107, C1 102, L8 1 |
| 9304 | 6e7710ec | 3, 3 | Loose, 0.2 | Two lost zones, a lost pool, a restored volume, a power cut, two switches, an overload | S6 4 |

Only 9304 had the last change to the product, b0f86bdf, which is one line on overload. Zones came with 135be107.

No run on a new seed lost a batch or an override. None of 2.3 million answers went back where it may not, and none of 173,000 times differed from Dijkstra. All 2,113 answers
that A9 judged after ten minutes of a spoiled feed were marked, or rid of their old jam. After a whole pool was lost, new nodes served fresh snapshots in 36 to 67 s.

Z1 never broke, but 9202 excused over 250 matching calls that passed 300 ms just as a zone came back, with the machine stalled or no core idle. So Z1 is not shown for that moment.
`check-all` was not run as a whole. Nor were an upgrade, Kafka, wrong clocks, TLS, `members salvage` or separate machines.

S6 is the [known](lost-data.md#receipts) receipt that says `data_loss` after a restored volume. Those batches showed in answers.

### The time limits in 9102

Most misses came in or just after a roll-back that took 117 s, and began 37 s after a burst ended. Calls through the library failed for seconds around its end. A few hundred other misses were in
other rounds. The cause was not proved. [Bursts slow a switch](bugs/audit-burst-leaves-traffic-behind.md), and the run alone kept its four cores 90% busy, while compilers shared them.
The harness counts such work of low priority as idle. But that kernel shared cores by session (`sched_autogroup_enabled`), so the compilers did not give way. The rule stays, as it errs
on the strict side. From 9114 on, strict runs had a higher priority for their session, and less load. So the full load has not passed strict timing.

### Two starved runs

The tester started 9204 on cores that 9110 was using, and they then had almost no idle time. 9110 had broken nothing until then. Both refused trips as overloaded, and recovered late
from a power cut. In 9110 a roll-back took 279 s, and two looks first showed a jam after the two minutes, while many looks were refused. Starvation is the likely cause of all that.
Neither seed was run again, so it is not proved. Both kept every rule on exactness, order, honest ages and stored data.

### Coincident roads

Roads that tie exactly should all count. Two that lie on one line, but are drawn in opposite directions, were each measured from their own start in floats, so rounding decided.
Of 95 pickups beside one such pair, 63 got both roads, 19 one and 13 the other. That is how 0.8.0 measures. It is [mended](snapping.md#coincident-roads), and E6 is strict again.

### False alarms

| Promise | Cause | Change |
|---|---|---|
| E6 | The oracle lacked the manual's new penalty of 25 m for a main road that leaves the map | It has it. The three points fail without it, and pass with it |
| O4 | The override that should keep one speed first met an absent node, and its second try drew a closure that the sampler did not know | It only ever sets a speed |
| Those of 9104 | This was the first run whose nodes answer without a lease. The rules wanted the newest overrides in answers marked `noLease` | Under that option alone, such answers are judged by their snapshot's closures, and not for speed overrides |

N10 and L16 are new rules. S3 now judges a batch that any node has refused, and not only an ingest node.

### With batches, checkpoints and the plain log

The list gained G1 to G5 (`Batch`, hints, trails and `Match`), S15 (checkpoints), S16 (backups) and R7 (sick nodes). S15 is judged only through B4, B16 and A8, and R7 not at all.
The tester (a model) again wrote none of the product. Other work shared the cores up to ad6c7107.

| Seed | Commit | Nodes | Pace | Faults | Broken |
|---|---|---|---|---|---|
| 9402 | 981df03e | 3, 6* | Loose, 0.2 | Cuts, two switches, a power cut | N5 6,722, B7 4 and V2 3, all slips in a draft of the recorder. L5 1, as every node was slow for 2 s |
| 9404 | 981df03e | 3, 3 | Loose, 0.2 | A cut, four bad disks, two switches and a power cut, under `--without-lease answer` | None |
| 9408 | 981df03e | 3, 3 | Loose, 0.2 | A backup and a killed leader | None |
| 9412 | 06c1ace8 | 3, 3 | Loose, 0.2 | Six bad disks, two backups, new members, two switches, two power cuts | [B16 35, M4 8](#jams-lost-after-a-catch-up), [A8 851](#a-young-feed-and-two-power-cuts), G3 1 |
| 9416 | 06c1ace8 | 3, 3 | Loose, 0.2 | Two power cuts in the first 110 s | A8 304 |
| 9422 | 06c1ace8 | 3, 6* | Strict, 1 | Random, for 1,450 s | [N8 3, O1 1, O2 1](#late-in-a-switch), [L3 1](#a-zone-that-thaws), G3 1 |
| 9424, 9428 | 5e94b45f, with more logging | 3, 3 | None, 0.1 | Power cuts, and in 9428 a wiped disk | None |
| 9432 | 26ffa8a2 | 3, 3 | None, 0.1 | Those that had lost jams | None |
| 9436 | 26ffa8a2 | 3, 3 | None, 0.1 | 69 s and 127 s with no majority | Only `check`, as under a quarter of the looks were answered |
| 9442 | aa28faec | 3, 6* | Strict, 1 | Four lost zones | [Z1 88, L3 192](#a-zone-that-thaws) |
| 9601 | d1256749 | 5, 5 | Strict, 1 | Two lost zones, a killed query node, a split, a power cut | L3 11 |
| 9602 | d1256749 | 3, 6* | Strict, 1 | Four frozen zones | None |
| 9603 | d1256749 | 5, 6* | Loose, 0.2 | A foreign, a restored and full disks, a lost pool | None |
| 9604 | d1256749 | 3, 3 | Strict, 1 | A switch, a burst, a roll-back | [N8 12, O2 2, O3 3](#late-in-a-switch) |
| 9608 | d1256749 | 3, 3 | Loose, 0.2 | Three bad disks, two backups, new members, two switches, a power cut | None |
| 9612 | d1256749 | 3, 3 | Loose, 0.2 | A cut zone, kills, a wiped disk and no majority, under `--without-lease answer` | None |

Eight more runs were stopped in their first minute, to free the machine, and were not judged.
G3 was a false alarm: the snapshots in two errors' details differed by 1 ms of age. The rule now compares their ids, as it does for answers.

The six runs on d1256749 each had about three minutes of faults, and four to ten cores of their own. None lost a batch, a jam or an override. None of 889,000 answers went back where it may not,
and none of 59,900 times differed from Dijkstra. They were too short for A9. In 9601, calls with a floor were refused or timed out 6 to 8 s into a split. In the three that were read, the node was on the side with most query nodes but no ingest majority, and the floor was of the other side. It could give no right answer, so the rule may be too strict. It is unchanged.
No run tried an upgrade, wrong clocks, sick nodes, separate machines or a fleet too large for whole checkpoints.

#### Jams lost after a catch-up

A new owner matches the batches since the checkpoint again. An ingest node that had caught up was not sent those, as a snapshot covered them. An owner that read from it
lost the jams that they had shown. CI's `power` and `feeds` broke B16 too. It is mended in 2a5cf346.

One case is left, found by reading and not seen in a run. If every node has trimmed some of a read, the owner takes the first reply, and not the fullest.

#### A young feed and two power cuts

Towns that had lost 95% of their feed 129 s before were answered unmarked, with an age of 6 s. Probes that wait out a restart of all ingest nodes are undated, and so are not counted as drivers under way.
Only an unbroken minute makes drivers usual, and two restarts had left none. That cause was found by reading, and 9416 was made to test it. It widens [a known issue](bugs/traffic-young-feed-hides-its-loss.md).

#### Late in a switch

9422 had 47 faults in 26 minutes, at the full load on six cores. Its four switches and roll-backs all met faults, and took 45 to 115 s. In two of them, 20 to 30 s after the faults' end, three batches
waited 12.6 to 14.7 s, and two overrides 10.2 and 10.3 s. Both overrides then showed, so O1 was no loss. Only one of the two had followed a burst. The cause was not traced.
In 9604 a quiet switch took about 14 s, and a roll-back that began 30 s [after a burst](bugs/audit-burst-leaves-traffic-behind.md) about 67 s.

#### A zone that thaws

In 9442, a zone woke after 14 s. For the next 0.7 s all four other query nodes took up to 0.5 s over a call, and 88 matching calls missed their 300 ms. The machine had not stalled.
Zones that came back from a kill or a cut cost the library's matching calls at most 52 ms. In 9422 one call was refused as overloaded, 0.4 s after a query node woke.
The cause was not traced; a guess is that woken nodes pass on the calls that had queued up. 9442 had five shared cores. With ten of its own, 9602 missed nothing in four such thaws.

### With metrics, profiles and maps in parts

The list gained D1 to D5 (metrics and alternatives), P1 and P2 (profiles), and H1 to H3 (imports and vendors). `--metrics` judges them on a map of four profiles, and `--parts` runs any rules
on nodes that hold the map in parts. CI's run `disks` has `--parts`. None has `--metrics`: on four crowded cores `pools` passed with it, but in 256 s where CI's longest takes 239, and `power` did not finish its switch in time. The tester (a model) wrote none of the product.
Builds crowded the cores up to 8514d7f2. The six runs on 70aad672 went side by side, on three to eight cores each.

| Seed | Commit | Nodes | Pace | With | Faults | Broken |
|---|---|---|---|---|---|---|
| 9702 | 6cc7a777 | 3, 6* | Loose, 0.2 | Parts | Kills, a switch, a lost pool, a cut zone, a power cut | None |
| 9704 | 6cc7a777 | 3, 3 | Loose, 0.1 | Metrics | Kills, a switch, a cut-off query node, a power cut | S12 4,375, a false alarm: the recorder expected a map with bicycles to ignore them |
| 9706 | 6cc7a777 | 3, 6* | Loose, 0.1 | Both | 50 s with no ingest node, two switches, a wiped disk, a lost zone, a power cut | B8 68, E1 4 |
| 37220 | 6cc7a777 | 3, 3 | Strict, 1 | | Random, for 400 s, on four crowded cores | L6 3,130, N8 9, O3 5 |
| 37220 | 7fdcaa9c | 3, 3 | Strict, 1 | | Its first 100 s, likewise | L6 4,280, M1 304, N8 7, O3 2 |
| 9708 | 8514d7f2 | 3, 3 | Loose, 0.1 | Both | Four bad disks, a backup, new members, a power cut | E1 106 |
| 9712 | c64160d9 | 3, 3 | Loose, 0.1 | Metrics | Two wiped last holders, 45 s with no ingest node | H1 52, E6 1 |
| 9801 | 70aad672 | 5, 3 | Loose, 0.2 | | A drain, restarts, three bad disks, two splits, a silent feed | None |
| 9802 | 70aad672 | 3, 6* | Strict, 0.5 | Both | Lost query nodes, a switch, a cut zone, 45 s with no ingest node, a power cut | L7 44, L3 31, C1 8, L5 6 |
| 9803 | 70aad672 | 5, 6* | Strict, 0.5 | Parts | Two lost zones, three cuts, two switches with kills, a power cut | Z1 2 |
| 9804 | 70aad672 | 3, 3 | Loose, 0.1 | Metrics | Three bad disks, a backup, new members, two switches, a power cut | L6 1 |
| 9808 | 70aad672 | 3, 3 | Loose, 0.2 | Parts | A cut zone, kills, a wiped disk, no majority and a lost pool, under `--without-lease answer` | None |
| 37220 | 70aad672 | 3, 3 | Strict, 1 | | Random, for 240 s, on eight cores | None |

No run showed a wrong time or a crash, or lost a batch, an override or an imported week. On 70aad672 that covers 1.02 M answers, and 80,700 times that were compared with Dijkstra, 8,800 of them under D1.
No run tried an upgrade, wrong clocks, separate machines, isochrones, `arriveUnixMs`, or a week that is learned live or restored from a backup. None was long enough for A9. Only cars' points are checked for their places.

#### What the new calls found

| Promise | Finding | State |
|---|---|---|
| B8 | A departure that was answered from the week alone came unmarked from a snapshot of any age | Mended in 568f10b1. A1 now holds for such answers too |
| E1 | After ingest nodes restarted, calls with new fields got 400, "finish the upgrade" | Mended in bf63c4f3 |
| L3, L5, L7, C1 | All 89 misses in 9802 had `avoid` or a departure. They waited over 3 s for their metric, at times in calm, or needed a blob while no ingest node could give it. Loose runs noted the same | [Traced](many-metrics.md#metrics-under-faults). The blobs are mended, and the waits are shorter |
| H1 | An import returns once a snapshot with it is published, not once that is in service. All ingest nodes died in between, and answers lacked it until they were back, over 43 s later | Mended. It now waits, or fails |
| E6 | A point 123 m from a straight road was placed 0.6 m further along it than the nearest place, which is 2 mm further away. The rule allows 0.15 m there | Mended. The index cuts a long line into pieces. Rounding turns them a little, so with a heading the wrong one could win |
| Z1 | Two matching calls through HAProxy missed 300 ms, one as a zone froze and one near its thaw | The first is [mended](balancers.md#a-frozen-zone-behind-haproxy). The second is [open](overload.md#a-node-that-wakes) |
| L6 | In 9804 one answer was still degraded 20.3 s after a power cut in a roll-back | Open, and not traced |

37220 has [a burst in a switch](bugs/audit-burst-leaves-traffic-behind.md). On crowded cores that left a region behind for no longer than with 7fdcaa9c, and answers said so.

### The last check

No recorded client had sent a batch that the C++ library splits, and no fault had slowed a zone. `--batches` and `slow_zone` now do. No rule changed.
The tester (a model) had written none of the product, and then mended the two commands below.

| Seed | Commit | Nodes | Pace | With | Faults | Broken |
|---|---|---|---|---|---|---|
| 9906 | 161b877c | 3, 6* | Loose, 0.2 | Parts | Five lost zones, a pool, three bad disks, a burst, two switches, a power cut. Stopped after 19 minutes | M3 twice, by the commands' output. L6 9,457, B14 372. C1 8,740, L5 4,716, L12 2,434, L1 1,512, L3 1,047, S7 91, L7 57, B4 11 |
| 9908 | 161b877c | 3, 3 | Loose, 0.1 | Metrics, parts | No ingest node, two bad disks, a switch, a zone, new members, a backup, a power cut | E6 10, O4 2, P2 3. L3 630, L5 202, B14 160, C2 19, L4 8, L1 3, C1 1 |
| 9910 | d2c773cf, with those fixes | 3, 6* | Loose, 0.2 | Batches | A kill, freezes, two cuts, an overload, a pool, two switches, a power cut | M1 2,423, L6 2,158, L5 1,142, B14 1,059, L4 143, L3 139, C1 15 |
| 9914 | 04c84e50 | 3, 6* | Strict, 0.2 | Parts, batches | The switch, burst, damaged disk and roll-back of 9906 | M3 3, B13 38,463, L6 35,082, L5 3,413, B14 1,364, O2 318, O3 196, B11 191, N8 165, L3 148, L4 105, C2 78, R5 44, C1 40 |
| 9802 | 04c84e50 | | | | As above | L3 2 |
| 9803 | 04c84e50 | | | | As above | None |
| 9804 | 04c84e50 | | | | As above | O4 40, E2 35 |
| 9919 | 04c84e50 | 5, 6* | Strict, 0.5 | Batches | Six zones: slow, cut, frozen and killed | None |
| 9922 | dea18735 | 3, 6* | Strict, 0.5 | Parts, batches | Six zones, two pools, three bad disks, no majority, two switches, a power cut | Z1 1 |
| 9927 | dea18735 | 5, 6* | Strict, 0.3 | Metrics, parts | A frozen zone, a switch, an old disk, no ingest node, a split, a power cut | R5 10, L3 5 |
| 9929 | dea18735 | 5, 3 | Strict, 1 | | A cut zone, two bad disks, a backup, new members, a burst, a power cut | L5 1 |

The first three had four cores each, which builds and other tests crowded, and the disk was nearly full for a moment. Their refused and late calls were not traced.
9906 never wrote the end of its record, so calls to its two spare nodes count as failed, and the 11 batches of B4 were pushed in its last 35 s. Its first switch was freed by hand, with the mended command.
The others had eight cores each. That is three more than 9803 and 9804 had before, so their repeats do not prove the fixes. Other tests shared those of 9914.

dea18735 is the final program. Since then HAProxy's settings have lost one option, which acts only in a reload. Its three runs had 1.26 M answers, and 63,800 times that were compared with Dijkstra.
None was wrong, none went back, no node crashed, and no batch or override was lost. A9 held for 59 answers in 9922, and for 2,285 in 9906.

No run tried an upgrade, wrong clocks, slow links, separate machines, rolling restarts, drains, `--without-lease answer`, isochrones or roads with hours. So the new rule for shut roads has only its own tests.

#### Two builds, call by call

Clusters of c144d78d and of 161b877c or 9629f1ff got the same 49,000 calls on Malta, Porto and Monaco. 29,500 were JSON with odd numbers, repeated or unknown fields, stray bytes or cuts, and 9,800 were protobuf,
in part shuffled or damaged. The others placed 180,000 drivers. On Porto and Monaco three replies differed, each by a point that 79d04c90 moves along its road. Malta had about a dozen that looked the same.

#### What the last check found

| Promise | Finding | State |
|---|---|---|
| S13 | A region that stayed far behind had its probes rejected. `probes push` skipped them as bad rows, and counted their batch as stored, which commits its offsets in Kafka | Mended in the command, and then in b4dc2d29 for all senders |
| M3 | In 9906 the node that took an upload lost its disk before an ingest node had a copy. Nodes with parts counted as holders, so `map stage` never uploaded again, also when it was repeated | Mended in cd185c57 |
| B5 | With memory for one region of 11, they took turns, and batches waited 203 and 211 s. That was a cluster of its own, and `status` named the cause | A known issue |
| M3, B13, L6, N8, O2, O3 | A roll-back that began two minutes after a burst, and met a power cut, had not ended after nine minutes in 9906, or six in 9914, where answers were about 80 s old and said so. Owners remember the burst's drivers for ten minutes, and in a switch every seal saves them all. In one profile, saving, ageing, listing and restoring drivers took over half of an owner's CPU | [A known issue](bugs/audit-burst-leaves-traffic-behind.md) |
| O4, E2 | In 9804 a closure was removed 4 s before a power cut. Afterwards the list lacked it about 2 s before answers did. By reading, a node that finds no snapshot in service lists the newest, and the one before that then served | A known issue |
| L3 | Departures waited over 3 s for their metric, in a switch just after a leader's fault. In 9927 one plain route missed its 300 ms then too | [A known issue](many-metrics.md#metrics-under-faults), but for that route |
| R5 | At that moment each query node's slowest call took 110 to 240 ms. Direct matching calls were in time, and ten through HAProxy were not. Its tries and checks allow 80 ms, and at one time its log shows one node of six left | A known issue |
| Z1 | One of 68,000 matching calls missed 300 ms, through HAProxy, as a zone went mute to the others while HAProxy still reached it | Not traced. It is like [a known issue](bugs/wire-haproxy-grpc-fails-on-cut-node.md) |
| L5 | One `ListOverrides` took over its client's 1.5 s, as four of five members were removed and the leader changed | Open, and not traced |
| P2 | Under one snapshot, a departure had a new closure and calls for now did not. Their region was 20 to 37 s old | A known issue |
| E6, O4 | In 9908 two snapshots had the closures in only some regions. The oracle should skip those, but took them for open, probably as no road was yet closed for every profile. All ten points lay within 17 m of a closed road | A false alarm. The oracle is unchanged |

## Checking the promises for 0.8.0

The check ran as for 0.7.0, by testers (models) who wrote none of the code, and with no change to its rules. The first runs had four cores each of a crowded machine.

| Seed | Commit | Broken, by the rules of 0.5.0 | Broken, by today's |
|---|---|---|---|
| 4101, 4102 | 2b0925f | None, but times were not judged, as `audit_dijkstra` had not been built | The same |
| 4101 again | 2b0925f | None | None |
| 4102 again | 2b0925f | M4 4, B4 2 | M4 4 |
| 4103 | 2b0925f | L6 29,407, N8 5 | The same |
| 4104, and 4106 with chosen faults | 2b0925f | B4 1, B10 1 | None |
| 4107, with chosen faults | 8af0ea1 | B4 2, B10 2 | None |
| 4201 | 07f75cf | B13 1,934, L6 1,625 | The same |
| 4202, and 4205 with old disks, power cuts and changes of members | 07f75cf | None | None |
| 4203 | 07f75cf | B4 1, B10 2 | None |
| 4204 | 07f75cf | B4 1, B10 1 | None |
| 3206, with bursts, a switch and an overload | 07f75cf | B13 1,206, L6 7,059 | The same |

Each run on 07f75cf had four cores of its own. No run showed a lost batch or an answer with no floor that went back, and none of about 193,000 times differed from Dijkstra.

B13 and L6 in 4201 were [a burst in a switch](bugs/traffic-burst-in-switch-ages-feed.md). In 4103 and 3206 they were [a burst in the feed's first minute](bugs/traffic-first-minute-burst-becomes-usual.md). N8 was 12.6 s in a roll-back on cores with no idle time, and was not traced.
B4 and B10 are the old limit for a marked batch.

M4 was two marked jams that fell from 324 s to 259 s, where free flow is 52 s, in a roll-back after an outage of 135 s. Neither fault is needed. With none, 36 of 420 such
jams eased as their cars stayed silent for up to two minutes while other probes came, and one of them from 324 s to 259 s. The check otherwise stops looking sooner. So
that is the estimate of a silent jam, and no lost batch. Seed 3104 had the same figures.

Those who changed the code ran it too. Seed 3206 broke B13, L6 and L5 on 2b0925f, B13 and L6 with 1ee7bf3, and with a58cc91 only O2, by 0.1 s
[in a switch](bugs/override-late-while-owner-is-starved.md). Seed 3103 with splits alone broke L3 61 times with 5445bbf. Seeds 2105 and 5301 broke nothing.

A tester (a model) read about 180 changes to tests since 0.5.0. Four had been loosened with no reason, and have their old form again. One of those showed
[a bug](bugs/traffic-silent-jam-fades-late.md). The limit of 1/15 on Porto still has no recorded reason.

### After more fixes

These runs shared a crowded machine. The only change to the check is b0aea33, which a tester (a model) found as strict.

| Seed | Commit | Broken, by the rules of 0.5.0 | Broken, by today's |
|---|---|---|---|
| 6101 | 45e486a | R2 1, B4 4, B10 4 | R2 1 |
| 6102 | 45e486a | L3 48 | L3 4 |
| 6103, 6104 | 45e486a | None | None |
| 6105, with the recorder of 0.5.0 | 45e486a | None | S5 10 |
| 6106, with members, drains, power cuts, bad disks and switches | 45e486a | B4 1, B10 1 | None |
| 3103, with five splits | 45e486a | L3 604 | L3 383 |
| 3206, with bursts, a switch and an overload | 45e486a | B13 3,119, L6 9,939, C1 1 | The same |
| 4201 | 45e486a | B4 4, B10 2, R5 19 | None |
| 4201, its first 75 s, four times | 45e486a | None twice. On three cores, B13 twice and L6 once | The same |
| 4201, with three bursts in switches and a traffic node killed, twice | 45e486a | As today's, and B4 and B10 | B13, L6, N8 and O2 in both, O3 in one |
| 4201, the last of those rounds alone | 45e486a | None | None |
| 4201, the first two | 2b0925f | B13 447, N8 3 | The same |
| 6107 | ee8ff75 | L3 41, B4 1, B10 1 | L3 24 |
| 6201 | 0289bc2 | B4 3, B10 3 | None |
| 6202, with cut-off leaders, restarts, switches and bursts | 0289bc2 | As today's, and B4 6, B10 4 | B13 169, L6 3,580, N8 1, O1 4 |
| 6202, its switches alone | 45e486a | B13 72, L6 3,639, N8 12 | The same |
| 6301 | dc4b6b9 | L3 69 | None |
| 6302 | dc4b6b9 | L7 316, B4 1, B10 1 | None |
| 6303 | dc4b6b9 | L6 13,922 | The same |
| 6304 | dc4b6b9 | B4 3, B10 3 | None |

No run showed a lost batch, a wrong time, or an answer with no floor that went back. R2 was the check restarting a node that it had removed. L3 is
[the split](bugs/service-split-moves-on-without-whole-map.md), which in 6107 was not traced. O1 was a closure that took 10.6 s. B13, L6, N8, O2 and O3 came with
[bursts on full cores](bugs/audit-burst-leaves-traffic-behind.md), and in 3206 with a burst in the first minute. S5, R5 and C1 were not traced.

The product has not changed since dc4b6b9. L6 in 6303 was probably [a burst in a rise](bugs/traffic-burst-in-rise-ages-feed.md). L7 in 6302, and by its faults L3 in 6301, were calls refused
when a query voter was lost together with the ingest majority. In 6303 and 6304, one round each gave a new member an empty disk in place of an old one, as it had no copy.

A developer's run of 3206 on three crowded cores, after the fixes for ages, still broke B13, L6, N8 and O2, mostly by a region's backlog.

## Checking the promises for 0.7.0

The method and the rules are [those for 0.6.0](#checking-the-promises-for-060), with 300 s of faults unless they were chosen. No rule changed.

| Seed | Commit | Broken, by the rules of 0.5.0 | Broken, by today's |
|---|---|---|---|
| 2101 | 98501a2 | B10 1 | None |
| 2102 | 98501a2 | B11 2, R5 23, B4 6, B10 4 | B11 2, R5 23 |
| 2103, 2104 | 98501a2 | None | None |
| 2102, with the traffic nodes killed for 70 s | 98501a2 | None | None |
| 2105, with a traffic node frozen for 100 s | 98501a2 | B16 62 | B16 62 |
| 2201 | 8703cd7 | B13 1,987, L6 6,695, N8 2, O2 5 | The same |
| 2202 | 8703cd7 | L5 10, B4 1, B10 1 | L5 10 |
| 2203 | 8703cd7 | B4 4, B10 4 | None |
| 2204 | 8703cd7 | B13 1,762, B4 2, B10 2 | B13 1,762 |
| 2105, with the same faults as before | 8703cd7 | R1 89, C2 1, B4 4, B10 2 | R1 89, C2 1 |

B16 was [a woken owner that wiped its jams](bugs/traffic-woken-owner-wipes-jams.md). B4 and B10 are the old limit for a marked batch, in the three
that were looked at. B11 and R5 were 25 matching calls that timed out within about a second, and were not traced. Other clusters shared the cores
during the first four runs, so those say little about the timed promises: 26,215 misses were put down to a lack of idle cores.

The five runs on 8703cd7 went side by side, each on four cores of a busy machine, and 27,548 more misses were put down to that. B13 and L6 were
[a burst that left a region behind](bugs/audit-burst-leaves-traffic-behind.md), and R1 and C2 [a restart after a drain](bugs/audit-restart-after-undrain-fails-calls.md).
N8 and O2 were late by 1.8 and 0.2 s around a roll-back. L5 was calls through HAProxy that timed out just after the machine had stalled. None of these was
traced to a cause. No run showed a time that differed from Dijkstra, a lost batch, or an answer with no floor that went back.

A second series followed, with no change to the rules.

| Seed | Commit | Broken, by the rules of 0.5.0 | Broken, by today's |
|---|---|---|---|
| 3101 | 2c4f31a | L3 866 | The same |
| 3102 | 2c4f31a | B11 40, B14 24, L3 15, L4 7, L5 96, L7 16, R5 44, C2 5 | The same |
| 3103 | 2c4f31a | B11 3, B14 1, B16 3, L3 354, L5 44, L6 704, R5 14 | The same, but no B16, and L3 307 |
| 3104 | 2c4f31a | B10 1, B12 925, B16 12, L3 471 | B12 925, B16 1 |
| 3103, with splits alone | 2c4f31a | L3 14,340 | L3 14,124 |
| 3105, with the faults behind known bugs | 2c4f31a | B4 5, B10 5 | None |
| 3101 again | 2c4f31a | None | None |
| 3102 again | 2c4f31a | L5 4 | The same |
| 3103 again | 2c4f31a | B4 1, B10 1, B11 44, B16 3, L3 191, L4 83, L5 2, R1 9, R5 39, C2 1 | The same, but no B4, B10 or B16, and L3 147 |
| 3201 | 25952be | L3 16 | None |
| 3202 | 25952be | L7 101, B4 2, B10 2 | None |
| 3203, 3204 | 25952be | None | None |
| 3205 and 3207, with drains, old disks and changes of members | 25952be | None | None |
| 3206, with bursts, a switch and an overload | 25952be | B13 3,342, L6 6,571 | The same |
| 3208, with a frozen traffic node and a burst | 25952be | B4 1, B10 1 | None |

The machine was crowded during the runs on 2c4f31a, and other clusters shared the cores of the first four. Three were repeated only to tell
that load from the product. Their time-outs of a second or two were not traced. The B16 of 3104 was a jam that went from 324 s to 259 s, [as in 4102](#checking-the-promises-for-080).
B12 came from a cut of 137 s between all query nodes and all ingest nodes, with answers marked as degraded. The L3 of the splits is
[a side that moves on without the whole map](bugs/service-split-moves-on-without-whole-map.md).

Each run on 25952be had five cores of its own. L3 and L7 there are [the cost of letting one voter pass a switch](bugs/service-minority-loss-freezes-answers.md),
B4 and B10 the old limit for a marked batch, and B13 and L6 [the burst](bugs/audit-burst-leaves-traffic-behind.md). No run showed a time that
differed from Dijkstra, a lost batch, or an answer with no floor that went back.

A tester (a model) read the changed tests. The reference for closures had become looser for one case, and the import tests used their own copy of
the rule for needless gates. Both were mended for 0.8.0.

## Checking the promises for 0.6.0

[The check](../tests/README.md) was run by testers (models) who wrote none of the code, with each node in a network of its own on one
machine. Each seed ran once, for 360 s of faults, or 300 s from seed 1301 on, unless its faults were chosen. No run showed a time that differed from Dijkstra, a lost batch, or
an answer with no floor that went back.

| Seed | Commit | Broken, by the rules of 0.5.0 | Broken, by today's |
|---|---|---|---|
| 1101 | d59228b | B13, B16, N8, L6 | Not judged |
| 1102, 1103 | d59228b | None | Not judged |
| 1104 | d59228b | B16, L7, O8 | Not judged |
| 1201 | 70ac252 | B4 5, B10 3, L6 977 | L6 977 |
| 1202 | 70ac252 | B4 4, B10 4 | None |
| 1203 | 70ac252 | B4 16, B10 4 | None |
| 1204 | 70ac252 | B4 2, B10 2, S5 5 | S5 5 |
| 1205, with faults chosen to lose a majority and a voter | 70ac252 | L7 478, R5 4,742, L3 6, B4 1, B10 1, S5 1 | L3 6, S5 1 |
| 1206, with wrong clocks | 70ac252 | B4 4, B10 2 | None |
| 1207 | 6f203f6 | B4 1, B10 1, S5 1 | S5 1 |
| 1301 | 81f99ca | None | None |
| 1302 | 81f99ca | L3 1 | L3 1 |
| 1303 | 81f99ca | B12 541, B4 2, B10 2, B16 11 | B12 541 |
| 1304 | 81f99ca | L3 2, L7 872, R5 359, B4 1, B10 1 | L3 2 |

L6 was a burst in a feed's second minute, which is fixed. R5 led to [a fix for HAProxy](bugs/wire-haproxy-refuses-calls-with-floor.md). L3 in
1205 and 1304 is [a node that wakes](bugs/audit-woken-node-refuses-trips.md), and in 1302 [a large call beside a cut](bugs/audit-large-call-slow-round-cut.md).
In 1303 every query node was down for 135 s, and for 2 s after their return they answered from the old snapshot, marked degraded. S5 up to 1207 was
judged before its rule changed. Since 81f99ca, only two settings of the balancers have changed in the product.

### Rules that changed

Each change was proposed by one tester and checked by another.

| Rule | Change | Why |
|---|---|---|
| B4, B10, B16 | A marked batch shows from 5.5 times free flow, not 6 | The road beyond a queue's cars now counts for at most 170 s. In seven records a kept batch gave at least 288 s, and a street without one at most 74 s. The limit is 285 s |
| L3, L7, R5 | With no ingest majority, a call with no floor is judged only where the node reaches every query node | That is the recorded cost of [letting any one voter pass a switch](bugs/service-minority-loss-freezes-answers.md) |
| S5 | Lone cars drive streets that are in line with no planted jam | One beside a jam joins it by design, whether it is sent once or five times |

### The fault tests' gaps

`tests/faults` now excuses no failed call in calm, judges `seamless` without `--timed` too, and counts no outage against a batch. The audit does
the last as well. A planted jam must show in 120 s, and calls across a cut between query nodes are judged from its first moment. A tester checked
each change. `live` still needs only one success in 15 s, where the new check judges every call. CI sees that the planted bugs still fit the source,
but runs neither script of them.
