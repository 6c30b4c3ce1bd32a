# A region that had cooled kept its extra copies

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** In simulation, a region that had been hot stayed on 55 of 64 nodes, in 16 teams. Each copy cost its node
the work of staging. No answer was affected, and no node exceeded `--max-segments`.

**Cause.** [Teams](../teams.md) removed the timers for shrinking, so a copy went only when its memory was needed.

**Fix.** A team gives up a further copy once the region's share of its load has been under a quarter of its peak for a minute,
if the other copies can carry it. An overload changes no shares, and an idle team is not judged. A new leader knows no
earlier peaks, so it keeps the copies that had cooled before it. This has run only in simulation.

**Cost.** A region that gets hot again must be copied again, which takes the same few seconds as the first time.

**Tests.** `Placement.ARegionThatHasCooledLosesItsExtraCopies` and `AHotRegionKeepsItsCopiesThroughAnOverloadAndAQuietSpell`.
The old limit, 3 copies and one for every eight nodes, is below the number of teams, so the first allows one for each team in
place of the 3.

`ALightlyLoadedClusterDoesNotCopyItsHotRegionEverywhere` has not come back. It allowed 10 copies on 16 nodes that can each hold the map,
and such nodes now all do so by design. On 16 small nodes its load gives 12 copies, which no test limits.
