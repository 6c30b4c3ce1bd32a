# After a restore, importing again taught a new map's roads nothing

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After an import, a switch, a backup and a restore, the same import succeeded, but a new road took 118 s where the file gave 648 s.

**Cause.** The importer looked for new roads only in a cluster that had switched maps, and a backup keeps no switches.

**Fix.** It always looks. The mark that stops a second repeat now includes the map's id, so that one from before a backup does not stop a repeat for a later map.

**Test.** `test_a_restored_week_is_imported_again_for_a_new_maps_roads` in history_test.py.

**Cost.** A repeated import matches its probes again, also in a cluster that has had one map.
