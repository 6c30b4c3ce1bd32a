# An anchor on a disk missed the last batches before a power cut

Status: fixed. It was a part of the known fault K1, found by a model from reading the code.

**Seen.** In the simulation. An anchor was synced five times a second. If the power failed just after a batch, and the volume was then restored to within 0.2 s before that, the anchor vouched for a disk that lacked the batch.
It was lost if the node then formed a majority with a peer that had been down.

**Fix.** A write counts as synced only once the anchor has synced its mark too. That is so only for an anchor on another disk, as no other vouches after a power cut. Syncing both at once [would raise false alarms](../anchor-and-eras.md#the-anchor).

**Cost.** With such an anchor, each group of writes waits for a second sync, of one sector. A node with no `--anchor`, or one on the data's disk, pays nothing. The time was not measured on two real disks.

**What stays.** A node waits 0.2 s for its anchor, and then not again until a sync has been prompt. A sound disk must not stand still for it. The volume cannot record that lapse, as a restore takes the record away.

**Test.** `AnchorStory.HasABatchFromJustBeforeAPowerCut`, which was an expected failure.
