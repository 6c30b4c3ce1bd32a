# The third stage of 0.11.0

This file has the stage's targets, what the tests of the whole found, and what comes next. [Where the time goes](where-the-time-goes.md) has the runs at full size.
Apart from those and the next two tables, the figures are from 32 cores at a load of 50 to 150, and many are single runs.

## The CPU of a call

773cd518 and ea3ea773 took three turns on a machine that ran nothing else, with a new map of 20 M segments. `bench/calls` ran five times at once, on six cores each.
The host still kept the cores waiting for 45 to 195 s in each run of about 130 s, and the spread shows that. None of 3,464 sampled calls differed from Dijkstra's.

| µs of the answering thread | 773cd518 | ea3ea773 | Ratio of the medians | Target |
|---|---|---|---|---|
| Plain | 97, 121, 98 | 111, 101, 83 | 1.03 | 0.75 |
| Distances | 191, 238, 195 | 170, 151, 121 | 0.77 | 0.5 |
| Hints | 146, 158, 140 | 104, 107, 86 | 0.71 | 0.35, and under a plain call |
| Hints and distances | 233, 271, 252 | 153, 167, 121 | 0.61 | |
| Trails | 1,189, 1,440, 1,274 | 585, 655, 471 | 0.46 | 0.33 |

**Every target is missed.** The plain call's median lies within the old range, so it shows no change. A call with hints costs as much as a plain one, and no longer half as much again.
Placed by `Place` with each fix used twice, a call with distances is about 153 + 25 × 4.2 = 260 µs by a sum of separate runs, or 0.19 of the old call with trails and distances, for a target of 0.1.

With staging included, distances took 233, 289 and 231 µs before, and 261, 137 and 122 now. Those figures are unsound: the node's period had grown to 15 s, and a window of 10 s had one staging or none.
So whether the lengths repay their staging at this rate of calls is not shown here. `bench/calls` needs a window of whole periods.

