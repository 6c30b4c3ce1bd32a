# One query node's restart in a stopped store had the others refuse calls

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The store had [stopped during a staging](core2-store-stopped-while-staging-refuses-calls.md). Within 10 s of one query node's restart, the other two gave 503 to every plain call.

**Cause.** `last-snapshot` named the snapshot being staged, and the members took that for one that had been in service. They grant [nothing older](refix-stopped-store-turns-answers-back.md).

**Tried, and undone.** The file also had the last switch, which a restarted node named once others knew its target (42e46f61). But no answer waits for that file, so [answers could go back](calls-quick-crash-turns-answers-back.md), which is worse.

**Fix.** No disk is needed. A member remembers the target of each node that it hears while it lends grants. Such a node has told it of every switch that it knew, and none begins in a stopped store. So the same id from that node's folder is no news.
Any other id from a folder still counts as served, so a node that crashed before the stop is believed.

**What stays.** The node could hear of a later switch from a third that is cut off from the members, and crash before its next note. The members had by then [granted the older snapshot anyway](core-stopped-store-refuses-calls.md).
Calls are still refused if a member has restarted too since it heard the node.

**Tests.** `SeatStory.ARestartedQueryNodeThatWasOnlyStagingEndsNoGrantsOfAStoppedStore`, and `AStoppedStoreGrantsNothingOlderThanWhatARestartedQueryNodeMayHaveServed` for the other promise.

**Cost.** None was seen.
