# Soon after a salvage, restoring all folders turned snapshot ids back

Status: partly fixed. Found by a tester (a model) while restoring a cold backup after a salvage.

**Seen.** Ids fell by 17 minutes' worth, and calls with a floor were refused until the calendar caught up.

**Cause.** A salvage puts ids 17 minutes ahead of the calendar. A start from copied folders went by the calendar alone.

**Fix.** A start in which no witness has a sound disk is noted like a salvage, so it skips as many ids. Ids that were further ahead are
[in the query nodes' folders](store-restart-hides-old-disk.md): the store stops, and goes on above them once the loss is accepted. `init --from` makes another cluster,
whose store they do not stop: it draws its ids above them, and puts no lower one into service.

**What stays.** Ids that had skipped twice, or followed clocks that were over 17 minutes ahead, can still be above the new ones if the backup is from
before that, and every query node is away or has lost its folder. Nothing that is left then knows of the ids.

**Why no rule can mend that.** Let every other node have lost its state too, and restore one backup twice: run A with the calendar at T, and run B with it a day later.

1. If A comes first, all clocks were right and the second restore is a day later. B's ids must then be above A's.
2. If B comes first, its clocks were a day ahead and have been corrected. A's ids must then be above B's.
3. Each run starts from the same files, clocks and messages in both orders, so it draws the same ids in both. One of the orders must fail. With random ids, one fails at least half the time.

The rule chosen serves the first order, in which nothing but the disks went wrong. A longer skip, or a limit on how fast ids may follow the calendar, is such a rule too. Only
memory from outside the backup breaks the third step, and the query nodes' is used.

**Tests.** `DiskStory.WhatARestoreOfAllFoldersLostIsRememberedThroughManyStarts` and `OneCopiedFolderAmongSoundOnesIsNoRestore`.
`SnapshotIds.AfterARestoreCannotDependOnWhatRanSinceTheBackup` runs both orders. `DoNotGoBackAfterARestoreOfAllFolders` passes with clocks that were 10 minutes
ahead, and has the expected failure with a day. `ingest_disks_test.py` loses ids that are 51 minutes ahead: they go on rising after a restore of the folders, and of a backup.

**Cost.** After all folders have been copied, as to new disks, ids run up to 17 minutes ahead of the calendar.
