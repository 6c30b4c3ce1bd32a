# A stop with a dwell opened a private gate

Status: fixed. Found by a tester (a model).

**Seen.** With a stop 3 m in front of an estate's far gate, the route drove in at one private gate and out at the other.

**Cause.** A leg ended as a destination does, and so could arrive on the inner side of the gate. The next leg started on the road that the car stood on.

**Fix.** [A tour is now the plain route's search](../tour-is-one-route.md). A leg ends as a waypoint does, outside the gates.

**Test.** `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, on random towns.

**Cost.** See [the design](../tour-is-one-route.md#cost).
