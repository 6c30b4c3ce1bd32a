# Soon after a salvage, restoring all folders turned snapshot ids back

Status: partly fixed. Found by a tester (a model) while restoring a cold backup after a salvage.

**Seen.** Ids fell by 17 minutes' worth, and calls with a floor were refused until the calendar caught up.

**Cause.** A salvage puts ids 17 minutes ahead of the calendar. A start from copied folders went by the calendar alone.

**Fix.** A start in which no witness has a sound disk is noted like a salvage, so it skips as many ids.

**What stays.** Ids that had skipped twice, or followed clocks that were over 17 minutes ahead, can still be above the new ones if the backup is from
before that and no running node names them. Nothing that is left then knows of them.

**Why no rule can mend that.** Take one backup and one calendar, and two pasts. In one the clocks were right, and in the other they were all ahead for a moment
after the backup. The restored nodes see the same in both, so they draw the same id, and the moment's lead can be chosen to exceed it. A longer skip
only moves the limit, and two skips pass it again. Query nodes could keep their highest id on disk. That was not built: it helps only where their folders outlast
what made the ingest folders need a restore, and only once they are heard.

**Tests.** `DiskStory.WhatARestoreOfAllFoldersLostIsRememberedThroughManyStarts` and `OneCopiedFolderAmongSoundOnesIsNoRestore`.
`SnapshotIds.DoNotGoBackAfterARestoreOfAllFolders` passes with clocks that were 10 minutes ahead, and has the expected failure with a day.

**Cost.** After all folders have been copied, as to new disks, ids run up to 17 minutes ahead of the calendar.
