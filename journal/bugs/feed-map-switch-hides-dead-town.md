# A switch of maps hid a dead town

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A motorbike's trip through it went from 701 s old to 4 s.

**Cause.** The new owner had no time for the place, and left it out of its seals.

**Fix.** A busy place stays in seals and in the index while its age is unknown, and is then the oldest of all.

**Tests.** `PlacesTest.ADeadTownCountsForTheRoutesThatCrossItAfterRestartsAndSwitches`.

**Cost.** The age of such a place is unknown from then on.
