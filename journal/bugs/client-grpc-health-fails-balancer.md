# One node's health closed a gRPC channel to the balancer

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With the shipped service config, a rolling restart failed 43% of matching calls.

**Cause.** The balancer passed the channel's one health stream to one node, and the channel took that node's state for the balancer's.

**Fix.** Both balancers answer `Health/Watch` as unimplemented, which a channel takes for healthy. A second service config would have left the old one as a trap.

**Tests.** `balancer_refusals_test`: `test_one_nodes_health_does_not_close_a_channel_to_the_balancer`.

**Cost.** `Health/Watch` is no longer served through a balancer. `Health/Check` is.
