# After a full stop, a cluster with fewer than half of its query nodes answered nothing

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** After a power cut one query node of three came back, or `up --query 1` followed `up --query 3` in a
new container. No call was answered.

**Cause.** The first answer needs a switch, and that needed half of the last query voters.

**Fix.** [One voter is now enough](service-minority-loss-freezes-answers.md). The node that comes back proves that its
last run has ended, since it holds the lock on that run's data folder.

**Tests.** `ServiceStory.OneQueryNodeIsEnoughAfterAPowerCut`,
`ServiceUnderFaults.AnyOneOfThreeQueryNodesMovesOnWithNoOperator`, and `tests/snapshot/process_test.cc`.
