# Behind HAProxy, a change that its caller had given up on removed a later closure

Status: fixed. Found by a tester (a model) while trying the shipped balancers under faults.

**Seen.** An HTTP/1.1 caller's `RemoveOverride`, with no version, timed out, and the caller hung up. A closure of that name
was then acknowledged. When the fault ended the closure went: 6 of 6 after a cut before HAProxy, and 3 of 6 after frozen
nodes. gRPC and nginx lost none.

**Cause.** `option abortonclose` stood only in the backend. HAProxy 2.6 watches an HTTP/1.1 socket only if the frontend has
it. So it kept the stream open and answered the node's ping, and the node took the caller to be waiting.

**Fix.** The option is in `defaults`, and the backends for queries turn it off. The tester's script then lost 0 of 84.

**Test.** `test_a_removal_that_was_given_up_on_undoes_no_later_change` in `tests/end_to_end/balancers_test.py`.

**Cost.** None beyond [the first fix's](wire-balancer-retry-undoes-closure.md).
