# A backup from before the upgrade was not known as a copy

Status: fixed.

**Seen.** Found by a tester (a model) while upgrading from 0.5.0. One folder of three was restored from a `cp -a` made
before the upgrade. It made a majority with a node that had been down, and a closure and a batch were lost.

**Cause.** A copy is known by the [place of its files](store-old-disk-loses-override.md), which 0.5.0 did not store.

**Fix.** Such a folder is a copy if `table/SYNCED` was born after the last start that the table records. Counting every
such folder as a copy was rejected: a cluster with a dead node could then not be upgraded.

**Tests.** `DiskStory.AFolderOfAnEarlierReleaseWaitsOnlyIfItIsACopy`, `RocksDiskTest.SaysWhenItsFilesWereLastCopied`.

**Cost.** Folders that are copied during the upgrade need every voter for their first start. A copy of 0.5.0's folder is
still trusted on a file system that keeps no times of birth, or if a clock that was ahead dated its last start.
