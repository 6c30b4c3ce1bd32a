# The tests that 0.11.1 changed

A test that was wrong may be replaced only by one as strict, and someone who did not write the change must check that. The reader here is a model, which wrote none of these changes. It read every hunk since 0.11.0 that alters or deletes a line in `tests/`, `bench/` or `docs/promises.md`, up to the commit that adds this file, with its author's reasons. The verdicts are by reading: no bug was planted to compare an old test with its successor. New tests are left out.

## Weaker

| Test | How it is weaker | What still holds, or why it stays |
|---|---|---|
| E6, `Snap.faults` in `oracles/snapping.py` | A route's start is not judged at all if its first leg is empty and it lies up to 24 m behind the driver. The oracle does not check that this place is the stop's, that the two segments join, or that the road is open. It allows the new rule, but never demands it | The old oracle rejected what the new rule asks for. A start that is further back, ahead, or not at a stop is still a fault, and `oracles_test.py` shows that. To be as strict, it must score the stop too |
| `test_haproxy_takes_grpc_calls_past_a_node_that_is_cut_off` | The large query's part runs without the shipped 80 ms limit, and its short try always reaches a sound node. So a short try that meets the cut node is not covered | That part is an expected failure, which still shows its bug on the long try. The 120 pushes are unchanged. Scripted nodes now refuse a large call's short try, as real ones do |
| `bench/counts.json` | A probe may take 5.8% more instructions and 17% more cache misses | It is the cost of [a fix](each-fix-once.md). The other budgets are unchanged |
| `bench/counts_bench.cc` | It counts on a copy of the map, so the thread that checks the map's file is in no budget | That thread goes by the clock, and would make the counts vary. The same work is counted as in 0.11.0 |
| `Backfills` in `ages_test.py` | An undeclared upload must mark only if it came before the feed. Declared uploads were no longer tried beside a running feed | The first follows the new rule. **The reader put the second back**, for all three ways to push |
| G11, in `rules/dispatch.py` | No leg is compared with a call of its own. A tour for now, or one that spans two slots, has no twin | Each leg is still recomputed on its export. Within one slot it is stricter: five fields of the whole reply must equal the plain route's, with no exception for junctions or headings |
| O6, in `rules/overrides.py` | After any step of the clocks, an end may be late by the time for which all ingest nodes were down, and 5 s for each outage | It is stricter otherwise, as clocks that were ahead at the setting no longer excuse a late end |
| `checker_test.py`, an override's return | It tried only 2 s and 40 s after the step, where it had tried both sides of the 15 s bound | **The reader put those three cases back**, and they pass |
| `MeasuredMemory.LengthsGiveWayFirst*` | Lengths stay away for 45 s, where it was at least 100 s | That is the new design, and the test now pins the very snapshot at which they return |
| `AShelfKeepsTheOldestClaimed*` | The oldest claimed snapshot no longer stays when there is no room | That is the new design. The test now checks the bytes that are charged too |
| `docs/promises.md`, the clocks | It assumes that a quarter of the drivers and vendors are prompt, where it was a quarter of the fixes | Neither implies the other. A few prompt senders of many fixes no longer suffice |

## Stricter

| Test | Why |
|---|---|
| `one_door_test.py` | It waits for the loss by the relay's metrics, since `/ready` no longer names it. All outcomes are checked as before, and `/ready` must be 200 |
| O1 and A7, with their tests in `checker_test.py` | No step of running clocks excuses a lapse, and no clock excuses a tour's start |
| E6 for a moved pickup | It must keep all its own positions. That it may keep closed ones is the new rule |
| `docs/promises.md`, on overrides, clones, restores and boot clocks | More faults are covered. For a restore, the condition is now stated by what vouches for the disk |
| `CalendarSteps.StartAndEndNoClosureForGood` | A closure with no start must hold under fast clocks, where it had to lapse |
| `Ledger.*` | The workloads and seeds are the same, and an override must hold, not only be listed. The allowances apply only to the new kinds of work |
| `SourcesOnSeeds`, `YoungLateFeed`, `RareLateBatches` | Marks end sooner, and an expected failure has become a demand |
| `OldFixes` and seven tests of `Uploads` | The same bounds hold for uploads that are not declared |
| `tour_legs_test.cc`, now `tours_test.cc` | Whole replies are compared with no exceptions, in over 1,000 tours. It has 40 towns for the earlier 60 |
| `tours_test.py`, wrong clocks | It has a third node, and a lower bound of 1 s |
| `trip_slots_test.py`, and D2 | Each pair must equal itself alone, and both places must be listed |
| `anchor_test.py`, unfit anchors | It tries four on both roles, where it tried one |
| `voters_test.py` | `members forget` must work the first time |
| `layers_test.py` | A vendor's file that is too old must be listed as not in effect |
| `Forecasts.NoneOutlasts*`, `Trails`, `archive_test.cc`, `plant-store-bugs` | Each gains a case. One planted bug's pattern was mended, but its author did not run the script |

