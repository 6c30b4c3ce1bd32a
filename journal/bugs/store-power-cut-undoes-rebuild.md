# A power cut made a node distrust a disk that it had just rebuilt

Status: fixed. Found by a tester (a model) while testing 0.5.0.

After a loss of writes the sync mark has to go down, and the lower number was only in the page cache. It is now synced when
it goes down, which is after the write that stores the distrust, and at each opening.

Test: `RocksDiskTest.SyncsItsMarkOnlyWhenThatGoesDown`. Cost: two more syncs at a start.

**Its first case** finds the end of the write-ahead log by the file's size. Since 0410172 a log ends in a hole, so that script damages
nothing and stops with an error. With the size replaced by the length of the written part, it passes on 25952be.
