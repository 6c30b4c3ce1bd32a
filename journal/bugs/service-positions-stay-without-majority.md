# A node that waited for its peers kept drivers' positions

Status: partly fixed.

Files were purged only once a node had joined. They now are from the opening on, so a node that restarts alone is rid of
the probes that its snapshots cover within seconds. Test: `test_a_position_leaves_the_files_of_a_node_that_waits_for_its_peers`
in `ingest_disks_test.py`.

Open: a damaged table stays in `set-aside/` until the node has rebuilt, which needs its peers. RocksDB cannot open it, so the
node cannot tell which of its probes a snapshot covers, and it may hold the last copy of one that none does. A fix would
have to read RocksDB's log and blob files by hand. That was not tried. The test after the one above is expected to fail.
