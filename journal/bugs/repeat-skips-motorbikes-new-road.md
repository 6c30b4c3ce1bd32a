# Motorbikes' files taught no new road after the cars' had

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After a new map and both imports, motorbikes took the cars' 431 s on a new road, in place of 128 s.

**Cause.** The importer looked for roads with too few passages in the whole week, which has the cars' and vendors' too.

**Fix.** It looks in the side that learned those files, if there is one.

**Test.** `test_motorbikes_own_file_teaches_a_new_maps_roads_and_mends_their_week` in `history_test.py`.

**Cost.** None.
