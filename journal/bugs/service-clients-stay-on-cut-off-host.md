# Both client libraries stayed on a node that was cut off

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A node with no lease answers calls that carry a floor, and nothing in the answer said so. Clients stayed on its old snapshot.

Such an answer now has `snapshot.noLease`, and a header. The C++ client passes the node over until others have answered
with a lease for 2 s. That does not run out by the clock alone, or a rare caller would always come back. The Python client
tries another URL first, once a second. Both still use the node if nothing else answers.

At first a node that regained its lease cleared only its own mark, so after a lapse everywhere it got all calls for 2 s.
It now clears all marks (`CallsSpreadAgainAtOnceWhenEveryNodeHasItsLeaseBack`).

Tests: `Split.CallsLeave*`, `ARareCallerFindsTheOneNodeThatHasALease`, `ACallerThatReachesOnlyTheSideWithNoLeaseIsAnswered`,
two tests of leases in `python_transport_test.py`, and `stray_nodes_test.py`.

Cost: a client that reaches only that node loses a hedge's delay on some calls. In Python it is half the timeout, once a second.
