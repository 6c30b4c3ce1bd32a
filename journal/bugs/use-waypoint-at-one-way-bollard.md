# A waypoint at a bollard on a one-way street has no route

Status: not a bug.

Found by a tester (a model) while putting waypoints at barriers.

**Seen.** A waypoint 3 m past the bollard, with a radius of 10 m, gets `not_found`. A route to it and a route from it both exist.

**Cause.** Those two routes use different sides. A rider is met at the near side, and a car that stands at the point is on the
far side. One car would have to pass the bollard or drive against the street, so no route is the true answer. Both halves
of such a street are tiny islands, so with the usual radius the waypoint goes to another street nearby.

**Test.** `Placing.NoRouteGoesOnFromAWaypointAtABollardOnAOneWayStreet`.
