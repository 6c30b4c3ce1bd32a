# After a change of members with no query node, query nodes get no lease

Status: fixed in 0.11.1. It was a part of the known fault K25. Found by a model, with real processes. 0.9.0 has it too.

**Seen.** The query nodes were stopped. Two ingest nodes in turn were killed, emptied and started again. `members set` then moved to three new nodes, and said that the old ones could be stopped. Once they were, the query nodes started, and refused every plain call for the 110 s that were watched, in 3 runs of 3. Nothing is lost. `members forget` mends it at once, and `status` says so. If the two keep their disks, answers come within seconds.

**Cause.** This is by reading. With no query node there is no switch, so the electorate keeps the killed processes. Their successors stand in for them only while they are members, and a farewell names only its own process. `members set` does not wait for a switch that cannot happen. It is akin to [stopping old members too soon](service-old-members-hold-up-snapshots.md).

**Fix.** Once a new life counts in the store at a URL, [no earlier life's grant makes a lease](service-reused-ingest-url-turns-answers-back.md). Switches already relied on that. Manifests now record such a life as gone, so it no longer matters whether its successor stays.

**Cost.** None that is known. Nodes of earlier releases read the record as they read any other.

**Test.** `SeatStory.MembersThatLostTheirDisksHandOverWhileNoQueryNodeRuns`, which was an expected failure.
