# A wrong-way row applied to the rest of a loop

Status: fixed.

Found by a tester (a model) while trying to break [an earlier fix](override-row-taken-for-opposite-road.md), which had brought it back.

**Seen.** Of 65,531 rows that name each piece of Porto's one-way roads and roundabouts backwards, 271 were used. 233 of them are right,
as their roundabouts are tagged `oneway=no` or `oneway=-1`. Ten were taken for the long way round a loop. The other 28 have another road
that runs back between the same nodes, which is the earlier fix's cost.

**Cause.** The long way round a loop was ruled out only if it was the same road. Where both nodes are junctions, the loop is two roads.

**Fix.** Two roads are one loop if they are of one OSM way, or both on a roundabout. The same file now has 261 rows used.

**Test.** `NodeFinder.NeighboursInTheWrongOrderNeverMeanTheRestOfARingWithTwoJunctions`.

**Cost.** A row can no longer name the long way round such a loop by its two ends. Rows for its pieces still work.
