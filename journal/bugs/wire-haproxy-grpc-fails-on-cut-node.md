# Behind HAProxy, gRPC calls fail on a query node that has just been cut off

Status: partly fixed. Found by a tester (a model) while cutting one of three query nodes from the other nodes.

**Seen.** Of the calls that reached it in the first 2 s, pushes failed after 10 s, and matrices of 14 kB after 30 s.

**Cause.** A gRPC error is an HTTP 200, which HAProxy does not repeat.

**Fix.** HAProxy sends `Kestrel-If-Ready` with gRPC pushes under 60 kB, so a node that is not ready gives HTTP 503 or 504. A gRPC caller would read
a last HTTP 504 as `UNAVAILABLE`, though the batch may be stored, so HAProxy turns it into `DEADLINE_EXCEEDED`. None of 2,460 pushes failed in the cut.
In a rolling restart, none of 7,008 calls failed, large ones included. Each is one run.

**Failed attempts.** With the header on calls of every size, a stopping node refused 15 of 2,408 calls that were too large to repeat. With it on
large queries, two still failed, with the node's 504 after 30 s. Repeating a 504 would triple the work of queries that are slow by their nature.

**Still open.** Large gRPC queries, and gRPC pushes of 60 kB or more or beyond 32 in flight, can fail in those 2 s. The tester also saw a large HTTP matrix
get that 504 behind nginx, once. With teams of several nodes and a cut that resets connections, a few small queries got `unavailable` in the first second,
behind both balancers. Those two have no test.

**Tests.** `test_haproxy_takes_grpc_calls_past_a_node_that_is_cut_off` in `tests/end_to_end/balancer_refusals_test.py`, whose part for queries is expected
to fail, and `test_haproxy_calls_no_repeated_grpc_push_refused` for the opposite case.

**Cost.** A gRPC push that only nodes that are not ready have refused gets `DEADLINE_EXCEEDED`, without their reason. HAProxy's own errors for pushes have no body.
