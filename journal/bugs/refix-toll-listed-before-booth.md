# A toll was listed for the free road before a booth

Status: fixed where a way at the booth has toll tags, and open close to other booths. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip that ended 2.2 km before the booth had a toll, and `avoid` moved its end.

**Cause.** The whole segment before a booth was flagged.

**Fix.** A booth on a way that has toll tags adds nothing to those. At any other, the road is cut at the OSM node on either side, if that frees over 200 m.

**What is left.** The segment with such a booth has its toll as a whole: up to the next OSM node, and at most 200 m more. Ending that would need each booth's place in the map, and `avoid` to bar part of a segment.

**Failed attempt.** Cutting the road at the nodes beside every such booth shortened that stretch. But a booth is meant to be no junction (`Barriers.StopCarsUnlessTheyOpenOrAllowThem`),
and on the changed map of Malta `GpsNoise` gave 0.103% against its limit of 0.1%. It was undone.

**Cost.** Porto gets six more junctions, and Malta none. With `avoid`, a driver on a long road whose only way out passes a booth now has no route.

**Tests.** `Tolls.ALongRoadHasItsTollOnlyBesideTheBooth`, and `Tolls.TheRoadToABoothIsFree`, whose second half is expected to fail.
