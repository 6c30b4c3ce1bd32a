# An nginx that is short of CPU fails some gRPC queries with `INTERNAL`

Status: open. Found by an engineer (a model) while checking [the fix for reloads](wire-nginx-reload-fails-pushes.md). The settings of 0.6.0 have it too.

**Seen.** With two clusters on four shared cores, and four reloads a second, 2% to 5% of small gRPC queries got `INTERNAL`. Without reloads, at most 6 of 7,000 did.
A tester with fewer reloads saw none in 32,000.

**Cause.** The 100 ms of a short try also apply once the reply's header has been passed on, when it is too late for another try. nginx logs
"timed out while reading upstream". It has one setting for both waits, and none like HAProxy's `wait-for-body`.

**Tried.** Nothing. With no short tries a frozen node would cost 35 s.

**Test.** `test_a_grpc_answer_may_pause_after_its_header` in `tests/end_to_end/balancer_refusals_test.py`. Its part for nginx is expected to fail.
