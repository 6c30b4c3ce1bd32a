# A driver who was shut in got no time to a pickup in the same street

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** Closures cut off a dead end. A matrix had no time from a driver in it to a pickup 50 m ahead.

**Cause.** The pickup was [moved out of the cut-off streets](../closures.md#which-streets-get-a-detour), which the driver cannot leave.

**Fix.** From feature level 2, a pickup that is moved keeps its own open positions too. Only a driver who is cut off with it can get to those, so no other time changes.
Each time is still the shortest to the listed positions. A route that ends at the pickup itself does not list it as `moved`.

**A trap.** The OSRM API takes a target's first position for its place, and other callers may. So the kept ones are listed last.

**Test.** `HighStreet.ADriverWhoIsShutInGetsToAPickupInTheSameStreet`.

**Cost.** One column of a matrix can have times to two places, and the reply does not say which is whose. A driver who is shut in can win the match, though the rider's trip has no route.
