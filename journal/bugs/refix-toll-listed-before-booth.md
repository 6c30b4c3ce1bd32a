# A toll was listed for the free road before a booth

Status: fixed, in maps that 0.11.0 or a later release has built. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip that ended 2.2 km before the booth had a toll, and `avoid` moved its end.

**Cause.** The whole segment before a booth was flagged.

**Fix.** A booth on a way that has toll tags adds nothing to those. At any other, the road is cut at the OSM node on either side, if that frees over 200 m.

**Second fix.** The map has each such booth's place, in a new section. A trip that drives only part of its segment has the toll only if that part has the booth.

**What was left.** `avoid` barred that segment as a whole: up to the next OSM node, and at most 200 m more. A pickup on it was moved, and listed so.

**Failed attempt.** Cutting the road at the nodes beside every such booth shortened that stretch. But a booth is meant to be no junction (`Barriers.StopCarsUnlessTheyOpenOrAllowThem`),
and on the changed map of Malta `GpsNoise` gave 0.103% against its limit of 0.1%. It was undone.

**Cost.** Porto gets six more junctions, and Malta none. With `avoid`, a driver on a long road whose only way out passes a booth now has no route. 0.9.0 refuses a map that has the new section.

**Third fix.** The booth has [a short road of its own](../roads-and-tags.md#a-booths-own-road).

**Tests.** `Placing.AvoidingTollsMovesNoPickupThatAFreeRoadReaches`, `Placing.OnlyATripThatPassesABoothHasItsToll`, `Tolls.ALongRoadHasItsTollOnlyBesideTheBooth`, and `Tolls.TheRoadToABoothIsFree`.
