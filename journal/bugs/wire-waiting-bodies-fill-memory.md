# The bodies of waiting calls counted against no limit

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A body was charged while it arrived, and to its connection. A call that then waited 10 s for a snapshot held it for nothing,
and hanging up freed even a compressed call's charge.

The exchange now owns a charge for its header and body until it is destroyed. Large calls draw on the clients' 256 MiB, and
small ones on 64 MiB for each thread. Nodes' calls are still charged only while they arrive, or clients could use up the
nodes' allowance through the work that they cause.

Cost: large batches that wait for slow ingest nodes are now refused with `resource_exhausted` beyond the budget. A node that
passes a body on holds a second copy, which is bounded by the same charge.

Tests: `Clients.AWaitingCallsBodyIsChargedEvenAfterItsCallerHasHungUp` and `Clients.SmallCallsThatWaitAreBoundedToo`.
