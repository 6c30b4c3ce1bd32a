# A town with no probes is fresh beside a live one

Status: cannot be told from a suburb. Found by reading the design (a model), and then shown by a test.

**Seen.** A place that never had a probe is fresh, 6 km from the nearest car.

**Cause.** It [counts as a suburb](../ages-by-place.md#limits) of the live town.

**Why it stays.** A quiet suburb where no car happens to drive, and a town whose own feed is missing, give the same probes. Any radius errs for one of them, and 0.9.0 promises the suburb a fresh answer.

**Tried.** With one ring of squares for two, this test passed. But a quiet street 5 km from a live centre was no longer fresh, which three tests forbid, and four cases of `BatchOrder` failed too.

**Test.** `PlacesTest.APlaceWithNoProbesIsNotFreshSixKilometresFromTheNearestCar` is an expected failure.
That a lasting fall in drivers is accepted on its fifth day is a rule, which `Usual.ALastingFallBecomesUsualAfterFourDays` demands.
