# When a street closed, the service or destination-only road round it was not used

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Streets with one public way in and one through a zone counted as cut off when the public one closed. Their
pickups were moved, and their drivers sent over the closed road.

**Cause.** Zones are fixed when a map is built. Cars enter one on copies, which have no turn back to the public streets, and
barriers could only take turns away.

**Fix.** Barriers can now add the two turns that the importer left out: from the shut-in streets onto the zone's originals, and
from its copies onto those streets (`map/spare_turns.h`, `map/zone_ways.h`). The layout, the export, the checker and `Navigate`
all know them. The map does not change, so it holds for maps that are built already.

The turns are open to everybody. So the first fix added them only if no open street led into the shut-in ones, and the zone met the
other streets at one junction. That left zones with several gates, closures in one direction, and entrances that hours shut.

**Second fix.** The planner lists every other turn that would serve such streets, as a *detour* (`map/detours.h`). Each seal opens
those under which every passage between ordinary streets is slower than the way by open roads (`map/detour_choice.h`). A timed ban may
be lifted in that way if it is only for through traffic. Maps now mark such a ban by giving it an exception, if need be one that never
holds. In older maps only the bans that had one are lifted, which are those where both entrances have hours.

**What is left, and cannot be fixed on a map in service.** While a jam or a long way round would make the passage a short cut, the
drivers still leave by the zone where they can, but pickups are moved. A street that cars can both reach and leave is a way through,
in any graph that has its segments only once. So either pickups move, or others drive through a private road. Avoiding both needs
copies of every street that some closure could shut in, which would double the map.

Detours also stay shut across a region's border, as regions share no speeds, in a region with a shut-in town, whose exits are judged
without them, and beyond a million steps of work. Those limits could be lifted, and no attempt was made. A trip that starts or ends in
a zone beside a detour may use it though its own gate is open, as it would if the closure were in the map.

**A bug of that fix.** A lane with no way in at all had its pickup moved while it was shut in, and was `unreachable` once a detour let it
out. Such a pickup is moved again.

**Measured.** With 2% of the ways closed and a pickup on every segment, 5,359 were moved on Porto, against 5,422 before the second fix.
Malta and Monaco did not change.

**Tests.** `Hamlet.*`, `ZoneWay.*`, `Placing.APickupIsReachedByAShutEntrance*`, `Placing.NoClosureLiftsATimedBanOnATurn` and the
`Reference` tests, which agreed on 1,200 seeds. `Hamlet.IsOnlyLeftByAZoneThatAJamWouldMakeAWayThrough` has the expected failure
for a jam, and `HamletBehindTwoGates.*` have those for a border, a shut-in town and the bound on a search.

`Hamlet.IsNoWayThroughForOthers` used to demand that 300 segments with no other way in stayed cut off, which was this bug. They are
now part of a town that is a network of its own. `IsNoWayThroughForOthersRoundAOneWayClosure` has the old map and its one-way closure:
those segments are entered by the zone, and no trip that has a way by public streets takes it.

The reference is told which detours are open. So on maps of one region with no shut-in town, `MissedDetours` tries up to six other turns that
would serve a street, and fails if one is no short cut. It passes over passages of more than 500 segments. It catches a planner that lifts
no ban, and one that is too cautious by half. In about 720 seeds it found two ways in, by a spare turn, that the planner does not list. They were not
traced, and `Reference.FindsNoDetourMissedInTwoRareCountries` has them as expected failures.

The audit's `a_closure_takes_its_road_and_no_other` compares only the size of the main network, which a detour or a town's exit makes
larger. So it can fail falsely, as it did on real exports with 2,436 for 2,408. A replacement (e3ea4e3) also named the segments that left, but a tester
(a model) found that it passed any larger network where a detour is possible. It was taken out again, and the old rule stands until one is as strict.

**Cost.** Two new fields in the stored barriers. While the closure lasts, a car may drive to the shut-in streets and back in order to
turn round at a zone's only junction. A region with an open detour is planned twice, and again whenever one opens or shuts.
