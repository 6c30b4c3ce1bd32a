# `snapshot archive` missed snapshots without a word, ended on a full disk, and kept a damaged map

Status: fixed.

**Seen.** Found by a tester (a model) while archiving under faults. Through a cut-off host, `--once` copied 27 of 39
snapshots and exited 0. A full disk ended the command for good. With a truncated map in the archive, each run failed
or left the map as it was.

**Cause.** The list of snapshots was one ingest node's own. Only failures of the cluster were tried again. A map was
fetched only if its file did not exist.

**Fix.** An ingest node asks a majority before it lists, and marks the list if it cannot. The command copies what it can,
and then warns, or with `--once` fails. It does the same for a snapshot that is still kept but cannot be read. Failed
writes are tried again. Maps are checked when they are opened, and those of kept snapshots at the start.

**Tests.** `StoreStory.ANodeThatIsCutOffSaysThatItsListOfSnapshotsMayLackSome`, and `tests/end_to_end/archive_faults_test.py`.

**Cost.** One round among the ingest nodes for each list, and two new fields. A map that is damaged while the command has it
open is noticed only at the next start.
