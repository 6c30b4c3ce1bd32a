# A driver on a closed road was turned towards the edge of the map

Status: fixed.

**How it showed.** Found by a tester (a model) while driving routes on Monaco with 3% of the ways closed. On a closed two-way
motorway link, `Route` and `Navigate` gave `not_found` to 13 of 5,011 calls from drivers who had a way out.

**Cause.** Placing faced the driver towards the nearer end of the closure, even if the roads there only led off the map.

**Fix.** A direction that leads to the map's networks comes first, and then the shorter way out.

**Test.** `Placing.ADriverOnAClosedRoadIsNotTurnedTowardsTheEdgeOfTheMap`.
