# After a change of members with no query node, query nodes get no lease

Status: open. Found by a model, with real processes. 0.9.0 has it too.

**Seen.** The query nodes were stopped. Two ingest nodes in turn were killed, emptied and started again. `members set` then moved to three new nodes, and said that the old ones could be stopped. Once they were, the query nodes started, and refused every plain call for the 110 s that were watched, in 3 runs of 3. Nothing is lost. `members forget` mends it at once, and `status` says so. If the two keep their disks, answers come within seconds.

**Cause.** This is by reading. With no query node there is no switch, so the electorate keeps the killed processes. Their successors stand in for them only while they are members, and a farewell names only its own process. `members set` does not wait for a switch that cannot happen. It is akin to [stopping old members too soon](service-old-members-hold-up-snapshots.md).

**Why it stays.** No fix was tried.

**Test.** `SeatStory.MembersThatLostTheirDisksHandOverWhileNoQueryNodeRuns` is expected to fail.
