# A damaged disk was trusted after one more restart

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A node noticed that synced writes were missing, and waited. After a restart it served, and an override was lost.

The distrust was only in memory, and the next write wiped out the signs of the loss. `Roster::load` now stores it before
any other write. A disk that belongs to another URL keeps its roster, with the distrust in it.

Test: `DiskStory.ALossOfWritesIsRememberedThroughARestart`. No cost.

**Its first case** finds the end of the write-ahead log by the file's size. Since 0410172 a log ends in a hole, so that script damages
nothing and stops with an error. With the size replaced by the length of the written part, it passes on 25952be.
