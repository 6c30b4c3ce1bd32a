# A small area took the slot of a large one

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** The area for 300 s crossed a closed bridge if one for 3,600 s was asked with it.

**Cause.** The greatest of `seconds` chose one slot for all.

**Fix.** Each area has the slot of its own middle. If they differ, each feature names its `metric`.

**Tests.** `trip_slots_test`: `test_an_area_does_not_depend_on_those_that_are_asked_with_it`.

**Cost.** Such a call draws its areas twice.
