# Behind HAProxy, calls with a floor failed when the ingest majority and one query node were lost

Status: fixed. Found by a tester (a model) in the promise check, seed 1205.

**Seen.** With those nodes killed, 20 of 20 calls with a floor were answered directly, and none through HAProxy. 0.5.0 answered them.

**Cause.** Since [any one voter can pass a switch](service-minority-loss-freezes-answers.md), no query node then has a lease, so all fail
`/ready`. HAProxy had nothing to fall back on.

**Fix.** When no node is ready, it sends queries to those that pass `/live`. A node refuses what it must.

**Test.** `test_calls_with_a_floor_pass_when_no_node_is_ready` in `tests/end_to_end/balancers_test.py`.

**Cost.** A second health check of each node, and a sixth list of nodes in HAProxy's file.
