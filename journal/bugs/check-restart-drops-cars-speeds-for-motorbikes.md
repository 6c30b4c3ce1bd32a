# After a full restart, motorbikes lost the cars' speeds in silence

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** The cars' feed had paused. Motorbikes got 156 s for 360 s, unmarked.

**Cause.** Cars' places of unknown age had the time 0, and so counted as over ten minutes old. The place then took the motorbikes' age.

**Fix.** Their speeds are kept until they are that old even by the calendar, and meanwhile the place has no age. A first attempt heeded only an undated lender, and missed that its new owner then marks each place.

**Tests.** `Borrowing.CarsOfUnknownAgeKeepTheirSpeedsAndLeaveThePlaceWithoutOne`.

**Cost.** Motorbikes' answers are degraded there until the cars' feed is back, or for ten minutes.
