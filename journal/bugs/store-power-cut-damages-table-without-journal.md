# On ext4 without a journal, power cuts damage the table

Status: since 0.11.1 `init` and `members set` refuse such a disk, and one in memory, unless they are told to go on (`UnsafeDisk` in `anchor_test.py`). `members set` looks only at nodes that are not yet voters, so that it can still move a store off such disks. `kestrel up` takes any. Where one is used all the same, the damage was made rarer. 0.9.0 deleted the fixes below. They are back for disks that lack a journal, and apply to the log's segments too. No power cuts have been made since. Found by a tester (a model) while cutting the power of all three ingest nodes under load. It is in 0.6.0 too.

**Seen.** After `e2fsck`, tables were set aside or had lost synced writes, at 4 starts in 75 cuts. Where that hit two nodes at once, the store
waited for `members salvage`. With a journal there was none in 74 cuts. No blob was damaged. The end of the newest log could also go unnoticed,
since the sync mark may lag.

**Causes.** `e2fsck` does the damage, in three ways. Each time that was looked at, the image from before it still had the data.

1. A write-ahead log grows in many small steps, and so needs a block for its list of extents. When RocksDB removed a log, ext4 gave that block to the next
   one at once, but wrote the old inode only later. `e2fsck` took the old inode for a live file, and cut the shared list down to that file's length.
2. A sync writes that block before the inode. After a cut between the two, `e2fsck` drops the whole extent that passes the old length.
3. It copies the blocks that a removed file shares with a live one. It can pick the room for that before it has seen the newest inodes, and overwrite their files.

**Fixes.** For the first, `remove_file` opens a file, unlinks it, syncs it and then closes it, so the inode is dead on disk before any of its blocks is free.
RocksDB's files, blobs, old tables, maps, drafts and the files that drafts replace go that way. Files of up to four blocks need no list of extents, and are not synced. For the second, a log's
length is set 16 MiB ahead of its writes, as a hole, and RocksDB's manifest starts anew at 8 KiB.

An earlier attempt made RocksDB sync with `fsync` and allocate no room ahead. That cut the damage from 16 starts in 146 cuts to 3 in 189, and stays.

**Measured,** in cuts after which a table was damaged or lacked synced writes. The cluster ran on loop images that were copied at each cut. The other two rows
are a program that writes a table and blobs, cut by freezing the file system under its image.

| Load | Before | First fix | Both |
|---|---|---|---|
| Three ingest nodes | 2 of 74 | 0 of 188 | |
| About 100 writes a second, and a new log every 0.7 s | 11 of 408 | 0 of 696 | |
| Writes with no pause, and a new log every 30 ms | | 3 of 360 | 1 of 1,392 |

**What stays.** That one was the third way. The table's checksums showed it, so a node would rebuild. Syncing small removed files too was tried: the cuts
with shared blocks fell from 29% to 5%, but not to none, and each small blob would cost a slow disk a third sync. Drafts were not the cause, as that program writes none. Files that other programs remove can do
the same harm, so the manual asks for a journal.

**Why no program can end it.** In that third way `e2fsck` overwrites blocks of a file that was written and synced, while no node runs. What sets it off may be any other program's
removed file, and it may hit any new block, so a second copy only lowers the odds. A node has nothing stronger than a sync.

**Cost.** One more sync for each removed file of over 16 KiB, in the background but for drafts, and one for each 16 MiB of a log after the first. An open log
looks up to 16 MiB larger than it is. With the earlier attempt, the median push of 200 probes took 3.8 and 4.9 ms in two runs of 600 on a shared machine,
against 3.5 and 3.9 ms before. With every sync 300 ms slower, a batch reached a snapshot in 11 s, against 9 s, in one run each.

**Why they were deleted.** They made the damage rarer and could never end it, as any other program on the disk can cause it. Every user with a journal paid their syncs.
`kestrel status` now names a store on ext4 with no journal, which the kernel tells in `journal_task`. It is a warning and no problem, since the cluster works and
throwaway machines often have such disks. Two guards stay, because they are cheap and without them damage would pass its checksums or abort the node: stale records in a log
are passed over, which a journal of metadata alone needs too, and a blob's draft is unlinked before it is written.

**Tests.** `RocksDiskTest.*IfThereIsNoJournal`, `FileSystem.LacksAJournalOnlyIfTheKernelSaysSo`, `StatusText.NamesTheNodesWhoseFileSystemHasNoJournal`, and `RocksDiskTest.OpensALogThatEndsInZeros` for logs of those releases.
