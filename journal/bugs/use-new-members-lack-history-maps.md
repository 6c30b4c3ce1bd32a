# New ingest nodes copied old snapshots, but not their maps

Status: fixed. Found by a tester (a model) while replacing all ingest nodes after three switches of maps.

**Seen.** `snapshot export` of a snapshot from two minutes before failed with "no node has map", and so did `archive` and `verify`.

**Cause.** A node kept the maps of its stored snapshots, but fetched only those that the newest one names.

**Fix.** An ingest node also fetches those of its history, if it has the room. `members set` waits until a majority of the new members says that it
awaits none. A node stops awaiting a map after 5 s in which no node had it, or it lacked the room. At first it fetched no old map while a staged one
could not be had, and the command then failed at its timeout. Old maps now give way only to a map that some node holds.

**Tests.** `WithEveryIngestDiskReplaced` in `map_switch_test.py`, and `OldMaps` in `ingest_disks_test.py`.

**Cost.** A new ingest node fetches the maps that the others keep too, and `members set` takes that much longer. Nodes serve a new call, `Maps/Old`.
