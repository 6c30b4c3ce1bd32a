# Cars were sent through a shut gate although another entrance was open

Status: partly fixed.

**Seen.** Where every entrance to some streets had hours, trips took the nearest, shut or not.

**Cause.** Whatever lay behind timed entrances alone counted as reachable in no other way, so no rule banned the turns
that led there.

**Fix.** `WaysRound` finds which schedules must be open to get from the main network to each such segment, and back. A
shut turn is banned while such a way round is open. A schedule may now be a union of others. All rules go by one verdict
for each schedule, so a doubtful time zone cannot ban both entrances.

On 600 random towns, trips through a shut road that open roads could avoid fell from 41,652 to 5,943 of 994,717, and no
place was cut off. A first attempt cut places off, because it started ways round from service roads of which only a copy
can be reached.

The rest were not traced one by one. The rule knows only ways round through the main network, so it cannot help a trip
whose start or end has no open way to that network. That would need a survey for each combination of open entrances.

**A bug of the fix.** Found by a tester (a model) while comparing random towns with 0.5.0. An entrance counted as open
while a timed rule closed the road or banned a turn on the way to it. The shut entrance was then banned too, and pickups
behind it were moved: 30 and 7 more of about 570 points, in two of nine towns. Those hours now count among what a way round
needs, and both towns move the same number as in 0.5.0. An override's closure cannot be known when the map is built, so
it leaves the shut entrance unused, as for [a zone with several gates](use-closure-ignores-service-road.md).

**Tests.** `ShutEntrances.AreUsedOnlyWhileNoOtherIsOpen` and `AreUsedWhileTheOtherIsClosed`.
`ShutEntrances.CutNoPlaceOffAndAreAvoidedWhereOpenRoadsLeadThereAndBack` has the expected failure.

**Cost.** Maps must be built again, and get a few more copies and timed rules. 0.5.0 cannot serve a new map with a
union.
