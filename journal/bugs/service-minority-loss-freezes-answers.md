# Losing 5 of 12 query nodes stopped all answers from moving on

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Five of twelve query nodes died together. Every ingest node was up, but no snapshot came into service
until an operator drained the dead.

**Cause.** A majority of the nine query voters could give a lease, so a switch needed half of them to stop.

**Fix.** Query nodes give a lease only if all of their voters grant, so any one lets a switch go on. In the same change
nothing guesses any more that a voter is gone, since one wrong guess would now clear a switch. A silent voter keeps its
vote for 10 minutes rather than leave fewer than three, so that any of those can come back and carry on. At first a
voter lost that seat once its process was known to have ended. About 2% of seeds then froze: a node restarted, was cut
off before it voted again, and was later the only one left. Now only a farewell, a drain or a declaration frees the
seat.

**Cost.** With the ingest majority and one query voter lost, calls with no floor are refused. No protocol avoids that.
Split the cluster into a side A, with most ingest nodes and one query node, and a side B with the other query nodes. A
cannot tell that from B's death, so it must move on. B cannot tell it from A's death. If B answered calls with no floor,
a client that had called A would go back. So B must refuse, also when A really is dead.

Leases among query nodes that end a fixed time after the last ingest lease were weighed and not built. They would also
free the cluster after [the loss of every voter](service-every-voter-lost.md), but queries would stop within two minutes
of every loss of the ingest majority.

**Tests.** `TwelveQueryNodesStory.OneVoterOfNineIsEnough`, `ServiceStory.TheLastQueryNodeMovesOn`, and
`test_snapshots_go_on_when_most_query_nodes_are_killed_or_frozen`. The seeded runs of
`tests/simulation/service_faults_test.cc` now have drains, changes of members, clean stops, reused URLs, wiped folders,
partial restarts, one-way blocks, slow staging and a view for each node. After every seven faults they bring up only a
bare majority and one query node, and demand a new snapshot.
