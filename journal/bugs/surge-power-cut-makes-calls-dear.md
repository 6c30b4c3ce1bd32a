# After a power cut, calls cost nearly three times as much until the probes are back

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** Two query nodes that were 55% busy lost power with all other nodes, and were ready after 7 s, but the probes' gateway took 45 s. Until then an answer took 168 µs for the usual 59, and 44% of the calls failed. The promise is that the same load is carried within 20 s. When the ingest nodes kept their power, no call failed.

**Cause.** After a restart of all ingest nodes, every place is undated. `PlaceIndex::list_stale` gives such a place the greatest lag, while `PlaceIndex::lag_ms_at` gives a call's own undated place a lag of 0. So `MatrixJob::should_measure` finds a far older place beside every call, and measures the length of each trip. That rules nothing out, as these answers are degraded anyway.

**Why it stays.** No fix was tried.

**Test.** `UndatedPlaces.MakeNoCallMeasureItsLengths` is expected to fail. It counts the pairs that are measured, and times nothing.
