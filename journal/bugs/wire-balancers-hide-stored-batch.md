# Behind the shipped balancers, a stored batch can be reported as refused

Status: open. Found by a tester (a model) while trying to break [the fix for lost pushes](wire-balancers-lose-pushes.md).

**Seen.** The ingest nodes were cut from each other, and a push was sent at once. HAProxy and nginx gave 503 `unavailable`
after 28 s. After the heal, the batch's jam showed. A query node itself gave 504 "may or may not be stored", and so did
HAProxy before that fix. Nothing is lost, and sending the batch again is harmless.

**Cause.** Both repeat a push after a 504, and pass on only the last reply. Nodes and client libraries
[remember the earlier one](store-refused-batch-is-stored.md).

**Not tried.** HAProxy 2.6 could turn every refusal after a retry into a 504, but pushes would then never get `unavailable`
in an outage. nginx can change a status only by dropping the node's reply. If query nodes passed pushes round a cut
themselves, neither would have to repeat a 504.

**Test.** `test_a_later_refusal_does_not_hide_that_a_batch_may_be_stored` in `tests/end_to_end/balancers_test.py` is expected
to fail.
