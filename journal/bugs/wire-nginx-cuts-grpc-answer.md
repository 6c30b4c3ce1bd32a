# An nginx that is short of CPU failed some gRPC queries with `INTERNAL`

Status: partly fixed. Found by an engineer (a model) while checking [the fix for reloads](wire-nginx-reload-fails-pushes.md). The settings of 0.6.0 have it too.

**Seen.** With two clusters on four shared cores, and four reloads a second, 2% to 5% of small gRPC queries got `INTERNAL`. Without reloads, at most 6 of 7,000 did.
A tester with fewer reloads saw none in 32,000. With nginx's workers paused for 120 ms about six times a second, 11 and 72 of 12,068 did in two runs.

**Cause.** The 100 ms of a short try also apply once the reply's header has been passed on, when it is too late for another try. nginx logs
"timed out while reading upstream". On a new connection it can read the node's settings and the whole answer at once. It seems then to put off ending the call
until it has acknowledged the settings, and its timers run first. That was not traced inside nginx, but reloads make new connections, and the fix bears it out.

**Fix.** A node starts on a connection's first short try only once its settings are acknowledged. The same pauses then failed none of 36,204 calls.
A larger `grpc_buffer_size` was no help. [Large answers](wire-nginx-cuts-large-answer.md) have a fix of their own.

**Still open.** An answer that the network holds up between its first and its last packet is cut off. nginx has one setting for both waits, and none like
HAProxy's `wait-for-body`. With no short tries a frozen node would cost 35 s.

**Tests.** `Http2.AShortTryIsNotAnsweredBeforeItsCallerHasAcknowledgedTheSettings`. nginx's part of `test_a_grpc_answer_may_pause_after_its_header` in
`tests/end_to_end/balancer_refusals_test.py` is expected to fail.

**Cost.** One more round trip for the first gRPC query on each of nginx's connections.
