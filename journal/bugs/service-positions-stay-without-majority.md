# A node that waited for its peers kept drivers' positions

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

Files were purged only once a node had joined. They now are from the opening on, so a node that restarts alone is rid of
the probes that its snapshots cover within seconds.

A damaged table stayed whole in `set-aside/` until the node had rebuilt. RocksDB cannot open it, and it may hold the last
copy of a probe. A waiting node now asks its peers for their newest manifest, looks for the keys of entries in the bytes of
each log and blob file, and deletes the files in which that manifest covers every one.

With no peer running there was no manifest to go by. So a node now notes what its snapshots cover in a small file beside the
table, `table/NOTE`, which is set aside with it. It sifts by that as soon as it has opened.

A file with one uncovered batch keeps its other batches too, which are about two seconds' worth, since it may hold a batch's last copy. A
table whose note is damaged too, or that 0.6.0 or earlier wrote, waits for a peer.

That cannot be mended without risking confirmed data. Without the note, a readable manifest or a peer, a file of covered batches cannot be told from one that
holds the last copy of a batch or an override, as when a power cut has damaged two tables. Deleting it after a minute would keep the limit on positions, and
could lose what was acknowledged. A second note would only move the case to the loss of both. [Encrypted probes](../encrypted-checkpoints.md#why-the-condition-cannot-be-met) would be lost with the secret.

Tests: the `test_a_position_leaves_*` and `test_a_peer_says_what_may_go_*` in `ingest_disks_test.py`, and
`RocksDiskTest.SiftsOutOfAnOldTableOnlyTheFilesThatAreNotNeeded`. The expected failure is
`test_a_position_leaves_a_table_that_has_lost_its_note_while_no_peer_runs`, which watches for 16 s.

Cost: one unsynced write of about 100 bytes for each snapshot.
