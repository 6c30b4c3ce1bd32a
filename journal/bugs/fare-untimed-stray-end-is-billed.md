# With no times, a stray end was billed

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A first or last fix that was 2 km off added 3.3 km to most real trips, mostly with no gap. Two strays near each other added 12.8 km.

**Cause.** [The earlier fix](user-match-bills-outlier-without-times.md) saw only lone fixes between true ones. A step with no time was never `no_fixes`.

**Fix.** [Runs of strays](fare-two-stray-fixes-are-billed.md) are left out. So is a lone end whose step is over 1 km, three times each of many others, and no straight road. Any untimed step of over 500 m is a gap.

| Tried first | Why it failed |
|---|---|
| Up to three fixes, beyond three times the usual step | It cut 263 of 10,166 true fares of San Francisco, with their times taken off |
| No look at the road | It cut 11 of 401 routes' own lines |

**Tests.** `Fare.LeavesOutAStrayAtEitherEndWithoutTimes` and `CountsAndListsASilenceWithoutTimesThatTwoFixesFollow`.

**Cost.** With no times, a stray end and a true one beyond a silence can be the very same request, so no rule gets both right. Six of those 10,166 fares are now shorter, some wrongly. Two strays at an end are still billed. Either way a gap is listed.