## As strict

| Test | What changed |
|---|---|
| `level_keeper_test.cc`, `placing_test.cc`, `one_time_test.cc`, and the tests of two, last and frozen releases | They name level 2 or 4, where "the level before this one" meant 2. `LiftsAnOlderStore*` demands the same number as before |
| `tours_test.py`, `verify` and a shut-in stop | The old test demanded the bug. A forged tour is still refused, now with a dwell that is too short |
| `clients_test.py` | The old test demanded the bug. It holds for a route with no token, and a new one covers the rest |
| `Evaluation.SkipsIdleYears` | It demands free flow, to 1%, where it demanded the stale speeds to 5% |
| `OldWeek.ItGoesToANewMap*` | The former week returns only where the served map has none. A new test covers the other case |
| `ANodeWithNoAnchorSaysSo`, `NoAnchors` | No node lacks an anchor now, so they test the warnings that are left. The field `anchorWarning` of `status --json` lost its check, which **the reader put back** in `Anchors` |
| `Disks`, `YoungCopy`, `upgrade_test.py`, `local_store.h`, `FaultyDisk` | They waive the new default anchor, to reach the same states as before. `DefaultAnchors` tests the default |
| The other tests of `label_keeper_test.cc`, `metric_cache_test.cc` and `engine_test.cc` | They go by one budget in bytes. The deleted ones tested rules that are gone, and each has a successor |
| `fix_test.cc`, `probes_test.cc`, `odd_probes_test.cc` | Format 5 is the foreign one, and fixes are counted by unpacking them |
| `kept_members_test.py` | It lists three new members as scratch, which it takes on trust as it does the others |
| `python_fields_test.py` | Its filler stops at one level of a new recursive field |
| `BROKEN_OFF` in `harness.py` | Calls to a node that may be down take a cut reply or handshake for no answer too |
| `chart_test.py`, `containers.py`, `bench/node_start`, the harnesses | Set-up has moved, and they accept a disk with no journal. `UnsafeDisk` tests the refusal |
| `item_limit_test.cc`, `archive_test.cc`, `closures.h`, `fed_towns.cc`, `simulated_cluster.cc`, `machine.cc`, `nodes.py` | They follow new names and signatures, or gain an ability. The simulated riders have ids of their own |

## The second stage

Another model, which wrote none of these changes, read every altered or deleted line in `tests/` and `bench/counts.json` from the work on speed, and the last five changes of the first stage. These verdicts are by reading too.

