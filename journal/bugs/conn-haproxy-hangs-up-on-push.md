# HAProxy hung up on a push when no node was left for its next try

Status: fixed for that cause. Found by a tester (a model).

**Seen.** With every query node frozen, two pushes of three got no reply, only a closed connection. All were stored after the thaw.

**Cause.** If a try on a kept connection fails and the next finds no node, HAProxy 2.6 sends no error.

**Fix.** Both backends for pushes have a backup server, HAProxy's own `no_node`, which refuses as a node would. The usual rules then say that the batch may be stored.

**Test.** `balancer_refusals_test`: `test_haproxy_replies_to_a_push_when_no_node_is_left_for_its_next_try`.

**Cost.** One more listener. The chart's check of readiness has to leave the backup out.

**Left.** A query in that state can still get a closed connection in place of a 503. It fails either way, and is safe to repeat.
