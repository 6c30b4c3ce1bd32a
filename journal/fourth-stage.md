# The fourth stage of 0.11.0

This file has the release's last figures, what its last checks found, and what is left. [Where the time goes](where-the-time-goes.md#the-third-run) has the run at full size.

## The CPU of a call

773cd518 and f99ada00 took three turns on 32 cores that ran nothing else, each with its own map of 20 M segments and with the newer `bench/calls`, whose windows are whole periods.
The host kept the cores waiting for about 1 s in each run, but for 151 s in the third of 773cd518. Two later commits changed `src`: one only its comments, and one the senders' clock.

| µs of the answering thread | 773cd518 | f99ada00 | Ratio | Against the two quiet runs | Target | With staging: 773cd518 | f99ada00 |
|---|---|---|---|---|---|---|---|
| Plain | 87, 83, 113 | 96, 88, 88 | 1.01 | 1.04 | 0.75 | 103, 98, 140 | 118, 93, 94 |
| Distances | 171, 167, 224 | 133, 128, 123 | 0.75 | 0.76 | 0.5 | 203, 202, 276 | 200, 146, 139 |
| Hints | 115, 111, 145 | 80, 89, 80 | 0.70 | 0.71 | 0.35 | 141, 132, 177 | 85, 96, 85 |
| Both | 195, 187, 247 | 118, 112, 115 | 0.59 | 0.60 | | 230, 220, 300 | 133, 127, 128 |
| Trails | 1,088, 993, 1,195 | 417, 439, 417 | 0.38 | 0.40 | 0.33 | 1,176, 1,063, 1,295 | 431, 455, 428 |

