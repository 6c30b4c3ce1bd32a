# nginx garbles a gRPC call that it moves from a kept connection to a new one

Status: partly fixed. Found by a developer (a model) while rerunning [the rolling restart](wire-nginx-grpc-push-hangs-in-restart.md).

**Seen.** About one push in 10,000 failed after 35 s. Each of the three that were logged had been refused on a kept connection, and then got no reply
on a new one. A query's long try hangs in the same way if its node hangs up, and nginx has no idle connection to the next.

**Cause.** Most likely nginx 1.22 leaves the old stream's number in the call's header, and sends the body on stream 1. No packets were traced.

**Fix.** Pushes are repeated only on new connections.

**Still open.** A gRPC query's long tries use kept connections, since they carry the load in an overload, and opening connections
[adds to it](wire-nginx-restart-loses-calls.md). Such a query can lose 35 s, or fail.

**Tests.** `test_nginx_repeats_a_grpc_push_only_on_new_connections` in `tests/end_to_end/balancer_refusals_test.py`.
`test_nginx_moves_a_long_grpc_try_from_a_kept_connection_to_a_new_one` is expected to fail.

**Cost.** A connection for each repeat of a gRPC push.
