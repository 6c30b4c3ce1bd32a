# A rolling restart left all Python clients on one node

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 937, 0 and 0 calls.

**Cause.** A client moved on at each failure, and never back.

**Fix.** Every 10 s, a client that is away asks its own node's health on a thread, and returns once that is ready. A real call is no probe for that, as a node that is cut off would answer it.

**Tests.** `python_transport_test`: `test_a_client_returns_to_its_own_node_once_that_is_ready`.

**Cost.** None was seen.
