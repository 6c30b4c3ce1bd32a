# The way off an avoided road cut through a private one

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With `avoid: motorway`, 352 s in place of 884 s.

**Cause.** A car on a closed road may take a last resort that saves 1 km, and an avoided road counted as closed.

**Fix.** From an avoided road it costs 500 km, so it is taken only if there is no other way.

**Tests.** `Avoid.TheWayOffTakesAPrivateRoadOnlyIfItHasNoOther`.

**Cost.** None.
