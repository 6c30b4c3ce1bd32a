# A node that filled its disk while catching up never came back

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A node with a volume of 560 MB restarted during a burst of 680 MB of probes. It copied them until no byte was free, and then failed to open its table once a second, long after a snapshot had covered them. The run at full size had shown the same on 7.8 GB.

**Cause.** Only a node's own batches were checked against the reserve. And a table must write, as it opens, before it can delete anything.

**Fix.** `Logs::take` counts down the room that the last look at the disk left, and stops at three quarters of the reserve. That is above the half at which blobs stop, because a majority with no room for a snapshot could never trim its probes. On a disk that something else has filled, the logs may still hold 16 MiB, or a quarter of what is free, so that the node can start and take orders. Peers try a node that takes nothing with one entry instead of a page. The store also holds 32 MiB in the file `SPARE`, which it deletes when it opens on a full volume, and makes again when there is room.

**Other options.** Setting the table aside, as for damage, frees its room without a write. But it makes a sound disk count as lost, and a backlog fills all disks at once. Deleting segments before the opening would read as damage too.

**Tests.** `StoreStory.PeersBatchesFillNoDiskAndItsNodeServesAgainOnceASnapshotHasThem` and `full_volume_test.py`.

**Cost.** A node with under 384 MiB free lags behind, where it used to go on until it failed. A node that 0.11.0 has already left with no free byte has no spare file, and still needs some room or an empty folder.

That limit [stalled majorities](low-disk-stalls-majority.md), and is now 192 MiB.
