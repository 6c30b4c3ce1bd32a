# If the ingest nodes could not dial most query nodes, answers stopped moving on

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A firewall dropped connections from the ingest nodes to two of three query nodes. Those still held
leases and staged every snapshot, but no switch began.

**Cause.** Only replies to an ingest node's own roll call counted as answers.

**Fix.** A query node's request now says whether that ingest node's replies have been arriving. One that shows a reply to have
arrived since the roll call began counts as an answer. So snapshots move on even if no query node can be dialed, half a
second later, and no switch begins while the voters are heard but cannot hear.

At first any such request counted that came after the roll call. A cut in the half second before then began a switch that
no voter could finish.

**Tests.** `ServiceStory.SnapshotsMoveOnThoughNoQueryNodeCanBeDialed` and
`ServiceStory.NoSwitchBeginsWhileTheVotersAreHeardButCannotHear`.
