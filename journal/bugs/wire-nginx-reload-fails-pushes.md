# Reloading nginx fails a few pushes

Status: fixed. Found by a tester (a model) while trying to break [the fix for hidden batches](wire-balancers-hide-stored-batch.md).
That fix caused it, and no release had it.

**Seen.** In 38 reloads under about 300 pushes a second, 5 HTTP pushes got 504 and 6 gRPC pushes got `UNAVAILABLE`. No query failed.
With the earlier settings nothing failed.

**Cause.** Most likely an old worker closes a kept connection of the inner pass as the outer pass, which never repeats, uses it.

**Fix.** Without `keepalive` in `push_tries` and `grpc_push_tries`, nothing failed in 30 reloads.

**Test.** `test_a_reload_of_nginx_fails_no_push` in `tests/end_to_end/balancer_refusals_test.py`. It is a race, and
showed in 4 of 4 runs without the fix.

**Cost.** nginx opens a local connection for each push, which was not measured under load.
