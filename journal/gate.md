# The gate

Speed work starts once every way in which 0.10.0 was known to lose data or answer wrongly is settled. There are three ways to settle one.

| Settled | Means |
|---|---|
| Fixed | Its expected failure passes, and a seeded test covers its kind |
| Impossible | Two cases look the same to the system, or no fix can keep the promises. The product takes the safe side, or lets the user tell them apart |
| Estimate | It comes from inferring traffic or paths from noisy fixes. The estimator is scored on random scenes of that kind, is no worse than 0.10.0's, and the manual gives the rate |

**The gate is passed:** each line of 0.10.0's README is settled, and the 19 cases that were listed as wrong or lost pass. [The last section](#what-is-not-clean) has the judgements that a reader may doubt, and the faults that were found since.

## The store

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A restored volume loses an override, hides lost batches, or turns ids back | Fixed with an anchor. Impossible for a machine that is rolled back with it, where `--cautious-restart` is the safe side | `Ledger.*`, `AnchoredVolume.*`, `anchor_test.py`; [anchors and eras](anchor-and-eras.md) |
| A restored volume after an accepted loss, and one id with two manifests | Fixed | `SecondLoss.*`, `Ledger.*` |
| Two salvages | Fixed once they meet, and impossible during the cut | `DiskStory.OfTwoSalvagedStoresOneStopsWhenTheyMeet` |
| New: two of about 400 seeds of the ledger failed, one by losing a witnessed override | Fixed. 1,796 runs on about 360 seeds have passed since | `SecondFork.*`, `Ledger.*`; [the bug](bugs/ledger-seeds-205-and-339.md) |
| A target from before a stop is served | Fixed | `StaleTarget.*` |
| A repeated restore reports success | Fixed. The test is not seeded | `backup_test.py` |

## Time, sources and takeovers

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| Steps of the clocks make vendors, loans or a next map look younger or older, and void batches | Fixed | `OneTime.*`; [one time](one-time.md) |
| Slow clocks after a power cut | Fixed if the senders' clocks are right, and else impossible | `SlowBoot.*` |
| A blip inflates waits | Fixed to within 17 s | `Calendar.NoWaitIsTooLong…` |
| Fast clocks start a closure for good | Fixed, and so are ends | `CalendarSteps.*`; [the same closures](same-closures.md) |
| A phone's clock is put back | Fixed. Impossible just after a takeover from a summary, if the step is a whole number of its intervals | `PhonesClocks.*` |
| New: a collapsed feed in a store of 0.8.0 that is opened directly | Fixed where the seal shows it. Else impossible, and `--usual-drivers` tells the cases apart | `UpgradedLoss.*`; [feeds](feeds.md) |
| New: a step of the clocks during an upgrade | Fixed once no ingest or traffic node is of 0.10.0. Before that it is that release's own bug | `OneTimeInAnUpgrade.*`; [one time](one-time.md) |
| New: a vendor's file restored under a slower calendar | Fixed | `SourcesOnSeeds.*`; [sources](sources.md) |
| Ids that last less than a sender's batches, and senders over 18 minutes late | Fixed | `RecutFeed.*`; [feeds](feeds.md) |
| A takeover with a summary changes verdicts | Fixed with a follower, or a former owner that still runs. Otherwise an estimate | `Followers.*`, `TrackerCopy.*`, `kestrel_bench takeovers`; [followers](followers.md), [summaries](summary-takeovers.md) |
| A whole checkpoint lacks who drove where | Fixed in the same way. From a disk it is impossible within the limits on keeping fixes, and `kestrel_region_copied` tells the cases apart | `Privacy.*`; [followers](followers.md) |
| Nodes of two releases differ under one snapshot | Gone with 0.9.0. `Navigate` and `Match` differ during the next upgrade too, as no snapshot pins their rules | `last_release_test.py` |

