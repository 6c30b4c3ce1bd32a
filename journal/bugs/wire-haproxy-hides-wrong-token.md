# HAProxy can report a wrong token as a time-out

Status: partly fixed. Found by a tester (a model) while trying to break [the fix for hidden batches](wire-balancers-hide-stored-batch.md).
That fix caused it.

**Seen.** Just after one of three query nodes was killed, 4 of 8 pushes with a wrong token got 504 and not 401, in each of three runs.
nginx and the earlier settings gave 401. The message gives the node's reason, and a push that is not repeated gets its 401.

**Cause.** HAProxy replaced every refusal of a repeated push but a 400. It counted failed connections and tries that were sent as one.

**Tried.** 0.6.0 passed a 401 or 403 on as it was. Another tester (a model) found that nodes differ while a token is being changed: one stored a
batch and was killed, and the next answered 401, in 2 of 2 runs. To call a stored batch refused is worse than a needless doubt, so that was undone.
The same case now gives one 504 for each stored batch.

**Fix.** A `tcp-response` rule runs once for each try that gets a connection, and notes the first. If that is the last try too, its reply is passed on.

**Still open.** A push that one node refuses with 503, and the next for its token, gets 504. That takes nodes whose tokens differ. So does a push that is
sent to a node at the moment of its loss, where the doubt is real. The rule can wait for a try's status with `inspect-delay`, but HAProxy 2.6 then closed
the caller's connection with no reply after most repeats.

**Tests.** `test_haproxy_passes_on_a_wrong_token_after_a_failed_connection` in `tests/end_to_end/balancer_refusals_test.py`, and
`test_a_wrong_token_does_not_hide_an_earlier_try` for the opposite case. `test_haproxy_passes_on_a_wrong_token_after_a_repeat` is expected to fail.

**Cost.** Three more rules for each push.
