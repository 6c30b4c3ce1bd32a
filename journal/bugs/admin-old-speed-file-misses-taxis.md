# A speed file from 0.9.0 missed taxis and bicycles

Status: fixed. Found by a tester (a model).

**Seen.** After the upgrade a taxi's later departure took 79 s for 359 s, bicycles rode the file's closed road, and a restored cluster's first answers for taxis lacked the file.

**Cause.** 0.9.0 fitted a file to the cars alone, and a fit was kept for as long as its map was served.

**Fix.** A fit says whether it lists each profile. From feature level 2 on, the publisher fits the others again from their stored roads. If that fails, the old fit serves until the next round. Stored snapshots keep their blobs.

**Test.** `OverrideFitterTest.ASpeedFileOfTheLastReleaseIsFittedAgainAtLevelTwo`.

**Cost.** One snapshot waits for the fitting, which was not timed on large files. `OverrideFit` has a new field, which 0.9.0 ignores.
