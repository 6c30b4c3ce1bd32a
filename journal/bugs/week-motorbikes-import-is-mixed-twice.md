# An import left motorbikes a wrong week until the cars' next changed

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After the cars' week, an import of motorbikes that took 129 s gave 281 s. An import of cars 4 km away then made it 128 s.

**Cause.** The import was added to a week that already held the loan of the cars'. The loan's mark stayed, so the two were not mixed anew. Live lessons and taxis' imports did the same.

**Fix.** Any change to a week, other than a loan, drops that mark. An owner fetches the cars' blobs along with an import, so that one seal has both.

**Tests.** `BorrowedWeek.AnImportAfterTheLoanIsMixedAsOneBeforeIt` and `LiveMotorbikesOutweighCarsWhoseWeekNoLongerChanges`.

**Cost.** One more loan for each import, and at most one more each half hour. After a live lesson, the loan comes one seal later.
