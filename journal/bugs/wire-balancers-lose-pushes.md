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

The other pushes still got three tries after a 503, from the backend that they fell back on. They now have a backend that repeats only a push
that got no reply: `test_haproxy_repeats_only_a_few_pushes_while_all_are_refused`.

A gRPC error is an HTTP 200, which neither balancer can repeat. So a query node to which most ingest nodes are mute now relays a push through
another query node. That one tries once and never lets it wait, so two nodes cannot fill each other's windows. Waiting 5 s for silence, as the
client does before it uses a seed, spent the budget for hedges at 200 batches a second. With the relays, the frozen ingest nodes above
had their last failure within 5 s of the thaw. With no balancer and links of half that width it was within 15 s. Each is one run.

nginx did not repeat a large matrix that a cut-off node refused, as counting 503s would take every node out when callers refuse degraded
answers. It now counts them in a step of their own, and falls back on one that does not.

nginx checks no health, so gRPC pushes and large gRPC queries failed on a node that was cut from every other. It now sends `Kestrel-If-Ready` with them. A node
that is not ready refuses such a call with HTTP 503, and gives a call that it had already taken its HTTP 503 or 504. A last try goes without, in case no node is
ready. A node that is ready gives gRPC errors as before, so a loss of the ingest nodes brings no more tries. With a node cut off for 20 s, none of 1,961 calls failed, and one push took 10 s.
A refusal followed by a failed connection then passed for a push that may be stored, so nginx now pairs each try's status with the bytes that it sent.

**Still open.** HAProxy can repeat only what fits its buffer of 72 KiB, so a larger push or matrix that meets a frozen node fails after 35 s. Its buffers
all have one size, and it takes one for the copy of each call that it may repeat, so a larger one costs every call. With 1 MiB, `bench/balancers` took 361 µs a call, against 145, and half of
the matching calls failed at a load that had lost none. Ending the calls of a node that
fails its check would only fail them sooner, and would also end those of a node that is stopping.

**Tests.** `test_pushes_pass_a_node_that_is_cut_from_the_ingest_nodes` in `tests/end_to_end/balancers_test.py`, `Split/Relays.*` and the four tests
after it, and `test_a_large_query_passes_a_node_that_refuses_it` in `balancer_refusals_test.py`, with `test_nginx_takes_grpc_calls_*` and
`test_nginx_doubts_only_a_push_whose_failed_try_was_sent`, and `Http2.ANodeThatIsNotReady*`. In that file, HAProxy's part of
`test_a_large_call_passes_a_node_that_gives_no_reply` is expected to fail. So is its part of `test_a_large_push_passes_a_frozen_node` in
`balancers_test.py`, which freezes a real node.

**Cost.** Up to 32 pushes that time out on every node are sent three times, over 30 s. A caller that half-closes after a push counts as
gone. HAProxy's file has two more lists of nodes for pushes. While every ingest node is frozen, relays add up to as much again to the query nodes' inbound traffic.
Relayed calls carry a new header, `Kestrel-Relayed`. Older nodes ignore `Kestrel-If-Ready`. While no node is ready, nginx sends such a gRPC call up to four times, and a
push's refusal comes in a trailer, which a channel does not retry.
