# A stopped store exported an old snapshot as the newest

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** An old disk had stopped the store. `snapshot export newest` exited with 0, and wrote a snapshot that was older than the served one. A closed road was open in it.

**Cause.** A list of snapshots counted as whole once a majority had answered.

**Fix.** A stopped node says that its list may lack some. Both exports and the archive go by that.

**Test.** `test_a_store_that_lacks_served_snapshots_stops_until_the_third_node_is_back` in `ingest_disks_test.py`.

**Cost.** An export from a stopped store needs an id, which the error gives.
