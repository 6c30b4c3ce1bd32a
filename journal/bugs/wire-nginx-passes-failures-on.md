# nginx passes a node's failure on though another node could answer

Status: open, as the price of [plain settings](../balancers.md#the-choice). Those of 0.8.0 repeated these calls.

**Seen.** A node that is killed fails the gRPC calls and the pushes in its hands. The refusals of one that is cut off reach the callers.

**Why no plain setting mends it.** With `http_503`, nginx counts each refusal against its node. Calls that every node refuses, as under
`refuseDegraded`, would then shut all nodes out. And nginx 1.22 garbles a gRPC call that it repeats on a new connection, which then hangs for 35 s.

**Way round.** Use HAProxy, or callers that retry.

**Tests.** `test_a_large_query_passes_a_node_that_refuses_it` and `test_nginx_takes_a_grpc_call_past_a_node_that_hangs_up` in
`tests/end_to_end/balancer_refusals_test.py` are expected to fail.
