# The last check of the promises of 0.11.0

A tester (a model) who wrote none of the product mended the checker, gave the last features their rules, and made the first strict runs since the anchors and lasting votes.
The strict runs had eight cores to themselves, on a machine whose other cores had a load of 70 to 200. A sleeper on each of the eight woke at most 84 ms late, so no miss below is a stall of the host.
[The first check](promises-of-0.11.md) has the earlier rules.

## Strict runs

Each had four cores, unless its row says otherwise. None lost an acknowledged batch or override, gave an inexact time, or went back to an older snapshot.

| Seed | Commit | Faults and options | Result |
|---|---|---|---|
| 93000, 93002 | a4623a82 | `check-all 93000` | No promise broke |
| 93001 | a4623a82 | The same | G4 broke once in 985, by [an error of the rule](#two-rules-that-were-wrong) |
| 93003 | a4623a82 | The same | No promise broke, but [the check of the check](#two-rules-that-were-wrong) did |
| 8 | a4623a82 | Each narrow link, a switch and a power cut; metrics and trips | L3, L5 and C1 broke. Ten calls with `avoid` or a departure timed out, three of them with no fault |
| 8, on eight cores | 1ba3d5df | The same | No such call failed. H3 broke, as [a narrow link made ages 0.1 s too low](bugs/narrow-link-slows-calendar.md). L2 broke for [one push of 2,000](bugs/push-stays-on-narrow-link.md) |
| 11 | a4623a82 | `greedy` and `retry_storm` twice each, a step back, and clocks apart; gateways | No promise broke. X7 held in 1,915 calls. Answers were degraded for 16 s after the step back, of 20 allowed |
| 6 | 9befa1a0 | A lost query node, a switch with frozen owners, and a power cut; metrics with no forecasts, and a dispatcher | L3 broke. Two calls with `avoid` timed out |
| 14 | 9befa1a0 | A period of 15 s, with a leader killed and frozen, and frozen owners; a dispatcher | No promise broke |
| 7 | 1ba3d5df | Each step of the clocks; gateways, trips and a dispatcher | No promise broke |
| 1 | 1ba3d5df | `restored_unseen` and `restored_volume` | No promise broke |
| 4 | 1ba3d5df | Lost nodes and disks, a switch and a power cut; query nodes with no anchors | No promise broke |
| 6 | 1ba3d5df | Old weeks through a switch and a roll-back | No promise broke |
| 2, on eight cores | 1ba3d5df | Lost nodes, a disk and a zone, a switch, a drain and a power cut; maps in parts, split batches and a dispatcher | No promise broke |
| 93003 | 130a69fd | A zone cut off twice and killed, lost owners, a switch and a burst; a dispatcher | No promise broke |
| 93000 | 130a69fd | A leader cut off, a frozen owner, a step back with a power cut, and a split; gateways | No promise broke |

A2, S6, L3, L7, B11 and R5, which `check-all 93000` broke before the anchors, now hold in it.
The time-outs are [the known ones of crowded cores](many-metrics.md#metrics-under-faults): metrics are made at a low priority, and the cores were 0 to 30% idle. The harness counts work of low priority as idle, so it does not excuse them. Give `--metrics` eight cores.

The four cases of overload that the one door was to mend pass on 1ba3d5df, each alone on the eight cores: an overload of matching calls, a stall with retries, a flood of isochrones, and a starved node.

The run with clock steps was made six times at CI's timing, on cores so crowded that its nodes refused calls. It broke no promise in the five that had no dispatcher. The sixth had one, and found [the tours' clock](#new-rules).

## Overrides under wrong clocks

An override ends by the median of the ingest nodes' clocks, and returns if those are put right. The rule allowed for that too freely. Any step since an override was set excused its absence for good, by 600 s
if the clocks had been apart, and put its deadline off by as much. So an override that never returned would have passed.

| Option | Outcome |
|---|---|
| Excuse a lapse until 20 s after the fault | An override of 20 s has ended by then anyway. And a starved cluster may take longer, which is no wrong answer |
| Excuse it while the answer's snapshot, by its age, can be from before the clocks were right | Chosen. It holds at any timing |
| Only that | A real record in which the override was made never to return still passed. The next such record showed the likely reason: after a step, the place's traffic was 280 s old, and so was the answer. In calm, the return is now a time limit as well |

The lead is now the median of the members' recorded clocks, and a step delays only the end of an override that was set during it. The test that let a step back delay any end was replaced by one that forbids this.
Runs with steps have two more overrides, of 85 s and 500 s. In CI's run, the second lapses and returns. With its return taken out of the record, O1 and O7 break.

One that was set while all clocks were 240 s slow lasted 12 s of its 85, as its stated end had then passed. The manual now says so.

## New rules

| Promise | Id | Judged by |
|---|---|---|
| `Place` and its hints | G7 | `--dispatch` |
| `previousHint` | G8 | The same |
| A matrix's distances, which were asked for but never compared | G9 | The same. The export has no lengths, so the route's line is the independent measure |
| `via` | G10 | The same. Dijkstra checks each leg, but not that the choice of directions is the best |
| Tours | G11 | The same |
| `Navigate` in a `Batch`, and at a route's start | G12 | The same |
| Departures with no forecast have a jam in the same snapshot | D11 | `--metrics --no-forecasts` |
| The longer period is seen and kept | N8 | `--calm-period` |
| A broken file of callers, and `max_in_flight` | X9 | Only other tests |

Each has a doctored record in `checker_test.py`. CI has a ninth run, with a dispatcher and no forecasts, and its run with maps in parts has query nodes with no anchors.

**They found one wrong answer.** A tour that left now counted from its query node's own clock. With that clock three hours slow, its legs had the traffic and closures of three hours before, unmarked.
That broke A7 in both runs that tried it, and 847cb89b mended it. A clock that is wrong by less than the answer's age still counts, and A7 now says so.

`--calm-period` could test little, since the recorder set an override every 5 s, and each ends a rest. Its overrides now change in spells, and the run fails unless it sees the period.

Four guesses were wrong:

- A followed driver was placed in both directions. Its street was a tiny island, where trails count for nothing.
- A tour's leg does not always equal the route between its points. Of 13,137 legs, 15 differed at a junction, and two at a stop with a heading, which a route's start placed on another road.
- `Navigate`'s best route does not always start where the planned one did. In 8 of 11,256 calls it was up to 5 s faster or slower, beside a closure or a junction.
- Leaving out the switch for forecasts did not turn them off, as a map with four profiles is large enough to have them.

## Two rules that were wrong

A second reader (a model) checked both, and the rule for overrides. No seed, fault or load of `check-all 93000` changed.

- **G4** wanted a trail's time within a second of the true heading's, meaning a few metres. On a street jammed to about 2.5 km/h, 1,213 ms were 0.8 m, and free streets showed up to 0.9 m. It now wants the same segment, the place to 3 m, and the time to a second or 2%.
- **The check of the check** wanted a quarter of each kind of call to succeed. Seed 93003 has 136 s with no ingest node and two of six query nodes, in which clients that retry piled up, so that 24.5% did. Each second now weighs the same, and a third must succeed. That record has 62% to 80%.

## Smaller changes

- A8 was already as strict as it first was, since [the senders' clocks](senders-clock.md). Only the list of promises still had the exception.
- The oracle of placing now lets two pieces of a road tie by different directions, as they can with a heading. That case is built by hand: 2.3 million random points with headings gave no false failure before the change either.
