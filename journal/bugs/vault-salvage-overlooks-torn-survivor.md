# A salvage overlooked a survivor with a torn log

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A running survivor held a closure and over a minute of later snapshots, but its log had lost its last writes. A salvage of the other survivor succeeded, named no node, and lost the closure.

**Cause.** `find_node_ahead` listed the kinds of disk that it would name, and one that had lost writes was not among them. Nor was one that a peer had shown to be old.

**Fix.** It names every node with later snapshots, except one that is being rebuilt and has yet to copy the blobs of its newest, which `Hello` now says. A disk that has lost synced writes is also treated as one that is behind its anchor. So the only ingest node, which used to go on from a torn log in silence if it had no anchor, waits for a salvage.

**Tests.** `DiskStory.ASalvageIsRefusedBesideANodeWithLaterSnapshotsWhateverIsKnownAgainstItsDisk` and `TheOnlyNodeWaitsForAnOperatorIfItsDiskHasLostWrites`.

**Cost.** A lone node whose disk loses synced writes needs an operator. `HelloReply` has a new field.
