# A stop with a dwell at a crossing let the car only go straight on

Status: fixed. Found by a tester (a model).

**Seen.** With `continueStraight`, a car that stopped at a crossing drove to the next junction and back to reach a side street, in 206 s for 64 s.

**Cause.** The leg took its fastest arrival, which by a tie lay at offset 0 of the segment beyond the crossing.

**Fix.** [A tour is now the plain route's search](../tour-is-one-route.md). Each way to pass the stop is kept until the later legs have chosen among them.

**Test.** `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, on random towns.

**Cost.** See [the design](../tour-is-one-route.md#cost).