**Every target is missed.** [The near search](near-search.md#the-attempts-at-each-target) lists the attempts at each, with links to the limits. The row with `Place` and vague trails were not timed again.
Part of the saving with staging is the longer period, which makes answers older. In the first new run staging took about three times as much as in the others, which was not traced.

## The mission load on one machine

The same runs went on with `bench/one_machine --seconds 30 --load-cores 9`. In both tables together, none of 6,537 sampled calls differed from Dijkstra's, and no matching call failed.

| Callers | Release | Busy cores (targets 6.5 and 10) | Matching p99 in the worst 10 s, ms | The echo's | Failed trips and routes |
|---|---|---|---|---|---|
| The library | 0.10.0 | 9.45, 9.12, 10.64 | 3.8, 3.8, 6.2 | 3.1, 3.4, 4.1 | None |
| | Now | 9.76, 9.80, 9.17 | 4.5, 3.2, 5.6 | 3.9, 3.0, 2.8 | None |
| 1,000 HTTP/1.1 clients | 0.10.0 | 14.05, 14.06, 15.08 | 7.9, 8.1, 13.6 | 3.4, 4.0, 5.4 | 0; 0; 24,372 |
| | Now | 15.02, 14.64, 14.76 | 7.5, 6.2, 6.8 | 3.9, 4.1, 3.1 | 9; 0; 0 |

**The mission load is no cheaper, and HTTP callers still cost 5% more.** So the gain that [four crowded cores showed](passing-calls-on.md#the-cpu) did not carry over. The nine failures came on a quiet host, and were not traced.

## Navigate and Match

A reviewer (a model) timed the query process against 0.10.0 in Porto, in three turns on a busy machine, and scored fresh seeds.

| Call | CPU as a share of 0.10.0's |
|---|---|
| `Navigate` with `progress`; with a lone fix | 1.00, 0.98, 0.98; 0.99, 0.98, 0.99 |
| With a trail of 4 fixes; of 8 | **1.07, 1.07, 1.10; 1.11, 1.05, 1.06** |
| `Match` of a drive; of a parked car | 0.93, 0.92, 0.98; **2.10, 2.20, 2.18** |

With `progress`, none of 96,047 clean calls was over 120 m wrong, but **6.9 in 10,000** were where the phone sends strays. Faults in traces with a fix every 30 s put **up to 30%** of fares over 500 m off, which no earlier table had shown.

## Real trips

The figures in [the docs](../docs/measurements.md#real-trips) are from one run of a4623a82, on the fares of [the first design](week.md#real-cabs). Free flow is the same command with one probe.

## The last check of the promises

It ran on 975e6799, after which only tests and documents changed, with strict timing on 32 cores. Beside it ran only a few short tests, in the idle class. **No promise broke** in the four runs of `check-all 93000`, nor in nine others:
narrow links, a dispatcher's calls, maps in parts, greedy and retrying callers, clock steps, no anchors, the longer period, restored volumes and old weeks. Two of the checker's rules had been replaced since `check-all` last ran, as told below.
The run with narrow links passed, though [its push fault](bugs/push-stays-on-narrow-link.md) is not mended.

## The targets of the release

| Part | Holds | Does not |
|---|---|---|
| The store | Anchors, eras and lasting votes. 3,590 more seeds of the ledger ran, 910 of them with every fix | Four failed, all with no anchors. Two [lost an override](bugs/ledger-later-fork-excuses-lost-order.md) and are fixed, one was the test's, and [one stall](bugs/ledger-restore-across-members-set-stalls.md) is open. The planted bugs of the store were not run again |
| Traffic | One time, sources and followers. A probe takes as many instructions as in 0.9.0 | [A new, late feed can look prompt](bugs/young-late-feed-looks-prompt.md), which 0.10.0 did not allow. More lines came than went |
| Jams and the week | The floor, and the week's tables | 90.4% of jams show in time, for 96%. The floor misses 3 in 1,170 |
| `Navigate` and `Match` | Clean drives, and real fares with each fault | The bold figures above |
| [The door](passing-calls-on.md#the-doors-targets-again) | gRPC meets every row. A split map no longer collapses | HAProxy that is out of CPU, plain pools, and some stalls |
| Snapshots | Departures, kept metrics, layouts | Staging takes 9 cores at 120 M, for 3. A small town's writes had no attempt. A switch at 50 M took 237 s |
| A platform | 30% on 96 cores, for a fifth. A lost zone fails 0.14% of calls, for 11% | Every target. Restarts and a power cut break the 120 s. The jam's time is unknown. There is no mirror |
| Deliveries | Stops, the Python client and a dispatcher | Walkers and trucks need a new map format, which this stage ruled out. [A tour can leave a stop otherwise](bugs/tour-leaves-stop-as-a-start.md) than a plain route |
| The manual | The README has under 900 words, and the known issues are one list. [The live map's faults](live-map.md#a-third-try) are mended. 544 comments were rewritten | Many fragments remain in comments |

From 773cd518, `src` gained about 37,400 lines and lost 13,200. So the redesigns deleted a third of what came, where the aim was as much.

## Tests that check less than before, or were not seen to fail

Second readers went through the changed tests.

- The budgets of instructions for distances rose by 9%. That is a real cost of the near search, and the old budgets were right.
- The ledger excuses orders that given-up nodes confirm in their old store. The promises now state that assumption, which the runbook had.
- [Rule G4 and the check that enough calls succeeded](last-promises-of-0.11.md) were replaced after strict runs broke them. G4 is looser on times above 50 s.
- Rule A7 lets a tour start off by its answer's age while query nodes' clocks are stepped, whatever the step's size.
- `verify` shares with tours the rule for leaving a stop. The seeded comparison that makes up for that passes over the open bug there.
- `shut_channels_test` [waits for calm](bugs/python-grpc-call-waits-on-opened-channel.md) before its last calls.
- The live map's new steps failed on the old page, but so did the old steps after them, so that run shows nothing for each by itself.
- The shorter hold-up by a kept metric has no test, and neither has the change to receipts after a second fork.

## Next

1. The two open wrong answers above.
2. Room on the traffic machines: restarts, power cuts and switches at size all wait for regions to be restored, and three machines have no core for that.
3. A period that grows at size, and so a third of the staging.
4. Compiling with a profile, which is the largest gain that is known for a call.
