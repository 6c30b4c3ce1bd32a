# A node that waited for its peers kept drivers' positions

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

Files were purged only once a node had joined. They now are from the opening on, so a node that restarts alone is rid of
the probes that its snapshots cover within seconds.

A damaged table stayed whole in `set-aside/` until the node had rebuilt. RocksDB cannot open it, and it may hold the last
copy of a probe. A waiting node now asks its peers for their newest manifest, looks for the keys of entries in the bytes of
each log and blob file, and deletes the files in which that manifest covers every one.

What remains: with no peer running there is no manifest to go by, so the files stay. A file with one uncovered batch keeps
its other batches too, which are about two seconds' worth. Deleting either could lose a batch's last copy.

Tests: the two `test_a_position_leaves_*` in `ingest_disks_test.py`, of which the second has the expected failure, and
`RocksDiskTest.SiftsOutOfAnOldTableOnlyTheFilesThatAreNotNeeded`.
