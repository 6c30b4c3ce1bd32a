# `Match` gave a booth's toll only for the step between two fixes

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** `Route` listed 400 m of toll, and `Match` of the same path 10, 50 or 200 m, as far as the fixes were apart.

**Cause.** [Whether a trip passes the booth](refix-toll-listed-before-booth.md) was judged for each step between fixes, and for each leg of a route.

**Fix.** The steps and legs on one segment are joined first.

**Test.** `Placing.FixesAndStopsDoNotShortenABoothsToll`.

**Cost.** None known.
