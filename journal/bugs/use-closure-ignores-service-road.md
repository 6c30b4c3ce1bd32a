# When a street closed, the service or destination-only road round it was not used

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Streets with one public way in and one through a zone counted as cut off when the public one closed. Their
pickups were moved, and their drivers sent over the closed road.

**Cause.** Zones are fixed when a map is built. Cars enter one on copies, which have no turn back to the public streets, and
barriers could only take turns away.

**Fix.** Barriers can now add the two turns that the importer left out: from the shut-in streets onto the zone's originals, and
from its copies onto those streets (`map/spare_turns.h`, `map/zone_ways.h`). The layout, the export, the checker and `Navigate`
all know them. The map does not change, so it holds for maps that are built already.

**What is left.** The turns are open to everybody. So they are added only if no open street leads into the shut-in ones, and the
zone meets the other streets at one junction. Otherwise through traffic would get round the closure by a private or
destination-only road, which is worse than the moved pickup. Avoiding that needs copies of the shut-in streets, and segments cannot
be added to a map that is being served. Copying every street that some closure could shut in would double the map.

Nor is an entrance that a timed rule has shut to through traffic used when an override closes the open one. Where both have hours, 0.5.0
did use it, because it [always did](use-shut-gate-beats-open-one.md), which was the commoner fault. The planner cannot lift that ban, as
the map's timed rules do not say whether a turn is banned to all cars or only to through traffic.

**Tests.** `Hamlet.*`, `ZoneWay.*` and the `Reference` tests. `Hamlet.IsReachedByAZoneWithSeveralGates` and
`Placing.APickupIsReachedByAShutEntranceWhenTheOpenOneIsClosed` are expected to fail.

**Cost.** Two new fields in the stored barriers. While the closure lasts, a car may drive to the shut-in streets and back in order to
turn round at the zone's junction.
