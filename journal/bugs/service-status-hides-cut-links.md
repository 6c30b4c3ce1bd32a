# `kestrel status` had no line for a node that could not be called

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The status rested on heartbeats to the leader, which go on through a cut between the other two ingest nodes, and from a node
with a wrong `--advertise`. Each ingest node now calls the nodes of its view in turn (`LinkChecker`), and reports those that
fail six times in a row. Links between query nodes are not checked.

Tests: `Status.NamesACutBetweenTwoIngestNodesWhileItLasts` and `NamesANodeThatNobodyCanCall`.

Cost: two small calls a second from each ingest node.
