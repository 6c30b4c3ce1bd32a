# HAProxy can report a wrong token as a time-out

Status: open. Found by a tester (a model) while trying to break [the fix for hidden batches](wire-balancers-hide-stored-batch.md).
That fix caused it.

**Seen.** Just after one of three query nodes was killed, 4 of 8 pushes with a wrong token got 504 and not 401, in each of three runs.
nginx and the earlier settings gave 401. The message gives the node's reason, and a push that is not repeated gets its 401.

**Cause.** HAProxy replaces every refusal of a repeated push but a 400. It counts failed connections and tries that were sent as one.

**Tried.** 0.6.0 passed a 401 or 403 on as it was. Another tester (a model) found that nodes differ while a token is being changed: one stored a
batch and was killed, and the next answered 401, in 2 of 2 runs. To call a stored batch refused is worse than a needless doubt, so that was undone.
The same case now gives one 504 for each stored batch. A second pass through HAProxy could count only the tries that were sent, and was not tried.

**Test.** `test_haproxy_passes_on_a_wrong_token_after_a_repeat` in `tests/end_to_end/balancer_refusals_test.py` is expected to fail.
`test_a_wrong_token_does_not_hide_an_earlier_try` holds the opposite case.
