# Query nodes that became voters in a node's absence could not vouch for it

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** While an ingest node's machine was down, the query nodes were replaced. Another ingest node crashed, and the first one booted. It waited, so the store had no majority until `--trust-disk` was given.

**Cause.** `QueryWitnesses` took the voters from the newest manifest on the node's own disk, and a node that waited learnt no later one.

**Fix.** A node that waits asks each sound peer for its newest published manifest, and counts the voters of the latest that it knows. It stores nothing of that manifest. Counting any query node that remembers the cluster would be unsound, as a minority may have missed a change.

**Tests.** `DefaultAnchor.QueryNodesThatBecameVotersInItsAbsenceVouchForIt` and `DefaultAnchor.NewVotersVouchForBothNodesAfterAPowerCut`.

**Cost.** One call to each peer every 2 s while the node waits. Earlier releases serve that call too.
