# HAProxy can report a wrong token as a time-out

Status: fixed. Found by a tester (a model) while trying to break [the fix for hidden batches](wire-balancers-hide-stored-batch.md).
That fix caused it, and no release had it.

**Seen.** Just after one of three query nodes was killed, 4 of 8 pushes with a wrong token got 504 and not 401, in each of three runs.
nginx and the earlier settings gave 401.

**Cause.** HAProxy replaces every refusal of a repeated push but a 400. Nodes with the same tokens would all give the 401 too.

**Fix.** A 401 or 403, or gRPC's like of them, is passed on as it is.

**Test.** `test_haproxy_passes_on_a_wrong_token_after_a_repeat` in `tests/end_to_end/balancer_refusals_test.py`.

**Cost.** None.