## Jams and the week

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A tunnel's queue is lost with its feed, or revived by a backlog | Fixed. A queue at the very margin of showing still fades in 4 of 1,900 seeds | `Tunnels.*` |
| Jams show late or flicker; phones that report only when they move; blocked tunnels; poor GPS; frozen gateways; vague places; ramps | Estimate. The old estimator stays, with the floor | `kestrel_bench jam-families`; [the families](jam-families.md), [the floor](jam-floor.md), [the sums](jam-sums.md) |
| New: the guarantee for plain jams failed at roundabouts, sharp bends and frontage roads, and after a map switch | Fixed. Cars that are matched to the wrong place are an estimate, in about 1 scene of 400 | `JamFloor.Holds*`, `SummaryTakeover.*`; [the bug](bugs/floor-misses-plain-jams.md) |
| A fleet on other roads, more roads in the rush, and a taxi lane's rush | Fixed | `WeekScenes.*`; [the week's tables](week-table.md) |
| New: a damaged week of 0.10.0 lost its hours at the upgrade | Fixed | `OldWeek.*` |
| New: a first week believed a single jam more than 0.10.0 did | Estimate, now 62% to 65% off for 76% | `WeekScores.*`; [the week's tables](week-table.md) |
| Road works | Fixed, and an estimate for imports of lone cars | `WeekScenes.*` |

## Maps, placing and overrides

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A departure has a closure that a call for now lacks | Fixed. A mark is impossible on a node that hears of no snapshot | `SameClosures.*`; [the same closures](same-closures.md) |
| An overwritten map file | Fixed | `MapFile.ThatIsOverwrittenOrCut…`; [steady maps](steady-maps.md) |
| A path's row in a speed file goes to a street, or reopens it | Fixed, and impossible for a lone row | `ProfileRoads.AStreetWithItsOwnRows…` |
| Seasonal roads, `vehicle`, fences, sizes and days | Fixed | `RandomTags.*`; [roads and tags](roads-and-tags.md) |
| Pickups in garages | Fixed. The test is a table of tags | `RandomTags.AWayBelowOrAbove…` |
| A driver on an unjoined street | Fixed | `SnapTwinOnIslands.*` |
| A toll listed twice, and a pickup moved before a booth | Fixed | `Placing.ARouteAndAMatchListEachTollOnce`, `AvoidingTollsMovesNoPickup…` |
| A driver at a barrier with no heading | Impossible. A trail tells the sides apart | `Placing.OnlyATrailTells…` |
| A trip uses a shut road where that beats the open way | Impossible under the documented formula. A route lists its `shutWays` | `ShutEntrances.*`; [the proof](bugs/use-shut-gate-beats-open-one.md#why-no-fix-can-end-it) |
| A trail of zero speeds, and an `accuracy` of 0 | Fixed | `RandomTrails.SpeedsOfZero…`; [trails and restrictions](trails-and-restrictions.md) |
| A waypoint or a start within a restriction | Fixed, and impossible for a start with no trail | `PlacingAmongBans.*` |
| A U-turn in a divided junction | Estimate | The same journal |
| An isochrone under closures | Fixed, to the raster's 10 m. About 1 point in 10,000 is untraced | `Isochrone.UnderRandomClosures…` |
| A client in a split gets old answers that are not degraded | Fixed if it reaches the newer side, and else impossible. The test is not seeded | `Client.DegradesAnswersWithNoLease…`; [one door](one-door.md) |
| OSRM's repeated option is dropped | Fixed. The test is not seeded | `osrm_test.py` |

## `Navigate` and `Match`

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A driver is put back at a start, or timed from the way to a stop or from a U-turn, or told of a false closure | Fixed with `progress`. Without it, an estimate that is better than 0.10.0's | `Drives.*`; [Navigate](navigate.md) |
| A straight route is changed before the car moves | Fixed | `Progress.*` |
| Strays are billed, and a last fix or a stop is lost | Estimate. It is far better under strays and for parked cars, and lists needless gaps as rarely as 0.10.0 | `PhoneFaults.*`; [explaining traces](explaining-traces.md) |
| A frozen phone lists no gap | Fixed. The way that it drove is impossible to know | `Fare.ListsOnlyMinutesOfOnePlace…` |
| A parked car's far place, and an untimed round trip | Impossible. Both list a gap | `Fare.ListsARoundTrip…` |

## What is not clean

An estimate must be no worse than 0.10.0's. Each kind above is better as a whole, but these single figures are worse.

| Figure | 0.10.0 | Now | Why it was accepted |
|---|---|---|---|
| False jams in the simulated San Francisco | 0.135% | 0.145% | It is the price of the floor, which the guarantee needs. In the bench of takeovers the floor also gives a steady owner 7% to 19% more segments that are too slow. Trips' error is the same |
| Extra segments that are too slow, 60 s after a takeover from a summary, with planted jams | 14 and 44 | 44 and 101 | The other 13 of 15 cells are better, and so are the jams that are lost or invented |
| A jam that returns every week, in its first six weeks | | 5 to 12 points further off | After one week it looks like a single jam, which is now believed less. Later it is the price of plain sums, and a second sum for each hour might mend it. A single jam in six imported weeks is also 27% off, for 20% |
| Real cabs asked a day ahead, with a tenth of them sending | 13.77% | 13.88% | The other five figures are level or better |

The proof for shut roads covers trips that leave by one gate and come back by another, which is why the kind cannot end. It rests on a cost, as copies of the main network would keep the formula.
Other trips of that kind could be mended by further copies, and the one attempt mended 5% of them.

Testers found these after the redesigns. The known issues have each that is still true.

| Fault | Settled |
|---|---|
| A small undeclared upload hid the loss of a young feed | Fixed from six minutes of history on. A shorter one looks like a feed whose first batches were delayed, and `backfill` tells them apart |
| Dead probes' speeds passed under a vendor's age, in six ways | Fixed |
| A `sequence` that is constant, or that wraps | Fixed |
| `Navigate` took a sound fix after a stray for `off_route` | Fixed. Near a route's start a stray can still mislead it, which is an estimate's error with no rate |
| [Slow ingest clocks hide a late feed](bugs/promises-slow-clocks-hide-a-late-feed.md), as in 0.10.0 | [Fixed](senders-clock.md) for a step back beside a prompt feed, and impossible for a lone feed. For [time that clocks lose in a power cut](bugs/clocks-downtime-hides-a-late-feed.md), it is [fixed beside a prompt feed](senders-clock.md#time-that-is-lost-in-a-power-cut) too |
| A vendor's speeds went after a power cut | [Fixed](senders-clock.md) |
| [A map switch forgets a frozen sender](bugs/promises-switch-forgets-frozen-sender.md) | Fixed, as summaries now carry it. Only unit tests have tried that |
| On seed 1035 of `SourcesOnSeeds`, a region's date is 1,132 ms too new, where the test allows 1,100 | The seed no longer fails, so its own cause is not proved. [A fault of its kind](senders-clock.md#seed-1035) was reproduced and fixed |
| With no anchors, [a second fork excused an override that the first had lost](bugs/ledger-later-fork-excuses-lost-order.md) | Fixed |
| A tour's stop dodged a banned turn, and a query node's wrong clock picked its slots | [Fixed](tours.md) |
| [A narrow link made ages 0.1 s too low](bugs/narrow-link-slows-calendar.md) | Fixed |
| [A few wrong clocks make a new, late feed look prompt](bugs/young-late-feed-looks-prompt.md) | **Open, and new since 0.10.0.** `--usual-drivers` prevents it |
| [A tour leaves a stop as a start would](bugs/tour-leaves-stop-as-a-start.md) | **Open** |
| With a good heading, a trail misplaces more drivers than a lone fix on random walks that often turn at dead ends | [Traced and mended](place.md#a-trail-against-a-lone-fix). What is left, 0.7% against 0.5%, is an estimate's error, and 0.10.0 had 1.2% |
| After a phone's clock is put back, `previousHint` places by lone fixes for as long | [Fixed](place.md#what-a-tester-found) |
