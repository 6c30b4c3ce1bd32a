# `explain` gave a car's time for other profiles

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Trips of 189, 337 and 360 s by taxi, motorbike and bicycle were all explained as the car's 742 s.

**Cause.** The metric's profile was parsed and never used, so both points were placed on the cars' roads.

**Fix.** They are placed on that profile's roads.

**Tests.** `profiles_test`: `test_an_answer_is_explained_on_its_own_roads`.

**Cost.** None was seen.
