# A stop with a dwell lifted a ban on a U-turn

Status: fixed. Found by a tester (a model).

**Seen.** A stop beyond the gap of a dual carriageway made the banned U-turn, in 48 s where the route with no dwell took 162 s.

**Cause.** The leg ended on the restriction's copy, with no regard to whether that had a way on. The next leg placed the stop anew as a start, found no way on for the bound car, and freed it.

**Fix.** [A tour is now the plain route's search](../tour-is-one-route.md). A leg leaves by the departures of the very halt at which the last one arrived.

**Test.** `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, on random towns.

**Cost.** See [the design](../tour-is-one-route.md#cost).
