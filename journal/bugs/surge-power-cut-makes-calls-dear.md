# After a power cut, calls cost nearly three times as much until the probes are back

Status: fixed. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** Two query nodes that were 55% busy lost power with all other nodes, and were ready after 7 s, but the probes' gateway took 45 s. Until then an answer took 168 µs for the usual 59, and 44% of the calls failed. The promise is that the same load is carried within 20 s. When the ingest nodes kept their power, no call failed.

**Cause.** After a restart of all ingest nodes, every place is undated. `PlaceIndex::list_stale` gave such a place the greatest lag, while `PlaceIndex::lag_ms_at` gives a call's own undated place a lag of 0. So `MatrixJob::should_measure` found a far older place beside every call, and measured the length of each trip. That rules nothing out, as these answers are degraded anyway.

**Fix.** Undated places have a list of their own, apart from the stale ones. A call that has an undated point neither looks at that list nor measures for its sake. It still looks for dated places that are old, and measures where they are two minutes behind.

Giving the call's own place the greatest lag too would have been shorter. It was not done, since the answer would then lose the age of an old place on its way.
The single list had that fault already: an undated place in reach counted as the oldest, and hid a dated one. Such an answer was degraded, but its age was too low. It now has both.

With this and the other work on speed, the case failed none of 582,209 calls, and an answer took 51 µs against 52 before the cut.

**Cost.** A call whose points are all dated searches a second list, which is nearly always empty.

**Tests.** `UndatedPlaces.MakeNoCallMeasureItsLengths` counts the pairs that are measured, and `PlacesInReach.APlaceOfUnknownAgeHidesNoOldOne` checks the age.
