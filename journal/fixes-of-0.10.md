# The fixes of 0.10.0

0.9.0 passed all of its 2,700 tests, yet testers (models) found 156 failing cases in an hour. Each bug has a file in [bugs](bugs), and the
[README](../README.md#known-issues) lists those that are open.

## What the fixes broke

Further testers took the core, the clients and the operator's tools, and others read each batch of fixes and tried to break it. Their cases begin with
`conn-`, `admin-`, `check-`, `refix-`, `core2-`, `calls-`, `again-`, `week-` and `last-`. They reported 77 bugs, of which about five were repeats.
Later testers' cases have other names; [their count](#later-testers) is below. Every batch had new ones, often of these kinds:

| Kind | Example | What to check next time |
|---|---|---|
| A rule that was mended in one of its places | Hours were rescaled for a new map, but [not for a loan](bugs/core2-lent-week-is-skewed.md) | Taxis and motorbikes borrow speeds, ages and weeks by paths of their own |
| A fix for refusals that let answers go back, or the reverse | A stopped store's grants took [three](bugs/core-stopped-store-refuses-calls.md) [more](bugs/refix-stopped-store-turns-answers-back.md) [tries](bugs/core2-store-stopped-while-staging-refuses-calls.md) | Rerun the cases of both promises |
| A new rule for weights that old nodes lack | [A lent week was read in two ways](bugs/admin-upgrade-lent-week-is-read-two-ways.md) | Anything that changes a metric waits for the feature level |
| A bound on one holder of memory | Waiting matrices were counted, but [not waiting batches](bugs/calls-waiting-batches-fill-memory.md) | Whatever a call keeps while it waits |

## Tests that depended on luck

A simulation's seed is no guard against a change of four bytes in a message, and a sample of a real map none against six more junctions.
[Replaced tests](replaced-tests.md) has each one. Try a new simulation on 40 seeds, though CI runs four.

## Runs

| Code | Run | Result |
|---|---|---|
| Before the last fixes to weeks, feeds and relays | 151 cases of 0.9.0, without the six at the real size | 147 passed. Three have passed since. The other tests the old promise for batches, and [was replaced](bugs/call-silent-region-fails-whole-batch.md) |
| The same | `.ci/run`, on crowded cores | One test failed, as its guard for sanitizers knew only GCC's |
| f10f3ef4, 2b9da0c2 | `.ci/run`, on crowded cores | Both passed, in 15 minutes with a warm compiler cache |
| 4fea2d11 | CI | [`bench.counts` failed](bugs/counts-depend-on-the-heap.md) |
| 4fea2d11 | The six `load-` and six `stress-` cases | All but [one](bugs/stress-switch-outgrows-sizing.md) passed |
| 4fea2d11 | 435 tests that use real time or sockets, eight times | All passed |

### Repeats on crowded cores

The 87 end-to-end tests and fault runs of 4fea2d11 ran four times, on 17 cores that builds and other clusters also used.

| Load average | Failures |
|---|---|
| 130 to 260 | Ten. Nodes stood still for seconds, and most were refusals, lapsed leases or time-outs. New query nodes took 100 s to serve, for 90, which was not traced. One was [a bug](bugs/service-drained-node-gets-regions-after-power-cut.md), and one rule was [wrong](replaced-tests.md#two-rules-of-the-promise-check-that-failed-right-answers) |
| 45 to 85 | One, from the other wrong rule |
| 45 to 80 | One: a node that was 350 ms late refused one call, 11 s after a roll-back (L5). Nothing was changed |
| About 60 | None |

### `check-all` with strict timing

These ran at 4fea2d11 on five cores of a crowded machine. The last four had `--load 0.25 --batches`.

| Seed | Broken |
|---|---|
| 91200, with `--metrics` | 15 rules, probably for lack of cores |
| 91201 | It was stopped |
| 91204 | None |
| 91205 | B11: calls were held for up to 1.9 s as the ingest majority returned. Also the check that enough calls succeed, which counts planned outages |
| 91206 | C2, for one call |
| 91207 | That check of enough calls |

These had five cores each, which were idle unless it says otherwise. *Mended* is b5e7d6cb with the two fixes of the next table.

| Seed | Code | Broken |
|---|---|---|
| 93000 | b5e7d6cb | A2, O2 and C1 once each, L3 for 84 calls, L6, and B11, R5 and L7 for about 770 |
| 93001 | b5e7d6cb | L9, for three calls |
| 93002, 93003 | b5e7d6cb | None |
| 93000, twice more | b5e7d6cb | A2, S6, L6, B11, R5 and L7 in both. By today's rules, the first three |
| 93001 again | b5e7d6cb | N8, O2 and O3, in one switch during which other tests shared the cores |
| 93000 with five listed rounds | b5e7d6cb | It was stopped, for rounds that change the leader |
| 93000 with a burst and four outages in switches | b5e7d6cb | E6, for one point |
| The same, partly beside other tests | Mended | None |
| 93001 with four cuts during drains, beside other tests | Mended | L9, for three calls. None by today's rules |
| 93000, by today's rules | Mended | A2, S6, and L3 for 80 calls |

| Rule | Cause | State |
|---|---|---|
| A2, S6 | [A restored volume that no query node could reveal](bugs/strict-unseen-fork-hides-batches-age.md) | Open, so seed 93000 still fails |
| O2, O3, N8 | [Slow rounds in a map switch](bugs/strict-override-late-in-switch.md) | Open |
| L3 | [A restarted member's grants](bugs/strict-restarted-member-gives-no-lease.md) | Open |
| L6 | [An outage counted as a backlog](bugs/strict-outage-counts-as-backlog.md), and [the next map's owners started first](bugs/strict-next-map-slows-recovery.md) | Fixed, the second in part |
| C1, and L6 with an age of 544 s | [Not traced](bugs/strict-untraced-misses.md) | Open |
| B11, R5, L7, L9, E6 | Three wrong rules | [Replaced](replaced-tests.md#voters-that-had-no-time-to-vote-again) |

None of the traced causes lies in what 6d71f15f, af2ca16b or c5221e61 changed. That is by reading: no run left them out.

## Later testers

Four took the real size, the record of calls, feeds and the operator's tools at 4fea2d11, and found 20 bugs. Seven then read the fixes, and found 26 more. Each has a file in [bugs](bugs).
Two fixes were undone, as what they broke was worse: [salvaged stores that meet](bugs/store-two-salvages-split-the-store.md), and [a restart in a stopped store](bugs/rec-restart-in-stopped-store-refuses-calls.md).

## The third batch

Three testers took the record of calls, fares with the live map, and the connectors at 517ab4a9. They found 24 bugs (`hold-`, `fare-`, `link-`). Others read the fixes and found 32 more
(`mix-`, `drive-`, `anew-`, `seen-`, `bill-`, `wave-`, `end-`), of which about half were new with those fixes.

Five fixes were undone, as what they broke was worse. Each had passed its own tests, and three a comparison on thousands of random cases.

| Fix | What it broke |
|---|---|
| [A flow's hours apart from its roads](bugs/week-fleet-on-other-roads-skews-flow.md) | [A rush on more roads](bugs/anew-rush-on-more-roads-is-erased.md) |
| [Long waves of stop and go](bugs/traffic-stop-and-go-flickers.md) | [Unmapped lights and kerbs](bugs/wave-one-red-or-four-kerb-stops-make-jam.md) |
| [Queues under late feeds](bugs/late-feed-overprices-queue.md) | [Standstills under throttled ones](bugs/wave-slow-feed-drops-standstill.md) |
| [`Navigate` on a motorway beside the start](bugs/calls-navigate-puts-driver-back-at-start.md) | Drivers who had not left |
| [Early refusal of long batches](bugs/call-long-batch-never-ends.md) | [Small batches](bugs/end-small-batches-are-all-refused.md) |

| Code | Run | Result |
|---|---|---|
| 517ab4a9 | The 97 end-to-end tests and fault runs, three times, at load averages of 40 to 130 on 32 cores | None failed. The first began before the old releases were built, so it may have skipped tests of upgrades |
| 1a19054e | The cases of 0.9.0 and earlier, without `load-`, `stress-`, `use-` and `wire-` | 244 of 247 passed. One tests the old promise for batches, [one](bugs/guard-archive-is-open-to-other-users.md) has since been fixed, and [one](bugs/record-avoid-across-towns-times-out.md) missed its time on crowded cores. `call-long-batch-never-ends` passed with a fix that was then undone |
| f36f6519 | `.ci/run`, on crowded cores | Two failed: a fix that had been simplified after its last run, and a mock that lacked a new field |

Two simulations failed only when another change shifted their seeds. Both were real bugs: [a lost standstill](bugs/standstill-lost-after-restart-and-switch.md) in 1 seed of 160, and [a switch that hung](bugs/switch-hangs-after-accepted-loss.md) in 3 of 60.
So the other simulations should be run on hundreds of seeds too.

## Settled leads about ages and layers

| Lead | Result |
|---|---|
| A vendor's file that replaced an override gave taxis free flow | [Fixed](bugs/vendor-file-gives-taxis-free-flow.md) |
| A speed file of zeros left a walked segment open | [Fixed](bugs/override-nodes-miss-straight-path.md) |
| A sender that was 1,500 s late stayed unmarked | [Fixed](bugs/ages-rare-late-batches-pass-as-fresh.md), but for very short ids |
| Fixes in pairs, newest first, hid a loss of 82% | [Fixed](bugs/ages-ids-of-few-batches-hide-loss.md), but for very short ids and small fleets |
| A merge kept the longer list of the clocks' steps | [Fixed](bugs/ages-switch-drops-clock-steps.md) |
| Importing cars changed a taxi lane's week | [Real, and open](bugs/week-loan-replaces-lanes-rhythm.md) |
| A jam of 530 s carried a vendor's age of 30 s | Repeated, and within the rules. Its cars were heard after the moving ones. No jam under nine minutes old sets an age, and it then goes. `VendorAges.AJamWhoseCarsOutlastTheMovingOnesStaysForUnderTenMinutes` checks that |
| A vendor does not date a town whose feed is 11 minutes late | Not repeated in one region, whether the feed was always late or became so, came in batches, or had a jam |
| A young cluster with six jams stayed degraded after a restart | Repeated, and within the rules. Of 66 cars, 60 stood still, so no quorum moved to end the unknown age. Towns whose queues crawled or grew, or that had 60 moving cars, were fresh 10 s after the restart |

## The fourth batch

Testers found 33 bugs with cases, 21 of them while checking this batch.

| Code | Run | Result |
|---|---|---|
| e4c510bf | 286 cases of 0.9.0 and earlier, and the two largest `stress-` cases | `call-long-batch-never-ends` failed, and one case tests the old promise for batches |
| b5e7d6cb | The other ten `load-` and `stress-` cases | All passed |
| 295acd41 | `.ci/run`, on crowded cores | `split_map_test` failed, and [was mended](replaced-tests.md) |
| 32108117 | The fault runs, linters and sanitizers | All passed |
| 338e97e8 | An upgrade of eight loaded nodes from 0.9.0 | No call failed, and nothing was lost or wrong |
| 338e97e8 | Strict `check-all 93000`, on 20 cores of its own | 93000 broke A2, B11, L3, L7 and R5, as before. The other three broke nothing. A run from 94000 had been stopped after two minutes, to take in a fix |

## Not yet done

- Ten whole runs of the end-to-end tests and the fault runs. Seven were made, and an eighth in two parts.
- Expected failures for the README's lines that say that there is no test.
- A tester for [replayed tracks](bugs/swap-switch-keeps-ended-standstill.md) and [held places](bugs/fin-held-places-lose-round-trip.md).

## Leads

These were seen once, or only read.

- On saturated cores a promise check broke B14, L5, L6, O2 to O4, H1, H2, M3 and E6. It was not repeated on idle ones. Its rule for D2 may reject right answers.
- Phones that go from a fix every 2 s to every 15 s just after an upgrade from 0.8.0 stay degraded.
- Fifteen exports failed in 17 rounds of faults.
- With a wrong `--map` path, `init --from` says only that nothing answered in time.
- With a map of one region that is beyond the overlay's limits, only the query node's log names the limit.
- One slow car raises a parallel road from 152 to 264 s. With a vendor's file that agrees about the car's road, that is now 300 s, and was 152.
- A jam of 15 s vanished after an immediate restart with a slow clock, in 2 runs of 42.
- The thread that customizes metrics reads parts of the map unasked in `decode_barriers`. Three tries made no stall of it.
- A taxi drove 60 km round a service road of 400 m. Trips along 16,000 service roads of four maps did not repeat it.
- Under many closures, a few isochrones cover roads that cannot be reached. With 5% of Porto's ways closed, `Matrix` had a time for all 13,000 points in areas of 180 s. It was over 240 s for 58, of which 45 are on roads that closures cut off or shut in.
- A standstill of 14 cars with a fix every 90 s had not shown after 400 s.
- Under 40 m of GPS error, 7 of 120 traces now have a `no_road` gap, and none had before. A phone that froze for three minutes [lost 710 m with no gap](bugs/fare-frozen-position-is-no-gap.md).
- Tombstones at a partition's end keep Kafka's lag above 0, and a message with a byte order mark is refused.
- With a frozen first URL, `snapshot archive --once` takes 26 s, and took 16.
- A query node that had just restarted once closed a connection with no reply.
- With an ingest member of 0.9.0 in the surviving majority, snapshots were twice served without a lost override.
- A simulation of a target from just before a stop began no switch in three minutes. The scene may be at fault.
- A skipped backlog priced a slow tunnel as blocked for 40 s. A creeping queue grew when its sender stopped in a late town.