What stands in the way: the search is 55% of a call with hints, and [the kernel takes 11 to 20 µs](busy-threads.md#the-floor). The plain search had [two attempts](block-lengths.md), and neither gained on these drivers.
Kept exits and sorted batches, which gained a fifth in prototypes, were not built.

## The mission load on one machine

773cd518 and b741e026 took three turns of 30 s with `bench/one_machine`, at 20 M segments on 32 cores that ran nothing else. No sampled answer differed from Dijkstra's.

| Callers | Release | Busy cores (targets 6.5 and 10) | Matching p99 in the worst 10 s, ms | The echo's | Failed calls |
|---|---|---|---|---|---|
| The library | 0.10.0 | 10.6, 10.1, 9.4 | 6.3, 6.5, 2.9 | 3.5, 4.0, 2.9 | None |
| | Now | 10.0, 10.1, 9.8 | 4.8, 4.5, 3.6 | 2.8, 3.6, 3.2 | None |
| 1,000 HTTP/1.1 clients | 0.10.0 | 14.6, 14.9 | 7.2, 13.0 | 3.3, 5.5 | None; 4,405 trips and routes |
| | Now | 15.8, 16.3, 15.3 | 8.3, 8.0, 7.9 | 4.0, 4.0, 3.8 | None |

**Nothing was gained here, and HTTP callers cost about 7% more.** This load has only plain calls. The old release's worse p99s came in the runs in which the host took most.
Its third run with HTTP is missing, as `one_machine` fails if a thread ends while it reads that thread's figures.

## Targets

| Part | Met | Missed |
|---|---|---|
| [Hints and `Place`](sealed-hints.md) | Placing a call by hints takes 13 µs for 50, and a fix 4.2 for 8.3 | The ratios above. Vague trails gained nothing |
| [Distances](block-lengths.md) | Their search takes half the time | The ratio above. They take 50 bytes a segment for each snapshot |
| [`via`](via.md), [tours](tours.md) | Built, with `Navigate` in a `Batch`, all of the API in Python, and a dispatcher | Nobody else has tried tours. Vehicles are not begun |
| [The transport](busy-threads.md) | A long `Place` no longer holds up matching calls. On three small nodes, [neither an overload nor a second caller](ranks-across-nodes.md) fails any | 6.5 and 10 cores at the mission load. An idle cluster still takes 0.12 cores. Calls that fail with no fault are not traced. Shares through a full HAProxy |
| [Departures](forecasts.md) | None of 6,407 matching calls failed at 200 a second, where 53% did. None fails under a kept metric | 0.01% to 0.09% fail at 2,000 a second. A first `avoid` across all of 20 M times out |
| [Staging](staging-cost.md), [layouts](stored-layouts.md) | An owner's set-up is 13.5 times cheaper | 3 cores at 120 M. A restarted node is ready in 5.6 to 7.2 s, for 12 before and a target of 5 |
| [Owners](followers.md) | At 4 M, a lost zone adds 2.5 s to ages. At 2 M a switch takes 29 to 35 s. Memory is level from minute 90 of an offline soak | A probe takes 4% more instructions than in 0.9.0. A switch needs 1.4 times the memory. A small town writes about 25 GB a day, and ten acknowledgements a second need at least 7 |
| [Votes](lasting-votes.md) | They outlast a restart, and the lending of grants is gone | Query nodes keep theirs only with an anchor, which the units and the chart do not give them. The ledger has about 420 seeds, not thousands |
| [The platform's load](where-the-time-goes.md) | It ran twice at 120 M segments. None of 848 sampled answers differed from Dijkstra's in its time | 96 cores carry a fifth of it. Its p99, rounds, failures and ages all miss. No map switch was run, and no size that carries all |
| The mirror | | Not begun |

## What the whole showed

| Failure | Cause |
|---|---|
| Two planted bugs of the leases were no longer caught | Every simulated node kept its vote, so folders and farewells no longer mattered. Nodes with no anchor still rely on both. Those two now run with no kept votes, on the same seeds and limits, and four new tests run the faults there with no bug |
| The patch that plants `wiped-node-counts` | Its context had changed |
| `push_test` stored a probe that it should not have | The test's own race. The old cluster still had a majority, and rebuilt the blank node as its member before `init` reached it. So there was no second cluster, and the probe was rightly stored. Both nodes now go first |
| clang could not compile the matcher | A nested struct was asked whether it has a default constructor before its class was complete |
| The same run later broke O1 and O7 | An override of 20 s was in force as the clocks went 0, 600 and 1,200 s ahead. It ended by most clocks, in degraded answers, and came back once they were right. [The manual](../docs/overrides.md) allows that, and the checker did for a common step only. Its first mending gave this fault 600 s of slack whatever the clocks were, for ever after, and put O6 off by as much. A second reader [replaced that](last-promises-of-0.11.md#overrides-under-wrong-clocks) |
| The run with clock steps broke E6 for one point of 8,046 | The oracle's fault. A point 924 m from a bend was 0.05 mm nearer to one piece than to the other, which single precision cannot tell. Each direction of a tie takes its lowest offset, so the two lay 30 cm apart, and the oracle wanted them on one piece. It now allows that only for scores that are equal to that precision |
| `members set` waited for the wrong map in `ingest_disks_test` | A real fault, and an old one. A folder with a map's name stopped its node from fetching any map. The test had passed only as the awaited ids happened to sort its own first, and layouts changed the ids. The test is unchanged |

A slower pace for the anchor saved 4 GB a day in a small town, but let a power cut hide a restore that lacked 5 s of confirmed batches. It was [taken back](lasting-votes.md).

The promises' runs now give query nodes anchors, as `kestrel up` does. So they say nothing of votes under the chart's defaults.

## Tests that check less than before, or were not seen to fail

A second reader went through the 38 test files that lost a line.

- No run of the promises has query nodes without anchors now, and the run with `--metrics` has only departures by forecasts.
- `ABannedTurnNeverMakesALayoutLarger` counts only the forks' bytes. `kept_members_test` exempts four more members, which are scratch or a cache. `named_callers_test` accepts a `hop` on any call.
- Many new tests of layouts, the period, tours and the load tool were not run without their change.
- The ranking of pieces across nodes has five tests, but its slices of 3 ms and its rule for a smaller share's flood have none.
- Tours, the ranks across nodes and the room for pages have had no tester but their author.

## What is promised less than before

- On large maps, answers are up to 10 s older in calm, and a leader that stops while it rests is replaced in 20 s, not 15. Departures there lag by up to 65 s, and can stay degraded for as long after an outage.
- An anchor of a query node must never be restored.
- A vendor's file from before a full restart is no longer degraded once senders have been heard.

## Next

1. Memory at 120 M: find what takes 7 GB beyond the plan, and which calls fetch the whole map. Stop regions from moving while all nodes are busy. Then run again, on machines like the first run's.
2. The plain search, by kept exits and sorted batches. A `via` that costs less than ten drivers.
3. Anchors for query nodes in the units and the chart, thousands of seeds of the ledger, and strict runs of the promises.
4. `verify` does not check a matrix's distances. `members set` signs with the secret itself.
