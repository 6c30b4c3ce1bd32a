# A vendor did not date the middle of a long road

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Trips that ended there had its speeds, and were degraded.

**Cause.** Only the square in which a segment starts counted.

**Fix.** Every square that it runs through does. A jam's squares are found in the same way.

**Tests.** `VendorAges.AVendorDatesTheMiddleOfALongRoad`.

**Cost.** None.
