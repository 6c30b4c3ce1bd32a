# A driver at a stop drove round the block before making it

Status: fixed. Found by a tester (a model), in a rule that was not yet released.

**Seen.** A driver 9 m past a pickup at a junction had 0 s in a matrix and a first leg of 176 s in a route.

**Cause.** A route chose among all ways to pass its stop by the total time. A later pass could spare it the cost of a turn, or let it through a private road.

**Fix.** A position of the driver that is at the first waypoint makes it at once (`start_for`). A leg from there to another pass ranks below all others. Routes, tours, `via` and `Navigate` share that, and `verify` has its own rule (`starts_to`). The oracle of E6 no longer excuses a later pass.

**A design that was not built.** Ranking any first leg of no time above all others is simpler. But a driver with no heading, 10 m from the stop, is past it in one direction and before it in the other, and would be forced into the first.

**A first version** had no such legs at all. On 1,000 towns that left one trip with no answer, whose only way on led through a private road that a stop in there opens.

A second let the matching call's short cut keep any pass that took no time to reach, and so disagreed with `verify` by a turn's cost in two of those towns.

**Tests.** `Pairs.ADriverWhoStartsAtAStopMakesItAtOnce`, and `test_that_stop_may_not_be_made_on_a_later_pass` for the oracle.

**Cost.** Such a trip is slower by what the later pass had saved. In the matching call, a drop-off whose best pass is ruled out is searched again as a small matrix.
