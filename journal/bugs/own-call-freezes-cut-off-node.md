# A matching call in its own region froze a query node that was cut off

Status: fixed. Found by a tester (a model), on a split map. 0.11.0 has it too.

**Seen.** A query node that had placed few points was cut off, and got a matching call within a region that it held. The call's thread stood still until the cut healed, and a node with one thread answered nothing. With no fault it cost one round trip for each process and map.

**Cause.** Placing loads the turns of a junction's arms ahead of their use. It took a one-way road's missing direction for a segment, and read where that segment's turns are. On a split map that page may be absent, and a thread that touches it waits for it. The other early loads only prefetch, which waits for nothing.

**Fix.** A missing direction is skipped. It costs a branch for each arm.

**Tests.** `Pager.HasAllThatPlacingACarNeedsAtJunctionsOfOneWayRoads` counted one fault without the fix. The earlier tests of the pager had only two-way roads, and placed no cars.
