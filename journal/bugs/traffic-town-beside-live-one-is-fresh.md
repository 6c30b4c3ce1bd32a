# A town with no probes is fresh beside a live one

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** A place that never had a probe is fresh, 6 km from the nearest car.

**Cause.** It [counts as a suburb](../ages-by-place.md#limits) of the live town.

**Test.** `PlacesTest.APlaceWithNoProbesIsNotFreshSixKilometresFromTheNearestCar` is an expected failure.
That a lasting fall in drivers is accepted on its fifth day is a rule, which `Usual.ALastingFallBecomesUsualAfterFourDays` demands.
