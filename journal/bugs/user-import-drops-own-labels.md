# An import dropped the probes with the cluster's own labels

Status: fixed. Found by a tester (a model).

**Seen.** 19,440 of 23,580 rows were left out in silence, and a road of 400 s was quoted at 96 s.

**Cause.** The command knew only the built-in labels and its own option.

**Fix.** Ingest nodes report their labels in the status, and the command adds its own to those. It counts and names what it still ignores.

**Test.** `test_probes_with_the_clusters_own_label_are_imported_again_for_a_new_maps_roads` in `history_test.py`.

**Cost.** One more call.
