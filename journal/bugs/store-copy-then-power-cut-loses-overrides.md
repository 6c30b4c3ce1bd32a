# A power cut soon after the folders were copied lost every override

Status: fixed. Found by a tester (a model) while moving all ingest folders to new disks with `cp -a`.

**Seen.** All three nodes said `serving`, and the power failed 10 s later. All ten overrides were gone, and no earlier snapshot could be exported, in 2 of 2 runs.
It was the same when the folders were copied one at a time. With `sync` after the copy, nothing was lost.

**Cause.** Programs that copy sync nothing. A node checked the blobs in the page cache, and voted on them.

**Fix.** A node syncs the whole file system as it opens a folder in a new place, which covers its maps too. A new file, `store/PLACE`, says where it last was.

**What stays.** Files that are overwritten in place cannot be told from the originals, and the manual says not to do that.

**Test.** `RocksDiskTest.SyncsFilesThatWereCopiedOnceBeforeItOpens`. Real cuts need root and loop mounts, so no test makes them.

**Cost.** The first start after a copy, an upgrade or a damaged table waits for all that is unwritten on that file system. Earlier releases ignore the new file.
