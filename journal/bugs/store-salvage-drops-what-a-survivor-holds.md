# A salvage dropped a closure that a running survivor held

Status: fixed.

**Seen.** Found by a tester (a model) while trying to break [an earlier fix](store-salvage-says-done-but-is-not.md). One
node of five was down while a road was closed. Three others were then lost. `members salvage` on the first exited 0, and
the closure was gone, though the fifth node ran and held it.

**Cause.** The manual asked for the best node, but nothing showed which that was, and the command did not compare them.

**Fix.** A salvage is refused while a peer with a sound or copied disk answers whose newest snapshot covers more. The
message names it. Changes that were in no snapshot yet are not compared.

**Test.** `DiskStory.ASalvageIsRefusedBesideANodeWithLaterSnapshots`.

**Cost.** To salvage an older disk on purpose, stop the newer nodes first.