| Test | Verdict | Why |
|---|---|---|
| `places_in_reach_test.cc` | Was weaker | Its cases had an old place, and came to have one of unknown age, so nothing showed that an old place on the way is never missed. **The reader put that back.** Each case now runs with both, which must agree |
| `Budget.MemoryComesBackOnlyAfterAWhile` | Weaker, by design | Memory must stay away for 25 s, where it was 40. A new test demands it back after 32 s, and the two later moments are the same |
| `MemoryBudget.GrantsOnlyWhatFits*` | Weaker, by design | Labels may exceed the limit by the loan, and other uses by no more than labels hold of it. Half of the steps have no loan, and so the old bound |
| `LengthsTakeNoMemoryThatAnotherRegionsLabelsCanUse`, now `LengthsGiveWayToTheLabelsOfABusierRegion` | Weaker, by design | Lengths had to yield to a slightly quieter region's labels, and now to those of one that is nine times as busy. They must be gone afterwards, which is new. `label_choice_test.cc` pins the new order |
| `MeasuredMemory.LengthsGiveWayFirst*` | As strict | It still pins the very snapshot at which lengths return, which is now the seventh and not the tenth |
| `Labelling.MakesLabelsThatRepayOnlyPart*`, and `LabelDemand.*` | As strict | The first has the same expectations for a quarter of the rate of calls, as labels are priced lower. The second sums a saving that now has two parts, and gains a case |
| `StoreStory.ABatchThatOneRegionHasRead*` | As strict | It no longer demands that the first read stops short, which was never promised. The two reads must give the batch exactly once and reach the end, which is new |
| `pairs_test.cc`, `engine_test.cc`, `cluster/simulated_cluster.cc` | As strict | They follow new names, take a batch's steps, and keep a node's share. No assertion has changed |
| `overlay/property_test.cc` | Stricter | `best_stop` could decline, and must now answer whenever a stop can be reached. Both searches must name their regions. A quarter of the best stops are asked without lengths |
| `undated_places_test.cc` | Stricter | An expected failure has become a demand, and two cases must still measure |
| `bench/counts.json` | Stricter | Seven budgets fell, and none rose |
| `Allowances.ClientsGetOnlyWhatTheNodesMemoryLeaves` | As strict, for a new rule | A lone large answer now always passes. The same bound, of 27 MiB and not 28, is tried on two answers together |
| `QueryWitnesses.OneOnTheSameHost*` | Stricter | The same three expectations also hold for a node that knows only its machine |
| `DefaultAnchor.QueryNodesThatBecameVoters*` | Stricter | An expected failure has become a demand, and the closures are checked |
| `ingest/fork.h` | As strict | It takes a feature level, and the defaults are those that it had |
| `kept_members_test.py` | As strict | It exempts two more members of `Places`. The reader followed their uses: `arrivals_` is emptied by both steps that fill it, and `late_queues_` is set in each estimate before it is read |
| `live_map_browser.js` | Stricter | The other node must still show the same address, which must now also name the map's centre |

## The third stage

A third model, which wrote none of these changes, read every altered or deleted line in `tests/`, `bench/counts.json` and `docs/promises.md` since the second stage. These verdicts are by reading too, and it ran nothing. The weaker ones come first, worst first.

