# A pickup in the middle of a short closed street was moved too far

Status: fixed. Found by a fault run, which broke E6 for one point of 9,325.

**Seen.** A pickup beside a closed two-way street of 42 m was moved 26 m, to a junction, though an open road was 18 m away.

**Cause.** A car that is at most 25 m into a closed street backs out to the junction behind, unless the way ahead is shorter. That is meant for one-way streets, since on others the shorter way is always ahead once it has turned. But in the very middle the two tie, and it backed out. A pickup is met where such a car would start. A bend in the middle makes that likely, as every point outside the bend is placed on it.

**Fix.** From version 7 of placing, a car that could turn round and drive back never backs out. That is what the manual says.

**Tests.** `Placing.APickupInTheMiddleOfAShortClosedTwoWayStreetIsMovedToTheNearestOpenRoad` gave 23 m for 13 without the fix. [Judging random points](oracle-misjudges-start-at-stop.md) had missed it in about 100,000 pickups near closures.
