# Behind a large zone, streets that a closure cut off were `unreachable`

Status: partly fixed. Found by a tester (a model) while writing a test for the bound on the work for detours.

**How it showed.** A hamlet had a public road, and a destination-only one that also served an estate of over 1,000 segments. With the
public road closed, its pickups were neither reached by the zone nor moved. With a smaller estate they were reached. 0.5.0 has the bug too.

**Cause.** So large a zone is a network of its own, and the planner took whatever a network leads to for reached. But cars from outside
enter a zone on its copies, which lead to no public street. Once a detour let the hamlet out, it seemed to need no way in.

**Fix.** A street that a detour lets out counts as reached only if a car from a public street gets there
(`OpenGround::is_reached_from_streets`). So it gets a detour in, or else its pickups are moved.

**What is left.** If only the way in is closed, the hamlet needs no detour out, and still counts as reached from the zone. Trips to it from
outside the zone are `unreachable`. A fix must tell networks of public streets from the others for every segment, also where hours make a
whole town a zone. No attempt was made.

**Tests.** `HamletBehindLargeZone.*`, of which `IsReachedOrHasItsPickupsMovedWhenOnlyItsWayInIsClosed` has the expected failure.

**Cost.** One more search in a plan with detours. No format changes.
