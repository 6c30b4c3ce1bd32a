# A restart of all nodes hid a dead town

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Trips through it were 8 s old, with its last speeds.

**Cause.** The index left out places of unknown age.

**Fix.** A busy place stays in seals and in the index while its age is unknown, and is then the oldest of all.

**Tests.** `PlacesTest.ADeadTownCountsForTheRoutesThatCrossItAfterRestartsAndSwitches`.

**Cost.** After a full restart, a trip near a busy place is degraded until that has its quorum again.
