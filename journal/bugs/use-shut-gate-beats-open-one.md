# Cars were sent through a shut gate although another entrance was open

Status: partly fixed. No fix can end the rest and keep the documented formula, as [the last section](#why-no-fix-can-end-it) shows. A route lists the shut ways that it enters, and a matrix the points whose trips may.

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

Both break the formula, as the last section says.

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

## Why no fix can end it

The brief promises that a time is the shortest path under the snapshot's weights, and the interface fixes what that means: each point is placed alone, the export has one graph,
and a car that leaves now has one metric, whose name is empty. Under those three, times obey the triangle inequality through any road that has only one copy.

Take open streets from S to T, each end with a shut gate to the main road M. The right time from S to M passes the one gate, and the right time from M to T the other. So the time
from S to T is at most their sum, though the open streets are longer. To escape that, M must have one copy for cars from S and another for cars that may enter at T. With two such
groups of streets, cars must still get from each to the other, so no copy can serve both. The graph then needs copies of the whole main network, more of them the more groups a map has.

| Way out | What it breaks |
|---|---|
| A first search on open roads alone | The time is no longer the shortest path in the export |
| A charge on each shut turn that is taken off the answer | The same |
| A charge that stays in the answer | Every lawful trip to a destination-only road is overstated by it, and a long enough jam still beats it |
| A second metric for such pairs, named in `metricIndexes` | A car that leaves now has the empty metric |
| One gate for each group of streets | Trips by any other gate are too long |

**A wrong guess.** The second fix says that the remaining trips all start or end in streets with no open way to the main network. That held only among trips that open roads serve in both
directions. On 200 further towns, 1,234 of 333,139 trips pass a shut road although open roads lead from their start to the main network and from there to their end.

**One more attempt in one graph** is in `experiments/shut_passages.patch`. At the time of planning, it bans each turn by which a car with an open way out can get over a shut road to streets
with an open way in, and gives what lies behind the turn arrival copies. It bans a turn only after it has seen an open way round, so it cuts no trip off. The last two columns count all
370,386 trips of those 200 towns that open roads can serve, and compare each one's length with that of the shortest open way.

| Rule | Of the first 120 towns' 195,086 | Of those 333,139 | Too short | Too long |
|---|---|---|---|---|
| As served | 804 | 1,234 | 4,879 | 1,995 |
| The ban, with arrival copies | 755 | 887 | 4,632 | 1,997 |
| And no turn from a copy that may lie behind a shut road onto such streets | 572 | 530 | 4,229 | 2,278 |
| And no gate there either | 572 | 517 | 4,191 | 2,590 |

A street has one arrival copy, which cars that came by open roads share with cars that came through a shut gate. So each rule that stops the second kind also stops the first. The best mends
5% of the wrong trips for about 200 lines, and would put pickups behind such roads on the slower search of arrival copies. It was not kept. In these towns a sixth to a half of all roads have hours.

So some single trips could be mended by further copies, but the kind cannot. The product lets the user tell: a `Route` lists its `shutWays`, and a pair has the same path in a `Matrix`.

## Telling a matrix's caller

A matrix has no paths, and a route for each pair would cost a matching call over ten times as much. So listing such pairs needs a quick test that rules nearly all of them out.
One was tried: take only the pairs with an end in a zone, or on a road that has an arrival copy. On 300 towns of `tests/query/troubled_town.h`, 36,828 of 138,111 routes had `shutWays`, most of them rightly.
The test missed 390 of those, in 74 towns, so it was not built on.

The test that is built starts from the turns (`query/staging/shut_places.h`). For each shut turn that the barriers allow, it floods the streets behind the turn and those before it in step, until one side is exhausted.
Only a trip that ends behind it, or starts before it, can then make that turn. If both sides have over 2,000 segments, any pair whose time allows a way past the turn may make it. The first call under each snapshot and metric does that survey, and a map with no timed rules skips it.

From feature level 4 on, a matrix lists those points in `byShutWays`. It makes no routes, so it lists too many. On 1,000 troubled towns, 15,112 pairs passed a shut way and all had a listed point, as did 10,616 of the other 52,382 (`Pairs.AMatrixListsAnEndOfEachPairThatPassesAShutWay`).
A `Route` now has its `shutWays` whatever it asks for, and gives up its shortcut without segments only where the survey says that it may pass one.

A node surveys only the regions whose roads it has, since fetching the others would take the whole map. So where nodes share a map, a shut way in another node's region is not listed in a matrix, nor in a route of two points without positions. An isochrone and OSRM's replies have no such mark.

The search on open roads first has still not been built. It breaks the documented formula whatever its details, as the table above shows.
