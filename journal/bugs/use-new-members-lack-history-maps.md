# New ingest nodes copied old snapshots, but not their maps

Status: partly fixed. Found by a tester (a model) while replacing all ingest nodes after three switches of maps.

**Seen.** `snapshot export` of a snapshot from two minutes before failed with "no node has map", and so did `archive` and `verify`.

**Cause.** A node kept the maps of its stored snapshots, but fetched only those that the newest one names.

**Fix.** An ingest node also fetches those of its history, if it has the room. Neither `members set` nor `serving` waits for that, so a large
map needs its last holder to run until the new node's log says that it has been fetched.

**Test.** `WithEveryIngestDiskReplaced` in `map_switch_test.py`. `OldMaps` in `ingest_disks_test.py` is the expected failure:
`members set` succeeds while the new node is kept from storing an old map.

**Cost.** A new ingest node fetches the maps that the others keep too.
