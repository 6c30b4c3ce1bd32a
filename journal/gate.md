# The gate

Speed work starts once every way in which 0.10.0 was known to lose data or answer wrongly is settled. There are three ways to settle one.

| Settled | Means |
|---|---|
| Fixed | Its expected failure passes, and a seeded test covers its kind |
| Impossible | Two cases look the same to the system, or no fix can keep the promises. The product takes the safe side, or lets the user tell them apart |
| Estimate | It comes from inferring traffic or paths from noisy fixes. The estimator is scored on random scenes of that kind, is no worse than 0.10.0's, and the manual gives the rate |

**The gate is not passed.** The rows that are open are in bold.

## The store

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A restored volume loses an override, hides lost batches, or turns ids back | Fixed with an anchor. Impossible for a machine that is rolled back with it, where `--cautious-restart` is the safe side | `Ledger.*`, `AnchoredVolume.*`, `anchor_test.py`; [anchors and eras](anchor-and-eras.md) |
| A restored volume after an accepted loss, and one id with two manifests | Fixed | `SecondLoss.*`, `Ledger.*` |
| Two salvages | Fixed once they meet, and impossible during the cut | `DiskStory.OfTwoSalvagedStoresOneStopsWhenTheyMeet` |
| New: two of about 400 seeds of the ledger fail, one by losing a witnessed override when whole machines are rolled back | **Open** | [The bug](bugs/ledger-seeds-205-and-339.md) |
| A target from before a stop is served | Fixed | `StaleTarget.*` |
| A repeated restore reports success | Fixed. The test is not seeded | `backup_test.py` |

## Time, sources and takeovers

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| Steps of the clocks make vendors, loans or a next map look younger or older, and void batches | Fixed | `OneTime.*`; [one time](one-time.md) |
| Slow clocks after a power cut | Fixed if the senders' clocks are right, and else impossible | `SlowBoot.*` |
| A blip inflates waits | Fixed to within 17 s | `Calendar.NoWaitIsTooLong…` |
| Fast clocks start a closure for good | Fixed, and so are ends | `CalendarSteps.*`; [the same closures](same-closures.md) |
| A phone's clock is put back | Fixed, but **open** just after a takeover from a summary | `PhonesClocks.*` |
| New: a collapsed feed in a store of 0.8.0 that is opened directly; a step of the clocks during an upgrade; a vendor's file restored under a slower calendar | **Open.** The first two came with the deletion of the old rules | [One time](one-time.md) |
| Ids that last less than a sender's batches, and senders over 18 minutes late | **Open.** It needs declared backfills | |
| A takeover with a summary, or with a whole checkpoint, changes verdicts | **Open.** It needs followers | |
| Nodes of two releases differ under one snapshot | Gone with 0.9.0. `Navigate` and `Match` differ during the next upgrade too, as no snapshot pins their rules | `last_release_test.py` |

## Jams and the week

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A tunnel's queue is lost with its feed, or revived by a backlog | Fixed. A queue at the very margin of showing still fades in 4 of 1,900 seeds | `Tunnels.*` |
| Jams show late or flicker; phones that report only when they move; blocked tunnels; poor GPS; frozen gateways; vague places; ramps | Estimate, but for one figure that is **open**: with the floor, ranks are overstated in 8.8% of answers, where 0.10.0 had 8.6%. The new estimator did not meet its conditions | `kestrel_bench jam-families`; [the families](jam-families.md), [the floor](jam-floor.md), [the sums](jam-sums.md) |
| New: the guarantee for plain jams fails at roundabouts, sharp bends and frontage roads, and after a map switch | **Open** | [The bug](bugs/floor-misses-plain-jams.md) |
| A fleet on other roads, more roads in the rush, and a taxi lane's rush | Fixed | `WeekScenes.*`; [the week's tables](week-table.md) |
| New: a damaged week of 0.10.0 loses its hours at the upgrade, and a first week believes a single jam more than 0.10.0 did | **Open** | [The first stage](first-stage.md#the-week-on-fresh-seeds) |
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
| A trip uses a shut road where that beats the open way | **Open.** A route lists `shutWays`, but no trip is mended, and there is no proof that none can be | [Roads and tags](roads-and-tags.md) has two designs |
| A trail of zero speeds, and an `accuracy` of 0 | Fixed | `RandomTrails.SpeedsOfZero…`; [trails and restrictions](trails-and-restrictions.md) |
| A waypoint or a start within a restriction | Fixed, and impossible for a start with no trail | `PlacingAmongBans.*` |
| A U-turn in a divided junction | Estimate | The same journal |
| An isochrone under closures | Fixed, to the raster's 10 m. About 1 point in 10,000 is untraced | `Isochrone.UnderRandomClosures…` |
| A client in a split gets old answers that are not degraded | Fixed if it reaches the newer side, and else impossible. The test is not seeded | `Client.DegradesAnswersWithNoLease…`; [one door](one-door.md) |
| OSRM's repeated option is dropped | Fixed. The test is not seeded | `osrm_test.py` |

## `Navigate` and `Match`

| 0.10.0's fault | Settled | Test, and where the reasons are |
|---|---|---|
| A driver is put back at a start, or timed from the way to a stop or from a U-turn, or told of a false closure | Fixed with `progress`. Without it, an estimate that is better with a trail, and **open** for lone fixes, which are 1% worse than in 0.10.0 in two scenes | `Drives.*`; [Navigate](navigate.md) |
| A straight route is changed before the car moves | Fixed | `Progress.*` |
| Strays are billed, and a last fix or a stop is lost | Estimate. It is far better under strays, but **open** in that more faultless trips list a gap, and parked cars with scattered fixes get some length | `PhoneFaults.*`; [explaining traces](explaining-traces.md) |
| A frozen phone lists no gap | Fixed. The way that it drove is impossible to know | `Fare.ListsOnlyMinutesOfOnePlace…` |
| A parked car's far place, and an untimed round trip | Impossible. Both list a gap | `Fare.ListsARoundTrip…` |