| Test | Verdict | Why |
|---|---|---|
| `docs/promises.md`, bursts and hot regions | Weaker, and not justified | The promise held for any cluster with the capacity, and now holds only under the loads that the sizing table names. A cluster that is sized by the rules for another load loses it, and no fix needs that. It should name both |
| `Uploads.ABackfillFromBeforeALivingFeed*`, now `ABackfillAtAFeedsPace*` | Weaker, by design | It was the test of [an earlier bug](bugs/traffic-backfill-degrades-live-feed.md), and allowed no false mark for six minutes or afterwards. It now allows none for two, and demands one from the third until up to 190 s after the end. [A late feed](bugs/ramping-late-feed-passes-as-fresh.md) sends the same fixes, and a missing mark is worse than a false one. So that bug is partly back, and no expected failure says so |
| `LateCrowds.ThatJoinAFeed*` | Weaker in the same way, and stricter in another | Freshness is demanded for two minutes, where it was nine. The mark must come seven minutes sooner |
| `new_secret_test.py`, on hints | Weaker, and need not be | The new key may come a snapshot later, which is the design. But the old hints are now tried before the wait for it, so they may never meet the new key. The wait now comes first, as this reading asked. `hints_test.cc` still tries a foreign seal |
| `Pairs.TheAllowancePastAStop*` | Weaker, and wider than its reason | The bound is skipped if the fast driver makes the stop on a private zone's copy, which follows the new rule. It is also skipped on the arrival copies behind gates, and whether or not that is a later pass. Nothing caps how many are skipped, but over 100 must still be faster, and the checker recomputes all |
| Eight tests of speed files | Weaker, by design | Sound files that had to be taken are now refused, or no longer tried: those with no last line end whose last row may be cut, and tables of one row whose further columns look like a row. A wrong speed is worse than a refusal, and two new tests pin both sides |
| E6, a moved pickup | Weaker, for a documented rule | One that is at most 25 m into a one-way street may be moved past an open road. The oracle accepts any junction within 25 m more than the pickup's distance from its road, and not only the one behind it. Where several roads may win, one such street among them is enough, as for its other ties |
| E6, a route's start | Weaker, for a documented rule, and stricter in one way | The stop may be before the last junction, or behind any place to which a closure may take the driver. It may no longer be on the opposite direction of the driver's open road. The oracle still does not score the stop itself. The excuse for a later pass came and went within this stage |
| `shut_channels_test.py` | Weaker, by design, and stricter in another way | Python may open one more connection for each GOAWAY, and nothing bounds those. Its last call must now succeed with no extra call before it |
| `FollowerPlacement.*`, four tests | Weaker, by design | An empty, restarted node no longer has to wait for a copy, and a new test demands the opposite. The same four rules are pinned for an overloaded node |
| `Manifest.OfAnotherMap*` | Weaker, by design | A new map's probes may be behind the old map's orders. Three refusals are new, and its probes must still reach as far as any region's did |
| `SettledGauge.HasWhatAFaultNeeded*` | Deleted with its rule | Nothing now forbids a release in calm. `HeapKeeper.GivesBackWhatAFaultNeeded` measures the real heap, which is stricter, but is skipped under sanitizers |
| `click` in `live_map_browser.js` | Slightly weaker, by design | It pans to a place that is hidden, so a click no longer fails if the page has moved or covered its place. The page now moves by design, and every assertion on what is in view stays |
| The case `vault-returning-peer-brings-no-import` | As strict | It deletes the anchors that a power cut would take, and passes `--trust-disk`, in both stories. Its controls and its verdict are unchanged, and it still demands that the store stops. 0.11.0 has neither that anchor nor that flag, so only the old form shows the bug there |
| B9 and G9, `JustPast`, and `bench/counts.json` | Unchanged in the end | A route's line was allowed 12 m more for a point just behind a stop, and a probe 7% more instructions. Both went with the changes that needed them. The new tests of those went too, and the pickup behind a drop-off is an expected failure as before |
| `VendorAgesAtABorder.ARegionThatStoppedSealing*` | As strict | Its seal had fixes from after it was made. They are now backdated with it, the place is 12 and 8 minutes old for 20, and the expectations are the same |
| `LateCrowds.ThatUploadInParts*` | Stricter | The old scene stays unchanged as an expected failure, and parts with other cars are a new demand |
| `LateCrowds.ThatGrowFromAFew*` and `ThatReportAQueueInBatches*`, `FixOrder.NorDoTheyInALateFeed` | Stricter | They draw their scenes, and the first two demand the mark throughout. The first no longer tries a crowd that grows at second 100. The last leaves out only a driver's second fix, which the old test did not try |
| `Pairs.AStopStaysForEveryDriver*` | As strict | It has the new rule that a driver at a stop makes it at once, and still demands equality |
| `Progress.AClosedRoadAhead*` | Stricter | It has four more seeds. The one expected failure is in a seed that was not run before |
| `docs/promises.md`, boot clocks | Stricter | Most of them may now leap alike, within stated limits |
| `BootClocks`, `CrashedOldNode`, `AnchorStory`, `SeatStory`, `ManySwitches`, `MapSwitch`, `JoinedFiles`, a cut speed file, `numbered_calls_test.py`, `place_test.py`, `token_in_clear_test.py` | Stricter | Expected failures have become demands, with the same bounds or tighter ones. `AnchorStory` leaves it to the simulated power cut to drop what the anchor had not synced |
| `member_guard_test.cc`, `shut_ways_test.py`, `built_requests.cc`, the fleets in `place_test.py` | Stricter | Each gains cases, and loses none |
| `hint_key_test.cc`, `driver_key_test.cc` | As strict | The old checks stay for upgrades, where the old keys are still used. New tests cover the random keys |
| `Admission.*`, `chart_test.py`, `nodes.py`, `balancer_refusals_test.py`, the simulated clusters and network, `fed_towns.cc` | As strict | They follow new signatures, call their network trusted, or gain an ability that is off by default |

`BusyOwners.KeepTheirMemoryFromTheIngestNodeBesideThemWhileTheyRestart` changed after that reading, and was read by the lead developer, who did not write it. It had demanded the bug, that an ingest node takes no region at all. It now demands exactly the two that fit, and is as strict.
