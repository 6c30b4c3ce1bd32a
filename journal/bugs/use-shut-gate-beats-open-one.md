# Cars were sent through a shut gate although another entrance was open

Status: partly fixed. What is left is no longer silent, as a route lists the shut ways that it enters.

**Seen.** Where every entrance to some streets had hours, trips took the nearest, shut or not.

**Cause.** Whatever lay behind timed entrances alone counted as reachable in no other way, so no rule banned the turns
that led there.

**Fix.** `WaysRound` finds which schedules must be open to get from the main network to each such segment, and back. A
shut turn is banned while such a way round is open. A schedule may now be a union of others. All rules go by one verdict
for each schedule, so a doubtful time zone cannot ban both entrances.

On 600 random towns, trips through a shut road that open roads could avoid fell from 41,652 to 5,943 of 994,717, and no
place was cut off. A first attempt cut places off, because it started ways round from service roads of which only a copy
can be reached.

The rule knows only ways round through the main network, so it cannot help a trip
whose start or end has no open way to that network. That would need a survey for each combination of open entrances.

**A bug of the fix.** Found by a tester (a model) while comparing random towns with 0.5.0. An entrance counted as open
while a timed rule closed the road or banned a turn on the way to it. The shut entrance was then banned too, and pickups
behind it were moved: 30 and 7 more of about 570 points, in two of nine towns. Those hours now count among what a way round
needs, and both towns move the same number as in 0.5.0. An override's closure cannot be known when the map is built, so
the planner [lifts the ban](use-closure-ignores-service-road.md) then.

**Second fix.** The rest were traced, in the test's 120 towns, where there are 1,111. In those that were read, the trip starts or ends
in streets with no open way to the main network, or runs on a zone's copies. A shut gate is now also banned while open roads lead from
just before it to just behind it (`import/ways_nearby.h`). That adds only rules. The maps of Porto, Malta and Monaco do not change by a byte.

**Two gaps in that fix.** Found by a tester (a model) while trying it on a running cluster, with a driver between two shut gates.

- If the way round had a gate of its own, the driver passed the shut one though the other was open. A turn on the way round had a ban for
  the shut gate's hours, with an exception that held. The importer could only count such a turn as barred.
- If an override closed the way round, the ban stayed. So the driver left by the first gate, and came back through both: 950 m for 450 m.
  The second fix caused this.

**Third fix.** Both came from judging ways round when the map is built. The map now only marks the gates that may have one, and what can be
shut. Each region's owner looks for the way under the rules and closures of the moment (`map/hours/shut_gates.h`).

**A failed attempt for shut roads.** Trips may end on such a road, so the same ban needs copies of it for each way in. That left 816 of the
1,111. Accepting a way round that ends on any copy of the same road left 637, but then nothing proves that no place is cut off. It made
up to 13 copies of a segment, and they led back out to the main network. The planner's rules for zones rest on no copy doing that, so
it was not kept. In what remained of those that were read, the open way parts from the shut one long before the shut road.

**What no rule can fix.** Take streets behind two shut gates, one at each end. Trips from them must be let out, and trips to them let
in, each by the nearer gate. The graph then has a way out by one gate and in by the other, and a trip within the streets takes it if it is
quicker. Barring that needs a copy of the main network for each such place, or else all trips must use one gate, however far off.

**What that argument proves.** A tester (a model) checked it. It holds for one search on one graph whose turns are either banned or at their true cost, and so it rules out
further bans and copies. It does not show that the answers cannot be right, as two other designs would give them. Neither has been built.

- Each shut turn could cost more than any trip, with that cost taken off the answer. The shortest path then passes the fewest shut entrances. Weights, exports and `verify` would all have to allow for it.
- A pair could first be searched on open roads alone. If the start has no open way to the main network, all that it can reach on open roads is a small place, and likewise all that can reach
  such an end. So a local search from the one or the other finds the open way if there is one, and other pairs pay one test of a flag. This mends every trip that the test counts,
  provided that each has such a start or end, as those that were read do. Cut-off pickups are already timed apart in a similar way.

So the remaining trips, the 391 among them, are an open bug and not an impossibility.

**Tests.** `PlacingBehindTwoGates.*`, `ShutEntrances.AreUsedOnlyWhileNoOtherIsOpen`, `AreUsedWhileTheOtherIsClosed` and
`AreAvoidedBehindAnotherThatIsShut`. `TheWayOutAndTheWayInTogetherMakeAShortCut` and `CutNoPlaceOffAndAreAvoidedWhereOpenRoadsLeadThereAndBack` have expected failures.

**Cost.** Maps must be built again, and get a few more copies and timed rules. 0.5.0 cannot serve a new map with a
union. Whenever overrides or hours change, each region searches up to 2,000 segments for each marked gate that is shut and not
banned already.

**Fourth fix.** With [arrival copies](../closures.md), a shut road can be left to the trips that end on it. The planner does that where open turns nearby lead to every way
off it (`closures/short_cuts.h`). A trip that ends on that road keeps its way in. Four rules were tried on the 120 towns. Of their 352,915 trips, open roads could serve 195,086.

| Rule | Of those, through a shut road | Trips cut off | Longer, with no fewer entrances |
|---|---|---|---|
| None | 1,111 | | |
| Ban every shut entrance, and let detours lift the bans | 792 | 3,695 | 8,110 |
| Only those of roads that lead back to the same open streets | 657 | 3,118 | 4,515 |
| Arrival copies for all that such streets part from the main network | 1,078 | 0 | 0 |
| **Arrival copies where every way off has a way round** | 804 | 0 | Not counted |

Bans cut off trips in towns with no main network, and detours count entrances and not metres. Of the 1,111, 391 passed the main network, and are of the kind that no rule can fix.
What is left of the others was not read one by one. By the rule, it passes a shut road that is the only way from there to somewhere else, and turns off it. Telling those cars apart from
ones that start on that road would take a further copy of it for each group of streets, which no snapshot can hold.

Maps now mark every shut turn, which gives San Francisco's 309 timed rules for 301. In one snapshot its exported turns were the same as before. Porto, Malta and Monaco have no timed rules.

**Telling the caller.** With `withPositions` or `withSteps`, a route has `shutWays`, by the rules of the very time that its barriers were planned for. A `Matrix` has no paths, and so
does not. The 804 trips are as before. `ShutEntrances.ADriveListsExactlyTheShutWaysThatItEnters` holds the list against the tags of random towns.
