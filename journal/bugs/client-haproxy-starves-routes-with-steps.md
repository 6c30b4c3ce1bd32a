# HAProxy starved routes with steps or alternatives

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 10 of 10 failed while large matrices were queued.

**Cause.** Their small bodies sent them to `trips`, which has no long try.

**Fix.** HAProxy looks for those fields, in JSON and in protobuf.

**Tests.** `balancer_tries_test`: `test_haproxy_takes_no_call_that_may_wait_behind_large_ones_for_a_single_trip`.

**Cost.** A few trips in protobuf have such bytes by chance, and take a second pass through HAProxy.
