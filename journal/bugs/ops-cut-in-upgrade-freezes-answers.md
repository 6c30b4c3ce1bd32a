# A cut in an upgrade shut out every query node

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** The query nodes were still old, and were cut off for 20 s. The level rose, and they went on answering from the snapshot of before the cut.

**Cause.** The level went by the nodes that were alive in the leader's view.

**Fix.** Every ingest node remembers the old nodes that it has seen. One that neither stopped nor was drained holds the level for 10 minutes. Nor does the level rise while no query node is heard, which covers a leader that has just started.

**Tests.** `LevelKeeper.WaitsTenMinutesForAnOldNodeThatHasOnlyGoneSilent` and the two after it.

**Cost.** An old node that is killed and never comes back delays new features by 10 minutes, unless it is drained. An old node is still shut out by a longer cut, or by one in which the leader has restarted and hears an upgraded query node.

`LevelKeeper.LeavesAnOldNodeAWayBackAfterALongCut` is the expected failure for the longer cut.

**Why no fix can end that.** A node that is cut off sends what a dead one does. If the level waited for it without end, every old node that was lost in an upgrade would hold the new features back until an operator had drained it. Any limit shuts out a node that is away for longer.
