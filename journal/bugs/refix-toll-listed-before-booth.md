# A toll was listed for the free road before a booth

Status: fixed where a way at the booth has toll tags, and open elsewhere. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip that ended 2.2 km before the booth had a toll, and `avoid` moved its end.

**Cause.** The whole segment before a booth was flagged.

**Fix.** A booth on a way that has toll tags adds nothing to those. Any other still gives its whole segment a toll.

**Failed attempt.** Cutting the road at the nodes beside such a booth shortened that stretch. But a booth is meant to be no junction (`Barriers.StopCarsUnlessTheyOpenOrAllowThem`),
and on the changed map of Malta `GpsNoise` gave 0.103% against its limit of 0.1%. It was undone.

**Second attempt.** Cutting only where that frees over 200 m works, leaves Malta as it is, and gives Porto six more junctions. But `GpsNoise` then draws other junctions there, and
[its expected failure](use-no-heading-beside-barrier.md) passes by chance, at 0.090%. That test needs a sounder sample first. The toll would still reach to the OSM nodes beside the booth.

**Tests.** `Tolls.TheRoadToABoothIsFree`, whose second half is expected to fail.
