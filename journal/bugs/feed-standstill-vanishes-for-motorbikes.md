# A standstill vanished from motorbikes' answers

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** After 2.5 minutes of standing, 466 s became 158 s.

**Cause.** Vehicles that stand date no place, so the borrower took their side for a dead feed.

**Fix.** A side's jams go by their own newest fixes, and not by the time of their place.

**Tests.** `Borrowing.AStandstillLastsThoughItsVehiclesDateNoPlace`.

**Cost.** A seal dates only the oldest jam of a square. So one that is over 10 minutes old takes that side's other jams there with it.
