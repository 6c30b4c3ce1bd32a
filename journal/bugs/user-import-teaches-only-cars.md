# An import taught only the cars

Status: fixed. Found by a tester (a model).

**Seen.** After an import of a slow morning, a road of 400 s took taxis and motorbikes 96 s, and bicycles 240 s.

**Cause.** Every profile's fixes were matched on the cars' roads.

**Fix.** Each region's fixes are matched on its own profile's.

**Test.** `test_taxis_and_motorbikes_have_the_cars_week_except_where_they_have_their_own` in `profile_departures_test.py`.

**Cost.** None.

A guess that [the cars' week](../profiles.md#the-cars-week) would erase a taxi week of 0.9.0 was judged from the code. It replaces a taxi's means only where the cars have one, and not on taxis' own lanes.
0.9.0 gave every taxi's probe to the cars' region as well, so the cars' means include them.
