# If the ingest nodes could not dial most query nodes, answers stopped moving on

Status: fixed.

**How it showed.** A firewall dropped connections from the ingest nodes to two of three query nodes. Those still held
leases and staged every snapshot, but no switch began.

**Cause.** Only replies to an ingest node's own roll call counted as answers.

**Fix.** A query node's request now says whether that ingest node's replies have been arriving. One that does, and comes
after the roll call, counts as an answer. So snapshots move on even if no query node can be dialed, and no switch begins
while the voters are heard but cannot hear.

**Tests.** `ServiceStory.SnapshotsMoveOnThoughNoQueryNodeCanBeDialed` and
`ServiceStory.NoSwitchBeginsWhileTheVotersAreHeardButCannotHear`.
