# Behind the shipped balancers, calls failed while one query node was frozen or cut off

Status: partly fixed. Found by a tester (a model) while sending pushes through the balancers under faults. The caller gets an
error, so nothing is lost in silence.

**Seen.** A query node that is cut from the ingest nodes is still ready, as it must be when they are all down. It held each push
for 10 s and gave 504, which neither balancer repeated: 11 failures in 30 s. nginx, which checks no health, did the same with a
node that was cut from all.

**Fix.** Over HTTP, both send a push to another node after a 503 or 504. They stop when the caller hangs up, so that their tries
do not [add to its own](../push-collapse.md).

That caused a new bug, which a second tester (a model) found. After 35 s with every ingest node frozen, on links of which the load
needed 22%, HAProxy's three tries kept the links full for good. `retries 1` was no cure. With only 32 pushes at once given those
tries, the last failure came 16 and 18 s after the thaw. `test_haproxy_repeats_only_a_few_pushes_while_all_time_out` holds that.

**Still open.**

- A gRPC error is an HTTP 200, which neither balancer can repeat. The cure is for the query node to pass the push through
  another query node. That was not tried.
- HAProxy can repeat only what fits its buffer of 72 KiB, so a larger push or matrix that meets a frozen node fails after 35 s. A
  buffer for the nodes' 16 MiB would be taken for every call.
- nginx does not repeat a large matrix that a cut-off node refuses. Counting its 503s as failures would take every node out
  when callers refuse degraded answers.

**Tests.** `test_pushes_pass_a_node_that_is_cut_from_the_ingest_nodes` and `test_a_large_push_passes_a_frozen_node` in
`tests/end_to_end/balancers_test.py`. Their parts for gRPC and for HAProxy's buffer are expected to fail.

**Cost.** Up to 32 pushes that time out on every node are sent three times, over 30 s. A caller that half-closes after a push counts as
gone. HAProxy's file has a fifth list of nodes.
