# A copy that is seconds old passes for a node's own files

Status: fixed. Found by a tester, a model. A paused node's folder was copied, and put back by `cp -a` just after an override had been confirmed and all nodes killed.
With a peer that had been down, the override was lost, though the query node kept its folder.

**Cause.** [Old files are told](store-copy-then-power-cut-loses-overrides.md) by the inode of the last checkpoint's segment, or by a newer file. With no checkpoint since the copy, neither differs, as with a restored volume.
The guards against that had three gaps:

- Query nodes knew only snapshots' ids. On real processes, the store did stop if an answer had had the override. It went on if the nodes died before the next snapshot.
- A peer syncs how far the others have got only now and then. In the simulation, after a power cut at once, the third node noticed no fork, and the override never came back.
- A start counted the writes that it makes as it loads, one for each log. So a disk that lacked only the last three writes looked current. The test of the other two fixes showed that in 7 seeds of 24.

**Fix.** Before a change of overrides or maps is confirmed, a majority syncs how far its node has got, and [a query node syncs its receipt](../lost-data.md#orders-that-no-snapshot-has). A store that lacks that entry stops.
A start counts writes only once its epoch begins.
With no such query node, it is still [a restored volume](store-old-disk-loses-override.md).

**Rejected.** The segment's time of change might tell old files, but `chown` moves it too, and a power cut can leave it behind the data.

**Tests.** `LostOrder.*`, and `YoungCopy` in `ingest_disks_test.py`.

**Cost.** Each change takes two more round trips with a sync, each of at most 0.5 s, and a call to every query node. A query node's notes grow by about 60 bytes. Nodes of 0.9.0 take no part.

**Since 0.11.0.** An [anchor](../anchor-and-eras.md) now shows such a copy with no query node. Tests: `AnchorStory.OneWriteIsEnoughIfOnlyTheProcessDied`, `StoreUnderFaults.KeepsItsPromisesWhenVolumesAreRestored`.
