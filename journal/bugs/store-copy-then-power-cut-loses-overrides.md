# A power cut soon after the folders were copied lost every override

Status: fixed. Found by a tester (a model) while moving all ingest folders to new disks with `cp -a`.

**Seen.** All three nodes said `serving`, and the power failed 10 s later. All ten overrides were gone, and no earlier snapshot could be exported, in 2 of 2 runs.
It was the same when the folders were copied one at a time. With `sync` after the copy, nothing was lost.

**Cause.** Programs that copy sync nothing. A node checked the blobs in the page cache, and voted on them.

**Fix.** A node syncs the whole file system as it opens a folder in a new place, which covers its maps too. A new file, `store/PLACE`, says where it last was.

**Test.** `RocksDiskTest.SyncsFilesThatWereCopiedOnceBeforeItOpens`. Real cuts need root and loop mounts, so no test makes them.

**Cost.** The first start after a copy, an upgrade or a damaged table waits for all that is unwritten on that file system. Earlier releases ignore the new file.

## Old files that are written over a node's own

These keep the inode of `SYNCED`, so they were trusted as current. This entry once said that nothing could tell them. But a checkpoint's segment of the log is deleted
once its probes are, so old files bring it back as a new file. Each checkpoint now has its segment's inode number and time of birth, and a folder in which they differ is a copy.

**What stays.** A copy so young that its segment is still there, if the newer files are deleted too, as by `rsync --inplace --delete`. That is usually under a minute.
With no checkpoint since the copy, [plain `cp` is enough](plain-cp-over-own-files.md).
It is then like [a restored volume](store-old-disk-loses-override.md). So are files that 0.9.0 wrote.

**Test.** `RocksDiskTest.TellsOldFilesThatWereWrittenOverItsOwn`.

**Cost.** A `statx` and about 10 bytes for each checkpoint. A folder that was ever copied counts as a copy once more if it goes back to 0.9.0.
