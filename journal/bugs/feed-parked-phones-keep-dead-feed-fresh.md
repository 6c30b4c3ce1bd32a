# The jitter of parked phones kept a dead feed fresh

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Twenty parked phones with no speed kept a town 40 s old, 11 minutes after its feed had died.

**Cause.** Any leg beyond the usual jitter was taken for a car that sets off.

**Fix.** A car is under way only for two minutes after it last got clearly beyond its GPS error from where it stood (`Headway`).

**Tests.** `BrokenFeed.TheJitterOfParkedPhonesKeepsNoPlaceFresh`.

**Cost.** 16 bytes a track. A queue below about 2 km/h dates no place.
