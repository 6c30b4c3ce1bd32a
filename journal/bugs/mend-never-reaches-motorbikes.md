# A damaged week of motorbikes lost its mark, but was not mended

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After a loss and both imports, 129 s had become 423 s, unmarked.

**Cause.** A mend went only to the whole week, which the next loan made anew from the unmended probes' side. The loan also replaced the mark with the cars'.

**Fix.** The probes' side has its own damage and lost sources, and the owner gives each side what it lacks of a mend. Motorbikes stay degraded while their side is damaged.

**Test.** `test_motorbikes_own_file_teaches_a_new_maps_roads_and_mends_their_week` in `history_test.py`.

**Cost.** A mend sends the file's whole week.
