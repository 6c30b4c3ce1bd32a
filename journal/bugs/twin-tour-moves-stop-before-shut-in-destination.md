# A stop with a dwell was moved though the van could reach it and its destination

Status: fixed. Found by a tester (a model).

**Seen.** Both lay in a one-way street whose exit was closed. The stop was moved by 800 m.

**Cause.** A leg knew only that the route went on, and not where to. So its end had to lead to the whole network.

**Fix.** [A tour is now the plain route's search](../tour-is-one-route.md). The stop's own place and the one that it would be moved to are both tried, and its own wins if the tour can go on from it.

**Test.** `Tours.EqualTheRouteWithNoDwellsWhereTheirLegsHaveTheSameWeights`, on random towns. `tours_test.py` has a street that opens during the stop.

**Cost.** See [the design](../tour-is-one-route.md#cost).
