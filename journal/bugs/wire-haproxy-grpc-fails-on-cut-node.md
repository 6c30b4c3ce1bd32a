# Behind HAProxy, gRPC calls fail on a query node that has just been cut off

Status: open for large queries. Pushes are mended by [their tries of 4 s](conn-haproxy-frozen-node-fails-python.md). Found by a tester (a model) while cutting one of three query nodes from the other nodes.

**Seen.** Of the calls that reached it in the first 2 s, pushes failed after 10 s, and matrices of 14 kB after 30 s.

**Cause.** A gRPC error is an HTTP 200, which HAProxy does not repeat.

The tester also saw a large HTTP matrix get the node's 504 behind nginx, once. With teams of several nodes and a cut that resets connections, a few small queries
got `unavailable` in the first second, behind both balancers. Those two have no test.

**Failed attempts.**

- HAProxy sent `Kestrel-If-Ready` with gRPC pushes under 60 kB, so a node that was not ready gave HTTP 503 or 504. None of 2,460 pushes failed in the cut. But when another
  tester (a model) cut off every query node, a stored batch was called refused in 3 of 3 runs: `UNAVAILABLE`, from a `REFUSED_STREAM` reset. Without the header, all three got
  `DEADLINE_EXCEEDED`. Most likely HAProxy finds no node for the repeat, and resets the stream before any rule can run. A wrong refusal is worse than a failed call, so this was undone.
- Adding nodes that are not ready as backup servers gave `DEADLINE_EXCEEDED` in 3 of 3 runs. But HTTP pushes that met a closed connection rose from 3 to 14 of 15, and a quick, true 503 was lost.
- With the header on calls of every size, a stopping node refused 15 of 2,408 calls that were too large to repeat. With it on
  large queries, two still failed, with the node's 504 after 30 s. Repeating a 504 would triple the work of queries that are slow by their nature.

**Tests.** `test_haproxy_takes_grpc_calls_past_a_node_that_is_cut_off` in `tests/end_to_end/balancer_refusals_test.py` is expected to fail.
`test_haproxy_calls_no_stored_grpc_batch_refused_when_no_node_is_ready` fails with the first attempt's settings.
