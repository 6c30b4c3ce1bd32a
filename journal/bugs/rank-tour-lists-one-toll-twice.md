# A stop with a dwell made two tolls of one crossing

Status: fixed. Found by a tester (a model).

**Seen.** A stop between a toll bridge and its gantry gave two entries in `tolls`.

**Cause.** Each leg's reply dropped its own repeated booths, and the replies were then joined.

**Fix.** `RouteWriter` writes both kinds of route from their legs' paths, so no replies are joined.

**Test.** `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, on random towns.

**Cost.** See [the design](../tour-is-one-route.md#cost).
