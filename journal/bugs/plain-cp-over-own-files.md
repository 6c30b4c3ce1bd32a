# A copy that is seconds old passes for a node's own files

Status: open. Found by a tester, a model. A paused node's folder was copied, and put back by `cp -a` just after an override had been confirmed and all nodes killed.
With a peer that had been down, the override was lost, though the query node kept its folder.

**Cause.** [Old files are told](store-copy-then-power-cut-loses-overrides.md) by the inode of the last checkpoint's segment, or by a newer file. With no checkpoint since the copy, neither differs.

**Attempts.** None beyond that check. The segment's time of change might tell, but `chown` moves it too, and a power cut can leave it behind the data.

**Test.** `RocksDiskTest.TellsFilesFromSinceItsLastCheckpointThatWereWrittenOverItsOwn` is the expected failure.
