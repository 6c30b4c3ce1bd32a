# A query node that woke from a long pause made the C++ client fail a few trips

Status: fixed. Found by testers (models) in the promise check, seeds 1205 and 1304.

**Seen.** Six and two trips through the C++ library got `resource_exhausted` just after a query node woke. In the second run it had been frozen
for 135 s, and 26 other calls were refused 1.0 to 1.4 s after it woke. Twelve tries with only a pause did not show it.

**Cause.** A woken node is behind while it reads what has gathered in its sockets, and may refuse trips. The client should then use the others.
But both runs had lost the ingest majority together with a voter, so the other nodes had been answering with no lease. The client passed them
over for up to 2 s after their last such answer, and sent everything to the one node that was behind. Once it was holding trips back, it also
gave up on a trip at its first refusal.

This was worked out in simulation, where a pause alone fails no trip and a pause with lost leases fails many. The records of the two runs were
not kept, so it is not proved that they had no other cause.

**Fix.** For 500 ms after a query is refused or held back, leases do not count in the choice of a node. That alone left up to 43 failed trips in a
run. A refused call now also goes to a replica that has lately answered in time, whatever the budget for retries.

**Test.** `WokenNode.FailsNoTripWhenItBringsEveryLeaseBack` and `FailsNoTripThoughItAloneHasALease`.

**Cost.** In an overload a call with a floor may go to a node with no lease, though another has one. The woken node itself can still refuse
callers that know no other, until it has caught up.
