# The C++ client failed every call while the query nodes were answering

Status: fixed. Found by a tester (a model) while testing 0.5.0.

With the ingest nodes cut from the query nodes, the leader's view named no query node, and 2,385 of 2,893 calls failed.
Nodes that pass calls on failed alike. `NodeChooser` knew only the newest view and its seeds.

`ViewSource` now keeps the nodes that views have lost (`AbsentNodes`), and the layout lists those that the leader finds
silent, for clients that start during a cut. Calls go to them when the view's nodes fail. A caller that hears none of a
region's replicas also tries the other query nodes. Drained and stopping nodes are forgotten at once, and others after 120
snapshots have come into service without them. That counts snapshots and not time, as none come while the cut lasts.

A leader that could be called but could not call never learned that it had been replaced, and took over again with an
empty view. It now gives way when an ingest node's heartbeat names a fit leader of a higher term.

Tests: `Split.QueryNodesThatTheViewHasLostStillGetCalls`, `NodesThatHaveLeftGetNoCallsWhileOthersAnswer`,
`ACallerThatIsCutFromEveryReplicaUsesAnotherQueryNode` and `ALeaderThatCannotCallItsPeersStaysReplaced`.

Cost: a call that three nodes have left unanswered for 120 ms gets a fourth attempt, from the budget for hedges.
A first version sent calls to other query nodes whenever the replicas timed out, which spread one region's overload.
