# Tests that 0.9.0 replaced

A failing test keeps its limits, timing, workload and seed. One that is itself wrong gives way to one as strict. The redesigns of 0.9.0 changed
many, so a tester (a model) who wrote none of them read the changes against 0.8.0's tests, and ran the old tests of ages and jams on the new code.
Of the merged fault harness it compared the runs in CI, the old rules of `tests/faults` and `tests/promises`, and the audit's on closures and overrides.

## Weakened without cause

| Change | Now |
|---|---|
| The fixture for ages gave a new owner freed memory to replay | Mended. It had hidden that [an upload can degrade a young feed](bugs/traffic-upload-ages-young-feed.md) |
| A young feed got 85 s for 75, prompt cars came at second 80 for 20, and a late feed was looked at after 790 s for 660 | The old forms are back. All three are now [fixed](bugs/traffic-young-feed-hides-its-loss.md) |
| A sender of newest chunks first got three ordinary minutes, and its known issue went | It failed even so, and [that is fixed](bugs/traffic-newest-first-hides-late-feed.md) |
| Rounded fixes left the list of useless ones | Back. They kept a place fresh, and [that is fixed](bugs/traffic-rounded-fixes-keep-place-fresh.md) |
| Two crowds' uploads moved 35 s further apart, and a step of the calendar shrank from an hour to a minute | The old forms are back, and pass |
| Two tests of kerb and side lanes went with their rules. Probes can tell those scenes, and no world of the judge has a side lane | Back, and since [fixed](bugs/traffic-kerb-lane-jams-free-road.md) |
| Random closures had 40 countries for 150, and 150 towns for 300 | The old numbers, in five shares |
| A plan for one closed street may read half of the map, a limit set after a quarter had failed | It must list under 100 things again. What it reads [grows with the map](bugs/load-plan-depends-on-far-roads.md), an expected failure |
| No run in CI could fail for a matching call that was lost with one query node dead and an ingest node cut off | `promises.run.disks` begins with that round |
| Answers through the C++ library were not recomputed under faults | A sample is, in every run |

## Changed with cause

| Change | Verdict |
|---|---|
| About 15 lower limits on a standstill's price, set after seeing the values | Follows from [the bound](real-trips.md). All stay above the promised 60 s, and a new test holds the price from both sides |
| A fall no longer becomes usual; lone cars and first fixes date nothing; jams over ten minutes old go | The old tests demanded the bugs. Replaced as strictly |
| A burst of two minutes in a cluster's first minutes becomes usual | A loss, towards degraded answers |
| Expected failures of kerbs, tunnels and ramps that probes cannot tell apart; renamed drivers | Gone with the known issues, and with the renaming |
| A phone's clock that is put back by 300 s, for an hour | A loss, which makes sending a batch again harmless |
| Shut-in towns and drivers; special seeds of the old planner | Reversed on purpose, against a stricter reference. The seeds draw other countries now |
| Ties between clocks; ids under a slow clock with no witness; file systems with no journal | The guesses were deleted on purpose. The one loss is a known issue |
| The simulation waits 150 s for 90 where seats must expire; `members forget` in `voters_test.py` | It has no operator now, and a new check forbids waiting without need. Other tests hold the 90 s on real nodes. The proof by process id was deleted on purpose |
| `promises.run.power` went back from loose timing to none after a failure | Those are its old load, timing, seed and rounds. The form that failed was in no release |
| `--known S6` | It let one rule pass, on receipts after a restored volume. That bug and the option are gone |
| N9 holds only in calm | No release promised it. In CI only a miss of 15 s on end fails it |
| Expected failures that try 20 times | Stricter: they could not fail before |
| A refusal in an overload may take 250 ms, for 60 | On purpose, to keep the excess with its callers |
| Porto's drivers with no heading under GPS noise | The limit stays, as an [expected failure](bugs/use-no-heading-beside-barrier.md) with a guard at twice that. 0.8.0 met it only by its sample |
| Time zones, holidays, vehicle labels, odd headings and bad rows | The old tests demanded the bugs. Replaced as strictly |

