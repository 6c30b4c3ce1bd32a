# A salvage dropped a closure that a running survivor held

Status: fixed.

**Seen.** Found by a tester (a model) while trying to break [an earlier fix](store-salvage-says-done-but-is-not.md). One
node of five was down while a road was closed. Three others were then lost. `members salvage` on the first exited 0, and
the closure was gone, though the fifth node ran and held it.

**Cause.** The manual asked for the best node, but nothing showed which that was, and the command did not compare them.

**Fix.** A salvage is refused while a peer with a sound or copied disk answers whose newest snapshot covers more. The
message names it.

That still lost a change that was in no snapshot yet, and an override whose manifest the node had but not its blob. The simulation
showed both. Each survivor may be ahead in another log, so a refusal would not do: the node now copies those from all of them first.

A survivor that runs 0.6.0 cannot be copied from, and a salvage beside one lost its override in silence, in one run of one. It is now refused. With
that folder under the new program, the override was kept.

**Tests.** `DiskStory.ASalvageIsRefusedBesideANodeWithLaterSnapshots`, `ASalvageTakesTheBatchesAndBlobsThatOnlyAnotherSurvivorHolds` and
`ASalvageIsRefusedBesideASurvivorWhoseReleaseCannotBeCopiedFrom`.

**Cost.** To salvage an older disk on purpose, stop the newer nodes first. There is a new call, `GetPage`, and `HelloReply` has a new
field, so a survivor that runs 0.6.0 or earlier must be upgraded or stopped first.
