# `Navigate` puts a driver on a motorway back at the start beside it

Status: fixed, except in tunnels and on bridges, where it cannot be. Found by a tester (a model).

**Seen.** On Porto, a driver 1,950 m along a route got 409 s, where 0.9.0 gives 301 s. That was 6 of 14,025 fixes with no heading or trail.

**Cause.** Such a point is not placed on a motorway, bridge or tunnel if another road is near. If that other road is the route's first, `prefer_start` takes the driver not to have left.

**Tried.** A driver who has not moved sends the same request, and [needs the other answer](conn-navigate-rejects-own-route.md). A heading, a trail, or leaving out the segments that were passed tells them apart.

**Fix.** A fix within 10 m of a later part at ground level, and 18 m nearer to it than to the start, is on that part. No car waits there, so this holds even if the route was asked for from that point.

**What cannot be mended.** A car that waits above a tunnel or under a bridge has the same coordinates as one that drives there later, and both send the whole route.
Including tunnels in the fix failed `Placing.NavigateFindsADriverAboveATunnelWhereTheRouteStarts`.

**Test.** `Placing.NavigateLeavesADriverOnAMotorwayThatPassesTheStart`. The tester's own six fixes were not kept, and were not run again.

**Cost.** For a route that was asked for from the motorway itself with no heading, `Navigate` gives less time than `Route` did.