## After the log, the checkpoints and plain nginx

Another tester (a model), who wrote none of them, read every change to an existing test after e8c2d5af.

| Weakened without cause | Now |
|---|---|
| RocksDB's tests of lost files moved beneath the log, so none showed that the disk passes such a loss on | One does. Another harms each file in four ways, and wants every row or an admitted loss. Both pass |
| A node with data in another format no longer had to refuse a batch with that reason | Back, and passes |
| Plain routes under random closures ran with labels in place of without, on each seed's first map | Both |
| A slow HTTP answer and a large gRPC one through nginx went with the short tries, though they need none | Back, and pass |
| The loss from a backfill had no test, and the test of one upload skipped its first 23 minutes | The first passes, and the second is an [expected failure](bugs/traffic-upload-ages-young-feed.md) |
| New tests of checkpoints took the file of four older tests of privacy | Back, and unchanged |
| A checkpoint as it is stored met three takeovers, for one in every round, and could be 2 s and 2% off | It cannot give the same bytes, as it leaves out names. Three takeovers move a delay by 0.13 s at most, so the limit is 1 s. One in every round changes 108 of 16,200 delays, by up to 66 s: an expected failure |
| The planted bugs `frozen-age` and `no-floor` no longer applied | Mended. They, the new `no-sync` and the log's six were run, and each was caught |

| Changed with cause | Verdict |
|---|---|
| A feed that is 900 s late beside a few prompt cars had to be fresh | It is the scene of `AlwaysLateFeed`, which must degrade. A loss, towards degraded answers |
| nginx no longer passes a frozen, cut-off or refusing node, or repeats pushes and gRPC calls | A loss against 0.8.0, on purpose. Three expected failures stand for [these](bugs/wire-nginx-passes-failures-on.md) and [the frozen node](bugs/wire-nginx-keeps-frozen-node.md). HAProxy's assertions are all there |
| In two tests, a fork's lost side runs 40 s for 20 | After 20 s the batch now comes back, so its receipt is right to count. New tests keep the 20 s and the seed. One finds the batch on the restored disk, and in the other the receipt names no snapshot from before an owner read it |
| A new owner's first seal comes after 5 s for 20 | The rule that it tested made owners differ. A new test wants the old owner's speeds after 20 s |
| A stopped store calls a receipt `unavailable`, for `data_loss` | The batch can come back. Both outcomes are now asserted |
| The store's simulation runs over the real log | Stricter, with the same seeds |
| A long queue's bound is for each 700 m, chosen so that an unchanged test passes | The system changed, not the test, but [one scene chose the number](real-trips.md#long-queues). On the judge's seed 5 (both maps, short and long jams, 15% of cars) the rule raises the mean error from 141.8 s to 143.9, and jams shown from 92.6% to 92.8%. It stays, as a long standstill would be too cheap |
| Three new tests of devices have limits that were set after seeing the results | They guard against worse, and prove no target. What their first forms showed of vague places and frozen gateways is in the known issues |
| A refusal inside a batch needs no `Retry-After`; errors are compared without their snapshot's age | A result has no headers, and ages differ from moment to moment. Single calls are checked as before |
| `kestrel load --via grpc` no longer reconnects a shut channel; `snap` and `traffic` time other things | Stock channels do not either, which a test shows. Figures from before and after do not compare |

## After profiles, metrics and the week

A third tester (a model), who wrote none of them, read every change to an existing test after 7fdcaa9c, and the new tests.

