# A driver just short of a stop was made to leave it the other way

Status: fixed. Found by a tester (a model). It was in no release.

**Seen.** A driver with no heading was 20 m short of the drop-off on a two-way street, with a junction between the two. A trip of 32 s took 62 s.

**Cause.** One of the driver's two directions was just past the stop, so `start_at_stop` replaced the start. It kept the other direction only if the stop lay ahead on the driver's own segment.

**Fix.** Each position that is not past the stop is kept, and the rule for those that lie ahead is gone.

**Test.** `Pairs.ADriverWithNoHeadingJustBeforeAJunctionAndAStopDrivesOn`, and on random towns `Pairs.TheAllowancePastAStopCostsNoTripMoreThanTheWayFromThatStop`.

**Cost.** Such a driver's search starts from the positions that it had in 0.11.0.
