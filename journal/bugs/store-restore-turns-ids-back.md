# Soon after a salvage, restoring all folders turned snapshot ids back

Status: partly fixed. Found by a tester (a model) while restoring a cold backup after a salvage.

**Seen.** Ids fell by 17 minutes' worth, and calls with a floor were refused until the calendar caught up.

**Cause.** A salvage puts ids 17 minutes ahead of the calendar. A start from copied folders went by the calendar alone.

**Fix.** A start in which no witness has a sound disk is noted like a salvage, so it skips as many ids.

**What stays.** Ids that had skipped twice, or followed clocks that were over 17 minutes ahead, can still be above the new ones if the backup is from
before that and no running node names them. Nothing that is left then knows of them.

**Tests.** `DiskStory.WhatARestoreOfAllFoldersLostIsRememberedThroughManyStarts` and `OneCopiedFolderAmongSoundOnesIsNoRestore`.

**Cost.** After all folders have been copied, as to new disks, ids run up to 17 minutes ahead of the calendar.
