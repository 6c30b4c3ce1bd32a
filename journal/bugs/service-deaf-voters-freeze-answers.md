# Query nodes that were heard but could not hear got votes, and the status blamed staging

Status: fixed.

Found by a tester (a model) while running seeds 100 to 700 of `ServiceUnderFaults.NoSnapshotGoesBackOrStays`. It was not seen
on real processes.

**How it showed.** Ten seeds failed before the run was cut short. In seven, snapshots stayed while the status said that replicas had not staged them.

**Cause.** A node whose notes arrived could be made a voter, though no reply reached it, and so it could answer no roll
call. The status named only silent voters.

**Fix.** Only a node that shows that it hears the replies gets a vote. The status names every voter that does not answer.
`declare-gone` still refuses those until they have been stopped.

In the other three seeds the test was wrong. Its operator read the status at the instant that it mended a cut, and declared
nodes gone that it had just brought back. In seed 375 two leases then overlapped by 2 ms, as the command warns. The
operator now waits two leases first. Seeds 100 to 640 pass.

**Tests.** `ServiceStory.ANodeThatIsHeardButCannotHearGetsNoVote` and `TheStatusNamesVotersThatAreHeardButCannotHear`.
