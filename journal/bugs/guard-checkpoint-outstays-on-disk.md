# A node that was cut off kept drivers' last fixes for ever

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** After 11 minutes it still had its last checkpoints, with every fix and hash.

**Cause.** A checkpoint's blobs went only when later manifests replaced them.

**Fix.** A stored manifest lists a checkpoint's state and steps as *fleeting*. A node drops those 80 s after the last manifest that named
them arrived. A node cannot tell whether it is cut off or all have stalled, so all may drop them, and a later manifest may name one that
nobody has. The list changes a manifest's identity, so it starts at feature level 2.

**Test.** `StoreStory.AFleetingBlobGoesThoughNoManifestFollowsAndIsNotNeededForTheNext`.

**Cost.** After 80 s of running with no snapshot, a new owner starts from the evidence, as that of a large region does. Time spent switched
off does not count.

**Left.** A cut-off node keeps its last evidence, and the probes since its last checkpoint, as it cannot know that others have them.
