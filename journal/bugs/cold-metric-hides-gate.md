# A trip through a gate had no route while its metric was new

Status: fixed. Found by `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, in 2 of 1,000 towns.

**Seen.** With `avoid` and a departure, a route to a place behind a gate was `not_found`. The same leg was found once the node had computed the metric for more regions.

**Cause.** A metric's barriers are known only for the regions that a call has needed. The way back from the target to its gates led into another region, whose missing barriers showed no gate. With no gate, nothing asked for that region.

**Fix.** `GatedTrips::to` gives up only if it holds all roads of that way. Otherwise it asks for their weights, which makes their regions exact, and the call runs again. That mends matrices too.

**Test.** The seeds 668 and 838 of that test.

**Cost.** On a split map, a target with approaches and no gate can cost one more piece.
