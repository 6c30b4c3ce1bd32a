# Behind the shipped balancers, a stored batch was reported as refused

Status: partly fixed. Found by a tester (a model) while trying to break [the fix for lost pushes](wire-balancers-lose-pushes.md).

**Seen.** The ingest nodes were cut from each other, and a push was sent at once. HAProxy and nginx gave 503 `unavailable`
after 28 s. After the heal, the batch's jam showed. A query node itself gave 504 "may or may not be stored", and so did
HAProxy before that fix. Nothing was lost, and sending the batch again is harmless.

**Cause.** Both repeat a push after a 504, and pass on only the last reply. Nodes and client libraries
[remember the earlier one](store-refused-batch-is-stored.md). A try whose connection broke had always been hidden in the
same way, also over gRPC.

**Fix.** Both replace such a refusal by `deadline_exceeded`, unless it is a 400, which every node would give. Over HTTP their
own 502 becomes a 504. The tries are as before, and a node's reply to a first try is untouched.

HAProxy knows only how often it has tried. nginx knows each try's status, but can replace a status only always or never. So it
passes a push to itself, and the inner pass asks the outer one for the other reply with `X-Accel-Redirect`.

**Failed attempt.** Rewriting `grpc-status` in nginx with `add_trailer` broke every gRPC error, as these have no trailers.

**Tests.** `tests/end_to_end/balancer_refusals_test.py`, and `test_a_later_refusal_does_not_hide_that_a_batch_may_be_stored` in
`balancers_test.py`.

**Cost.** Behind HAProxy, an outage of the ingest nodes gives pushes 504 where it gave 503, with the node's reason in the
message. A 429 to a repeated push can become a 504 with no `Retry-After`. nginx takes two more ports on 127.0.0.1, and
handles each push twice. That was not timed.

**Still open.** gRPC libraries read a balancer's own HTTP error as `UNAVAILABLE`, as they do any broken call. If the node hangs up on every try,
HAProxy resets the caller's stream with `REFUSED_STREAM`, which they read in the same way. Such a batch may be stored.
`test_haproxy_calls_no_grpc_push_refused_whose_every_try_was_broken_off` in `balancer_refusals_test.py` shows the reset, and is expected to fail.
