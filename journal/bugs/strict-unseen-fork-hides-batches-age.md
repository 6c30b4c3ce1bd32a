# After a restored volume that nobody noticed, ages hid missing batches

Status: fixed for a node with an anchor, and otherwise [impossible](../lost-data.md#what-stays) to mend until the peer is back. Found by a tester (a model) in the check of the promises: seed 93000 breaks A2 and S6.

**Seen.** The query nodes were cut from the ingest nodes, and one ingest node was down. The other two confirmed batches for 17 s and died. One came back from a snapshot of its volume, and made a majority with the one that had been down.
An answer then had an age of 5.5 s, and lacked a batch of 14 s before. That batch showed 6 s after the third node's return. An earlier one's receipt said `data_loss`, and in one run of two it never showed.

**Cause.** No query node had heard of a lost snapshot, so [the fork went unseen](store-old-disk-loses-override.md). The two nodes read their logs to the end, and rightly by all that they could know called the next snapshot complete.
It was committed before the third node returned. That node brings back the batches that it has not trimmed, but the snapshots until then inherit the age. The map's roll-back played no part.

**Tried.** Nothing. The returning node could make ages unknown until its batches are in a snapshot. That would mark only the last 2 s or so of these answers.

The promises [assume](../../docs/promises.md#always) that no volume is restored like this. The check makes no exception for it, so any seed that has `ingest_from_query` before `restored_volume` can fail.

**Test.** `LostData.ThatGoesUnseenLeavesAgesHonest`, an expected failure.

**Since 0.11.0.** Fixed by the [anchor](../anchor-and-eras.md), unless the machine is rolled back with it. Test: `AnchoredVolume.LosesNoBatchAndLeavesAgesHonest`.
