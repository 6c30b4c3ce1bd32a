# On ext4 without a journal, power cuts damage the table

Status: fixed. Found by a tester (a model) while cutting the power of all three ingest nodes under load. It is in 0.6.0 too.

**Seen.** After `e2fsck`, tables were set aside or had lost synced writes, at 4 starts in 75 cuts. Where that hit two nodes at once, the store
waited for `members salvage`. With a journal there was none in 74 cuts. No blob was damaged. The end of the newest log could also go unnoticed,
since the sync mark may lag.

**Cause.** `e2fsck` did the damage: the log's extents were all there in the image from before it. A write-ahead log grows in many small steps, and
so needs a block for its list of extents. When RocksDB removed a log, ext4 gave that block to the next one at once, but wrote the old inode only
later. After a cut, `e2fsck` took the old inode for a live file, and cut the shared list down to that file's length.

**Fix.** `remove_file` opens a file, unlinks it, syncs it and then closes it. The inode is thus dead on disk before any of its blocks is free. RocksDB's
files, blobs, old tables and maps go that way. Files of up to four blocks need no such list, and are not synced.

An earlier attempt made RocksDB sync with `fsync` and allocate no room ahead. That cut the damage from 16 starts in 146 cuts to 3 in 189, and stays.

**Measured.** The cluster, on loop images that were copied at each cut: 2 damaged tables in 74 cuts of three nodes before, and none in 188 after. A program
that writes a table and blobs several times as fast, cut by freezing the file system under its image: synced writes were gone after 11 of 408 cuts
before, and after none of 300 since. `e2fsck` still clones blocks that a small removed file claims, which harmed nothing. Another program that removes
large files on the same file system can still cause the same damage.

**Tests.** `RocksDiskTest.SyncsTheInodesOfRemovedFilesBeforeTheirBlocksAreFree` and `SyncsItsLogWithTheInode`. Real cuts need root and loop mounts, so
no test makes them.

**Cost.** One more sync for each removed file of over 16 KiB, in the background. With the earlier attempt, the median push of 200 probes took 3.8 and
4.9 ms in two runs of 600 on a shared machine, against 3.5 and 3.9 ms before.
