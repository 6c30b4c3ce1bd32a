# Reloading nginx fails a few pushes

Status: fixed. Found by a tester (a model) while trying to break [the fix for hidden batches](wire-balancers-hide-stored-batch.md).
That fix caused it, and no release had it.

**Seen.** In 38 reloads under about 300 pushes a second, 5 HTTP pushes got 504 and 6 gRPC pushes got `UNAVAILABLE`. No query failed.
With the earlier settings nothing failed.

**Cause.** Most likely an old worker closes a kept connection of the inner pass as the outer pass, which never repeats, uses it.

**Fix.** Without `keepalive` in `push_tries` and `grpc_push_tries`, nothing failed in 30 reloads.

A second tester (a model) still saw about one gRPC push in 10,000 get `INTERNAL`, as the inner pass closed under its reply. gRPC pushes now take no
second pass: only a repeated one has its status replaced, in a trailer. On crowded cores, in 240 reloads under 800 pushes a second, 1,192 got `INTERNAL`
before and none after.

**Test.** `test_a_reload_of_nginx_fails_no_push` in `tests/end_to_end/balancer_refusals_test.py`. It is a race, and
showed in 4 of 4 runs without the fix. For gRPC the race is too rare, so `test_nginx_takes_a_grpc_push_straight_to_its_node` tests for its cause.

**Cost.** nginx opens a local connection for each HTTP push, which was not measured under load. A repeated gRPC push may meet the
same node again.
