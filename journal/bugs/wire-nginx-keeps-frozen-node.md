# Behind nginx, a third of the pushes failed for as long as a query node was frozen

Status: fixed. Found by a tester (a model) with one Python client, while one of three query nodes was frozen for 60 s.

**Seen.** From 5 s on, 5 of 15 pushes failed with `deadline_exceeded`.

**Cause.** A push's first try took 35 s. The client hangs up after 10 s, which nginx does not count against the node, so it kept its turn.

**Fix.** A push first gets tries of 1 s. Only 32 at once do, so that the tries cannot [keep an outage going](wire-balancers-lose-pushes.md). With more in flight,
the frozen node gets a push only while it holds the fewest. None of 180 pushes failed in the same freeze. After 35 s with every ingest node frozen, pushes worked again
at the thaw, and none that had been tried twice was called refused. That was not tried on narrow links.

**Tests.** `test_nginx_soon_takes_a_push_past_a_frozen_node` and `test_nginx_soon_takes_a_grpc_push_past_a_frozen_node` in `tests/end_to_end/balancer_refusals_test.py`.

**Cost.** A push that needs more than 1 s is sent twice more and takes 2 s longer, or three times and 3 s over gRPC. If it is then refused, it gets `deadline_exceeded`.
While a node is frozen, the pushes that meet it take 1 or 2 s.
