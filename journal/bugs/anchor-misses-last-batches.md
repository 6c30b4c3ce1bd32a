# An anchor on a disk misses the last batches before a power cut

Status: open. It is a part of the known fault K1, found by a model from reading the code.

**Seen.** In the simulation. An anchor is synced five times a second. If the power fails just after a batch, and the volume is then restored to within 0.2 s before that, the anchor vouches for a disk that lacks the batch.
It is lost if the node then forms a majority with a peer that was down. Orders wait for the anchors' sync, and a crash with no reboot loses no mark.

**Why it stays.** Syncing the anchor before each vote would close it, and would put [a second sync in series](../anchor-and-eras.md#the-anchor) into every push. That has not been built or measured. `--cautious-restart` closes it too.

**Test.** `AnchorStory.MissesABatchFromJustBeforeAPowerCut` is the expected failure.
