# A backup held only 2 GiB

Status: fixed. Found by a developer (a model) in the code.

**Seen.** Encoding 2 GiB of blobs failed with "the overrides and the history are too large for a backup, which holds 2 GiB".

**Cause.** The file `state` was one protobuf message. A restore also had each node hold it whole, and decode it within one call of 10 s. The leader then had
60 s to store every blob, before the first were trimmed as unnamed.

**Fix.** The format stays, but is written and read a field at a time. A node stores blobs as they arrive, and takes no more while 64 MiB wait. A restored cluster
trims no blob before its first snapshot. `init --from` goes on where a node has got to, and its timeout starts again whenever one gets further.

**Tests.** `Backup.*` in `backup_test.cc`, `DiskStory.ABackupsBlobsStayUntilTheFirstSnapshotHoweverLateThatIs`, and `FromItsBackup` for a backup of 0.9.0.

**Measured,** once each, with backups that were padded with unnamed blobs. No learned week of that size has been backed up. One of 2.25 GB was restored to one ingest node, with the command
killed and run again 65 s later. That took 20 s, and the node's memory peaked at 148 MB. One of 300 MB was restored while two nodes of three were killed and restarted.
The command of 0.9.0 restored to these nodes, and this command to nodes of 0.9.0.

**Cost.** Each ingest node stores the blobs on a majority, and not only the leader. A backup also has the blobs that were replaced while it was made.