**One older limit was loosened after it failed:** [a matching call's cache misses](counts.md#a-budget-that-was-raised) may be 2,469, for 2,344, so CI now fails at 10.6% over the old budget.
The search that reads more is faster in process, but [no gain shows as served](served-call.md#in-turn-with-080). Until a fair timing shows one, the rise is not known to be paid for.

| Weaker than it seemed | Now |
|---|---|
| The test of a backfill lost its new owner and its `--usual-drivers` when its expected failure became an assertion | Both are back, and pass |
| Answers under a new slot equalled the live ones even if every call was refused | Each kind of call must be answered |
| `Navigate`'s tolls, and the weeks of two drivers, were equal even if both were empty | They must not be |
| Rule A1 on ages exempted answers from the week alone | They have an age, and the exemption is gone |
| The fault harness's rules on metrics, profiles, history and maps in parts need `--metrics` and `--parts` | Still so. CI has neither |

| Changed with cause | Verdict |
|---|---|
| A probe's budget fell from 12,419 instructions to 10,695. A late feed is watched for 2 h, for 35 minutes. Far routes count towards the limit on fetched roads | Stricter |
| Two of the frozen maps have new hashes | Their motorways gained tolls, which `avoid` needs. Their author found no other difference in the XML |
| OSRM's refused example is `exclude=unpaved`, for `exclude=toll` | That works now, and has its own test |
| A full heap takes seven snapshots of ballast, for three | A heap holds eight. The test still demands a new one |
| Two tests have other names and addresses for their nodes | No assertion changed |
| clang-tidy is version 22, with five more checks named as off | Version 19 had none of them under those names |
| New tests whose first form failed: under 4.25 copies, for 4; a dead feed reaches its week in 4 hours, for 2 | Set after seeing the values. They guard against worse, and prove no target |
| The chart's test waits for HAProxy's checks after three of four query pods are killed, as a call before that failed | The promise covers one lost node. A call has three tries |
| Tolls from kept lines are compared without their lines and ways | A plain route has none, which is asserted |
| A test of metrics removes its closures, which had made a later one fail | A slot three weeks ahead rightly lacks a closure of two hours. No assertion changed |
| An answer from the week alone must have an age, where it had to have none | The product changed: that age dates its closures |
| A garbled blob is first awaited on its node; voters are read by `GetSnapshot`, for `Watch` | A put needs only a majority, and `Watch` now gives bytes. The assertions are the same |
| A large batch's expected failures are counted, where the first form wanted 51 and got 53 | The count uses the product's own guess at a call's region, so it cannot find a wrong guess |

## After the lost zone and the shut roads

A fourth tester (a model), who wrote none of them, read every test and benchmark that lost a line between c144d78d and c8c9a790. No seed was dropped, and no limit was loosened.

| Weaker than before | Now |
|---|---|
| A fifth of the store's random runs drew a budget of 16 MiB in place of one of 8 s. In 40 seeds, no batch was then refused for a backlog | They draw 8,000 bytes, and 4,396 are. The test demands some |
| The closures' reference obeys the rule for short cuts also in its graph of open turns, which thus no longer shows a trip cut off. The check that made up for it had 5 of 24 sources, and one position of each | It has them all, and passes. The slowest share of countries takes 5% more CPU |
| A scenario of the store lost its refusal for a region that has waited too long. Only a unit test of the intake's rule replaced it | A simulated cluster must give that refusal, and name the region |
| The new limit on probes that wait on a small disk had no test | It has one |

| Changed with cause | Verdict |
|---|---|
| An ordinary trip no longer has the time of the quickest way by open and shut turns | That is the new rule. The reference repeats its wording and its bounds of 200 and 2,000, so it finds slips, but cannot judge the rule. The drawn towns do, with a limit that fell from 1 in 100 to 1 in 200 |
| An owner that advances but does not gain had to get an adopter, and now must not | [That rule went](lost-zone.md#rules-that-went). The first half of the test is stricter, as the lag now grows. No ingest node helps an owner that is merely too slow |
| Teams split on nodes of 60 M segments, for 47.7 M | A changed workload, and a loss on purpose: 18 nodes of 16 GiB stay three teams. A new test has the old shape and demands that, but nothing measures that it is faster |
| The fault run `disks` has maps in parts | The same seed and faults. No run in CI now has this list of faults on whole maps |
| `bench/overload` divides by the mean of the capacity before and after | Fairer under drift, but a node that an overload left slower would gain by it. Figures from before do not compare |
| Three budgets of instructions fell, and the fuzzer compares two readers of JSON | Stricter |
| Borders, `spread` and admission have new signatures; the live map's notice has other words | The same assertions |

That tester then made a slow region [refuse batches in place of probes](lost-zone.md#rules-that-went). Two tests now demand the refusal.
`LaggingRegion` demands steady acknowledgements for 80 s, not 105, which is the loss that was chosen. The pusher's test of resending went with that code.

## Idle years

`Evaluation.SkipsIdleYears` sends five cars a century, for one. A lone car's pace is drawn 5 to 6% towards free flow, so it met its limit of 5% only through
[a passage that was measured short](bugs/traffic-passage-lost-at-junction.md). The limit stays. Its author checked that it fails at -50% if speeds fade with
no feed, and at -7.7% without that bug's fix.

## Idle years and full regions, read again

A model that wrote neither change read both, and ran nothing.

`SkipsIdleYears` is as strict about idle years, but weaker about accuracy. Five cars are an easier workload, and a lone car would still fail, at -5.3% for -4.8% before.
No larger regression was found. The weights that draw a pace towards free flow are those of 0.8.0, and b418a6be restores the passage lost after fa36b627, with its own tests.
By the author's figures the new form still catches that bug, though by 2.7 points, for 12.8.

The tests of a full region follow the intended change. `Admission` keeps its times, and also demands that other regions' batches pass. `LaggingRegion` still allows one missed
acknowledgement, and keeps its limits on freshness and recovery, but counts none after 80 s. The pusher's retry of a refused batch keeps its own test.

## A report that lagged behind its owner

`Forks.ABatchThatItsWriterBringsBackIsCoveredOnlyOnceAnOwnerHasReadIt` failed after an unrelated change of timing. A trace showed that the owner read the batch 0.4 s
before it sealed. The test asked the node's report, which is made only now and then. It now asks the owners, with the same seed and assertions.
A first guess, that the counts were copied too late after a seal, changed nothing.

## A speed file's count of segments after an upgrade

`release_0_9_test` demanded the same list of overrides after an upgrade. Since stored speed files are [fitted again](bugs/admin-old-speed-file-misses-taxis.md) at level 2, they cover
more segments. The test now lets that one number grow, and compares all else as before.

It also clipped times at 20 minutes, as the releases can answer a long trip under different slots. It now compares every pair for which both name the same slot, however long.
Any other must take an hour under the new release, as only such a trip has its middle in a later slot. None was seen.

## Former owners in a count of owners

`MapSwitch.AfterAPowerCutTheNextMapWaitsUntilTheServedOneIsFresh` counted 14 owners for 12 before its power cut, on 5 seeds of 40. A checkpoint that grew by four bytes
made seed 3 one of them. The test's own placement moved two regions, and a former owner stays for 9.5 s after its last answer. The test now makes that placement 30 s earlier.
Its seeds, waits and assertions are the same, and 100 seeds pass.

## Those tests, read again

A model that wrote none of these changes read them, and ran nothing.

| Test | Verdict |
|---|---|
| The power cut in a switch | The same assertions, but no region moves before the cut any more |
| `BorrowedWeek` | As strict, with a new test at level 1. `WeekTest` runs at both levels, but for five tests of rules that level 1 lacks |
| HAProxy's reload, and its cut-off node | As strict |
| Its push to a frozen node | Stricter about the status, but health checks pass throughout |
| Its slow reader | Narrower: it has one thread, and lacks 30 short calls |

`GpsNoise` keeps its limits on 10,000 junctions, and judges only its expected failure on 150,000. A model that did not write that change found it as strict.

## A burst with which a feed begins

`ABurstOfAMinuteNeverAgesTheFeed` and `TwoShortBurstsNeverAgeTheFeedWhoeverOwnsIt`, at second 0, demanded freshness of a feed that begins with 20,012 cars and has 12 a minute later.
That is [a young feed's loss](bugs/traffic-young-feed-hides-its-loss.md), which must show. `FeedThatBeginsWithACrowd.*` has the same fixes. It demands the true age for 20 minutes, through takeovers and switches,
and the old limit for an hour after the doubt ends. The five later seconds are unchanged.

A second model, which did not write that change, checked it. **Verdict: it follows the aim, and is as strict with one assertion put back.** The aim is that a young cluster which cannot tell a burst from a collapse degrades, for a bounded time.

- The burst of a minute differs from `YoungFeed.ThatFallsWithinItsFirstMinuteIsOld` only in its size and by five seconds, so the old test contradicted that aim.
- The two short bursts are the same drivers, so they are also a feed of a minute with an outage of 30 s.
- The new tests keep the fleets and the 6 s, bound the age from both sides, and have ten takeovers and ten switches for one takeover. They check no age in the two minutes in which the doubt ends.
- They had dropped the demand that the place is fresh between the two bursts. It is back, and passes.
It also agreed that [the row that left the test of joined speed files](bugs/week-sound-speed-file-refused.md) is a sound one.
And it agreed that the model of [layers](layers.md) must take both sides of the jump where a speed file gives way.

## Narrowed tests, made whole

| Test | What is back |
|---|---|
| `PowerCutInASwitch` | A second form, in which regions move just before the cut |
| `SlowMapOrder.WhoseNodeDies…` | The refusal's words |
| HAProxy's push to a frozen node | A second form, in which that node's checks freeze too |
| Its cut-off node | 120 pushes |
| Its slow reader | Several threads, and 30 short calls |
| `RandomHints.ThatAreMadeUp…` | Over ten hints must change where a route starts |
| The fault run `disks` | Whole maps. `parts` has the same faults on maps in parts |

## Two rules of the promise check that failed right answers

| Rule | Seen on crowded cores | Now |
|---|---|---|
| B7 | A receipt's follower asked with no floor, and then with the receipt's older snapshot as its floor. A node that was cut off answered from that, marked `noLease`, as N1 allows | The two calls count as two clients'. N1 and N4 judge both as before |
| O4 | Two of a closed street's eight segments had left the network while the list said that its closure was not yet in effect everywhere. The check took the street for open | Such a snapshot is not compared with the first, as was already so for the other closures |

## A review of those two sections

A model that wrote none of them read these changes, and that of [the counts](bugs/counts-depend-on-the-heap.md).

| Change | Verdict |
|---|---|
| The tests made whole | As strict, or stricter. The slow reader's several threads and short calls do nothing while its bug is open, since the pass with one thread has then shown it |
| B7 | The old rule was wrong, and the new one weaker: a client with one call cannot go back, and N1 excuses any call with a floor while a query node is struck. The follower is one client again, and only its answer that has a floor and says `noLease` may go back |
| O4 | The old rule was wrong. A street that stayed half closed would now pass, which is accepted, as O4 and O11 still find that on the other 16 roads |
| O4, on those 16 | By reading, the same mistake remained where none of them was yet closed for every profile. Such a snapshot now passes only if no answer named it while the list called them open or closed |
| `bench/counts` | The limits are the same. Another checkout gave the same instructions, and misses within 0.4%. A probe's budget of instructions also rose by 2.6%, which is the fixes' recorded cost and no part of the noise |

`checker_test.py` has both sides of B7's exception and of the new one in O4. No second model has read those two.

## Two salvaged stores

`DiskStory.OfTwoSalvagedStoresOneStopsForGoodWhenTheyMeet` went with [the fix that was undone](bugs/store-two-salvages-split-the-store.md).
Its first check is now the expected failure `OfTwoSalvagedStoresOneStopsWhenTheyMeet`.

## Large backups, and restored volumes

`Backup.OfOver2GiBIsWholeOrSaysWhyNot` was an expected failure. `OfOver2GiBIsReadBackWhole` demands that such a backup is written, and also read back.

`ingest_disks_test.py` stood in for a restored volume by keeping one file's inode. [A node now tells that](bugs/store-copy-then-power-cut-loses-overrides.md), so it keeps every
inode, as a volume does. No assertion has changed.

## A vendor across a border

The expected failure of `VendorAgesInACluster.ReachEveryRegionOfAPlace` wanted the vendor listed in each region's seal, which was one design for [the fix](bugs/feed-vendor-stops-at-region-border.md).
It now demands what a caller sees: the vendor's speed on its street, no dead probes' speed beyond the border, and a place that is fresh, also through a switch of maps. No second model has checked that change.

## A seal that contradicted its own age

`Engine.AMatrixBetweenAVendorsPlacesIsAsOldAsTheOldestThatItPasses` made its probes 20 minutes old, but left a seal that called them new when it was made.
Such probes have not given way to a vendor, which the product now reads from the seal. The seal now has the same age. The assertions are the same.

## A damaged week

These changed with [the rule](damaged-week.md). No second model has read them.

| Test | Now |
|---|---|
| `AMendThatASecondLossOvertakesLeavesAWeekDamaged` | It is back, with its story and its four assertions. A mend is now the plain file, with the count of losses that its sender saw |
| `assert_mended` in `history_test.py` | Its limit is 2% again, for all its callers |
| `ItsFilesMendItAndItsProbesSideAsTheyWere` | It offers plain files, and demands the same bytes of all means, for 7% |
| `StaysDamagedAfterALostIndexThoughItsFilesComeAgain` | It demanded the open bug's mark. `ItsLastFileMakesItWhatItWasAfterEachLossInTurn` demands the mark until the last file, and then the same bytes |
| `TheLossOfASidesBlobChangesNoForecast` | It skipped marked weeks, which would now be all. It skips those whose own blobs are hit, which are the same as before |

## Second readers of the later fixes

Models that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| The second forms of B7 and O4 | Each excuses only what the promises allow |
| A backup of over 2 GiB | Stricter than its expected failure, but covers only encoding and decoding |
| The stand-in for a restored volume | As strict, and more faithful |
| `VendorAgesInACluster.ReachEveryRegionOfAPlace` | Stricter, though another test now checks that a seal lists the vendor |
| The seal in `Engine.AMatrixBetweenAVendorsPlaces…` | Right, and as strict |
| `release_0_9_test`'s long trips | Stricter where the slots match. Where they differ, any time of an hour passes |
| The tests of a second loss of a week | b6c640e7 deleted `AMendThatASecondLossOvertakesLeavesAWeekDamaged` with the function that it called, and widened a limit from 2% to 5%. Both tests were a few commits old. Both are [restored](#a-damaged-week) |

`OfTwoSalvagedStoresOneStopsWhenTheyMeet` is an expected failure again, as [its fix was undone](bugs/store-two-salvages-split-the-store.md).
A second reader found that it would also pass if neither store confirmed changes. It now demands that one does.

`TellsFilesFromSinceItsLastCheckpointThatWereWrittenOverItsOwn` is unchanged, but is now an expected failure of [restored volumes](bugs/store-old-disk-loses-override.md). [Its own bug](bugs/plain-cp-over-own-files.md) was fixed without telling the files apart.

## A moved pickup's positions

The fault tests' rule of placing let a moved pickup have no cut-off position. It [now keeps its own](bugs/exact-shut-in-driver-gets-no-time.md).
The rule allows just those that are on the point's own road, are open, and are not the first. `test_a_moved_pickup_keeps_no_cut_off_position_but_its_own_open_ones` checks the rule.

## Every change since 0.9.0

A model that wrote none of them read each line that a test or benchmark lost after c144d78d.

| Weaker than before | Now |
|---|---|
| `release_0_9_test` let a trip of an hour differ from 0.9.0's by any amount | Every pair must have the same slot and the same time, and does |

| Changed with cause, and not named above | Verdict |
|---|---|
| A batch with a lost region fails whole, in `engine_test` | The old tests demanded [the bug](bugs/call-silent-region-fails-whole-batch.md). As strict |
| A node with no map and no cluster waits, in `join_test`, where it had to exit | The product changed. It must still name the missing file, and make none |
| A probe may cost 11,026 instructions and 73.9 misses, for 10,695 and 69.8 | Loosened, for the fixes' [recorded cost](counts.md#a-budget-that-was-raised). The simulated cache also has more ways, so misses do not compare with 0.9.0's |
| `map_parts_test` empties a node that has one region, and repeats calls that were refused for now | The same limit on stored bytes. It no longer shows that a first OSRM call succeeds |
| A node's own mark of its drain is deleted in `Drains` | That keeps the test about the ingest disk, as it was |
| `stored_estimate`, `late_removal`, `overrides`, `customize`, `disks` and `probe_reader` | New signatures or fixtures, with the same assertions or more |
| [A damaged week](#a-damaged-week) | Stricter |
| [A moved pickup's positions](#a-moved-pickups-positions) | It excuses only what the fix adds. A closed position, or a first one that is cut off, still fails |
| Expected failures that became assertions | Each demands at least what it did. That of a clock that is put back stays for a slow one |

## Random trips that leave the roads

`RandomTrips.AnyFixesGiveAPathWhoseSegmentsJoinAndRunForwards` must check over 5,000 steps. Fixes that [drift far from their road](bugs/fare-slow-ride-comes-out-short.md)
no longer get marks, so its 120 seeds gave 4,231. It now runs those and 40 more, with the same checks and the same least count.

## After the scaling of a flow's hours was undone

`MixedWeek.ARoadThatIsNoLongerDrivenSkewsNoOther` is again the expected failure that it was before [that fix](bugs/week-fleet-on-other-roads-skews-flow.md).
`AFileWhoseFleetDrivesASlowRoadByNightAndAFastOneByDaySkewsNeither` came with the fix, and is now an expected failure with the same limits.

## A driver on a motorway beside the start

`Placing.NavigateLeavesADriverOnAMotorwayThatPassesTheStart` demanded the later pass for a request that [a fresh route sends too](bugs/calls-navigate-puts-driver-back-at-start.md). That fix was undone.
`NavigateTellsAStartBesideAMotorwayFromALaterPass` demands `Route`'s time for that request, and the later pass with a heading or without the first segment.

## On new seeds

Both passed on CI's seeds, and failed on [others](many-seeds.md).

`Ages.AreTheSameForAnyBatchesOwnersBordersAndMaps` took it that fixes may arrive at any time. But a place's [opening crowd](bugs/feeds-second-gateway-hides-early-loss.md) depends on when its first quorum came.
In all seven failures the held fixes gave the older age. It now also hands them over at each first quorum, and compares there too. It still demands equal ages, and passed on 450 seeds. [The old form is back beside it](#the-last-review-of-0100).

The sender of `Leader.OneThatCanBeCalledButCannotCallIsReplaced` dropped each batch that the faulty node refused. After about six in a row, an age of 15.6 s was true.
It now tries the next node too. The limit is still 15 s, and 60 seeds passed.

## Voters that had no time to vote again

In seed 93000 every node was killed, and 2 to 3 s after their start the ingest nodes were killed again. From 20 s after the first fault, the check demanded answers to calls with no floor (L7, B11, R5), as all query nodes ran.
But the voters were their killed runs, and L7 says that such calls are refused "if a voting query node is lost too". The 20 s of recovery need an ingest majority.

For a while the rule took the seats for lapsed if a query node was killed, and lost the ingest majority within 5 s of its start. [That was undone](#the-last-review-of-0100).

## A node that was drained as it was cut off

Seed 93001 broke L9 with three time-outs, and so did a run that cuts a drained node off and then undoes the drain. Such a node holds no region (R3), cannot hear of the change, and reaches no replica, which L3 needs. The rule excused that only until the command returned.
It now excuses that one node for as long as a cut lasts that began in its drain. `test_a_call_with_a_floor_may_fail_on_a_node_that_was_drained_as_it_was_cut_off` checks the rule.

## A place a millimetre short of a junction

The rule of placing (E6) took two roads for an exact tie, and demanded the lower segment. One's nearest place was the junction, and the other's 0.9 mm before it, which is 0.00003 mm nearer to the point. Only exact ties have an order, and the rule lets any other scores within 5 cm win.
A place at a road's end now ties only with another such. `test_a_place_a_millimetre_short_of_the_junction_may_win_or_lose` checks that, and that true ties keep their order.

## A freeze that had not begun

`split_map_test` froze one side and thawed the other in the same instant. At a load average of 250 its expected failure once did not show: the thawed side had the newer snapshot.
A process runs on until a thread takes `SIGSTOP`, which is the likely cause. The test now waits until the nodes have stopped. Its assertions are the same.

## The last review of 0.10.0

A model that wrote none of them read each change to an existing test after b5e7d6cb, and two older ones.

| Weaker than before | Why that is not justified | Now |
|---|---|---|
| [Voters that had no time to vote again](#voters-that-had-no-time-to-vote-again) | L7 excuses a voter that is lost, and these ran again in their folders. The change also stopped judging N1 for calls with a floor in that time | The old rule is back, so seed 93000 shows [an open bug](bugs/strict-restarted-voters-give-no-lease.md). None of CI's runs loses the majority so soon after a restart |
| `Ages.AreTheSameForAnyBatchesOwnersBordersAndMaps` held no fix past a first quorum | The promise (A10) has no such exception | The old test is back, and passes on its 12 seeds. The new form runs beside it, and two failing seeds are [expected failures](bugs/ages-late-first-quorum-changes-age.md) |
| `map_parts_test` repeated an OSRM call after any passing error, and a batch that had one in a result | No reason was recorded, and a call that fails whenever it first needs a part would pass. In 15 runs on crowded cores, none of 225 OSRM calls and 45 batches needed it | An error in a result fails. An OSRM call is repeated only for lack of a lease, the one refusal that the other calls met |

| Changed with cause | Verdict |
|---|---|
| [A drained node that is cut off](#a-node-that-was-drained-as-it-was-cut-off) (L9) | Right. 0.9.0 promises an answer only if the client reaches a replica of each region. Only that node is excused, and only for that cut |
| [A place just short of a junction](#a-place-a-millimetre-short-of-a-junction) (E6) | Right, as only exact ties have an order. It also excuses a true tie between one road's end and another's middle |
| The sender of `Leader.OneThatCanBeCalledButCannotCallIsReplaced` tries twice | Right. No promise bounds an age while no batch is acknowledged, and the limits are the same |
| The two tests of `MixedWeek` that are expected failures | Right, as their fix was undone, and the README has the bug. One has the same limits. The other is in its older form, with 0.2 for 0.1 and no check of the rush or of shorter times. A fix should bring those back |
| `Vitals` lets a new cluster's ingest node be ready with no snapshot | Narrower than the expected failure, but the bug was about restarts |
| `BrokenFeed.ALateFeedPricesAQueueAsAPromptOneDoes`, and `SeatStory.LeasesLastWhileAStoreThatWasLongStoppedGoesOn` | Expected failures that became assertions, and demand more |
| [A freeze that had not begun](#a-freeze-that-had-not-begun) | As strict. It only waits for its fault to take hold |
| Seeds come from `simulation::seeds`, and can be shifted | Each test keeps its seeds by default |

Of the limits that were said to be past mending, the journal shows that for `Navigate`, joined speed files, a stalled tunnel, a young feed and a town beside a live one: two cases that need opposite answers give the same input. In a split, two promises exclude each other.
It does not for a failed allocation, which it only calls harmless, or for long calls on full nodes, which rests on one budget of memory. For slow clocks it does only if the senders share their error. Those three are open bugs again.
