# A town that never had its declared drivers did not count

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Trips through it were 5 s old.

**Cause.** A place that never had a quorum was left out of seals.

**Fix.** A busy place stays in seals and in the index while its age is unknown, and is then the oldest of all.

**Tests.** `PlacesTest.ADeclaredTownCountsForTheRoutesThatCrossItBeforeItsFirstQuorum`.

**Cost.** With `--usual-drivers` of eight or more for a whole map, its empty places degrade the trips that could pass them.
